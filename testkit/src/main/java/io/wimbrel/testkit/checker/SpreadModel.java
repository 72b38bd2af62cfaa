package io.wimbrel.testkit.checker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The definition of a misplaced chunk, independent of the shard's code. Only the caps of a cluster
 * that spreads over regions or subnets are the product's.
 *
 * @param caps the lowest caps that the hosts let every chunk meet
 */
public record SpreadModel(DomainCaps caps, int totalPieces) {
  /** Creates a model in which only providers have a cap. */
  public SpreadModel(int cap, int totalPieces) {
    this(new DomainCaps(cap, totalPieces, totalPieces), totalPieces);
  }

  public int cap() {
    return caps.providerCap();
  }

  /** Returns the model for hosts at every level. */
  static SpreadModel fromHosts(Collection<HostStatus> hosts, CapSteps steps) {
    int totalPieces = steps.totalPieces();
    DomainCaps caps =
        new SpreadPolicy(steps, hosts).getAttainableCaps().removeIneffectiveCaps(totalPieces);
    return Math.min(caps.regionCap(), caps.subnetCap()) < totalPieces
        ? new SpreadModel(caps, totalPieces)
        : fromHosts(hosts, steps.maxPiecesPerProvider(), totalPieces);
  }

  /** Returns the model for the providers of hosts, with a cap of at least configuredCap. */
  public static SpreadModel fromHosts(
      Collection<HostStatus> hosts, int configuredCap, int totalPieces) {
    Multiset<Integer> registered = countDomains(hosts.stream(), DomainLevel.PROVIDER);
    Multiset<Integer> accepting =
        countDomains(hosts.stream().filter(HostStatuses::acceptsPieces), DomainLevel.PROVIDER);
    int minCap = Math.max(configuredCap, SpreadPolicy.computeSpaceCaps(hosts).providerCap());
    return IntStream.range(minCap, totalPieces)
        .mapToObj(candidate -> new SpreadModel(candidate, totalPieces))
        .filter(model -> !registered.isEmpty() && model.hasTargets(registered, accepting))
        .findFirst()
        .orElseGet(() -> new SpreadModel(totalPieces, totalPieces));
  }

  /** Returns the superseded pieces of a chunk just after a replacement. */
  public long computeSupersededMask(long recordedMask, IntPredicate isLive) {
    return Long.bitCount(recordedMask) <= totalPieces
        ? 0
        : toMask(IntStream.of(PieceMasks.toIndexes(recordedMask)).filter(isLive.negate()));
  }

  public static long toMask(IntStream pieceIndexes) {
    return pieceIndexes.mapToLong(index -> 1L << index).sum();
  }

  /** Returns whether a chunk needs pieces beyond a cap, with or without its superseded ones. */
  public boolean isMisplaced(
      long recordedMask, long supersededMask, IntFunction<HostStatus> getHolder) {
    return Ints.min(caps.toArray()) < totalPieces
        && LongStream.of(recordedMask, recordedMask & ~supersededMask)
            .distinct()
            .mapToObj(mask -> IntStream.of(PieceMasks.toIndexes(mask)).mapToObj(getHolder).toList())
            .anyMatch(this::exceedsCap);
  }

  private boolean exceedsCap(Collection<HostStatus> holders) {
    return DomainLevel.ALL.stream()
        .filter(level -> caps.getCap(level) < totalPieces)
        .anyMatch(level ->
            countExcess(countDomains(holders.stream(), level), caps.getCap(level))
                > Math.max(0, holders.size() - totalPieces));
  }

  private boolean hasTargets(Multiset<Integer> registered, Multiset<Integer> accepting) {
    int cap = cap();
    int targetCount = accepting.size() - countExcess(accepting, cap);
    return registered.elementSet().stream()
        .filter(provider -> registered.count(provider) > cap)
        .allMatch(provider ->
            targetCount - Math.min(cap, accepting.count(provider)) >= totalPieces - cap);
  }

  private static int countExcess(Multiset<Integer> domains, int cap) {
    return domains.entrySet().stream().mapToInt(entry -> Math.max(0, entry.getCount() - cap)).sum();
  }

  private static Multiset<Integer> countDomains(Stream<HostStatus> hosts, DomainLevel level) {
    Multiset<Integer> domains = HashMultiset.create();
    hosts.map(level::getDomainId).filter(id -> id != 0).forEach(domains::add);
    return domains;
  }
}
