package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the hosts' records permit for a new chunk. Gateways and the status share it. Immutable. */
public final class UploadTargets {
  private final ClusterConfig config;
  private final boolean spreadRequired;
  private final boolean rebalancing;
  private final int targetCount;
  private final boolean spreadAttainable;
  private final boolean spreadAttainableWithSpace;

  public UploadTargets(Collection<HostRecord> hosts, ClusterConfig config) {
    this.config = config;
    spreadRequired =
        config.maxPiecesPerProvider() < config.totalPieces()
            && survivesProviderLoss(spreadPieces(hosts, UploadTargets::isMember));
    rebalancing = hosts.stream().map(HostRecord::getStatus).anyMatch(HostStatuses::isBalanceSource);
    List<String> providers = spreadPieces(hosts, UploadTargets::acceptsUploads);
    targetCount = providers.size();
    spreadAttainable = survivesProviderLoss(providers);
    spreadAttainableWithSpace =
        survivesProviderLoss(
            spreadPieces(hosts, host -> isMember(host) && HostStatuses.isLive(host.getStatus())));
  }

  /**
   * Returns whether a chunk must survive the loss of any one provider: the registered hosts could
   * achieve that if all were live and had space, and max_pieces_per_provider does not waive it.
   */
  public boolean isSpreadRequired() {
    return spreadRequired;
  }

  /** Returns why uploads are refused, if they are. */
  public Optional<String> findRefusal() {
    return findHostShortage(config.minUploadPieces())
        .or(this::findProviderShortage)
        .or(this::findRebalancingShortage);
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
    return targetCount >= pieceCount
        ? Optional.empty()
        : Optional.of(
            "a chunk needs %d pieces on distinct hosts, but %d live hosts have space for uploads"
                .formatted(pieceCount, targetCount));
  }

  private Optional<String> findProviderShortage() {
    if (!spreadRequired || spreadAttainable) {
      return Optional.empty();
    }
    return Optional.of(
        describeProviderShortage(
            spreadAttainableWithSpace
                ? "have space for uploads; uploads resume when rebalancing has made room on them, or when the operator adds hosts at another provider"
                : "are live; if they stay offline, the operator can resume uploads by running 'wimbrel host drain' on them"));
  }

  /** Returns the message of a refusal; predicate says what too few of the hosts do. */
  public String describeProviderShortage(String predicate) {
    return "a chunk needs %d pieces outside any one provider, but too few hosts of other providers %s"
        .formatted(config.dataPieces(), predicate);
  }

  private boolean survivesProviderLoss(List<String> providers) {
    return ProviderLoss.isSurvivable(providers, config.dataPieces());
  }

  /** Returns the providers of up to total_pieces pieces, which go to the providers in turn. */
  private List<String> spreadPieces(Collection<HostRecord> hosts, Predicate<HostRecord> filter) {
    Collection<List<HostRecord>> providers =
        hosts.stream()
            .filter(filter)
            .collect(Collectors.groupingBy(HostRecord::getProvider))
            .values();
    return IntStream.range(0, config.totalPieces())
        .boxed()
        .flatMap(round -> providers.stream().filter(provider -> provider.size() > round))
        .limit(config.totalPieces())
        .map(provider -> provider.getFirst().getProvider())
        .toList();
  }

  private static boolean isMember(HostRecord host) {
    HostStatus status = host.getStatus();
    return !status.getRemoved() && !status.getDraining();
  }

  private static boolean acceptsUploads(HostRecord host) {
    return HostStatuses.acceptsPieces(host.getStatus()) && HostSpace.of(host).acceptsUploads();
  }
}
