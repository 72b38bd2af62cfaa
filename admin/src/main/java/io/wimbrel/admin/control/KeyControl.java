package io.wimbrel.admin.control;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyLists;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.security.MasterKeyFiles;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.KeyRotationServiceGrpc;
import io.wimbrel.protocol.v1.MasterKeyState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Rotates the master key, and reports how far the nodes and hosts have followed. */
public final class KeyControl {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Exceeds the grace period and one retry of a host's rotation. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  /**
   * The state of the keys.
   *
   * @param nodesWithoutKey the metadata nodes that lack the active version, or did not answer
   * @param outdatedOnlineHosts the ids of the online hosts that may accept an earlier secret
   * @param outdatedOfflineHosts the same for offline hosts
   */
  public record KeyStatus(
      int activeVersion,
      List<String> nodesWithoutKey,
      List<Integer> outdatedOnlineHosts,
      List<Integer> outdatedOfflineHosts) {}

  /** A key that is in the saved credentials, and not yet active. */
  public record PreparedKey(int version, String file) {}

  private final NodeContext context;
  private final ClusterAccess access;

  public KeyControl(NodeContext context) {
    this.context = context;
    access = new ClusterAccess(context);
  }

  /**
   * Writes the cluster's keys and the next version to savedDirectory, unless that has the next
   * version already. The cluster does not change.
   */
  public PreparedKey prepareKey(Path savedDirectory) {
    requireSeparateDirectory(savedDirectory);
    access.requireFeatureLevel(FeatureLevels.LEVEL_4, "a key rotation");
    MasterKeyState state = access.getLastSnapshot().getMasterKeyState();
    MasterKeyRing ring = MasterKeyRing.readRing(context.config());
    fetchNodeKeys().forEach((node, keys) -> ring.addKeys("metadata node " + node, keys.values()));
    ring.requireConsistentKeys(
        savedDirectory.toString(), MasterKeyFiles.readKeys(savedDirectory).values());
    ring.getKeys().values().forEach(key -> MasterKeyFiles.writeKey(savedDirectory, key));
    int version = MasterKeyFiles.readKeys(savedDirectory).keySet().stream().reduce(0, Math::max);
    int reservedVersion =
        state.getKeyIdsMap().keySet().stream().reduce(MasterKey.FIRST_VERSION, Math::max);
    // A reserved version may have reached a node that is now being evicted, even if it is not
    // active.
    if (version <= reservedVersion) {
      version = reservedVersion + 1;
      MasterKeyFiles.writeKey(
          savedDirectory, new MasterKey(version, Secrets.generateBytes(MasterKey.KEY_BYTES)));
    }
    return new PreparedKey(
        version, savedDirectory.resolve(MasterKeyFiles.getFileName(version)).toString());
  }

  /**
   * Gives the cluster the keys in savedDirectory, of which version must be the newest. It returns
   * once that is active, and the online hosts have followed or stopped making progress.
   */
  public KeyStatus activateKey(Path savedDirectory, int version) {
    requireSeparateDirectory(savedDirectory);
    NavigableMap<Integer, MasterKey> savedKeys = MasterKeyFiles.readKeys(savedDirectory);
    if (version == MasterKey.FIRST_VERSION
        || savedKeys.isEmpty()
        || savedKeys.lastKey() != version) {
      throw new IllegalArgumentException(
          "--confirm-saved must name a new version that is the highest in %s, which has %s, but was %d"
              .formatted(savedDirectory, savedKeys.keySet(), version));
    }
    access.callCluster(
        KeyRotationServiceGrpc.getAddMasterKeysMethod(),
        MasterKeyLists.encodeKeys(savedKeys.values()));
    ActionLog.recordAction(access, "keys rotate --confirm-saved " + version);
    awaitRotation(version);
    KeyStatus status = fetchStatus();
    if (status.activeVersion() < version) {
      throw Status.UNAVAILABLE
          .withDescription(
              "master key version %d becomes active once a majority of the metadata nodes has written it to credentials_directory; see their logs"
                  .formatted(version))
          .asRuntimeException();
    }
    return status;
  }

  private void awaitRotation(int version) {
    List<?> lastProgress = List.of();
    long deadlineNanos = 0;
    do {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      ClusterSnapshot snapshot = access.fetchSnapshot();
      int activeVersion = snapshot.getMasterKeyState().getActiveVersion();
      int outdatedCount = listOutdatedHosts(snapshot, true).size();
      if (activeVersion >= version && outdatedCount == 0) {
        return;
      }
      List<?> progress =
          List.of(
              activeVersion,
              outdatedCount,
              snapshot.getHosts().stream().filter(HostRecord::getAcceptsPreviousSecret).count());
      if (!progress.equals(lastProgress)) {
        lastProgress = progress;
        deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
      }
    } while (System.nanoTime() - deadlineNanos < 0);
  }

  public KeyStatus fetchStatus() {
    ClusterSnapshot snapshot = access.fetchSnapshot();
    int activeVersion = MasterKeyRing.getActiveVersion(snapshot.getMasterKeyState());
    Map<Endpoint, NavigableMap<Integer, MasterKey>> nodeKeys = fetchNodeKeys();
    return new KeyStatus(
        activeVersion,
        context.metadata().getPlacement().nodes().stream()
            .filter(node ->
                !nodeKeys
                    .getOrDefault(node, Collections.emptyNavigableMap())
                    .containsKey(activeVersion))
            .map(Endpoint::toString)
            .toList(),
        listOutdatedHosts(snapshot, true),
        listOutdatedHosts(snapshot, false));
  }

  /** hosts are the rows of their own lists. */
  public void resetHostSecrets(List<HostRecord> hosts) {
    access.callCluster(
        KeyRotationServiceGrpc.getResetHostSecretsMethod(),
        HostList.newBuilder().addAllHosts(hosts).build());
    ActionLog.recordAction(
        access, "keys reset-hosts " + hosts.stream().map(HostRecord::getAddress).toList());
  }

  private Map<Endpoint, NavigableMap<Integer, MasterKey>> fetchNodeKeys() {
    return MasterKeyLists.fetchKeys(context, context.metadata().getPlacement().nodes());
  }

  private static List<Integer> listOutdatedHosts(ClusterSnapshot snapshot, boolean online) {
    return snapshot.getHosts().stream()
        .filter(host ->
            host.getStatus().getOnline() == online
                && HostIdentities.acceptsOutdatedSecret(
                    host, snapshot.getMasterKeyState().getActiveVersion()))
        .map(host -> host.getStatus().getHostId())
        .toList();
  }

  /** A metadata node would use a key in its own directory before the operator has confirmed it. */
  private void requireSeparateDirectory(Path savedDirectory) {
    try {
      if (Files.exists(savedDirectory)
          && Files.isSameFile(savedDirectory, Path.of(context.config().credentialsDirectory()))) {
        throw new IllegalArgumentException(
            "--saved-credentials must be a copy outside the cluster, but was credentials_directory "
                + savedDirectory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot access " + savedDirectory + ": " + e, e);
    }
  }
}
