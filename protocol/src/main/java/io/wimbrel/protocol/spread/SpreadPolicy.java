package io.wimbrel.protocol.spread;

import com.google.common.collect.Lists;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * What a set of hosts allows for the spread of a chunk: at each level, the lowest cap of {@link
 * CapSteps} with which a whole chunk can be placed. Immutable. See journal/failure-domains.md.
 */
public final class SpreadPolicy {
  /**
   * The cap of a region or subnet gives the hosts outside it at most this multiple of their even
   * share of the pieces, apart from the margin. Otherwise a few hosts would limit the cluster's
   * space and bandwidth.
   */
  private static final int MAX_LOAD_FACTOR = 3;

  private static final Comparator<HostGroup> GROUP_ORDER =
      Comparator.<HostGroup>comparingInt(group -> group.domains.providerId())
          .thenComparingInt(group -> group.domains.regionId())
          .thenComparingInt(group -> group.domains.subnetId());

  /** The hosts that share all their domains. */
  private static final class HostGroup {
    final HostDomains domains;
    int registeredCount;
    int memberCount;
    int acceptingCount;

    HostGroup(HostDomains domains) {
      this.domains = domains;
    }
  }

  private final CapSteps steps;
  private final int totalPieces;
  private final List<HostGroup> groups;
  private final DomainCounts registeredHosts;
  private final DomainCounts memberHosts;
  private final DomainCounts acceptingHosts;
  private final DomainCaps spaceCaps;
  private final DomainCaps attainableCaps;
  private final List<DomainLevel> requiredLevels;

  public SpreadPolicy(ClusterConfig config, Collection<HostStatus> hosts) {
    this(CapSteps.fromConfig(config), hosts);
  }

  public SpreadPolicy(CapSteps steps, Collection<HostStatus> hosts) {
    this.steps = steps;
    totalPieces = steps.totalPieces();
    Map<HostDomains, HostGroup> groupsByDomains = new HashMap<>();
    for (HostStatus host : hosts) {
      HostGroup group =
          groupsByDomains.computeIfAbsent(HostDomains.fromStatus(host), HostGroup::new);
      group.registeredCount++;
      group.memberCount += HostStatuses.isMember(host) ? 1 : 0;
      group.acceptingCount += HostStatuses.acceptsPieces(host) ? 1 : 0;
    }
    groups = groupsByDomains.values().stream().sorted(GROUP_ORDER).toList();
    registeredHosts = countHosts(groups, group -> group.registeredCount);
    memberHosts = countHosts(groups, group -> group.memberCount);
    acceptingHosts = countHosts(groups, group -> group.acceptingCount);
    spaceCaps = computeSpaceCaps(hosts);
    attainableCaps = computeAttainableCaps();
    requiredLevels = findRequiredLevels();
  }

  public CapSteps getSteps() {
    return steps;
  }

  /** Returns the caps that the stored data needs in order to fit; 0 while space is ample. */
  public static DomainCaps computeSpaceCaps(Collection<HostStatus> hosts) {
    List<DomainCaps> hostCaps =
        hosts.stream()
            .filter(host -> host.hasBalance() && HostStatuses.isLive(host))
            .map(host -> DomainCaps.fromBalance(host.getBalance()))
            .toList();
    return DomainCaps.computeCaps(
        level -> hostCaps.stream().mapToInt(caps -> caps.getCap(level)).max().orElse(0));
  }

  /**
   * Returns the caps above which a chunk is misplaced; 0 at a level without domains. The accepting
   * hosts of the other domains can take the excess of any one domain, so no record is read to find
   * out whether a misplaced chunk has a target.
   */
  public DomainCaps getAttainableCaps() {
    return attainableCaps;
  }

  private DomainCaps computeAttainableCaps() {
    DomainCaps levelCaps = DomainCaps.computeCaps(this::computeLevelCap);
    DomainCaps caps = levelCaps;
    // Levels that are not nested can conflict. The lowest cap protects least, and yields first.
    while (!isPlaceable(caps)) {
      DomainCaps current = caps;
      DomainLevel level =
          DomainLevel.ALL.stream()
              .filter(this::hasDomains)
              .min(Comparator.comparingInt(current::getCap))
              .orElseThrow();
      caps = caps.withCap(level, findStep(level, caps.getCap(level) + 1));
    }
    return lowerCaps(caps, levelCaps);
  }

  /** Returns the caps for new pieces. They exceed no attainable cap. */
  public DomainCaps computePlacementCaps() {
    return lowerCaps(attainableCaps, spaceCaps);
  }

  /**
   * Returns the levels at which a chunk must survive the loss of any domain: the members could
   * achieve that if all were live and had space, and max_pieces_per_provider does not waive it.
   */
  public List<DomainLevel> listRequiredLevels() {
    return requiredLevels;
  }

  private List<DomainLevel> findRequiredLevels() {
    List<DomainLevel> levels = new ArrayList<>();
    // Levels with different dominant domains conflict unless enough hosts are outside all of them.
    List<HostGroup> outside = groups;
    for (DomainLevel level : DomainLevel.ALL) {
      List<HostGroup> remaining =
          outside.stream().filter(group -> !isDominant(level, group.domains)).toList();
      if (canSurvive(memberHosts, level)
          && isEnforced(level)
          && isLoadTolerable(level, steps.getReadableCap())
          && remaining.stream().mapToInt(group -> group.memberCount).sum() >= steps.dataPieces()) {
        levels.add(level);
        outside = remaining;
      }
    }
    return List.copyOf(levels);
  }

