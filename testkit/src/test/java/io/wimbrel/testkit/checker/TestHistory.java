package io.wimbrel.testkit.checker;

import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_ENDED;
import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTED;
import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.Message;
import io.wimbrel.protocol.v1.AbsentKeyDeleted;
import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.EpochsChanged;
import io.wimbrel.protocol.v1.FileDeleted;
import io.wimbrel.protocol.v1.FileSaved;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantsEndedEvent;
import io.wimbrel.protocol.v1.GrantsReceivedEvent;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.HostStatusesApplied;
import io.wimbrel.protocol.v1.HostsRegistered;
import io.wimbrel.protocol.v1.PiecesReplaced;
import io.wimbrel.protocol.v1.RepairsBegunEvent;
import io.wimbrel.protocol.v1.RepairsFinishedEvent;
import io.wimbrel.protocol.v1.ScenarioFinished;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ScenarioHostsAdded;
import io.wimbrel.protocol.v1.ScenarioLoadingEnded;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.protocol.v1.ScenarioRunEnded;
import io.wimbrel.protocol.v1.ScenarioStarted;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import io.wimbrel.protocol.v1.ShardReadCounts;
import io.wimbrel.protocol.v1.ShardReport;
import io.wimbrel.protocol.v1.ShardReportedEvent;
import io.wimbrel.protocol.v1.TermStartedEvent;
import io.wimbrel.protocol.v1.WriteSuperseded;
import io.wimbrel.testkit.history.HistoryEvent;
import io.wimbrel.testkit.history.HistoryWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds a history of one shard with 60 hosts, 10-of-30 chunks and a repair threshold of 25. Chunk
 * ids equal chunk indexes, disk ids equal host ids, and piece p is uploaded to host p + 1.
 */
final class TestHistory {
  static final int HOST_COUNT = 60;
  static final String KEY = "file";
  private static final int TOTAL_PIECES = 30;
  private static final int PIECE_BYTES = 100;
  private static final long CAPACITY_BYTES = 1000 * PIECE_BYTES;
  private static final List<String> PROCESSES =
      List.of(
          "runner",
          "metadata-0",
          "metadata-1",
          "metadata-2",
          "metadata-3",
          "metadata-4",
          "scheduler-0",
          "worker-0",
          "gateway-0",
          "host-0",
          "host-1");

  final List<HistoryEvent> events = new ArrayList<>();
  private final Path file;
  private final Map<String, Long> eventCounts = new HashMap<>();
  private final ScenarioFinished.Builder finished = ScenarioFinished.newBuilder();
  private long time;
  private long logIndex;
  private long writeEpoch = 1;
  private int nextId = 1;

  TestHistory(Path directory) {
    this(directory, false);
  }

  TestHistory(Path directory, boolean external) {
    file = directory.resolve("history.jsonl");
    addEvent(
        "runner",
        ScenarioStarted.newBuilder()
            .setDataPieces(10)
            .setTotalPieces(TOTAL_PIECES)
            .setMinUploadPieces(20)
            .setRepairThreshold(25)
            .setPieceBytes(PIECE_BYTES)
            .setShardCount(1)
            .setMaxPiecesPerProvider(5)
            .setExternalCluster(external));
    if (!external) {
      List<Integer> hostIds = listRange(1, HOST_COUNT);
      addEvent(
          "runner",
          HostsRegistered.newBuilder()
              .addAllHostIds(hostIds)
              .addAllDiskIds(hostIds.stream().map(Long::valueOf).toList()));
      addEvent(
          "runner",
          ScenarioHostsAdded.newBuilder()
              .setProcessName("host-0")
              .addAllHostIds(hostIds)
              .addAllCapacitiesBytes(Collections.nCopies(HOST_COUNT, CAPACITY_BYTES)));
      commitOnline(1, HOST_COUNT, true);
      addSchedulerEvent(TermStartedEvent.newBuilder().setTerm(1));
    }
    addEvent("runner", ScenarioLoadingEnded.newBuilder());
  }

  static List<Integer> listRange(int first, int last) {
    return IntStream.rangeClosed(first, last).boxed().toList();
  }

  void advanceTime(double seconds) {
    time += (long) (seconds * Times.SECOND);
  }

  void addEvent(String process, Message.Builder message) {
    events.add(
        new HistoryEvent(
            ++time, process, 0, eventCounts.merge(process, 1L, Long::sum) - 1, message.build()));
  }

  void addSchedulerEvent(Message.Builder message) {
    addEvent("scheduler-0", message);
  }

  void commitChange(ShardChange.Builder... changes) {
    logIndex++;
    addEvent(
        "metadata-0",
        ShardEntryApplied.newBuilder()
            .setPreviousLogIndex(logIndex - 1)
            .setLogIndex(logIndex)
            .addAllChanges(Stream.of(changes).map(ShardChange.Builder::build).toList()));
  }

  /** Commits an entry that the first replicaCount metadata nodes apply. */
  void replicateEntry(int replicaCount) {
    commitOnline(1, 1, true);
    Message entry = events.getLast().message();
    listRange(1, replicaCount - 1)
        .forEach(index -> addEvent("metadata-" + index, entry.toBuilder()));
  }

