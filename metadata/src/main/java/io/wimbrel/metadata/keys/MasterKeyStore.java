package io.wimbrel.metadata.keys;

import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyLists;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MasterKeyList;
import io.wimbrel.protocol.v1.MasterKeyServiceGrpc;
import io.wimbrel.protocol.v1.MasterKeyState;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The master keys of a metadata node. It serves them, and fetches new ones from the other nodes.
 */
public final class MasterKeyStore extends MasterKeyServiceGrpc.MasterKeyServiceImplBase {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final ClusterView view;
  private final MasterKeyRing ring;
  private volatile Supplier<MasterKeyState> replicaState = MasterKeyState::getDefaultInstance;

  public MasterKeyStore(NodeContext context, ClusterView view) {
    this.view = view;
    ring = MasterKeyRing.open(context, this::getState);
  }

  public MasterKeyRing getRing() {
    return ring;
  }

  /**
   * The leader writes its replica's content to the backup target, and the view lags behind that.
   */
  public void setReplica(ClusterReplica replica) {
    replicaState = replica.stateMachine()::getMasterKeyState;
  }

  private MasterKeyState getState() {
    MasterKeyState polled = view.getSnapshot().getMasterKeyState();
    MasterKeyState applied = replicaState.get();
    return applied.getActiveVersion() > polled.getActiveVersion() ? applied : polled;
  }

  /** Returns the task that fetches each reserved version, which the caller must close. */
  public PeriodicTask startFetching() {
    return PeriodicTask.start("master-keys", CHECK_INTERVAL, this::fetchNewestVersion);
  }

  /** An answer has all keys of its node, so the earlier versions arrive too. */
  private void fetchNewestVersion() {
    Set<Integer> versions = view.getSnapshot().getMasterKeyState().getKeyIdsMap().keySet();
    if (!versions.isEmpty()) {
      Rpcs.await(ring.fetchVersion(Collections.max(versions)));
    }
  }

  @Override
  public void getMasterKeys(Empty request, StreamObserver<MasterKeyList> observer) {
    Rpcs.respond(
        observer,
        () ->
            CompletableFuture.completedFuture(MasterKeyLists.encodeKeys(ring.getKeys().values())));
  }
}
