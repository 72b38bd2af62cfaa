package io.wimbrel.testkit.checker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The definition of a misplaced chunk, independent of the shard's code.
 *
 * @param cap the lowest provider cap that the hosts let every chunk meet
 */
public record SpreadModel(int cap, int totalPieces) {
  /** Returns the model for hosts, with a cap of at least configuredCap. */
  public static SpreadModel fromHosts(
      Collection<HostStatus> hosts, int configuredCap, int totalPieces) {
    Multiset<Integer> registered = countProviders(hosts.stream());
    Multiset<Integer> accepting =
        countProviders(hosts.stream().filter(HostStatuses::acceptsPieces));
    int minCap = Math.max(configuredCap, HostStatuses.computeSpaceCap(hosts.stream()));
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

  /** Returns whether a chunk needs pieces beyond the cap, with or without its superseded ones. */
  public boolean isMisplaced(
      long recordedMask, long supersededMask, IntFunction<HostStatus> getHolder) {
    return cap < totalPieces
        && LongStream.of(recordedMask, recordedMask & ~supersededMask)
            .distinct()
            .mapToObj(mask -> IntStream.of(PieceMasks.toIndexes(mask)).mapToObj(getHolder).toList())
            .anyMatch(this::exceedsCap);
  }

  private boolean exceedsCap(Collection<HostStatus> holders) {
    return countExcess(countProviders(holders.stream()))
        > Math.max(0, holders.size() - totalPieces);
  }

  private boolean hasTargets(Multiset<Integer> registered, Multiset<Integer> accepting) {
    int targetCount = accepting.size() - countExcess(accepting);
    return registered.elementSet().stream()
        .filter(provider -> registered.count(provider) > cap)
        .allMatch(provider ->
            targetCount - Math.min(cap, accepting.count(provider)) >= totalPieces - cap);
  }

  private int countExcess(Multiset<Integer> providers) {
    return providers.entrySet().stream()
        .mapToInt(entry -> Math.max(0, entry.getCount() - cap))
        .sum();
  }

  private static Multiset<Integer> countProviders(Stream<HostStatus> hosts) {
    Multiset<Integer> providers = HashMultiset.create();
    hosts.map(HostStatus::getProviderId).filter(id -> id != 0).forEach(providers::add);
    return providers;
  }
}
