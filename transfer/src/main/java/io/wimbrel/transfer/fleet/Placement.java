package io.wimbrel.transfer.fleet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.spread.Move;
import io.wimbrel.protocol.spread.UploadTargets;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.host.Direction;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses distinct hosts for the pieces of one chunk. A piece exceeds the cap of a failure domain
 * or of a machine only after a host within all was tried. A piece that moves for the spread does so
 * only to end a dependence on one domain. Not thread-safe.
 */
public final class Placement {
  private static final int MAX_SAMPLE_COUNT = 32;

  /** A whole provider may be silent, so a piece's later choices put responsive hosts first. */
  private static final int STRICT_CHOICE_COUNT = 2;

  private final PlacementPool pool;
  private final Supplier<RandomGenerator> random;
  private final int sealedBytes;
  private final int choiceCount;
  private final long typicalWriteNanos;
  private final IntArrayList excludedHostIds = new IntArrayList(32);

  /** One entry for each live or planned piece. */
  private final List<TrackedHost> countedHosts = new ArrayList<>(32);

  /** The domains under which each of countedHosts was counted; a host can be relabelled. */
  private final List<HostDomains> countedDomains = new ArrayList<>(32);

  private final DomainCounts pieceCounts = new DomainCounts();

  private final ListMultimap<Integer, TrackedHost> choicesByPiece = ArrayListMultimap.create();

  /** By piece index, the suspect or refusing host that was chosen to meet the cap. */
  private final Int2ObjectMap<TrackedHost> trialHosts = new Int2ObjectArrayMap<>();

  private final Int2ObjectMap<TrackedHost> overwriteHosts = new Int2ObjectArrayMap<>();

  /** By piece index, the host that holds a piece that moves. */
  private final Int2ObjectMap<TrackedHost> sourceHosts = new Int2ObjectArrayMap<>();

  /** The providers of the choices that a later choice has superseded. */
  private final IntSet failedProviderIds = new IntArraySet();

  private List<TrackedHost> rankedHosts = List.of();
  private @Nullable SlidingWindow window;
  private long overwritableMask;
  private long deferredMask;

  /** The pieces that may go only to a host within the caps. */
  private long misplacedMask;

  /** The pieces that leave a source of rebalancing. */
  private long balancedMask;

  private long divertedMask;

  /** The pieces that may go to hosts that defer routine repair. */
  private long urgentMask = ~0L;

  /** The levels at which no domain may get so many pieces that a new chunk depends on it. */
  private List<DomainLevel> requiredLevels = List.of();

  private List<TrackedHost> firstSlots = List.of();

  /**
   * Creates an empty placement.
   *
   * @param choiceCount the most eligible hosts to compare for one piece; the first that is
   *     predicted to take at most typicalWriteNanos ends the comparison
   */
  Placement(
      PlacementPool pool,
      Supplier<RandomGenerator> random,
      int sealedBytes,
      int choiceCount,
      long typicalWriteNanos) {
    this.random = random;
    this.pool = pool;
    this.sealedBytes = sealedBytes;
    this.choiceCount = choiceCount;
    this.typicalWriteNanos = typicalWriteNanos;
  }

  /** Returns up to hostCount eligible hosts, drawn in proportion to their free space. */
  public List<TrackedHost> sampleCandidates(int hostCount, long nowNanos) {
    Set<TrackedHost> candidates = new LinkedHashSet<>();
    int sampleCount = pool.isEmpty() ? 0 : MAX_SAMPLE_COUNT + 2 * hostCount;
    for (int sample = 0; sample < sampleCount && candidates.size() < hostCount; sample++) {
      TrackedHost host = pool.sampleHost(random.get());
      if (isPreferred(host, nowNanos)) {
        candidates.add(host);
      }
    }
    return List.copyOf(candidates);
  }

  /** Makes each later choice take the first of hosts that meets the rules, if there is one. */
  public void rankHosts(List<TrackedHost> hosts) {
    rankedHosts = hosts;
  }

  void setWindow(SlidingWindow newWindow) {
    window = newWindow;
  }

  public UploadTargets getUploadTargets() {
    return pool.getUploadTargets();
  }

