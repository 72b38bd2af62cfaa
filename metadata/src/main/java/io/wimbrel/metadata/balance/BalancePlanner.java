package io.wimbrel.metadata.balance;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.HostBalance;
import io.wimbrel.protocol.v1.HostBalance.Role;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Decides the provider cap that the stored data needs, each host's share of it, and the hosts that
 * give and take pieces. The cap and the shares depend on the hosts' sizes and on the amount of
 * data, and not on where that is, so no move changes the plan that caused it. It performs no I/O.
 * See journal/rebalancing.md.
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

  /** A host or provider is oversized if it has this multiple of the space that it can use. */
  private static final double OVERSIZE_FACTOR = 1.1;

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
    var space = new SpaceModel(hosts, BalancePlanner::getSizeBytes, config.totalPieces());
    int minCap = config.maxPiecesPerProvider();
    while (space.computeCapacity(minCap) == 0) {
      if (++minCap > config.totalPieces()) {
        return Map.of();
      }
    }
    int publishedCap = HostStatuses.computeSpaceCap(hosts.stream().map(HostRecord::getStatus));
    int cap =
        Math.clamp(
            publishedCap,
            findCap(space, minCap, stripeBytes / CAP_RAISE_FILL),
            findCap(space, minCap, stripeBytes / CAP_LOWER_FILL));
    long capacityBytes = space.computeCapacity(cap);
    long roomBytes =
        new SpaceModel(hosts, BalancePlanner::getRoomBytes, config.totalPieces())
            .computeCapacity(cap);
    boolean imbalanced =
        stripeBytes + roomBytes < MIN_USABLE_FRACTION * getUploadBytes(capacityBytes);

    Map<String, Double> providerShares =
        hosts.stream()
            .collect(
                Collectors.groupingBy(
                    HostRecord::getProvider,
                    Collectors.summingDouble(host -> computeShare(host, capacityBytes))));
    Map<HostRecord, HostBalance> plan = new HashMap<>();
    for (HostRecord host : hosts) {
      double providerShare = providerShares.getOrDefault(host.getProvider(), 0.0);
      double share = computeShare(host, capacityBytes) * cap / Math.max(cap, providerShare);
      plan.put(
          host,
          assignRole(host, share, stripeBytes, imbalanced)
              .setOversized(
                  hasRoom(host)
                      && (getSizeBytes(host) > OVERSIZE_FACTOR * capacityBytes
                          || providerShare > OVERSIZE_FACTOR * cap))
              .setProviderCap(
                  Math.clamp((long) Math.ceil(providerShare), config.maxPiecesPerProvider(), cap))
              .build());
    }
    if (plan.values().stream().map(HostBalance::getRole).noneMatch(Role.SOURCE::equals)) {
      plan.replaceAll((_, balance) -> balance.toBuilder().clearRole().build());
      boolean steersUploads =
          (imbalanced || publishedCap > 0)
              && plan.values().stream().anyMatch(HostBalance::getOversized);
      return cap > minCap || steersUploads ? plan : Map.of();
    }
    return plan;
  }

  /**
   * Returns the lowest cap with which stripeBytes fit. Space raises it only so far that a chunk
   * just above the repair threshold still survives the loss of a provider.
   */
  private int findCap(SpaceModel space, int minCap, double stripeBytes) {
    int maxCap = Math.max(minCap, config.repairThreshold() + 1 - config.dataPieces());
    double neededBytes = Math.min(stripeBytes, SUFFICIENT_CAPACITY * space.computeCapacity(maxCap));
    int cap = minCap;
    while (space.computeCapacity(cap) < neededBytes) {
      cap++;
    }
    return cap;
  }

  /**
   * A source reports its moved pieces until they are collected, so it keeps its role for that long.
   * The shards stop by their own counts.
   */
  private static HostBalance.Builder assignRole(
      HostRecord host, double share, long stripeBytes, boolean imbalanced) {
    HostStatus status = host.getStatus();
    double excess = (host.getStoredBytes() - share * stripeBytes) / Math.max(1, getSizeBytes(host));
    var balance = HostBalance.newBuilder();
    if (HostStatuses.isBalanceSource(status)
        ? excess > STOP_EXCESS
        : imbalanced && excess > START_EXCESS && computeFill(host) >= SOURCE_FILL) {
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

  /**
   * Returns the fraction of chunks that the host could hold in a full cluster, ignoring the cap.
   */
  private static double computeShare(HostRecord host, long capacityBytes) {
    return Math.min(1, (double) getSizeBytes(host) / capacityBytes);
  }

  private static double computeFill(HostRecord host) {
    return (double) host.getStoredBytes() / Math.max(1, getSizeBytes(host));
  }

  /** A host's disk may be smaller than its registered capacity. */
  private static long getSizeBytes(HostRecord host) {
    return host.getStoredBytes() + host.getTrashBytes() + host.getFreeBytes();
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
