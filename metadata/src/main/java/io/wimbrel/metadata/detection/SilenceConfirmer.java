package io.wimbrel.metadata.detection;

import io.grpc.Status;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.v1.ConfirmationRequest;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.SuspectHosts;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The second observer: probes suspects on request, and refuses to answer when it is unreliable. */
public final class SilenceConfirmer {
  static final Duration PROBE_TIMEOUT = Duration.ofNanos(HostObservation.CONFIRMATION_NANOS);

  private final Supplier<ClusterSnapshot> cluster;
  private final HostClient hostClient;

  public SilenceConfirmer(Supplier<ClusterSnapshot> cluster, HostClient hostClient) {
    this.cluster = cluster;
    this.hostClient = hostClient;
  }

  /** Returns the suspects that do not answer, provided that a suspect or a control does. */
  public CompletableFuture<SuspectHosts> confirmSilence(ConfirmationRequest request) {
    List<HostRecord> suspects = findHosts(request.getHostIdsList());
    requireReliable(suspects.size() == request.getHostIdsCount(), "does not know every suspect");
    long deadlineNanos = System.nanoTime() + PROBE_TIMEOUT.toNanos() + ProbeTracker.MAX_GAP_NANOS;
    Set<Integer> silentIds = ConcurrentHashMap.newKeySet();
    silentIds.addAll(request.getHostIdsList());
    var connected = new CompletableFuture<Boolean>();
    CompletableFuture<Void> suspectProbes =
        probeHosts(
            suspects,
            PROBE_TIMEOUT,
            hostId -> {
              silentIds.remove(hostId);
              connected.complete(true);
            });
    CompletableFuture<Void> controlProbes =
        probeHosts(
            findHosts(request.getControlHostIdsList()),
            Duration.ofMillis(request.getControlTimeoutMs()),
            _ -> connected.complete(true));
    var _ =
        CompletableFuture.allOf(suspectProbes, controlProbes)
            .thenRun(() -> connected.complete(false));
    return suspectProbes
        .thenRun(() -> requireReliable(System.nanoTime() - deadlineNanos <= 0, "was paused"))
        .thenCombine(
            connected,
            (_, reachesHost) -> {
              requireReliable(reachesHost, "reaches no host");
              return SuspectHosts.newBuilder().addAllHostIds(silentIds).build();
            });
  }

  private List<HostRecord> findHosts(List<Integer> hostIds) {
    return hostIds.stream().map(cluster.get()::findHost).filter(Objects::nonNull).toList();
  }

  /** Passes the id of each host that answers to answerHandler. The result never fails. */
  private CompletableFuture<Void> probeHosts(
      List<HostRecord> hosts, Duration timeout, Consumer<Integer> answerHandler) {
    return CompletableFuture.allOf(
            hosts.stream()
                .map(host ->
                    hostClient
                        .probeHost(host, timeout)
                        .thenRun(() -> answerHandler.accept(host.getStatus().getHostId())))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }

  private static void requireReliable(boolean reliable, String problem) {
    if (!reliable) {
      throw Status.UNAVAILABLE.withDescription("this observer " + problem).asRuntimeException();
    }
  }
}
