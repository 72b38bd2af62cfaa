package io.wimbrel.admin.control;

import com.google.common.base.Joiner;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.HostQuery;
import io.wimbrel.admin.query.ImpactQuery;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Registers, drains and removes hosts. */
public final class HostControl {
  /** Longer than a transfer that chose its hosts before the drain normally takes to commit. */
  private static final int DRAIN_CONFIRMATION_SECONDS = 3;

  private HostControl() {}

  /**
   * Throws IllegalArgumentException if a file names several providers or regions, unless all its
   * hosts are already registered with them. An untrusted machine writes its own host list, and with
   * invented providers it would receive enough pieces to lose a chunk.
   */
  public static void requireOneDomainPerFile(
      ClusterAccess access, Map<Path, List<HostRecord>> hostsByFile) {
    List<HostRecord> registered = access.fetchSnapshot().getHosts();
    for (DomainLevel level : List.of(DomainLevel.PROVIDER, DomainLevel.REGION)) {
      Map<ByteString, String> registeredNames =
          registered.stream()
              .collect(Collectors.toMap(HostRecord::getIdentity, level::getDomainName));
      hostsByFile.forEach((file, hosts) -> {
        long domainCount = hosts.stream().map(level::getDomainName).distinct().count();
        if (domainCount > 1
            && !hosts.stream()
                .allMatch(host ->
                    level.getDomainName(host).equals(registeredNames.get(host.getIdentity())))) {
          throw new IllegalArgumentException(
              "%s names %d %ss, but a host process writes only one; if you combined or edited this list and have checked its %s column, pass --trust-providers"
                  .formatted(file, domainCount, level.getLabel(), level.getLabel()));
        }
      });
    }
  }

  /** Registers or updates hosts. One that was removed returns as an offline host. */
  public static List<HostQuery.Row> registerHosts(ClusterAccess access, List<HostRecord> hosts) {
    List<HostStatus> statuses =
        access
            .callCluster(
                ClusterServiceGrpc.getRegisterHostsMethod(),
                HostList.newBuilder().addAllHosts(hosts).build())
            .getHostsList()
            .stream()
            .map(HostRecord::getStatus)
            .toList();
    Set<Integer> removedIds =
        statuses.stream()
            .filter(HostStatus::getRemoved)
            .map(HostStatus::getHostId)
            .collect(Collectors.toSet());
    if (!removedIds.isEmpty()) {
      updateHosts(
          access,
          removedIds,
          HostChange.newBuilder().setRemoved(false).setDraining(false).setOnline(false));
    }
    ClusterSnapshot snapshot = access.fetchSnapshot();
    List<HostQuery.Row> rows =
        statuses.stream()
            .map(status -> snapshot.findHost(status.getHostId()))
            .filter(Objects::nonNull)
            .map(HostQuery.Row::fromRecord)
            .toList();
    recordAction(access, "import", rows.stream().map(HostQuery.Row::id).toList());
    return rows;
  }

