package io.wimbrel.metadata.backup;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.backup.v1.KeyBackupServiceGrpc;
import io.wimbrel.metadata.backup.v1.KeyRecords;
import io.wimbrel.metadata.backup.v1.KeyRecordsRequest;
import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.IssuedRecords.Counters;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link KeyDirectory} in this node's backup_directory current. Thread-safe. */
public final class KeyBackup extends KeyBackupServiceGrpc.KeyBackupServiceImplBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyBackup.class);
  private static final String FAILED_ALERT = "metadata_backup_failed";
  private static final String ALERT_SUBJECT = "subscriber keys";
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);

  /** Shorter than one attempt of the caller's RPC. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  /** The recorded log index is rounded up to this. */
  private static final long LOG_INDEX_STEP = 100_000;

  /** The recorded clock lags by one to two steps, so that a correct clock is never behind it. */
  private static final long CLOCK_STEP_MICROS = 10_000_000;

  private final NodeContext context;
  private final AlertRegistry alerts;
  private final KeyDirectory directory;
  private final KnownBackups knownBackups;
  private List<Subscriber> writtenSubscribers = List.of();
  private Counters writtenCounters = Counters.ZERO;
  private @Nullable Object directoryFileKey;

  public KeyBackup(NodeContext context, AlertRegistry alerts) {
    this.context = context;
    this.alerts = alerts;
    knownBackups = new KnownBackups(context);
    directory =
        new KeyDirectory(
            Path.of(context.config().backupDirectory()), context.credentials().getMasterKey());
  }

  /**
   * Blocks until subscriber, whose previous key pair is revoked, is synced here and on every other
   * member that can store it. Throws unless those are a majority of the reachable ones. The members
   * need not share their backup_directory.
   */
  public void recordRevocation(Subscriber subscriber) {
    NodeResponses<Empty> peers =
        NodeResponses.callNodes(
            context.transport(),
            listPeers(),
            KeyBackupServiceGrpc.getWriteSubscriberMethod(),
            subscriber,
            PEER_TIMEOUT);
    writeLocally(subscriber);
    int copyCount = 1 + peers.responses().size();
    int failureCount = peers.failedNodes().size();
    if (copyCount <= failureCount) {
      throw createRevocationFailure(
          subscriber,
          "only %d of %d metadata nodes stored the revocation in backup_directory"
              .formatted(copyCount, copyCount + failureCount));
    }
  }

  @Override
  public void readKeyRecords(KeyRecordsRequest request, StreamObserver<KeyRecords> observer) {
    Rpcs.respond(
        observer,
        () -> CompletableFuture.completedFuture(readLocalRecords(request.getKnownVersion())));
  }

  @Override
  public void writeSubscriber(Subscriber request, StreamObserver<Empty> observer) {
    Rpcs.respond(
        observer,
        () -> {
          writeLocally(request);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  /**
   * Starts writing the counters, and the changes that this node missed. source returns nothing for
   * an empty cluster, whose directory a restore would mistake for that of the lost cluster.
   */
  public PeriodicTask startUpdates(Supplier<Optional<IssuedRecords>> source) {
    return PeriodicTask.start(
        "key-backup", UPDATE_INTERVAL, () -> source.get().ifPresent(this::updateFiles));
  }

  /**
   * Adds to the records of a restored or recovered cluster group the later revocations and ids that
   * any reachable member has stored. Throws if one cannot read its volume. A restore, during which
   * all members run, throws unless all answer.
   */
  public IssuedRecords addLostChanges(IssuedRecords issued) {
    long knownVersion = issued.counters().logIndex();
    KeyDirectory restored =
        MetadataRestore.getSeedKeys(context.dataDirectory(), context.credentials().getMasterKey());
    boolean restoring =
        DurableFiles.exists(
            RaftRuntime.getSeedDirectory(
                context.dataDirectory(), MetadataGroups.CLUSTER_GROUP_INDEX));
    List<KeyRecords> sources = new ArrayList<>();
    sources.add(restored.readRecords(knownVersion));
    sources.add(readLocalRecords(knownVersion));
    List<Endpoint> peers = listPeers();
    Map<Endpoint, KeyRecords> responses = fetchRecords(context, peers, knownVersion);
    if (restoring && responses.size() < peers.size()) {
      throw new IllegalStateException(
          "a restore needs the key records of all of %s, but only %s sent them; check that the others run this build and can read backup_directory"
              .formatted(peers, responses.keySet()));
    }
    LOGGER.info("Of the other nodes {}, {} sent their key records", peers, responses.keySet());
    sources.addAll(responses.values());
    return KeyDirectory.mergeRecords(issued, sources);
  }

  /** Throws if the backup_directory of a reachable member would fail {@link #addLostChanges}. */
  public static void requireReadableRecords(NodeContext context) {
    fetchRecords(context, context.metadata().getPlacement().nodes(), Long.MAX_VALUE);
  }

  /** Omits nodes that are unreachable or lack the RPC, and throws if one cannot read its volume. */
  private static Map<Endpoint, KeyRecords> fetchRecords(
      NodeContext context, List<Endpoint> nodes, long knownVersion) {
    NodeResponses<KeyRecords> result =
        NodeResponses.callNodes(
            context.transport(),
            nodes,
            KeyBackupServiceGrpc.getReadKeyRecordsMethod(),
            KeyRecordsRequest.newBuilder().setKnownVersion(knownVersion).build(),
            READ_TIMEOUT);
    for (Status failure : result.failedNodes().values()) {
      if (failure.getCode() == Status.Code.FAILED_PRECONDITION) {
        throw failure.asRuntimeException();
      }
    }
    return result.responses();
  }

  private KeyRecords readLocalRecords(long knownVersion) {
    try {
      knownBackups.requireMountedVolume(Instant.now());
      return directory.readRecords(knownVersion);
    } catch (IOException | RuntimeException e) {
      throw Status.FAILED_PRECONDITION
          .withDescription("%s cannot read the key revocations: %s".formatted(context.name(), e))
          .withCause(e)
          .asRuntimeException();
    }
  }

  private List<Endpoint> listPeers() {
    return context.metadata().getPlacement().nodes().stream()
        .filter(node -> !node.equals(context.listenAddress()))
        .toList();
  }

  private void writeLocally(Subscriber subscriber) {
    try {
      knownBackups.requireMountedVolume(Instant.now());
      directory.writeSubscriber(subscriber);
    } catch (IOException | RuntimeException e) {
      throw createRevocationFailure(subscriber, describeFailure(e));
    }
  }

  private static StatusRuntimeException createRevocationFailure(
      Subscriber subscriber, String cause) {
    return Status.FAILED_PRECONDITION
        .withDescription(
            subscriber.getDeleted()
                ? "subscriber '%s' is deleted, but a restore would revive its key, because %s; fix the cause, and the nodes store the deletion without another command"
                    .formatted(subscriber.getName(), cause)
                : "the key of subscriber '%s' is revoked, but a restore would revert that, because %s; fix the cause, and repeat a rotation to obtain a key"
                    .formatted(subscriber.getName(), cause))
        .asRuntimeException();
  }

  synchronized void updateFiles(IssuedRecords issued) {
    try {
      Path path = directory.getPath();
      Object fileKey = Files.exists(path) ? Files.getAttribute(path, "fileKey") : null;
      if (fileKey == null) {
        // A restore would accept a directory below the mount point as the record of revocations.
        knownBackups.requireMountedVolume(Instant.now());
      }
      // A volume that is mounted again lacks what was written below its mount point.
      if (fileKey == null || !fileKey.equals(directoryFileKey)) {
        directoryFileKey = fileKey;
        writtenCounters = Counters.ZERO;
        writtenSubscribers = List.of();
      }
      updateCounters(issued.counters());
      if (!issued.subscribers().equals(writtenSubscribers)) {
        directory.updateFiles(issued.subscribers());
        writtenSubscribers = issued.subscribers();
      }
      alerts.clearAlert(FAILED_ALERT, ALERT_SUBJECT);
    } catch (IOException | RuntimeException e) {
      alerts.raiseAlert(FAILED_ALERT, ALERT_SUBJECT, describeFailure(e));
    }
  }

  /** The clock bounds the log indexes of the shards, which a recovery derives from it. */
  private void updateCounters(Counters issued) throws IOException {
    long clockIndex = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    var counters =
        new Counters(
            issued.nextHostId(),
            issued.nextSubscriberId(),
            Math.max(
                Math.ceilDiv(issued.logIndex(), LOG_INDEX_STEP) * LOG_INDEX_STEP,
                (clockIndex / CLOCK_STEP_MICROS - 1) * CLOCK_STEP_MICROS));
    if (!counters.equals(writtenCounters)) {
      directory.writeCounters(context.listenAddress().toString().replace(':', '-'), counters);
      writtenCounters = counters;
    }
  }

  private String describeFailure(Exception failure) {
    return "%s cannot write subscriber keys to %s: %s"
        .formatted(context.name(), directory.getPath(), failure);
  }
}
