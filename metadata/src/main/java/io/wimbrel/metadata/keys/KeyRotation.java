package io.wimbrel.metadata.keys;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.v1.KeyCommand;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyLists;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.KeyRotationServiceGrpc;
import io.wimbrel.protocol.v1.MasterKeyList;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The requests and jobs of a key rotation on a replica of the cluster group. Only the leader acts.
 */
public final class KeyRotation extends KeyRotationServiceGrpc.KeyRotationServiceImplBase
    implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final ClusterReplica replica;
  private final MasterKeyRing ring;
  private final ResourceStack tasks = new ResourceStack();

  private KeyRotation(ClusterReplica replica, MasterKeyRing ring) {
    this.replica = replica;
    this.ring = ring;
  }

  public static KeyRotation start(
      NodeContext context, ClusterView view, ClusterReplica replica, MasterKeyRing ring) {
    var rotation = new KeyRotation(replica, ring);
    rotation.tasks.addResource(
        PeriodicTask.start(
            "master-key-activation",
            CHECK_INTERVAL,
            new MasterKeyActivator(context, replica, ring)::runStep));
    rotation.tasks.addResource(
        PeriodicTask.start(
            "host-secrets",
            CHECK_INTERVAL,
            new HostSecretRotator(context, view, replica, ring)::runStep));
    return rotation;
  }

  @Override
  public void addMasterKeys(MasterKeyList request, StreamObserver<Empty> observer) {
    respondAsLeader(
        observer,
        () -> {
          NavigableMap<Integer, MasterKey> savedKeys = MasterKeyLists.parseKeys(request);
          Set<Integer> requiredVersions = new TreeSet<>(ring.getKeys().keySet());
          requiredVersions.add(ring.getActiveVersion());
          if (!savedKeys.keySet().containsAll(requiredVersions)) {
            throw new IllegalArgumentException(
                "the saved credentials must have the master key versions %s, but had %s"
                    .formatted(requiredVersions, savedKeys.keySet()));
          }
          String source = "the saved copy";
          ring.requireConsistentKeys(source, savedKeys.values());
          MasterKeyActivator.reserveVersions(replica, savedKeys);
          ring.addKeys(source, savedKeys.values());
        });
  }

  @Override
  public void resetHostSecrets(HostList request, StreamObserver<Empty> observer) {
    respondAsLeader(
        observer,
        () -> Rpcs.await(replica.changeKeys(KeyCommand.newBuilder().setResetSecrets(request))));
  }

  private void respondAsLeader(StreamObserver<Empty> observer, Runnable action) {
    replica.respondAsLeader(
        observer,
        () -> {
          Rpcs.await(replica.log().awaitReadIndex());
          if (replica.getFeatureLevel() < FeatureLevels.LEVEL_4) {
            throw Status.FAILED_PRECONDITION
                .withDescription(
                    "a key rotation needs feature level 4, but the cluster has level "
                        + replica.getFeatureLevel())
                .asRuntimeException();
          }
          action.run();
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  @Override
  public void close() {
    tasks.close();
  }
}