  /** Starts a new write epoch, and fences the earlier ones. */
  void commitFence() {
    writeEpoch++;
    commitChange(
        ShardChange.newBuilder()
            .setEpochsChanged(
                EpochsChanged.newBuilder().setWriteEpoch(writeEpoch).setMinimumEpoch(writeEpoch)));
  }

  void commitOnline(int firstHostId, int lastHostId, boolean online) {
    commitStatuses(firstHostId, lastHostId, HostStatus.newBuilder().setOnline(online));
  }

  void commitStatuses(int firstHostId, int lastHostId, HostStatus.Builder status) {
    var applied = HostStatusesApplied.newBuilder();
    listRange(firstHostId, lastHostId).forEach(id -> applied.addStatuses(status.setHostId(id)));
    commitChange(ShardChange.newBuilder().setHostStatuses(applied));
  }

  void changePiece(HostPiecesChanged.Change change, int chunkId, int piece, int hostId) {
    addEvent(
        "host-0",
        HostPiecesChanged.newBuilder()
            .setChange(change)
            .addDiskIds(hostId)
            .addShardIds(0)
            .addChunkIds(chunkId)
            .addPieceIndexes(piece)
            .addLengths(PIECE_BYTES)
            .addEpochs(writeEpoch));
  }

  /** Changes the first pieceCount pieces on the hosts to which they were uploaded. */
  void changePieces(HostPiecesChanged.Change change, int chunkId, int pieceCount) {
    listRange(1, pieceCount).forEach(hostId -> changePiece(change, chunkId, hostId - 1, hostId));
  }

  void commitChunk(int chunkId, List<Integer> hostIds) {
    commitChange(
        ShardChange.newBuilder()
            .setChunksAdded(
                ChunksAdded.newBuilder()
                    .addChunkIds(chunkId)
                    .addChunkIndexes(chunkId)
                    .addAllHostIds(hostIds)
                    .addAllHostIds(Collections.nCopies(TOTAL_PIECES - hostIds.size(), 0))));
  }

  void addChunk(int chunkId, int health) {
    changePieces(HostPiecesChanged.Change.STORED, chunkId, health);
    commitChunk(chunkId, listRange(1, health));
  }

  void commitFile(String contentHash, int chunkId) {
    commitChange(
        ShardChange.newBuilder()
            .setFileSaved(
                FileSaved.newBuilder().setKey(KEY).setEtag(contentHash).addChunkIds(chunkId)));
  }

  void supersedeWrite(String contentHash) {
    commitChange(
        ShardChange.newBuilder()
            .setWriteSuperseded(WriteSuperseded.newBuilder().setKey(KEY).setEtag(contentHash)));
  }

  void commitDeletionOfAbsentKey() {
    commitChange(
        ShardChange.newBuilder().setAbsentKeyDeleted(AbsentKeyDeleted.newBuilder().setKey(KEY)));
  }

  void commitDeletion() {
    commitChange(ShardChange.newBuilder().setFileDeleted(FileDeleted.newBuilder().setKey(KEY)));
  }

  void commitReplacement(int chunkId, long pieceMask, List<Integer> hostIds) {
    commitChange(
        ShardChange.newBuilder()
            .setPiecesReplaced(
                PiecesReplaced.newBuilder()
                    .addChunkIds(chunkId)
                    .addChunkIndexes(chunkId)
                    .addPieceMasks(pieceMask)
                    .addAllHostIds(hostIds)));
  }

  int invokeOperation(ClientInvoked.Operation operation, String contentHash) {
    addEvent(
        "runner",
        ClientInvoked.newBuilder()
            .setOperationId(nextId)
            .setOperation(operation)
            .setKey(KEY)
            .setContentHash(contentHash)
            .setGatewayName("gateway-0"));
    return nextId++;
  }

  void completeOperation(int operationId, ClientCompleted.Outcome outcome, String contentHash) {
    addEvent(
        "runner",
        ClientCompleted.newBuilder()
            .setOperationId(operationId)
            .setOutcome(outcome)
            .setContentHash(contentHash));
  }

  /** Saves a file with a chunk that is already committed. */
  void putFile(String contentHash, int chunkId) {
    int operationId = invokeOperation(ClientInvoked.Operation.PUT, contentHash);
    commitFile(contentHash, chunkId);
    completeOperation(operationId, ClientCompleted.Outcome.OK, "");
  }

  void readFile(ClientCompleted.Outcome outcome, String contentHash) {
    completeOperation(invokeOperation(ClientInvoked.Operation.GET, ""), outcome, contentHash);
  }

  void reportShard(int minimum, List<Integer> refilledChunkIds) {
    addSchedulerEvent(
        ShardReportedEvent.newBuilder()
            .setTerm(1)
            .addAllChunkIndexes(refilledChunkIds)
            .setReport(
                ShardReport.newBuilder()
                    .setSchedulableMinimum(minimum)
                    .setOverallMinimum(minimum)
                    .setBlockedMinimum(255)));
  }

