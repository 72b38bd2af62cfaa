package io.wimbrel.protocol.spread;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** What the hosts' records permit for a new chunk. Gateways and the status share it. Immutable. */
public final class UploadTargets {
  private final ClusterConfig config;
  private final SpreadPolicy policy;
  private final List<DomainLevel> requiredLevels;
  private final boolean rebalancing;
  private final DomainCounts targets;
  private final DomainCounts liveMembers;
  private final Optional<String> refusal;

  public UploadTargets(Collection<HostRecord> hosts, ClusterConfig config) {
    this.config = config;
    List<HostStatus> statuses = hosts.stream().map(HostDomains::getLabelledStatus).toList();
    policy = new SpreadPolicy(config, statuses);
    requiredLevels = policy.listRequiredLevels();
    rebalancing = statuses.stream().anyMatch(HostStatuses::isBalanceSource);
    targets =
        DomainCounts.countHosts(
            hosts.stream()
                .filter(UploadTargets::acceptsUploads)
                .map(HostDomains::getLabelledStatus));
    liveMembers =
        DomainCounts.countHosts(
            statuses.stream().filter(HostStatuses::isMember).filter(HostStatuses::isLive));
    refusal =
        findHostShortage(config.minUploadPieces())
            .or(this::findDomainShortage)
            .or(this::findRebalancingShortage);
  }

  public SpreadPolicy getPolicy() {
    return policy;
  }

  /** See {@link SpreadPolicy#listRequiredLevels}. */
  public List<DomainLevel> getRequiredLevels() {
    return requiredLevels;
  }

  /** Returns why uploads are refused, if they are. */
  public Optional<String> findRefusal() {
    return refusal;
  }

  /**
   * A chunk that needs repair from the start would use up the full hosts' reserve. It would then be
   * blocked, and so would the moves that make room for it, because their chunks are healthier.
   */
  private Optional<String> findRebalancingShortage() {
    return rebalancing
        ? findHostShortage(config.repairThreshold() + 1)
            .map(message -> "while rebalancing makes room, " + message)
        : Optional.empty();
  }

  /** Returns a message if fewer than pieceCount live hosts have space for uploads. */
  public Optional<String> findHostShortage(int pieceCount) {
    return targets.getTotalCount() >= pieceCount
        ? Optional.empty()
        : Optional.of(
            "a chunk needs %d pieces on distinct hosts, but %d live hosts have space for uploads"
                .formatted(pieceCount, targets.getTotalCount()));
  }

  private Optional<String> findDomainShortage() {
    return requiredLevels.stream()
        .filter(level -> !policy.canSurvive(targets, level))
        .findFirst()
        .map(level ->
            describeDomainShortage(
                List.of(level),
                policy.canSurvive(liveMembers, level)
                    ? "have space for uploads; uploads resume when rebalancing has made room on them, or when the operator adds hosts at another "
                        + level.getLabel()
                    : "are live; if they stay offline, the operator can resume uploads by running 'wimbrel host drain' on them"));
  }

  /** Returns the message of a refusal; predicate says what too few of the hosts do. */
  public String describeDomainShortage(List<DomainLevel> levels, String predicate) {
    return "a chunk needs %d pieces outside any one %s, but too few hosts of other %ss %s"
        .formatted(
            config.dataPieces(),
            joinLabels(levels, " or "),
            joinLabels(levels, "s or "),
            predicate);
  }

  private static String joinLabels(List<DomainLevel> levels, String separator) {
    return levels.stream().map(DomainLevel::getLabel).collect(Collectors.joining(separator));
  }

  private static boolean acceptsUploads(HostRecord host) {
    return HostStatuses.acceptsPieces(host.getStatus()) && HostSpace.of(host).acceptsUploads();
  }
}