  /** Returns whether the level has a domain and members outside it, and no waiver. */
  public boolean isEnforced(DomainLevel level) {
    return steps.getLowestCaps().getCap(level) < totalPieces
        && hasDomains(level)
        && memberHosts.getLargestCount(level) < memberHosts.getTotalCount();
  }

  /** Returns whether a chunk on the best choice of hosts survives the loss of any domain. */
  public boolean canSurvive(DomainCounts hosts, DomainLevel level) {
    return Math.min(totalPieces, hosts.getTotalCount()) - hosts.computeLowestCap(level, totalPieces)
        >= steps.dataPieces();
  }

  /** Returns whether an even share of a chunk would nearly fill the domain to the readable cap. */
  private boolean isDominant(DomainLevel level, HostDomains domains) {
    return (long) memberHosts.getCount(level, domains) * totalPieces
        > (long) memberHosts.getTotalCount() * steps.getMarginCap();
  }

  private boolean hasDomains(DomainLevel level) {
    return registeredHosts.getLargestCount(level) > 0;
  }

  /** Returns the attainable cap of level, as if there were no other level. */
  private int computeLevelCap(DomainLevel level) {
    if (!hasDomains(level)) {
      return 0;
    }
    int cap = 0;
    int placeableCount = acceptingHosts.sumCappedCounts(level, cap);
    for (HostGroup group : groups) {
      int acceptingCount = acceptingHosts.getCount(level, group.domains);
      while (registeredHosts.getCount(level, group.domains) > cap
          && placeableCount - Math.min(cap, acceptingCount) + cap < totalPieces) {
        placeableCount = acceptingHosts.sumCappedCounts(level, ++cap);
      }
    }
    return findStep(level, Math.max(cap, spaceCaps.getCap(level)));
  }

  /** Returns the lowest step from minCap that does not overload hosts, or else the highest. */
  private int findStep(DomainLevel level, int minCap) {
    List<Integer> caps = steps.listSteps(level);
    for (int cap : caps) {
      // The readable cap protects only complete chunks, so load never selects it over the margin.
      boolean margin = cap > caps.getFirst() && cap == steps.getMarginCap();
      if (cap >= minCap && isLoadTolerable(level, margin ? steps.getReadableCap() : cap)) {
        return cap;
      }
    }
    return caps.getLast();
  }

  /** Returns whether members that take MAX_LOAD_FACTOR times their even share can meet cap. */
  private boolean isLoadTolerable(DomainLevel level, int cap) {
    if (level == DomainLevel.PROVIDER) {
      return true;
    }
    // In units of 1 / memberCount pieces, of which one host takes at most hostUnits.
    long memberCount = memberHosts.getTotalCount();
    long hostUnits = (long) MAX_LOAD_FACTOR * totalPieces;
    return memberHosts.sumWeightedCounts(level, hostUnits, cap * memberCount)
        >= totalPieces * memberCount;
  }

  /** Lowers each cap, the provider's last, as far as minCaps and the placement of a chunk allow. */
  private DomainCaps lowerCaps(DomainCaps caps, DomainCaps minCaps) {
    DomainCaps lowered = caps;
    for (DomainLevel level : Lists.reverse(DomainLevel.ALL)) {
      int cap = findStep(level, minCaps.getCap(level));
      while (cap < lowered.getCap(level) && !isPlaceable(lowered.withCap(level, cap))) {
        cap = findStep(level, cap + 1);
      }
      lowered = lowered.withCap(level, Math.min(cap, lowered.getCap(level)));
    }
    return lowered;
  }

  private boolean isPlaceable(DomainCaps caps) {
    return canCompleteChunk(List.of(), caps);
  }

  /**
   * Returns whether a chunk with one piece in each of holders can get the rest within caps, by
   * filling one group of hosts after another. If so, that also holds after the first such piece.
   */
  public boolean canCompleteChunk(List<HostDomains> holders, DomainCaps caps) {
    int pieceCount = Math.min(totalPieces, acceptingHosts.getTotalCount());
    var pieces = new DomainCounts();
    holders.forEach(domains -> pieces.addPieces(domains, 1));
    for (int index = 0; index < groups.size() && pieces.getTotalCount() < pieceCount; index++) {
      HostGroup group = groups.get(index);
      if (pieces.isBelowCaps(group.domains, caps)) {
        int freeCount = group.acceptingCount - Collections.frequency(holders, group.domains);
        pieces.addWithinCaps(group.domains, Math.max(0, freeCount), caps);
      }
    }
    return pieces.getTotalCount() >= pieceCount;
  }

  private static DomainCounts countHosts(List<HostGroup> groups, ToIntFunction<HostGroup> count) {
    var counts = new DomainCounts();
    groups.forEach(group -> counts.addPieces(group.domains, count.applyAsInt(group)));
    return counts;
  }
}
