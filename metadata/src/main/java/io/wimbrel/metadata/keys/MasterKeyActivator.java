package io.wimbrel.metadata.keys;

import io.wimbrel.codec.MasterKey;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.v1.KeyCommand;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyLists;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.MasterKeyState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Activates the newest master key once a majority of the nodes has stored it. A key reaches a node
 * only from the operator's saved copy, so this also completes a rotation that a crash interrupted,
 * and repeats one that a restore or recovery reverted.
 */
final class MasterKeyActivator {
  private static final Logger LOGGER = LoggerFactory.getLogger(MasterKeyActivator.class);

  /** After a restore, another node may have a key that neither the leader nor the log knows. */
  private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(30);

  private final NodeContext context;
  private final ClusterReplica replica;
  private final MasterKeyRing ring;
  private long surveyDueNanos = System.nanoTime();

  MasterKeyActivator(NodeContext context, ClusterReplica replica, MasterKeyRing ring) {
    this.context = context;
    this.replica = replica;
    this.ring = ring;
  }

  void runStep() {
    if (!replica.isLeader() || replica.getFeatureLevel() < FeatureLevels.LEVEL_4) {
      return;
    }
    int activeVersion = MasterKeyRing.getActiveVersion(replica.stateMachine().getMasterKeyState());
    if (ring.getKeys().lastKey() <= activeVersion && System.nanoTime() - surveyDueNanos < 0) {
      return;
    }
    surveyDueNanos = System.nanoTime() + SURVEY_INTERVAL.toNanos();
    List<Endpoint> nodes = context.metadata().getPlacement().nodes();
    Map<Endpoint, NavigableMap<Integer, MasterKey>> answers =
        MasterKeyLists.fetchKeys(context, nodes);
    answers.forEach((node, keys) -> ring.addKeys("metadata node " + node, keys.values()));
    int version = ring.getKeys().lastKey();
    if (version <= activeVersion) {
      return;
    }
    reserveVersions(replica, ring.getKeys());
    if (2 * answers.values().stream().filter(keys -> keys.containsKey(version)).count()
        > nodes.size()) {
      Rpcs.await(replica.changeKeys(KeyCommand.newBuilder().setActivateVersion(version)));
      LOGGER.info("Master key version {} is active", version);
    }
  }

  /** Records the ids of keys, so that no version gets two keys. Throws if one has another id. */
  static void reserveVersions(ClusterReplica replica, NavigableMap<Integer, MasterKey> keys) {
    var request = MasterKeyState.newBuilder();
    keys.tailMap(MasterKey.FIRST_VERSION, false)
        .forEach((version, key) -> request.putKeyIds(version, key.computeId()));
    if (!replica
        .stateMachine()
        .getMasterKeyState()
        .getKeyIdsMap()
        .entrySet()
        .containsAll(request.getKeyIdsMap().entrySet())) {
      Rpcs.await(replica.changeKeys(KeyCommand.newBuilder().setReserveVersions(request)));
    }
  }
}
