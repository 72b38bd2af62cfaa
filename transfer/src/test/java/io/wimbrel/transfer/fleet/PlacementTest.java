package io.wimbrel.transfer.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.transfer.TransferFixture;
import io.wimbrel.transfer.host.Direction;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlacementTest {
  private static final int PIECE_BYTES = 1000;

  private final HostTracker table = TransferFixture.createHostTracker();

  @Test
  void keepsProviderCapWhenOneProviderHasMostHosts() {
    addHosts(1000, hostId -> hostId <= 25 ? "small-" + hostId % 5 : "large", _ -> 1000);
    assertThat(countPiecesByProvider()).containsExactly(5L, 5L, 5L, 5L, 5L, 5L);
  }

  @Test
  void relaxesProviderCapNoFurtherThanNeeded() {
    addHosts(300, hostId -> "provider-" + hostId % 3, _ -> 1000);
    assertThat(countPiecesByProvider()).containsExactly(10L, 10L, 10L);
  }

  @Test
  void keepsProviderCapWhenMostHostsAreOnlySuspected() {
    addHosts(300, hostId -> "provider-" + hostId % 6, _ -> 1000);
    suspectHostsOutside("provider-0");
    assertThat(countPiecesByProvider()).containsExactly(5L, 5L, 5L, 5L, 5L, 5L);
  }

  @Test
  void exceedsProviderCapAfterOneSuspectWasAwaited() {
    addHosts(300, hostId -> "provider-" + hostId % 6, _ -> 1000);
    suspectHostsOutside("provider-0");
    Placement placement = table.createPlacement(PIECE_BYTES, 4);
    IntStream.range(0, 5).forEach(index -> placement.chooseHost(index, System.nanoTime()));

    TrackedHost trialHost = placement.chooseHost(5, System.nanoTime());
    assertThat(trialHost.isSuspect()).isTrue();
    assertThat(placement.isResponseExpected(5, trialHost)).isTrue();
    assertThat(placement.chooseHost(5, System.nanoTime()).isSuspect()).isFalse();
  }

  @Test
  void sendsFirstHedgeToTheOnlyProviderBelowTheCap() {
    addHosts(300, hostId -> "provider-" + hostId % 6, _ -> 1000);
    Placement placement = table.createPlacement(PIECE_BYTES, 4);
    List<Integer> providerIds =
        IntStream.range(0, 60)
            .mapToObj(
                choice -> placement.chooseHost(choice % 30, System.nanoTime()).getProviderId())
            .toList();
    assertThat(providerIds.subList(30, 60)).isEqualTo(providerIds.subList(0, 30));
  }

  @Test
  void neverMovesMisplacedPieceToProviderAtTheCap() {
    addHosts(300, hostId -> hostId <= 15 ? "small" : "large", _ -> 1000);
    Placement placement = table.createPlacement(PIECE_BYTES, 4);
    IntStream.rangeClosed(1, 14).forEach(placement::excludeHost);
    IntStream.rangeClosed(16, 30).mapToObj(table::findHost).forEach(placement::addProviderPiece);
    placement.movePiece(0, table.findHost(31));
    placement.movePiece(1, table.findHost(32));

    assertThat(placement.chooseHost(0, System.nanoTime()).getHostId()).isEqualTo(15);
    assertThat(placement.chooseHost(1, System.nanoTime())).isNull();
  }

  @Test
  void neverChoosesAHostTwice() {
    addHosts(30, _ -> "provider", hostId -> hostId == 1 ? 1L << 50 : 0);
    Placement placement = table.createPlacement(PIECE_BYTES, 4);
    assertThat(
            IntStream.range(0, 30)
                .mapToObj(index -> placement.chooseHost(index, System.nanoTime())))
        .doesNotContainNull()
        .doesNotHaveDuplicates();
    assertThat(placement.chooseHost(0, System.nanoTime())).isNull();
  }

  @Test
  void weightsHostsByFreeSpace() {
    addHosts(100, hostId -> "provider-" + hostId, hostId -> hostId <= 50 ? 3000 : 1000);
    assertThat(countChoicesOfFirstFiftyHosts(1)).isBetween(7200L, 7800L);
  }

  @Test
  void boundsTheWeightOfHostsThatClaimAHugeCapacity() {
    addHosts(500, hostId -> "provider-" + hostId, hostId -> hostId <= 50 ? 1L << 50 : 1000);

    assertThat(countChoicesOfFirstFiftyHosts(1)).isBetween(1500L, 2100L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void boundsThePiecesAtOneAddressWhateverItsHostsClaim(int otherProviderCount) {
    table.updateHosts(
        IntStream.rangeClosed(1, 1100)
            .mapToObj(hostId ->
                TransferFixture.createHostRecord(
                        hostId,
                        hostId <= 1000
                            ? "claimed-" + hostId
                            : "real-" + hostId % otherProviderCount,
                        1000)
                    .toBuilder()
                    .setAddress(
                        hostId <= 1000 ? "one.example:" + hostId : "host" + hostId + ".example:1")
                    .build())
            .toList());
    Placement placement = table.createPlacement(PIECE_BYTES, 4);

    assertThat(
            IntStream.range(0, 30)
                .mapToObj(index -> placement.chooseHost(index, System.nanoTime())))
        .filteredOn(host -> host.getHostId() <= 1000)
        .hasSizeLessThanOrEqualTo(10);
  }

  @Test
  void keepsProviderCapAtASecondAddressWhenManyProvidersShareTheFirst() {
    table.updateHosts(
        IntStream.rangeClosed(1, 55)
            .mapToObj(hostId ->
                TransferFixture.createHostRecord(
                        hostId, hostId <= 40 ? "provider-" + hostId % 20 : "extra", 1000)
                    .toBuilder()
                    .setAddress((hostId <= 40 ? "127.0.0.1:" : "127.0.0.2:") + hostId)
                    .build())
            .toList());

    assertThat(countPiecesByProvider()).allMatch(pieceCount -> pieceCount <= 5);
  }

  @Test
  void keepsProviderCapWhenMostHostsHaveRecentlyRefusedAWrite() {
    addHosts(300, hostId -> "provider-" + hostId % 6, _ -> 1000);
    table.listHosts().stream()
        .filter(host -> host.getHostId() % 6 != 0)
        .forEach(host -> host.recordWriteRefusal(System.nanoTime()));

    assertThat(countPiecesByProvider()).containsExactly(5L, 5L, 5L, 5L, 5L, 5L);
  }

  @Test
  void retainsNoProviderOfAHostThatIsGone() {
    addHosts(1, hostId -> "expired-" + hostId, _ -> 1000);
    var provider = new WeakReference<>(table.findHost(1).getRecord().getProvider());

    addHosts(0, _ -> "", _ -> 0);

    await()
        .until(() -> {
          System.gc();
          return provider.refersTo(null);
        });
  }

  @Test
  void prefersIdleHosts() {
    addHosts(100, hostId -> "provider-" + hostId, _ -> 1000);
    for (int hostId = 51; hostId <= 100; hostId++) {
      table
          .findHost(hostId)
          .getLink(Direction.WRITE)
          .getEstimate(PIECE_BYTES)
          .beginRequest(PIECE_BYTES);
    }
    assertThat(countChoicesOfFirstFiftyHosts(4)).isGreaterThan(9000L);
  }

  @Test
  void sharedTargetsAreFewAtATimeAndWeightedByFreeSpaceOverTime() {
    addHosts(1000, hostId -> "provider-" + hostId, hostId -> hostId <= 500 ? 3000 : 1000);

    List<Integer> hostIds =
        IntStream.range(0, 200_000)
            .mapToObj(_ -> {
              Placement placement = table.createPlacement(PIECE_BYTES, 1);
              table.shareTargets(placement);
              return placement.chooseHost(0, System.nanoTime()).getHostId();
            })
            .toList();

    assertThat(hostIds.stream().limit(1000).distinct().count()).isBetween(50L, 100L);
    assertThat(hostIds.stream().filter(hostId -> hostId <= 500).count())
        .isBetween(142_000L, 158_000L);
  }

  private void addHosts(int hostCount, IntFunction<String> provider, IntToLongFunction freeBytes) {
    table.updateHosts(
        IntStream.rangeClosed(1, hostCount)
            .mapToObj(hostId ->
                TransferFixture.createHostRecord(
                    hostId, provider.apply(hostId), freeBytes.applyAsLong(hostId)))
            .toList());
  }

  private void suspectHostsOutside(String provider) {
    table.listHosts().stream()
        .filter(host -> !host.getRecord().getProvider().equals(provider))
        .forEach(TrackedHost::markSuspect);
  }

  private Collection<Long> countPiecesByProvider() {
    Placement placement = table.createPlacement(PIECE_BYTES, 4);
    return IntStream.range(0, 30)
        .mapToObj(index -> placement.chooseHost(index, System.nanoTime()))
        .collect(Collectors.groupingBy(TrackedHost::getProviderId, Collectors.counting()))
        .values();
  }

  private long countChoicesOfFirstFiftyHosts(int choiceCount) {
    return IntStream.range(0, 10_000)
        .filter(_ ->
            table
                    .createPlacement(PIECE_BYTES, choiceCount)
                    .chooseHost(0, System.nanoTime())
                    .getHostId()
                <= 50)
        .count();
  }
}
