package io.wimbrel.metadata.keys;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.v1.HostSecretChanges;
import io.wimbrel.metadata.cluster.v1.KeyCommand;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.NettyHostClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each host the secret that the active master key derives for it, in three steps, of which
 * any may be repeated. The host accepts the secret in its record throughout.
 *
 * <ol>
 *   <li>The host durably accepts the new secret beside the recorded one.
 *   <li>The record gets the new secret, and processes open new connections with it.
 *   <li>After {@link #GRACE_PERIOD}, the host accepts only the new secret.
 * </ol>
 *
 * <p>A restore can leave a record behind its host. The host then has a derived secret of a later
 * version, so those are tried too. Earlier ones never are, because their holder could then pose as
 * the host to obtain the new one.
 */
final class HostSecretRotator {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostSecretRotator.class);

  /** Lets every process see the new record, and finish the requests on its old connection. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** Bounds the connections of a step, and those that every process then opens at once. */
  private static final int MAX_BATCH_HOSTS = 256;

  /** A host has answered on a connection with acceptedSecret, and awaits secrets for publicKey. */
  private record KeyExchange(HostRecord host, ByteString acceptedSecret, byte[] publicKey) {}

  /** A step is due for a host, as long as its record has secretVersion. */
  private record StepKey(int hostId, int secretVersion) {}

  private final NodeContext context;
  private final ClusterView view;
  private final ClusterReplica replica;
  private final MasterKeyRing ring;
  private final Map<StepKey, Long> dueNanos = new HashMap<>();

  HostSecretRotator(
      NodeContext context, ClusterView view, ClusterReplica replica, MasterKeyRing ring) {
    this.context = context;
    this.view = view;
    this.replica = replica;
    this.ring = ring;
  }

  void runStep() {
    ClusterSnapshot snapshot = view.getSnapshot();
    int version = snapshot.getMasterKeyState().getActiveVersion();
    if (!replica.isLeader() || version == 0) {
      dueNanos.clear();
      return;
    }
    List<HostRecord> hosts = selectDueHosts(snapshot, version);
    if (hosts.isEmpty()) {
      return;
    }
    Rpcs.await(ring.fetchVersion(version));
    MasterKey masterKey = ring.getKey(version);
    var replaced = HostSecretChanges.newBuilder().setMasterKeyVersion(version);
    var confirmed = HostSecretChanges.newBuilder();
    for (HostRecord host : updateHosts(hosts, masterKey)) {
      (host.getSecretVersion() < version ? replaced : confirmed)
          .putSecretKeys(host.getStatus().getHostId(), deriveSecret(masterKey, host));
    }
    if (replaced.getSecretKeysCount() > 0) {
      Rpcs.await(replica.changeKeys(KeyCommand.newBuilder().setReplaceSecrets(replaced)));
    }
    if (confirmed.getSecretKeysCount() > 0) {
      Rpcs.await(replica.changeKeys(KeyCommand.newBuilder().setConfirmSecrets(confirmed)));
    }
  }

  /** Offline hosts are included, because an outdated record may be what keeps them offline. */
  private List<HostRecord> selectDueHosts(ClusterSnapshot snapshot, int version) {
    long nowNanos = System.nanoTime();
    Map<StepKey, HostRecord> outdated =
        snapshot.getHosts().stream()
            .filter(host -> HostIdentities.acceptsOutdatedSecret(host, version))
            .collect(Collectors.toMap(HostSecretRotator::getStepKey, host -> host));
    dueNanos.keySet().retainAll(outdated.keySet());
    outdated.forEach((key, host) ->
        dueNanos.putIfAbsent(
            key, nowNanos + (host.getAcceptsPreviousSecret() ? GRACE_PERIOD.toNanos() : 0)));
    List<HostRecord> hosts =
        outdated.values().stream()
            .filter(host -> getDelayNanos(host, nowNanos) <= 0)
            .sorted(
                Comparator.comparing((HostRecord host) -> !host.getStatus().getOnline())
                    .thenComparingLong(host -> getDelayNanos(host, nowNanos)))
            .limit(MAX_BATCH_HOSTS)
            .toList();
    hosts.forEach(host -> dueNanos.put(getStepKey(host), nowNanos + RETRY_DELAY.toNanos()));
    return hosts;
  }

  private long getDelayNanos(HostRecord host, long nowNanos) {
    return Objects.requireNonNull(dueNanos.get(getStepKey(host))) - nowNanos;
  }

  private static StepKey getStepKey(HostRecord host) {
    return new StepKey(host.getStatus().getHostId(), host.getSecretVersion());
  }

  /** Returns the hosts that have completed step 1 or 3. */
  private List<HostRecord> updateHosts(List<HostRecord> hosts, MasterKey masterKey) {
    try (var client = NettyHostClient.open(context)) {
      List<KeyExchange> exchanges =
          callHosts(hosts, host -> beginExchange(client, host, masterKey.getVersion()));
      // A host accepts secrets only for its last exchange, so a deposed leader that passes this
      // check cannot undo what a successor has done since.
      ClusterSnapshot current = Rpcs.await(view.refreshSnapshot());
      if (current.getMasterKeyState().getActiveVersion() != masterKey.getVersion()) {
        return List.of();
      }
      return callHosts(
          exchanges,
          exchange -> {
            HostRecord host = current.findHost(exchange.host().getStatus().getHostId());
            return host != null && host.getSecretKey().equals(exchange.host().getSecretKey())
                ? Optional.of(completeExchange(client, exchange, deriveSecret(masterKey, host)))
                : Optional.empty();
          });
    }
  }

  private Optional<KeyExchange> beginExchange(
      NettyHostClient client, HostRecord host, int version) {
    List<ByteString> secrets = new ArrayList<>(List.of(host.getSecretKey()));
    ring.getKeys()
        .subMap(Math.max(MasterKey.FIRST_VERSION, host.getSecretVersion()), false, version, true)
        .reversed()
        .forEach((_, masterKey) -> secrets.add(deriveSecret(masterKey, host)));
    for (ByteString secret : secrets) {
      try {
        HostRecord candidate = host.toBuilder().setSecretKey(secret).build();
        return Optional.of(
            new KeyExchange(
                host, secret, Rpcs.await(client.beginKeyExchange(candidate, REQUEST_TIMEOUT))));
      } catch (HostException e) {
        // A host refuses a secret by closing the connection.
        if (e.getCode() != HostException.Code.UNREACHABLE) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  private static HostRecord completeExchange(
      NettyHostClient client, KeyExchange exchange, ByteString newSecret) {
    HostRecord host = exchange.host();
    // Only a record that has the new secret permits the host to refuse the previous one.
    if (!exchange.acceptedSecret().equals(newSecret) || host.getSecretKey().equals(newSecret)) {
      List<ByteString> secrets =
          Stream.of(exchange.acceptedSecret(), newSecret).distinct().toList();
      Rpcs.await(
          client.replaceSecrets(
              host.toBuilder().setSecretKey(exchange.acceptedSecret()).build(),
              exchange.publicKey(),
              secrets,
              REQUEST_TIMEOUT));
    }
    return host;
  }

  /** Makes the calls concurrently, and returns the results of those that succeed. */
  private static <T, R> List<R> callHosts(List<T> inputs, Function<T, Optional<R>> call) {
    return inputs.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_BATCH_HOSTS,
                input -> {
                  try {
                    return call.apply(input);
                  } catch (HostException | CorruptedFrameException e) {
                    LOGGER.debug("Cannot replace a host's secret yet: {}", e.getMessage());
                    return Optional.<R>empty();
                  }
                }))
        .flatMap(Optional::stream)
        .toList();
  }

  private static ByteString deriveSecret(MasterKey masterKey, HostRecord host) {
    return ByteString.copyFrom(
        masterKey.deriveHostSecret(
            host.getIdentity().toByteArray(),
            HostIdentities.hashImportedSecret(host).toByteArray()));
  }
}
