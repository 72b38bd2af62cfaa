package io.wimbrel.metadata.balance;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.health.RepairSchedule;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * On a shard's leader: requests moves until no source has more than its share of the shard's
 * pieces, and no dependent chunk has a free host outside its domain. A request makes an ordinary
 * repair, which follows every waiting chunk of the cluster. None is made while another chunk waits
 * to be queued, and none without a target, so every repair that it causes can commit.
 */
public final class Rebalancer {
  public static final int MAX_REQUEST_COUNT = 256;

  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_READS_PER_STEP = 128;
  private static final long MIN_PASS_DELAY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_PASS_DELAY_NANOS = Duration.ofMinutes(16).toNanos();

  /** The wait after a count of the sources' pieces is at least this multiple of its duration. */
  private static final int COUNT_DELAY_FACTOR = 50;

  private final Shard shard;
  private final ClusterConfig config;
  private final LongSupplier clock;

  /** The record of each chunk that has a request. A change of the record ends the request. */
  private final Map<Integer, ChunkRecord> requestedRecords = new HashMap<>();

  private MoveSelector selector;
  private List<HostStatus> sources = List.of();
  private @Nullable MovePass pass;

  /** A source or target has appeared since the pass began. */
  private boolean passOutdated;

  private long passDelayNanos = MIN_PASS_DELAY_NANOS;
  private long passStartNanos;
  private long idleUntilNanos;
  private long nextCountNanos;

  /** The clock returns monotonic nanoseconds. */
  public Rebalancer(Shard shard, ClusterConfig config, LongSupplier clock) {
    this.shard = shard;
    this.config = config;
    this.clock = clock;
    selector = new MoveSelector(config, HostStatusTable.EMPTY);
    idleUntilNanos = clock.getAsLong();
    nextCountNanos = idleUntilNanos;
  }

  public static PeriodicTask start(Shard shard, ClusterConfig config) {
    return PeriodicTask.start(
        "rebalancer-" + shard.getShardId(),
        STEP_INTERVAL,
        new Rebalancer(shard, config, System::nanoTime)::runStep);
  }

  public void runStep() {
    // The end of leadership has withdrawn the requests.
    boolean hostsChanged =
        updateHosts(shard.isLeader() ? shard.getHostTable() : HostStatusTable.EMPTY);
    if (!requestedRecords.isEmpty()) {
      shard.updateSchedule(health ->
          requestedRecords
              .entrySet()
              .removeIf(
                  entry -> !renewRequest(health, entry.getKey(), entry.getValue(), hostsChanged)));
    }
    if (sources.isEmpty() && selector.getDependenceLevels().isEmpty()) {
      pass = null;
      return;
    }
    MovePass current = pass == null || isPassDue(pass) ? startPass() : pass;
    if (current != null && !current.isFinished() && clock.getAsLong() - idleUntilNanos >= 0) {
      shard.updateSchedule(health -> requestMoves(health, current));
    }
  }

  private boolean updateHosts(HostStatusTable hosts) {
    HostStatusTable previous = selector.getHosts();
    if (hosts.getEventSequence() == previous.getEventSequence()) {
      return false;
    }
    selector = new MoveSelector(config, hosts);
    sources =
        selector.hasTargets()
            ? hosts.getStatuses().stream().filter(HostStatuses::isBalanceSource).toList()
            : List.of();
    passOutdated |=
        gainsHost(previous, hosts, HostStatuses::isBalanceSource)
            || gainsHost(previous, hosts, HostStatuses::isBalanceTarget)
            || (!selector.getDependenceLevels().isEmpty()
                && gainsHost(previous, hosts, HostStatuses::acceptsPieces));
    return true;
  }

  private static boolean gainsHost(
      HostStatusTable before, HostStatusTable after, Predicate<HostStatus> filter) {
    return after.getStatuses().stream()
        .anyMatch(
            status -> filter.test(status) && !filter.test(before.getStatus(status.getHostId())));
  }

  /** Reduces the request to the pieces that can still move, and returns whether any can. */
  private boolean renewRequest(
      RepairSchedule health, int chunkIndex, ChunkRecord record, boolean hostsChanged) {
    long requestedMask = health.getRequestedMoves(chunkIndex);
    if (requestedMask == 0 || !hostsChanged) {
      return requestedMask != 0;
    }
    var locations = new ChunkLocations(record);
    long pieceMask =
        selector.selectPieces(
            record,
            hostId ->
                PieceMasks.containsIndex(requestedMask, locations.findPieceIndex(hostId)) ? 1 : 0);
    return health.requestMoves(chunkIndex, pieceMask) && pieceMask != 0;
  }

  private boolean isPassDue(MovePass current) {
    return passOutdated
        || (current.isFinished()
            && requestedRecords.isEmpty()
            && clock.getAsLong() - passStartNanos >= passDelayNanos);
  }

  /** Returns the current pass, which is the previous one if the last count was too recent. */
  private @Nullable MovePass startPass() {
    MovePass previous = pass;
    long startNanos = clock.getAsLong();
    if (startNanos - nextCountNanos < 0) {
      return previous;
    }
    var next =
        new MovePass(
            shard,
            sources,
            selector.getDependenceLevels(),
            previous == null ? 0 : previous.getNextChunkIndex());
    requestedRecords.forEach((chunkIndex, record) ->
        next.subtractPieces(
            record, shard.updateSchedule(health -> health.getRequestedMoves(chunkIndex))));
    // Without an excess, a pass reads no record.
    boolean stalled =
        previous != null
            && !passOutdated
            && previous.getTotalCount() > 0
            && next.getTotalCount() >= previous.getTotalCount();
    passDelayNanos =
        stalled ? Math.min(2 * passDelayNanos, MAX_PASS_DELAY_NANOS) : MIN_PASS_DELAY_NANOS;
    passStartNanos = clock.getAsLong();
    nextCountNanos =
        passStartNanos
            + Math.max(MIN_PASS_DELAY_NANOS, COUNT_DELAY_FACTOR * (passStartNanos - startNanos));
    passOutdated = false;
    pass = next;
    return next;
  }

  /** Reads under the shard's lock, so that each record is current. Returns the count of reads. */
  private int requestMoves(RepairSchedule health, MovePass current) {
    if (!shard.isLeader() || health.getSchedulableMinimum() != ShardHealth.NO_HEALTH) {
      return 0;
    }
    int maxCount = Math.min(MAX_READS_PER_STEP, MAX_REQUEST_COUNT - requestedRecords.size());
    int[] indexes =
        IntStream.of(current.pollChunks(maxCount))
            .filter(index ->
                !health.needsRepair(index)
                    && !health.isMisplaced(index)
                    && (current.isDependent(index)
                        || MoveSelector.isMovable(config, health.getChunkHealth(index))))
            .toArray();
    List<@Nullable ChunkRecord> records = shard.readChunks(ReadPurpose.MAINTENANCE, indexes);
    for (int i = 0; i < indexes.length; i++) {
      ChunkRecord record = records.get(i);
      long pieceMask = record == null ? 0 : selector.selectPieces(record, current::getExcess);
      if (record == null || pieceMask == 0) {
        continue;
      }
      if (!health.requestMoves(indexes[i], pieceMask)) {
        idleUntilNanos = clock.getAsLong() + MIN_PASS_DELAY_NANOS;
        break;
      }
      requestedRecords.put(indexes[i], record);
      current.subtractPieces(record, pieceMask);
    }
    return indexes.length;
  }
}
