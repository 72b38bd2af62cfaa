package io.wimbrel.metadata.cluster;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import io.wimbrel.protocol.v1.SubscriberServiceGrpc;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits changes of subscribers on the cluster group's leader, and stores them for a restore. */
public final class SubscriberRpcService extends SubscriberServiceGrpc.SubscriberServiceImplBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriberRpcService.class);

  /** Blocks until a record is durable in the backup target. */
  public interface RecordWriter {
    void writeSubscriber(Subscriber subscriber) throws IOException;
  }

  private final ClusterReplica replica;
  private final RecordWriter recordWriter;

  public SubscriberRpcService(ClusterReplica replica, RecordWriter recordWriter) {
    this.replica = replica;
    this.recordWriter = recordWriter;
  }

  @Override
  public void changeSubscriber(SubscriberChange request, StreamObserver<Subscriber> observer) {
    replica.respondAsLeader(
        observer, () -> CompletableFuture.completedFuture(commitChange(request)));
  }

  /**
   * A failed backup target fails only a change that may withdraw access. The background job stores
   * every record once the target is usable, and raises an alert until then.
   */
  private Subscriber commitChange(SubscriberChange change) {
    if (replica.getFeatureLevel() < FeatureLevels.LEVEL_4) {
      throw Status.UNAVAILABLE
          .withDescription("changing a subscriber needs feature level 4")
          .asRuntimeException();
    }
    Subscriber changed =
        Rpcs.await(
            replica.proposeCommand(
                ClusterCommand.newBuilder().setChangeSubscriber(change), Subscriber.class));
    try {
      recordWriter.writeSubscriber(changed);
    } catch (IOException e) {
      if (change.hasRevokeKey() || change.getUpdate().hasState()) {
        throw Status.FAILED_PRECONDITION
            .withDescription(
                "subscriber '%s' is changed, but a restore would revert that: %s. The change is stored without another command once the target is usable"
                    .formatted(changed.getName(), e))
            .asRuntimeException();
      }
      LOGGER.debug("Cannot store subscriber {} in the backup target", changed.getName(), e);
    }
    return changed;
  }
}
