package io.wimbrel.protocol.spread;

import static io.wimbrel.protocol.spread.DomainLevel.NO_DOMAIN;

import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The pieces of one chunk, or a set of hosts, counted by failure domain. Not thread-safe. */
public final class DomainCounts {
  /** By the level's ordinal, the count of each domain id other than NO_DOMAIN. */
  private final Int2IntOpenHashMap[] countsByLevel = new Int2IntOpenHashMap[DomainLevel.ALL.size()];

  private int totalCount;

  public DomainCounts() {
    Arrays.setAll(countsByLevel, _ -> new Int2IntOpenHashMap());
  }

  /** Counts one piece on each of hosts. */
  public static DomainCounts countHosts(Stream<HostStatus> hosts) {
    var counts = new DomainCounts();
    hosts.forEach(host -> counts.addPieces(HostDomains.fromStatus(host), 1));
    return counts;
  }

  /** A negative pieceCount removes pieces. */
  public void addPieces(HostDomains domains, int pieceCount) {
    totalCount += pieceCount;
    for (DomainLevel level : DomainLevel.ALL) {
      if (domains.getDomainId(level) != NO_DOMAIN) {
        countsByLevel[level.ordinal()].addTo(domains.getDomainId(level), pieceCount);
      }
    }
  }

  public int getTotalCount() {
    return totalCount;
  }

  /** Returns the count in the host's domain of level, or 0 if it has none. */
  public int getCount(DomainLevel level, HostDomains host) {
    return countsByLevel[level.ordinal()].get(host.getDomainId(level));
  }

  public int getLargestCount(DomainLevel level) {
    int largestCount = 0;
    for (IntIterator counts = iterateCounts(level); counts.hasNext(); ) {
      largestCount = Math.max(largestCount, counts.nextInt());
    }
    return largestCount;
  }

  /** Returns whether one more piece on host keeps each of its domains within its cap. */
  public boolean isBelowCaps(HostDomains host, DomainCaps caps) {
    return computeRoom(host, caps) > 0;
  }

  /** Counts the host's domains that exceed their caps. */
  public int countExceededLevels(HostDomains host, DomainCaps caps) {
    int levelCount = 0;
    for (DomainLevel level : DomainLevel.ALL) {
      levelCount += getCount(level, host) > caps.getCap(level) ? 1 : 0;
    }
    return levelCount;
  }

  /** Adds as many of pieceCount pieces as caps allow. */
  public void addWithinCaps(HostDomains host, int pieceCount, DomainCaps caps) {
    addPieces(host, Math.min(pieceCount, computeRoom(host, caps)));
  }

  private int computeRoom(HostDomains host, DomainCaps caps) {
    int room = Integer.MAX_VALUE;
    for (DomainLevel level : DomainLevel.ALL) {
      if (host.getDomainId(level) != NO_DOMAIN) {
        room = Math.min(room, caps.getCap(level) - getCount(level, host));
      }
    }
    return room;
  }

  /** Returns the total if at most cap count in each domain of level. */
  int sumCappedCounts(DomainLevel level, int cap) {
    return (int) sumWeightedCounts(level, 1, cap);
  }

  /** Returns the total multiplied by weight, if each domain of level adds at most maxWeight. */
  long sumWeightedCounts(DomainLevel level, long weight, long maxWeight) {
    long sum = totalCount * weight;
    for (IntIterator counts = iterateCounts(level); counts.hasNext(); ) {
      sum -= Math.max(0, counts.nextInt() * weight - maxWeight);
    }
    return sum;
  }

  /**
   * Returns the lowest cap within which totalPieces of the pieces are, or all if they are fewer.
   */
  public int computeLowestCap(DomainLevel level, int totalPieces) {
    if (totalCount <= totalPieces) {
      return getLargestCount(level);
    }
    int cap = 0;
    while (sumCappedCounts(level, cap) < totalPieces) {
      cap++;
    }
    return cap;
  }

  /** Returns whether dataPieces pieces remain without any one domain of level. */
  public boolean isSurvivable(DomainLevel level, int dataPieces) {
    return totalCount - getLargestCount(level) >= dataPieces;
  }

  /**
   * Returns whether the host's domain of level has pieces, and fewer than dataPieces are outside.
   */
  public boolean dependsOnDomain(DomainLevel level, HostDomains host, int dataPieces) {
    return getCount(level, host) > 0 && totalCount - getCount(level, host) < dataPieces;
  }

  /** Returns whether these pieces are survivable at each of levels at which those of before are. */
  public boolean keepsSurvivability(DomainCounts before, List<DomainLevel> levels, int dataPieces) {
    return levels.stream()
        .allMatch(
            level -> isSurvivable(level, dataPieces) || !before.isSurvivable(level, dataPieces));
  }

  private IntIterator iterateCounts(DomainLevel level) {
    return countsByLevel[level.ordinal()].values().iterator();
  }
}