  /** Requires that a new chunk can be rebuilt without any one domain, where the cluster does. */
  public void requireSpread() {
    requiredLevels = getUploadTargets().getRequiredLevels();
  }

  /**
   * Makes each choice take an oversized host if one is within the caps. Drawn like the others, such
   * hosts would get less than their shares, and rebalancing would move the difference.
   */
  public void preferOversizedHosts() {
    firstSlots = pool.getOversizedSlots();
  }

  /** Returns whether one piece on each of holders meets {@link #requireSpread}. */
  public boolean isSpreadSufficient(Collection<TrackedHost> holders) {
    var counts = new DomainCounts();
    holders.forEach(host -> counts.addPieces(host.getDomains(), 1));
    return requiredLevels.stream()
        .allMatch(level -> counts.isSurvivable(level, pool.getConfig().dataPieces()));
  }

  /** Marks every piece outside pieceMask as one that the chunk is safe without. */
  public void setUrgentPieces(long pieceMask) {
    urgentMask = pieceMask;
  }

  /** A move between domains is not routine, because the chunk may depend on its source. */
  public boolean isRoutinePiece(int pieceIndex) {
    return !PieceMasks.containsIndex(urgentMask | misplacedMask, pieceIndex);
  }

  /** Excludes a host that the chunk's record names. */
  public void excludeHost(int hostId) {
    excludedHostIds.add(hostId);
  }

  /** Counts a piece on host toward the caps. */
  public void addProviderPiece(TrackedHost host) {
    countedHosts.add(host);
    countedDomains.add(host.getDomains());
    pieceCounts.addPieces(countedDomains.getLast(), 1);
  }

  /** Returns whether a piece on host was counted. */
  public boolean removeProviderPiece(TrackedHost host) {
    int position = countedHosts.indexOf(host);
    if (position >= 0) {
      countedHosts.remove(position);
      pieceCounts.addPieces(countedDomains.remove(position), -1);
    }
    return position >= 0;
  }

  /** Lets an excluded host replace its own unreadable piece when no other host is eligible. */
  public void allowOverwrite(int pieceIndex, TrackedHost host) {
    overwriteHosts.put(pieceIndex, host);
    overwritableMask |= 1L << pieceIndex;
  }

  /**
   * Marks a live piece, which gets a host last because its move does not raise health. The move
   * serves a drain or rebalancing if the status of source says so, and otherwise the spread.
   */
  public void movePiece(int pieceIndex, TrackedHost source) {
    deferredMask |= 1L << pieceIndex;
    sourceHosts.put(pieceIndex, source);
    HostStatus status = source.getRecord().getStatus();
    if (status.getDraining()) {
      return;
    }
    if (HostStatuses.isBalanceSource(status)) {
      balancedMask |= 1L << pieceIndex;
    } else {
      misplacedMask |= 1L << pieceIndex;
    }
  }

  /**
   * Stops counting a confirmed piece on host, which gets another host.
   *
   * @param withinCap whether the piece is rather kept than placed above the caps
   */
  public void replacePiece(int pieceIndex, TrackedHost host, boolean withinCap) {
    removeProviderPiece(host);
    misplacedMask =
        withinCap ? misplacedMask | 1L << pieceIndex : misplacedMask & ~(1L << pieceIndex);
  }

  /**
   * Makes the piece's further choices avoid providers at which a request has failed, even if that
   * exceeds the cap. Otherwise one large provider that fails all writes could use up its requests.
   */
  public void avoidFailedProviders(int pieceIndex) {
    divertedMask |= 1L << pieceIndex;
  }

  /** Returns the pieces that were passed to {@link #movePiece}. */
  public long getMovedMask() {
    return deferredMask;
  }

  /** Returns the indexes of pieceMask in the order in which they should get hosts. */
  public int[] orderPieces(long pieceMask) {
    int[] indexes = PieceMasks.toIndexes(pieceMask);
    if (deferredMask != 0) {
      IntArrays.stableSort(
          indexes,
          (left, right) ->
              Boolean.compare(
                  PieceMasks.containsIndex(deferredMask, left),
                  PieceMasks.containsIndex(deferredMask, right)));
    }
    return indexes;
  }