  /** Refills and grants a chunk in term 1, and returns the grant id. */
  int grantChunk(int chunkId, int health) {
    reportShard(0, List.of(chunkId));
    addSchedulerEvent(
        ChunksGrantedEvent.newBuilder()
            .setTerm(1)
            .setWorkerName("worker-0")
            .addGrantIds(nextId)
            .addShardIds(0)
            .addChunkIndexes(chunkId)
            .addHealths(health));
    return nextId++;
  }

  void receiveGrant(int grantId, boolean dropped) {
    addEvent(
        "worker-0",
        GrantsReceivedEvent.newBuilder().setTerm(1).addGrantIds(grantId).setDropped(dropped));
  }

  int beginRepair(int chunkId, int health) {
    int grantId = grantChunk(chunkId, health);
    receiveGrant(grantId, false);
    addEvent(
        "worker-0",
        RepairsBegunEvent.newBuilder().addTerms(1).addGrantIds(grantId).addChunkIds(chunkId));
    countReads("metadata-0", 1);
    return grantId;
  }

  void finishRepair(int grantId) {
    addEvent(
        "worker-0",
        RepairsFinishedEvent.newBuilder()
            .addTerms(1)
            .addGrantIds(grantId)
            .addOutcomes(GrantOutcome.GRANT_OUTCOME_REPAIRED));
  }

  void endGrant(int grantId, GrantOutcome outcome) {
    addSchedulerEvent(
        GrantsEndedEvent.newBuilder().setTerm(1).addGrantIds(grantId).addOutcomes(outcome));
  }

  /** Stores and commits each piece p of the range on host p + 31. */
  void replacePieces(int chunkId, int firstPiece, int lastPiece) {
    listRange(firstPiece, lastPiece)
        .forEach(piece -> changePiece(HostPiecesChanged.Change.STORED, chunkId, piece, piece + 31));
    commitReplacement(
        chunkId,
        (2L << lastPiece) - (1L << firstPiece),
        listRange(firstPiece + 31, lastPiece + 31));
  }

  void countReads(String process, long readCount) {
    addEvent(process, ShardReadCounts.newBuilder().putReadsByPurpose("repair", readCount));
  }

  /** Returns the action that ends the fault. */
  Runnable startHostFault(String action, int firstHostId, int lastHostId) {
    var fault =
        ScenarioHostFault.newBuilder()
            .setFaultId(nextId++)
            .setAction(action)
            .addAllHostIds(listRange(firstHostId, lastHostId))
            .setEventIndex(action.equals("churn") ? -1 : 0)
            .setTargetChunkId(1);
    addEvent("runner", fault.setPhase(SCENARIO_FAULT_PHASE_STARTING));
    addEvent("runner", fault.setPhase(SCENARIO_FAULT_PHASE_STARTED));
    return () -> addEvent("runner", fault.setPhase(SCENARIO_FAULT_PHASE_ENDED));
  }

  /** Returns the action that restarts the processes. */
  Runnable killProcesses(String disk, String... processes) {
    var fault =
        ScenarioProcessFault.newBuilder()
            .setFaultId(nextId++)
            .setAction("process_kill")
            .setDisk(disk)
            .addAllProcessNames(List.of(processes));
    addEvent("runner", fault.setPhase(SCENARIO_FAULT_PHASE_STARTING));
    addEvent("runner", fault.setPhase(SCENARIO_FAULT_PHASE_STARTED));
    return () -> addEvent("runner", fault.setPhase(SCENARIO_FAULT_PHASE_ENDED));
  }

  void loseProcess(String process) {
    finished.addLostLogs(process + ".0");
    addEvent(
        process,
        ScenarioProcessFault.newBuilder()
            .setFaultId(-nextId++)
            .setEventIndex(-1)
            .setAction("process_lost")
            .setDisk("empty")
            .addProcessNames(process)
            .setPhase(SCENARIO_FAULT_PHASE_STARTING));
  }

  CheckResult checkHistory() {
    addEvent("runner", ScenarioRunEnded.newBuilder());
    PROCESSES.forEach(process -> finished.putIncarnationCounts(process, 1));
    addEvent("runner", finished);
    return checkUnfinishedHistory();
  }

  CheckResult checkUnfinishedHistory() {
    try (var writer = new HistoryWriter(file)) {
      events.forEach(writer::writeEvent);
      writer.writeTrailer();
    }
    return HistoryChecker.checkHistory(file, LinkRates.NONE);
  }

  /** Ends the history, and asserts that it violates exactly expectedRules. */
  CheckResult assertViolations(Rule... expectedRules) {
    CheckResult result = checkHistory();
    Set<String> violatedKeys =
        Stream.of(result.guarantees(), result.conditions())
            .flatMap(counts -> counts.entrySet().stream())
            .filter(entry -> entry.getValue().violations() > 0)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    assertEquals(
        Stream.of(expectedRules).map(Rule::getKey).collect(Collectors.toSet()),
        violatedKeys,
        result.violations().toString());
    assertEquals(expectedRules.length == 0, result.passed());
    return result;
  }
}
