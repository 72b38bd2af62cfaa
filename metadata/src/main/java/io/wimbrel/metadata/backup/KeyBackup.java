package io.wimbrel.metadata.backup;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.backup.v1.KeyBackupServiceGrpc;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps the {@link KeyDirectory} in this node's backup_directory current. Thread-safe. */
public final class KeyBackup extends KeyBackupServiceGrpc.KeyBackupServiceImplBase {
  private static final String FAILED_ALERT = "metadata_backup_failed";
  private static final String ALERT_SUBJECT = "subscriber keys";
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);

  /** Shorter than one attempt of the caller's RPC. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  private final NodeContext context;
  private final AlertRegistry alerts;
  private final KeyDirectory directory;
  private List<Subscriber> writtenSubscribers = List.of();

  public KeyBackup(NodeContext context, AlertRegistry alerts) {
    this.context = context;
    this.alerts = alerts;
    directory =
        new KeyDirectory(
            Path.of(context.config().backupDirectory()), context.credentials().getMasterKey());
  }

  /**
   * Blocks until subscriber, whose previous key pair is revoked, is synced here and on every other
   * member that can store it. The members need not share their backup_directory.
   */
  public void recordRevocation(Subscriber subscriber) {
    writeLocally(subscriber);
    NodeResponses.callNodes(
        context.transport(),
        context.metadata().getPlacement().nodes().stream()
            .filter(node -> !node.equals(context.listenAddress()))
            .toList(),
        KeyBackupServiceGrpc.getWriteSubscriberMethod(),
        subscriber,
        PEER_TIMEOUT);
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
   * Starts writing the changes that this node missed. subscriberSource returns nothing for an empty
   * cluster, whose directory a restore would mistake for that of the lost cluster.
   */
  public PeriodicTask startUpdates(Supplier<Optional<List<Subscriber>>> subscriberSource) {
    return PeriodicTask.start(
        "key-backup", UPDATE_INTERVAL, () -> subscriberSource.get().ifPresent(this::updateFiles));
  }

  /**
   * Returns the subscribers of a restored or recovered cluster group, without revoked key pairs.
   */
  public List<Subscriber> applyRevocations(List<Subscriber> subscribers) {
    KeyDirectory restored =
        MetadataRestore.getSeedKeys(context.dataDirectory(), context.credentials().getMasterKey());
    return (Files.exists(restored.getPath()) ? restored : directory).updateKeyPairs(subscribers);
  }

  private void writeLocally(Subscriber subscriber) {
    try {
      directory.writeSubscriber(subscriber);
    } catch (IOException e) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the key of subscriber '%s' is revoked, but a restore would revert that, because %s; fix the cause, and repeat a rotation to obtain a key"
                  .formatted(subscriber.getName(), describeFailure(e)))
          .asRuntimeException();
    }
  }

  private synchronized void updateFiles(List<Subscriber> subscribers) {
    try {
      if (!subscribers.equals(writtenSubscribers) || !Files.exists(directory.getPath())) {
        writtenSubscribers = List.of();
        directory.updateFiles(subscribers);
        writtenSubscribers = subscribers;
      }
      alerts.clearAlert(FAILED_ALERT, ALERT_SUBJECT);
    } catch (IOException e) {
      alerts.raiseAlert(FAILED_ALERT, ALERT_SUBJECT, describeFailure(e));
    }
  }

  private String describeFailure(IOException failure) {
    return "%s cannot write subscriber keys to %s: %s"
        .formatted(context.name(), directory.getPath(), failure);
  }
}