  /** Makes a chosen host eligible again, because the chunk's record will not name it. */
  public void releaseHost(TrackedHost host) {
    removeProviderPiece(host);
    if (!overwriteHosts.containsValue(host)) {
      excludedHostIds.rem(host.getHostId());
    }
  }

  public boolean hasEligibleHost(long nowNanos) {
    return overwritableMask != 0 || findHost(createSpaceFilter(urgentMask == 0), nowNanos) != null;
  }

  private static Predicate<TrackedHost> createSpaceFilter(boolean routine) {
    return host -> !routine || HostStatuses.acceptsRoutineRepair(host.getRecord().getStatus());
  }

  /** Returns a host that holds no other piece of the chunk, or null when none remains. */
  public @Nullable TrackedHost chooseHost(int pieceIndex, long nowNanos) {
    List<TrackedHost> choices = choicesByPiece.get(pieceIndex);
    boolean strict = choices.size() < STRICT_CHOICE_COUNT;
    // Only one copy of a piece is recorded, so a hedge does not compete with its overdue request.
    boolean hedging = strict && !choices.isEmpty() && removeProviderPiece(choices.getLast());
    if (!choices.isEmpty()) {
      failedProviderIds.add(choices.getLast().getProviderId());
    }
    TrackedHost source = sourceHosts.get(pieceIndex);
    Move move = source == null ? null : describeMove(pieceIndex, source);
    if (move != null && PieceMasks.containsIndex(balancedMask, pieceIndex)) {
      checkBalancedPiece(pieceIndex, move, nowNanos);
    }
    boolean misplaced = PieceMasks.containsIndex(misplacedMask | balancedMask, pieceIndex);
    Predicate<TrackedHost> filter = createSpaceFilter(isRoutinePiece(pieceIndex));
    if (move != null) {
      filter = filter.and(createMoveFilter(pieceIndex, move));
      misplaced &= PieceMasks.containsIndex(balancedMask, pieceIndex) || !move.reducesDependence();
    }
    TrackedHost host =
        !misplaced && PieceMasks.containsIndex(divertedMask, pieceIndex)
            ? findHostOfOtherProvider(filter, choices, nowNanos)
            : findHostWithLookahead(filter, nowNanos);
    if (host != null && !isBelowCap(host)) {
      TrackedHost trial =
          strict && !trialHosts.containsKey(pieceIndex)
              ? scanGroups(this::isBelowDomainCaps, filter.and(this::isBelowMachineCap))
              : null;
      if (trial != null) {
        trialHosts.put(pieceIndex, trial);
      }
      host = trial != null || misplaced ? trial : host;
    }
    if (hedging && (host == null || !host.getDomains().equals(choices.getLast().getDomains()))) {
      addProviderPiece(choices.getLast());
    }
    if (host == null && PieceMasks.containsIndex(overwritableMask, pieceIndex)) {
      overwritableMask &= ~(1L << pieceIndex);
      host = overwriteHosts.get(pieceIndex);
    }
    if (host != null) {
      excludeHost(host.getHostId());
      addProviderPiece(host);
      choices.add(host);
    }
    return host;
  }

  /** A piece that exceeds the cap at a source of rebalancing moves also if no target takes it. */
  private void checkBalancedPiece(int pieceIndex, Move move, long nowNanos) {
    if ((move.reducesDependence() || !pieceCounts.isBelowCaps(move.source(), pool.getCaps()))
        && findHost(this::isBalanceTarget, nowNanos) == null) {
      balancedMask &= ~(1L << pieceIndex);
      misplacedMask |= 1L << pieceIndex;
    }
  }

  private boolean isBalanceTarget(TrackedHost host) {
    HostStatus status = host.getRecord().getStatus();
    return HostStatuses.isBalanceTarget(status)
        && pieceCounts.isBelowCaps(host.getDomains(), DomainCaps.fromBalance(status.getBalance()));
  }

  private Move describeMove(int pieceIndex, TrackedHost source) {
    var holders = new DomainCounts();
    countedDomains.forEach(domains -> holders.addPieces(domains, 1));
    sourceHosts.forEach((index, host) -> {
      if (index == pieceIndex || !choicesByPiece.containsKey(index)) {
        holders.addPieces(host.getDomains(), 1);
      }
    });
    return new Move(
        holders,
        source.getDomains(),
        getUploadTargets().getRequiredLevels(),
        pool.getConfig().dataPieces());
  }