  /**
   * Starts moving pieces off the hosts, unless too few hosts would remain to hold a whole chunk.
   * Hosts that are not live can always be drained: that removes no target, and uploads stop
   * requiring pieces on them.
   */
  public static void startDrain(ClusterAccess access, Set<Integer> hostIds) {
    boolean anyHostLive =
        access.fetchHosts(hostIds).stream()
            .map(HostRecord::getStatus)
            .anyMatch(HostStatuses::isLive);
    long remainingCount =
        access.fetchSnapshot().getHosts().stream()
            .map(HostRecord::getStatus)
            .filter(status ->
                HostStatuses.acceptsRoutineRepair(status) && !hostIds.contains(status.getHostId()))
            .count();
    int requiredCount = access.getConfig().totalPieces();
    if (anyHostLive && remainingCount < requiredCount) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "after draining %d hosts only %d would have space for moved pieces, but a chunk needs %d; add hosts first, or drain only hosts that are offline or quarantined"
                  .formatted(hostIds.size(), remainingCount, requiredCount))
          .asRuntimeException();
    }
    changeHosts(access, "drain", hostIds, HostChange.newBuilder().setDraining(true));
  }

  public static void cancelDrain(ClusterAccess access, Set<Integer> hostIds) {
    changeHosts(access, "cancel-drain", hostIds, HostChange.newBuilder().setDraining(false));
  }

  /** Ends a quarantine. Audits continue, and quarantine a host again if it still fails. */
  public static void releaseHosts(ClusterAccess access, Set<Integer> hostIds) {
    changeHosts(
        access,
        "release",
        hostIds,
        HostChange.newBuilder().setQuarantined(false).setFailedAuditCount(0));
  }

  /** Counts the pieces recorded on the hosts. A drain is complete when it is 0. */
  public static long countPieces(ClusterAccess access, Set<Integer> hostIds) {
    return ImpactQuery.computeImpact(access, hostIds, List.of()).pieces();
  }

  /** Waits until the hosts hold no piece, and passes their piece count to progress every second. */
  public static void awaitDrain(ClusterAccess access, Set<Integer> hostIds, LongConsumer progress) {
    for (int emptySeconds = 0; emptySeconds < DRAIN_CONFIRMATION_SECONDS; ) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      long pieceCount = countPieces(access, hostIds);
      progress.accept(pieceCount);
      emptySeconds = pieceCount == 0 ? emptySeconds + 1 : 0;
    }
  }

  /** Removes the hosts, unless they hold pieces and some chunk would be left unsafe. */
  public static void removeHosts(ClusterAccess access, Set<Integer> hostIds) {
    ConditionalChanges.commitChange(
        access,
        knownVersion -> {
          UpdateHostsRequest request =
              createRequest(hostIds, HostChange.newBuilder().setRemoved(true))
                  .setKnownVersion(knownVersion)
                  .setRemovalCheckSequence(access.fetchAppliedHostEventSequence())
                  .build();
          requireSafeRemoval(access, hostIds);
          return access.callCluster(ClusterServiceGrpc.getUpdateHostsMethod(), request);
        });
    recordAction(access, "remove", hostIds);
  }

  private static void requireSafeRemoval(ClusterAccess access, Set<Integer> hostIds) {
    ImpactQuery.Result impact = ImpactQuery.computeImpact(access, hostIds, List.of());
    long atRiskCount = impact.unsafeChunks() + impact.unavailableChunks();
    if (impact.pieces() > 0 && atRiskCount > 0) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the hosts hold %d pieces, and without them %d chunks would have fewer than %d live pieces; run 'wimbrel host drain' first, which also resumes uploads that these hosts block"
                  .formatted(impact.pieces(), atRiskCount, access.getConfig().minUploadPieces()))
          .asRuntimeException();
    }
    if (impact.pieces() > 0 && !impact.certainty().isHealthKnown()) {
      throw Status.ABORTED
          .withDescription(
              "the hosts hold %d pieces, and health is unknown: %s"
                  .formatted(impact.pieces(), impact.certainty().formatReasons()))
          .asRuntimeException();
    }
    if (impact.pieces() > 0
        && access.getLastSnapshot().getFeatureLevel() >= FeatureLevels.LEVEL_3) {
      requireVerifiedRemainder(access, hostIds);
    }
  }

  /** Throws if the chunks would stay safe without hostIds only thanks to unverified hosts. */
  private static void requireVerifiedRemainder(ClusterAccess access, Set<Integer> hostIds) {
    Set<Integer> excludedIds = new TreeSet<>(hostIds);
    access
        .callAllShards(
            MaintenanceServiceGrpc.getListUnverifiedHostsMethod(),
            ClusterAccess::createShardRequest,
            MetadataClient.DEFAULT_TIMEOUT)
        .forEach(hosts -> excludedIds.addAll(hosts.getHostIdsList()));
    if (excludedIds.equals(hostIds)) {
      return;
    }
    ImpactQuery.Result impact = ImpactQuery.computeImpact(access, excludedIds, List.of());
    long atRiskCount = impact.unsafeChunks() + impact.unavailableChunks();
    if (atRiskCount > 0) {
      throw Status.ABORTED
          .withDescription(
              "without the hosts, %d chunks would be safe only with hosts that are suspect or not checked since they returned; repeat the command later, or run 'wimbrel host drain' first"
                  .formatted(atRiskCount))
          .asRuntimeException();
    }
  }

  private static void changeHosts(
      ClusterAccess access, String action, Set<Integer> hostIds, HostChange.Builder change) {
    access.fetchHosts(hostIds);
    updateHosts(access, hostIds, change);
    recordAction(access, action, hostIds);
  }

  private static void updateHosts(
      ClusterAccess access, Set<Integer> hostIds, HostChange.Builder change) {
    ConditionalChanges.commitChange(
        access,
        knownVersion ->
            access.callCluster(
                ClusterServiceGrpc.getUpdateHostsMethod(),
                createRequest(hostIds, change).setKnownVersion(knownVersion).build()));
  }

  /** Names a provider instead of its hosts if the action covered them all. */
  private static void recordAction(
      ClusterAccess access, String action, Collection<Integer> hostIds) {
    Set<Integer> remainingIds = new TreeSet<>(hostIds);
    Map<String, Set<Integer>> idsByProvider =
        access.getLastSnapshot().getHosts().stream()
            .filter(host -> !host.getProvider().isEmpty())
            .filter(host ->
                !host.getStatus().getRemoved()
                    || remainingIds.contains(host.getStatus().getHostId()))
            .collect(
                Collectors.groupingBy(
                    HostRecord::getProvider,
                    TreeMap::new,
                    Collectors.mapping(host -> host.getStatus().getHostId(), Collectors.toSet())));
    var command = new StringBuilder("host " + action);
    idsByProvider.forEach((provider, ids) -> {
      if (ids.size() > 1 && remainingIds.containsAll(ids)) {
        remainingIds.removeAll(ids);
        command.append(" --provider ").append(provider);
      }
    });
    ActionLog.recordAction(access, (command + " " + Joiner.on(',').join(remainingIds)).strip());
  }

  private static UpdateHostsRequest.Builder createRequest(
      Set<Integer> hostIds, HostChange.Builder change) {
    var request = UpdateHostsRequest.newBuilder();
    hostIds.forEach(hostId -> request.addChanges(change.setHostId(hostId).build()));
    return request;
  }
}
