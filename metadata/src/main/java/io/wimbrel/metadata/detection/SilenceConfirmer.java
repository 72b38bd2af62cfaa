package io.wimbrel.metadata.detection;

import io.grpc.Status;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.SuspectHosts;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The second observer: probes suspects on request, and refuses to answer when it is unreliable. */
public final class SilenceConfirmer {
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** Probes that end this much later than their timeout indicate that this process was paused. */
  static final Duration MAX_DURATION = PROBE_TIMEOUT.plusSeconds(1);

  private static final int CONTROL_HOST_COUNT = 16;

  private final Supplier<ClusterSnapshot> cluster;
  private final HostClient hostClient;

  public SilenceConfirmer(Supplier<ClusterSnapshot> cluster, HostClient hostClient) {
    this.cluster = cluster;
    this.hostClient = hostClient;
  }

  /** Returns the suspects that do not answer, provided that some other host does. */
  public CompletableFuture<SuspectHosts> confirmSilence(SuspectHosts request) {
    ClusterSnapshot snapshot = cluster.get();
    Set<Integer> suspectIds = Set.copyOf(request.getHostIdsList());
    List<HostRecord> controls =
        snapshot.getHosts().stream()
            .filter(host ->
                HostStatuses.isLive(host.getStatus())
                    && !suspectIds.contains(host.getStatus().getHostId()))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(controls);
    List<HostRecord> targets =
        Stream.concat(
                suspectIds.stream().map(snapshot::findHost).filter(Objects::nonNull),
                controls.stream().limit(CONTROL_HOST_COUNT))
            .toList();
    long startNanos = System.nanoTime();
    Set<Integer> silentIds = ConcurrentHashMap.newKeySet();
    CompletableFuture<?>[] probes =
        targets.stream()
            .map(host ->
                hostClient
                    .probeHost(host, PROBE_TIMEOUT)
                    .handle(
                        (_, error) -> error != null && silentIds.add(host.getStatus().getHostId())))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(probes)
        .thenApply(_ -> {
          if (silentIds.size() == targets.size()
              || System.nanoTime() - startNanos > MAX_DURATION.toNanos()) {
            throw Status.UNAVAILABLE
                .withDescription("this observer was paused or reaches no host")
                .asRuntimeException();
          }
          silentIds.retainAll(suspectIds);
          return SuspectHosts.newBuilder().addAllHostIds(silentIds).build();
        });
  }
}