  /** No move makes a chunk depend on one domain. A drain rather waits for other hosts. */
  private Predicate<TrackedHost> createMoveFilter(int pieceIndex, Move move) {
    Predicate<TrackedHost> filter = host -> move.keepsSurvivability(host.getDomains());
    if (PieceMasks.containsIndex(balancedMask, pieceIndex)) {
      return filter.and(this::isBalanceTarget);
    }
    return PieceMasks.containsIndex(misplacedMask, pieceIndex)
        ? filter.and(host -> move.improvesSpread(host.getDomains()))
        : filter;
  }

  /** Returns whether the piece's request to a chosen host is awaited before another is sent. */
  public boolean isResponseExpected(int pieceIndex, TrackedHost host) {
    return !host.isSuspect() || host.equals(trialHosts.get(pieceIndex));
  }

  private @Nullable TrackedHost findHostOfOtherProvider(
      Predicate<TrackedHost> filter, List<TrackedHost> choices, long nowNanos) {
    TrackedHost host =
        findHost(filter.and(other -> !failedProviderIds.contains(other.getProviderId())), nowNanos);
    if (host == null) {
      host =
          findHost(
              filter.and(other ->
                  choices.stream()
                      .noneMatch(tried -> tried.getProviderId() == other.getProviderId())),
              nowNanos);
    }
    return host != null ? host : findHost(filter, nowNanos);
  }

  /** As findHost, but prefers a host after which the remaining pieces can meet all caps. */
  private @Nullable TrackedHost findHostWithLookahead(
      Predicate<TrackedHost> filter, long nowNanos) {
    TrackedHost host = findHost(filter, nowNanos);
    if (host == null
        || permitsCompletion(host.getDomains())
        || pool.preventsCompletion(countedDomains)) {
      return host;
    }
    Map<HostDomains, Boolean> resultsByDomains = new HashMap<>();
    TrackedHost alternative =
        findHost(
            filter.and(other ->
                resultsByDomains.computeIfAbsent(other.getDomains(), this::permitsCompletion)),
            nowNanos);
    return alternative != null && isPreferred(alternative, nowNanos) ? alternative : host;
  }

  private boolean permitsCompletion(HostDomains domains) {
    countedDomains.add(domains);
    boolean prevented = pool.preventsCompletion(countedDomains);
    countedDomains.removeLast();
    return !prevented;
  }

  private @Nullable TrackedHost findHost(Predicate<TrackedHost> filter, long nowNanos) {
    if (pool.isEmpty()) {
      return null;
    }
    Predicate<TrackedHost> preferred = other -> filter.test(other) && isPreferred(other, nowNanos);
    for (int sample = 0; sample < MAX_SAMPLE_COUNT && !firstSlots.isEmpty(); sample++) {
      TrackedHost first = firstSlots.get(random.get().nextInt(firstSlots.size()));
      if (preferred.test(first)) {
        return first;
      }
    }
    TrackedHost host =
        searchWithinAgeGroupCap(preferred, rule -> Iterables.find(rankedHosts, rule::test, null));
    if (host == null) {
      host = searchWithinAgeGroupCap(preferred, rule -> sampleHosts(rule, nowNanos));
    }
    if (host == null) {
      host = scanMachines(filter.and(other -> other.isPreferredTarget(nowNanos)));
    }
    // Local observations only rank hosts: an isolated process must not conclude that none exists.
    return host != null ? host : scanMachines(filter);
  }

  /** Repeats search without the age group cap if it finds no host within it. */
  private @Nullable TrackedHost searchWithinAgeGroupCap(
      Predicate<TrackedHost> filter,
      Function<Predicate<TrackedHost>, @Nullable TrackedHost> search) {
    TrackedHost host =
        search.apply(
            filter.and(other -> countPieces(other, pool::getAgeGroup) < pool.getAgeGroupCap()));
    return host != null ? host : search.apply(filter);
  }

  /** The machine cap precedes the provider cap, because a host states its own provider. */
  private @Nullable TrackedHost scanMachines(Predicate<TrackedHost> filter) {
    TrackedHost host = scanGroups(_ -> true, filter.and(this::isBelowMachineCap));
    return host != null ? host : scanGroups(_ -> true, filter);
  }

