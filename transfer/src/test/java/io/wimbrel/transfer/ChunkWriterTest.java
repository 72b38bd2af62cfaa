package io.wimbrel.transfer;

import static io.wimbrel.transfer.TransferFixture.SHARD_ID;
import static io.wimbrel.transfer.TransferFixture.createPlaintext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.InMemoryHosts.Fault;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChunkWriterTest {
  @AutoClose private final TransferFixture fixture = new TransferFixture(40);
  private final byte[] plaintext = createPlaintext(5000);

  @ParameterizedTest
  @EnumSource(names = {"FULL", "UNREACHABLE", "SILENT", "STALLED"})
  void replacesFailingTargets(Fault fault) {
    fixture.hosts.timeoutsEnabled = false;
    failHosts(4, fault);
    ChunkRecord record = fixture.writeChunk(plaintext);
    assertThat(record.getHostIdsList()).doesNotHaveDuplicates().allMatch(hostId -> hostId > 4);
    assertThat(fixture.hosts.pendingTransfers).isEmpty();
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "SILENT"})
  void acceptsTwentyPiecesAfterTryingEveryHost(Fault fault) {
    fixture.hosts.timeoutsEnabled = false;
    failHosts(20, fault);
    assertThat(fixture.writeChunk(plaintext).getHostIdsList())
        .filteredOn(hostId -> hostId != 0)
        .hasSize(20)
        .doesNotHaveDuplicates();
    assertThat(fixture.hosts.writeCount).hasValue(40);
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "SILENT"})
  void rejectsNineteenPieces(Fault fault) {
    failHosts(21, fault);
    assertThatThrownBy(() -> fixture.writeChunk(plaintext))
        .cause()
        .isInstanceOf(TransferException.class)
        .hasMessageContaining("needs 20 pieces confirmed on distinct hosts, but 19");
  }

  @Test
  void loadsExactlyTheRequestedPieceCount() {
    NewChunk chunk =
        fixture.transfers.getWriter().loadChunk(SHARD_ID, 9, plaintext, 4000, 11).join();
    assertThat(chunk.getPiecesList())
        .hasSize(11)
        .allMatch(piece -> piece.getBootId() == InMemoryHosts.BOOT_ID);
    assertThat(chunk.getEpoch()).isEqualTo(9);
    assertThat(fixture.hosts.writeCount).hasValue(11);
    assertThat(fixture.readChunk(TransferFixture.createRecord(chunk)))
        .isEqualTo(Arrays.copyOf(plaintext, 4000));
  }

  @Test
  void replacesTargetsMarkedOfflineWithoutWaitingForTheHedgeDelay() {
    fixture.hosts.timeoutsEnabled = false;
    failHosts(20, Fault.SILENT);
    CompletableFuture<NewChunk> write =
        fixture.transfers.getWriter().loadChunk(SHARD_ID, 1, plaintext, 4000, 20);
    await().until(() -> fixture.hosts.writeCount.get() == 20);
    fixture.changeStatus(fixture.hosts.faults.keySet(), status -> status.setOnline(false));
    assertThat(write.join().getPiecesList()).hasSize(20).allMatch(piece -> piece.getHostId() > 20);
  }

  @ParameterizedTest
  @CsvSource({"READ_ONLY, 1", "UNREACHABLE, 1", "FULL, 1", "READ_ONLY, 4"})
  void storesEveryPieceWhileLargeProvidersFailAllWrites(Fault fault, int failingProviderCount) {
    int hostsPerProvider = 500;
    fixture.transfers.updateHosts(
        IntStream.range(0, (failingProviderCount + 1) * hostsPerProvider)
            .mapToObj(index ->
                TransferFixture.createHostRecord(
                    index + 1,
                    index < failingProviderCount * hostsPerProvider
                        ? "provider-" + index / hostsPerProvider
                        : "healthy-" + index % 2,
                    1000))
            .toList());
    failHosts(failingProviderCount * hostsPerProvider, fault);

    assertThat(fixture.writeChunk(plaintext).getHostIdsList()).doesNotContain(0);
  }

  @Test
  void replacesPiecesConfirmedWithAnUnknownBootId() {
    try (var smallFixture = new TransferFixture(32)) {
      smallFixture.injectFault(List.of(1, 2), Fault.WRONG_BOOT_ID);

      NewChunk chunk =
          smallFixture.transfers.getWriter().writeChunk(SHARD_ID, 1, plaintext, 5000).join();

      assertThat(chunk.getPiecesList())
          .hasSize(30)
          .allMatch(piece -> piece.getBootId() == InMemoryHosts.BOOT_ID);
    }
  }

  @Test
  void keepsPiecesWithAnUnknownBootIdAfterAllHostsHaveRestarted() {
    failHosts(40, Fault.WRONG_BOOT_ID);

    ChunkRecord record = fixture.writeChunk(plaintext);

    assertThat(record.getHostIdsList()).doesNotHaveDuplicates().doesNotContain(0);
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
  }

  private void failHosts(int hostCount, Fault fault) {
    fixture.injectFault(IntStream.rangeClosed(1, hostCount).boxed().toList(), fault);
  }
}
