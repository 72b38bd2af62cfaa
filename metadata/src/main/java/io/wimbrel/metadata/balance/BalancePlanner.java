package io.wimbrel.metadata.balance;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.HostBalance;
import io.wimbrel.protocol.v1.HostBalance.Role;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Decides the caps that the stored data needs, each host's share of it, and the hosts that give and
 * take pieces. The caps and the shares depend on the hosts' sizes and on the amount of data, and
 * not on where that is, so no move changes the plan that caused it. It performs no I/O. See
 * journal/rebalancing.md.
 */
public final class BalancePlanner {
  /** The cap rises when the data exceeds this fraction of what fits with it. */
  private static final double CAP_RAISE_FILL = 0.8;

  /** It falls only to a cap that this fraction suffices for, so that it does not alternate. */
  private static final double CAP_LOWER_FILL = 0.7;

  /** A cap that reaches this fraction of the highest cap's capacity rises no further. */
  private static final double SUFFICIENT_CAPACITY = 0.98;

  /** Pieces move when uploads could use less than this fraction of the attainable space. */
  private static final double MIN_USABLE_FRACTION = 0.95;

  /** Only a host that is this full becomes a source, and only an emptier one a target. */
  private static final double SOURCE_FILL = 0.85;

  /** The excess over its share, as a fraction of its size, that makes a host a source. */
  private static final double START_EXCESS = 0.04;

  private static final double STOP_EXCESS = 0.02;

  /** Chunks differ in size and location, so the last moves need targets at their share too. */
  private static final double TARGET_SHARE_FACTOR = 1.05;

  /** A host or failure domain is oversized if it has this multiple of the space that it can use. */
  private static final double OVERSIZE_FACTOR = 1.1;

  /** A host that holds more than its capacity keeps this fraction of it, or its share. */
  private static final double SHED_FILL = 0.8;

  /** A smaller relative change of a share is not worth a host event. */
  private static final double SHARE_TOLERANCE = 0.01;

  private final ClusterConfig config;

  public BalancePlanner(ClusterConfig config) {
    this.config = config;
  }

  /**
   * Returns the changes that bring the live hosts up to date. The others keep their statuses, whose
   * event sequences tell how long they have been absent.
   *
   * @param stripeBytes supplies the size of one piece of every chunk; unused while space is ample
   */
  public List<HostChange> planChanges(List<HostRecord> allHosts, LongSupplier stripeBytes) {
    List<HostRecord> liveHosts =
        allHosts.stream().filter(host -> HostStatuses.isLive(host.getStatus())).toList();
    if (liveHosts.stream()
        .noneMatch(host ->
            host.getStatus().getBalance().getProviderCap() > 0
                || computeFill(host) >= CAP_RAISE_FILL)) {
      return List.of();
    }
    Map<HostRecord, HostBalance> plan =
        planHosts(
            liveHosts.stream().filter(host -> !host.getStatus().getDraining()).toList(),
            stripeBytes.getAsLong());
    return liveHosts.stream()
        .filter(host -> !getBalance(plan, host).equals(host.getStatus().getBalance()))
        .map(host ->
            HostChange.newBuilder()
                .setHostId(host.getStatus().getHostId())
                .setBalance(getBalance(plan, host))
                .build())
        .toList();
  }

  private static HostBalance getBalance(Map<HostRecord, HostBalance> plan, HostRecord host) {
    return plan.getOrDefault(host, HostBalance.getDefaultInstance());
  }

  /** Returns an empty plan if space does not constrain placement, or no whole chunk fits. */
  private Map<HostRecord, HostBalance> planHosts(List<HostRecord> hosts, long stripeBytes) {
    DomainCaps minCaps = computeMinCaps(hosts);
    Function<DomainLevel, SpaceModel> space = createModels(hosts, BalancePlanner::getSizeBytes);
    if (computeCapacity(space, minCaps) == 0) {
      return Map.of();
    }
    DomainCaps publishedCaps =
        SpreadPolicy.computeSpaceCaps(hosts.stream().map(HostRecord::getStatus).toList());
    DomainCaps lowCaps = findCaps(space, minCaps, stripeBytes / CAP_RAISE_FILL);
    DomainCaps highCaps = findCaps(space, minCaps, stripeBytes / CAP_LOWER_FILL);
    DomainCaps caps =
        DomainCaps.computeCaps(level ->
            Math.clamp(publishedCaps.getCap(level), lowCaps.getCap(level), highCaps.getCap(level)));
    long capacityBytes = computeCapacity(space, caps);
    long roomBytes = computeCapacity(createModels(hosts, BalancePlanner::getRoomBytes), caps);
    boolean imbalanced =
        stripeBytes + roomBytes < MIN_USABLE_FRACTION * getUploadBytes(capacityBytes);

    Map<HostRecord, HostBalance> plan = new HashMap<>();
    for (HostShare share :
        HostShare.computeShares(hosts, host -> (double) getSizeBytes(host) / capacityBytes, caps)) {
      plan.put(
          share.host(),
          assignRole(share.host(), share.fraction(), stripeBytes, imbalanced)
              .setOversized(hasRoom(share.host()) && share.oversize() > OVERSIZE_FACTOR)
              .setProviderCap(
                  Math.clamp(
                      (long) Math.ceil(share.providerPieces()),
                      config.maxPiecesPerProvider(),
                      caps.providerCap()))
              .setRegionCap(caps.regionCap())
              .setSubnetCap(caps.subnetCap())
              .build());
    }
    if (plan.values().stream().map(HostBalance::getRole).noneMatch(Role.SOURCE::equals)) {
      plan.replaceAll((_, balance) -> balance.toBuilder().clearRole().build());
      boolean steersUploads =
          (imbalanced || publishedCaps.providerCap() > 0)
              && plan.values().stream().anyMatch(HostBalance::getOversized);
      return !caps.equals(minCaps) || steersUploads ? plan : Map.of();
    }
    return plan;
  }

