package io.wimbrel.metadata.backup;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.backup.v1.KeyBackupServiceGrpc;
import io.wimbrel.metadata.backup.v1.KeyRecords;
import io.wimbrel.metadata.backup.v1.KeyRecordsRequest;
import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Gives a restored or recovered cluster group the key records of the backup target, as any metadata
 * node sees it. Thread-safe.
 */
public final class KeyBackup extends KeyBackupServiceGrpc.KeyBackupServiceImplBase {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RPC_TIMEOUT = READ_TIMEOUT.plusSeconds(2);

  private final NodeContext context;
  private final BackupTarget target;
  private volatile Supplier<BackupPosition> positionSource = BackupPosition::getDefaultInstance;
  private volatile boolean revokedKeysAllowed;

  public KeyBackup(NodeContext context, BackupTarget target) {
    this.context = context;
    this.target = target;
  }

  /** source is this node's replica of the cluster group, and must not block. */
  public void setPositionSource(Supplier<BackupPosition> source) {
    positionSource = source;
  }

  @Override
  public void readKeyRecords(KeyRecordsRequest request, StreamObserver<KeyRecords> observer) {
    Rpcs.respond(
        observer,
        () -> CompletableFuture.completedFuture(readLocalRecords(request.getKnownVersion())));
  }

  @Override
  public void writeSubscriber(Subscriber request, StreamObserver<Empty> observer) {
    TargetCalls.respondWithTimeout(
        observer,
        READ_TIMEOUT,
        () -> {
          if (target.getStore().listObjects("").isEmpty()) {
            throw target.createRefusal("is empty");
          }
          new KeyDirectory(target).writeSubscriber(request);
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public void allowRevokedKeys(Empty request, StreamObserver<Empty> observer) {
    revokedKeysAllowed = true;
    Rpcs.respond(observer, () -> CompletableFuture.completedFuture(request));
  }

  /**
   * Adds the later revocations and ids to the records of a restored or recovered cluster group. A
   * recovery throws unless they can be verified, which the restore command has done already.
   */
  public IssuedRecords addLostChanges(IssuedRecords issued) {
    long knownVersion = issued.counters().logIndex();
    List<Endpoint> peers = new ArrayList<>(context.metadata().getPlacement().nodes());
    peers.remove(context.listenAddress());
    Map<Endpoint, KeyRecords> answers = fetchRecords(context, peers, knownVersion);
    answers.put(context.listenAddress(), readLocalRecords(knownVersion));
    List<KeyRecords> sources = new ArrayList<>(answers.values());
    if (DurableFiles.exists(
        RaftRuntime.getSeedDirectory(
            context.dataDirectory(), MetadataGroups.CLUSTER_GROUP_INDEX))) {
      // Before the cluster had a target, each node could have a directory of its own.
      if (issued.backupPosition().getTargetId().isEmpty()
          && !peers.stream()
              .allMatch(peer -> answers.containsKey(peer) && wasRead(answers.get(peer)))) {
        throw new IllegalStateException(
            "a restore needs the key records of all of %s; check that they run this build and can read backup_directory"
                .formatted(peers));
      }
      sources.addAll(MetadataRestore.readSeedKeys(context.dataDirectory()));
    } else if (!revokedKeysAllowed && !issued.subscribers().isEmpty()) {
      requireCompleteRecords(answers, issued.backupPosition());
    }
    revokedKeysAllowed = false;
    return KeyDirectory.mergeRecords(issued, sources);
  }

  private static boolean wasRead(KeyRecords records) {
    return records.hasFoundPosition() || records.getProblem().isEmpty();
  }

  /** Throws if {@link #addLostChanges} would fail in a recovery. */
  public static void requireReadableRecords(NodeContext context) {
    Map<Endpoint, KeyRecords> answers =
        fetchRecords(context, context.metadata().getPlacement().nodes(), Long.MAX_VALUE);
    requireCompleteRecords(
        answers,
        answers.values().stream()
            .map(KeyRecords::getExpectedPosition)
            .max(Comparator.comparingLong(BackupPosition::getVersion))
            .orElse(BackupPosition.getDefaultInstance()));
  }

  /** Lets the running nodes recover the cluster group once without a verified target. */
  public static void waiveVerification(NodeContext context) {
    NodeResponses.callNodes(
        context.transport(),
        context.metadata().getPlacement().nodes(),
        KeyBackupServiceGrpc.getAllowRevokedKeysMethod(),
        Empty.getDefaultInstance(),
        Duration.ofSeconds(5));
  }

  /**
   * One node that sees the verified target suffices. Without a target, each directory may be the
   * only one with some revocation.
   */
  static void requireCompleteRecords(Map<Endpoint, KeyRecords> answers, BackupPosition expected) {
    List<String> problems = new ArrayList<>();
    for (Map.Entry<Endpoint, KeyRecords> answer : answers.entrySet()) {
      String problem = KeyDirectory.findProblem(answer.getValue(), expected);
      if (!problem.isEmpty()) {
        problems.add("backup_directory on " + answer.getKey() + " " + problem);
      } else if (!answer.getValue().getFoundPosition().getTargetId().isEmpty()) {
        return;
      }
    }
    if (!problems.isEmpty() || answers.isEmpty()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the recovery could revive revoked keys, because no node can verify the backup target %s; mount it, or, if it is lost, pass --allow-revoked-keys"
                  .formatted(problems))
          .asRuntimeException();
    }
  }

  /** Omits the nodes that are stopped. A node that fails or hangs has a record with a problem. */
  private static Map<Endpoint, KeyRecords> fetchRecords(
      NodeContext context, List<Endpoint> nodes, long knownVersion) {
    NodeResponses<KeyRecords> result =
        NodeResponses.callNodes(
            context.transport(),
            nodes,
            KeyBackupServiceGrpc.getReadKeyRecordsMethod(),
            KeyRecordsRequest.newBuilder().setKnownVersion(knownVersion).build(),
            RPC_TIMEOUT);
    Map<Endpoint, KeyRecords> answers = new LinkedHashMap<>(result.responses());
    result
        .timedOutNodes()
        .forEach(node -> answers.put(node, KeyDirectory.createFailure("no answer")));
    result
        .failedNodes()
        .forEach((node, status) ->
            answers.put(node, KeyDirectory.createFailure(status.getDescription())));
    return answers;
  }

  private KeyRecords readLocalRecords(long knownVersion) {
    KeyRecords records;
    try {
      records =
          TargetCalls.callWithTimeout(
              READ_TIMEOUT, () -> new KeyDirectory(target).readRecords(knownVersion));
    } catch (IOException e) {
      records = KeyDirectory.createFailure(e);
    }
    return records.toBuilder().setExpectedPosition(positionSource.get()).build();
  }
}