  private boolean isPreferred(TrackedHost host, long nowNanos) {
    return isEligible(host) && host.isPreferredTarget(nowNanos) && isBelowCap(host);
  }

  private boolean isBelowCap(TrackedHost host) {
    return isBelowDomainCaps(host.getDomains()) && isBelowMachineCap(host);
  }

  private boolean isBelowDomainCaps(HostDomains domains) {
    return pieceCounts.isBelowCaps(domains, pool.getCaps());
  }

  private boolean isBelowMachineCap(TrackedHost host) {
    return countedHosts.size() < pool.getMachineCap()
        || countPieces(host, TrackedHost::getMachineId) < pool.getMachineCap();
  }

  private @Nullable TrackedHost sampleHosts(Predicate<TrackedHost> filter, long nowNanos) {
    TrackedHost best = null;
    long bestNanos = Long.MAX_VALUE;
    int comparedCount = 0;
    for (int sample = 0;
        sample < MAX_SAMPLE_COUNT && comparedCount < choiceCount && bestNanos > typicalWriteNanos;
        sample++) {
      TrackedHost host =
          window == null
              ? pool.sampleHost(random.get())
              : pool.sampleHost(random.get(), window, sealedBytes);
      if (filter.test(host)) {
        comparedCount++;
        long predictedNanos = host.predictNanos(Direction.WRITE, sealedBytes, nowNanos);
        if (predictedNanos < bestNanos) {
          best = host;
          bestNanos = predictedNanos;
        }
      }
    }
    return best;
  }

  /** Returns an eligible host of the least used group that passes groupFilter. */
  private @Nullable TrackedHost scanGroups(
      Predicate<HostDomains> groupFilter, Predicate<TrackedHost> filter) {
    List<List<TrackedHost>> groups = pool.getHostsByDomains();
    int offset = random.get().nextInt(1 << 30);
    TrackedHost best = null;
    int bestUsage = Integer.MAX_VALUE;
    for (int group = 0; group < groups.size() && bestUsage > 0; group++) {
      List<TrackedHost> hosts = groups.get((offset + group) % groups.size());
      HostDomains domains = hosts.getFirst().getDomains();
      int usage = groupFilter.test(domains) ? computeUsage(domains) : Integer.MAX_VALUE;
      int hostOffset = offset / groups.size();
      for (int index = 0; index < hosts.size() && usage < bestUsage; index++) {
        TrackedHost host = hosts.get((hostOffset + index) % hosts.size());
        if (isEligible(host) && filter.test(host)) {
          best = host;
          bestUsage = usage;
        }
      }
    }
    return best;
  }

  /** Orders groups by their most used domain that is at its cap, and then by their provider. */
  private int computeUsage(HostDomains domains) {
    int cappedCount = 0;
    for (DomainLevel level : DomainLevel.ALL) {
      int pieceCount = pieceCounts.getCount(level, domains);
      cappedCount =
          Math.max(cappedCount, pieceCount >= pool.getCaps().getCap(level) ? pieceCount : 0);
    }
    return cappedCount << Byte.SIZE | pieceCounts.getCount(DomainLevel.PROVIDER, domains);
  }

  private boolean isEligible(TrackedHost host) {
    // The pool is from the start of the transfer, so the status is checked again.
    return HostStatuses.acceptsPieces(host.getRecord().getStatus())
        && !excludedHostIds.contains(host.getHostId())
        && isBelowReadableCap(host);
  }

  private boolean isBelowReadableCap(TrackedHost host) {
    int readableCap = pool.getConfig().totalPieces() - pool.getConfig().dataPieces();
    for (DomainLevel level : requiredLevels) {
      if (pieceCounts.getCount(level, host.getDomains()) >= readableCap) {
        return false;
      }
    }
    return true;
  }

  /** Counts the pieces in the group of host. */
  private int countPieces(TrackedHost host, ToIntFunction<TrackedHost> groupId) {
    int hostGroupId = groupId.applyAsInt(host);
    int pieceCount = 0;
    for (TrackedHost counted : countedHosts) {
      if (groupId.applyAsInt(counted) == hostGroupId) {
        pieceCount++;
      }
    }
    return pieceCount;
  }
}