  /** Returns the caps that the hosts would allow if all had space. */
  private DomainCaps computeMinCaps(List<HostRecord> hosts) {
    List<HostStatus> statuses =
        hosts.stream()
            .map(host ->
                HostDomains.getLabelledStatus(host).toBuilder().clearFull().clearBalance().build())
            .toList();
    return new SpreadPolicy(config, statuses).computePlacementCaps();
  }

  private Function<DomainLevel, SpaceModel> createModels(
      List<HostRecord> hosts, ToLongFunction<HostRecord> hostBytes) {
    List<SpaceModel> models =
        DomainLevel.ALL.stream()
            .map(level -> new SpaceModel(hosts, level, hostBytes, config.totalPieces()))
            .toList();
    return level -> models.get(level.ordinal());
  }

  /** Returns an upper bound, which is exact while only one level limits the space. */
  private static long computeCapacity(Function<DomainLevel, SpaceModel> space, DomainCaps caps) {
    return DomainLevel.ALL.stream()
        .mapToLong(level -> space.apply(level).computeCapacity(caps.getCap(level)))
        .min()
        .orElseThrow();
  }

  /**
   * Returns the lowest caps with which stripeBytes fit. Space raises one only so far that a chunk
   * just above the repair threshold still survives the loss of a domain.
   */
  private DomainCaps findCaps(
      Function<DomainLevel, SpaceModel> space, DomainCaps minCaps, double stripeBytes) {
    DomainCaps maxCaps = DomainCaps.computeCaps(level -> listCaps(level, minCaps).getLast());
    double neededBytes =
        Math.min(stripeBytes, SUFFICIENT_CAPACITY * computeCapacity(space, maxCaps));
    return DomainCaps.computeCaps(level ->
        listCaps(level, minCaps).stream()
            .filter(cap -> space.apply(level).computeCapacity(cap) >= neededBytes)
            .findFirst()
            .orElseThrow());
  }

  private List<Integer> listCaps(DomainLevel level, DomainCaps minCaps) {
    int minCap = minCaps.getCap(level);
    CapSteps steps = CapSteps.fromConfig(config);
    return Stream.concat(
            Stream.of(minCap),
            steps.listSteps(level).stream()
                .filter(cap -> cap > minCap && cap <= steps.getMarginCap()))
        .toList();
  }

  /**
   * A source reports its moved pieces until they are collected, so it keeps its role for that long.
   * The shards stop by their own counts.
   */
  private static HostBalance.Builder assignRole(
      HostRecord host, double evenShare, long stripeBytes, boolean imbalanced) {
    HostStatus status = host.getStatus();
    boolean overfull = host.getStoredBytes() > getSizeBytes(host);
    // Without an imbalance, a host whose capacity was lowered gives up only its excess.
    double keptShare =
        overfull
            ? Math.min(1, SHED_FILL * getSizeBytes(host) / stripeBytes)
            : status.getBalance().getPieceShare();
    double share = imbalanced ? evenShare : Math.max(evenShare, keptShare);
    double excess = (host.getStoredBytes() - share * stripeBytes) / Math.max(1, getSizeBytes(host));
    var balance = HostBalance.newBuilder();
    if (HostStatuses.isBalanceSource(status)
        ? excess > STOP_EXCESS
        : (imbalanced || overfull) && excess > START_EXCESS && computeFill(host) >= SOURCE_FILL) {
      float publishedShare = status.getBalance().getPieceShare();
      boolean changed = Math.abs(share - publishedShare) > SHARE_TOLERANCE * share;
      return balance.setRole(Role.SOURCE).setPieceShare(changed ? (float) share : publishedShare);
    }
    return hasRoom(host) && host.getStoredBytes() < TARGET_SHARE_FACTOR * share * stripeBytes
        ? balance.setRole(Role.TARGET)
        : balance;
  }

  private static boolean hasRoom(HostRecord host) {
    return HostStatuses.acceptsRoutineRepair(host.getStatus())
        && !HostSpace.of(host).isLow()
        && computeFill(host) < SOURCE_FILL;
  }

  private static double computeFill(HostRecord host) {
    return (double) host.getStoredBytes() / Math.max(1, getSizeBytes(host));
  }

  /** A host's disk may be smaller than its registered capacity, and may hold more than that. */
  private static long getSizeBytes(HostRecord host) {
    return Math.min(
        host.getCapacityBytes(),
        host.getStoredBytes() + host.getTrashBytes() + host.getFreeBytes());
  }

  /** Trash counts as room, because a host that is low on space deletes it. */
  private static long getRoomBytes(HostRecord host) {
    return Math.max(0, getUploadBytes(getSizeBytes(host)) - host.getStoredBytes());
  }

  /** Returns the part of sizeBytes that is not reserved for repair. */
  private static long getUploadBytes(long sizeBytes) {
    return sizeBytes - new HostSpace(0, 0, sizeBytes).getReserveBytes();
  }
}
