package io.wimbrel.transfer;

import static io.wimbrel.transfer.TransferFixture.createPlaintext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.v1.HostBalance;
import io.wimbrel.transfer.InMemoryHosts.Fault;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads while only the first provider, with the hosts 1 to 30, is healthy. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UploadSpreadTest {
  private static final int HOSTS_PER_PROVIDER = 30;

  @AutoClose private final TransferFixture fixture = new TransferFixture(0);

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void rejectsAChunkThatDependsOnOneProvider(int otherOnlineCount) {
    addProviders(6);
    fixture.changeStatus(listOtherHosts(otherOnlineCount), status -> status.setOnline(false));

    assertUploadIsRejected();
    assertThat(fixture.hosts.writeCount).hasValue(0);
  }

  @Test
  void writesNoPieceUntilEnoughHostsHaveSpace() {
    addProviders(1);
    fillHostsAfter(19);
    assertThatThrownBy(this::uploadChunk).cause().isInstanceOf(TransferException.class);
    assertThat(fixture.hosts.writeCount).hasValue(0);

    fillHostsAfter(20);
    assertThat(uploadChunk()).filteredOn(hostId -> hostId != 0).hasSize(20);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNREACHABLE", "READ_ONLY"})
  void rejectsSuchAChunkWhileTheFailingHostsCountAsOnline(Fault fault) {
    addProviders(6);
    fixture.injectFault(listOtherHosts(0), fault);

    assertUploadIsRejected();
  }

  @Test
  void acceptsAChunkThatTheOtherProvidersCanRebuild() {
    addProviders(6);
    fixture.changeStatus(listOtherHosts(10), status -> status.setOnline(false));

    assertThat(uploadChunk()).filteredOn(hostId -> hostId > HOSTS_PER_PROVIDER).hasSize(10);
  }

  @Test
  void replacesConfirmedPiecesWhoseHostsGoOfflineDuringTheUpload() {
    addProviders(6);
    listOtherHosts(0).forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 3000));
    var write =
        fixture.transfers.getWriter().writeChunk(TransferFixture.SHARD_ID, 1, new byte[500], 500);
    await().until(() -> fixture.hosts.writeCount.get() >= 5);

    fixture.changeStatus(
        IntStream.rangeClosed(1, HOSTS_PER_PROVIDER).boxed().toList(),
        status -> status.setOnline(false));

    assertThat(write.join().getPiecesList())
        .hasSizeGreaterThanOrEqualTo(20)
        .allMatch(piece -> piece.getHostId() > HOSTS_PER_PROVIDER);
  }

  @Test
  void writesNoChunkThatNeedsRepairWhileRebalancingMakesRoom() {
    addProviders(1);
    fixture.changeStatus(
        List.of(30),
        status -> status.setBalance(HostBalance.newBuilder().setRole(HostBalance.Role.SOURCE)));
    int repairThreshold = TransferFixture.CONFIG.repairThreshold();
    fillHostsAfter(repairThreshold);
    assertThatThrownBy(this::uploadChunk).hasMessageContaining("while rebalancing makes room");
    assertThat(fixture.hosts.writeCount).hasValue(0);

    fillHostsAfter(repairThreshold + 1);
    assertThat(uploadChunk()).filteredOn(hostId -> hostId != 0).hasSize(repairThreshold + 1);
  }

  @Test
  void usesOversizedHostsFirst() {
    addProviders(10);
    List<Integer> oversizedIds = List.of(1, 2, 3, 31, 32, 33);
    fixture.changeStatus(
        oversizedIds, status -> status.setBalance(HostBalance.newBuilder().setOversized(true)));

    assertThat(uploadChunk()).containsAll(oversizedIds);
  }

  @Test
  void waitsForSlowProviders() {
    addProviders(6);
    uploadChunk();
    listOtherHosts(0).forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 3000));

    assertThat(uploadChunk())
        .filteredOn(hostId -> hostId > HOSTS_PER_PROVIDER)
        .hasSizeGreaterThanOrEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsAChunkUntilOtherProvidersHaveSpace(boolean reserveExhausted) {
    addProviders(6);
    fillHostsAfter(HOSTS_PER_PROVIDER + 9);
    fixture.changeStatus(listOtherHosts(9), status -> status.setFull(reserveExhausted));
    assertThatThrownBy(this::uploadChunk)
        .hasMessageContainingAll("needs 10 pieces outside any one provider", "have space");
    assertThat(fixture.hosts.writeCount).hasValue(0);

    fixture.changeStatus(listOtherHosts(9), status -> status.setFull(false));
    fillHostsAfter(HOSTS_PER_PROVIDER + 10);
    assertThat(uploadChunk()).filteredOn(hostId -> hostId > HOSTS_PER_PROVIDER).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void acceptsAChunkAtOneProviderIfTheOthersHaveTooFewHosts(int otherHostCount) {
    addProviders(2);
    fixture.changeStatus(listOtherHosts(0), status -> status.setOnline(false));
    fixture.changeStatus(listOtherHosts(otherHostCount), status -> status.setRemoved(true));

    assertThat(uploadChunk()).doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void acceptsAChunkAtTwoProviders(int otherOnlineCount) {
    addProviders(2);
    fixture.changeStatus(listOtherHosts(otherOnlineCount), status -> status.setOnline(false));

    assertThat(uploadChunk())
        .doesNotContain(0)
        .filteredOn(hostId -> hostId > HOSTS_PER_PROVIDER)
        .hasSizeBetween(10, 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void rejectsAChunkAtOneProviderOfFew(int providerCount) {
    addProviders(providerCount);
    fixture.injectFault(listOtherHosts(9), Fault.READ_ONLY);

    assertUploadIsRejected();
  }

  @Test
  void rejectsAChunkAtOneProviderOfFour() {
    addProviders(4);
    fixture.changeStatus(listOtherHosts(0), status -> status.setOnline(false));

    assertUploadIsRejected();
  }

  @Test
  void countsProvidersThatHaveNotBeenProbedYet() {
    addProviders(6);
    fixture.changeStatus(listOtherHosts(0), status -> status.setOnline(false).setBootId(0));

    assertUploadIsRejected();
  }

  @Test
  void countsProvidersThatAreLowOnSpaceButAcceptUploads() {
    addProviders(6);
    fixture.hostRecords.replaceAll(
        (_, host) -> host.toBuilder().setStoredBytes(930).setFreeBytes(70).build());
    fixture.transfers.updateHosts(fixture.hostRecords.values());
    fixture.changeStatus(listOtherHosts(0), status -> status.setOnline(false));

    assertUploadIsRejected();
  }

  private void addProviders(int providerCount) {
    for (int index = 0; index < providerCount * HOSTS_PER_PROVIDER; index++) {
      fixture.hostRecords.put(
          index + 1,
          TransferFixture.createHostRecord(
              index + 1, "provider-" + index / HOSTS_PER_PROVIDER, 1000));
    }
    fixture.transfers.updateHosts(fixture.hostRecords.values());
  }

  /** Leaves the hosts above lastHostId only their reserve for repair, and empties the others. */
  private void fillHostsAfter(int lastHostId) {
    fixture.hosts.faults.clear();
    fixture.injectFault(
        fixture.hostRecords.keySet().stream().filter(hostId -> hostId > lastHostId).toList(),
        Fault.FULL);
    fixture.hostRecords.replaceAll((hostId, host) ->
        host.toBuilder().setStoredBytes(hostId > lastHostId ? 24_000 : 0).build());
    fixture.transfers.updateHosts(fixture.hostRecords.values());
  }

  /** Returns the hosts of the other providers, except the first skippedCount. */
  private List<Integer> listOtherHosts(int skippedCount) {
    return IntStream.rangeClosed(HOSTS_PER_PROVIDER + skippedCount + 1, fixture.hostRecords.size())
        .boxed()
        .toList();
  }

  /** Returns the host ids by piece index. */
  private List<Integer> uploadChunk() {
    return fixture.writeChunk(createPlaintext(5000)).getHostIdsList();
  }

  private void assertUploadIsRejected() {
    assertThatThrownBy(this::uploadChunk)
        .cause()
        .isInstanceOf(TransferException.class)
        .hasMessageContaining("needs 10 pieces outside any one provider");
  }
}
