package io.wimbrel.transfer;

import static io.wimbrel.transfer.TransferFixture.createPlaintext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.InMemoryHosts.Fault;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChunkReaderTest {
  @AutoClose private final TransferFixture fixture = new TransferFixture(60);
  private final byte[] plaintext = createPlaintext(12_345);
  private final ChunkRecord record = fixture.writeChunk(plaintext);

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 11, 1280, 654_160, 654_161, 2_000_003})
  void readsRandomRangesWithAndWithoutDataPieces(int length) {
    byte[] expected = createPlaintext(length);
    ChunkRecord chunk = fixture.writeChunk(expected);
    Random random = new Random(length);
    for (int offlineCount : new int[] {0, 3, 20}) {
      fixture.takeOffline(chunk, 0, offlineCount);
      assertThat(fixture.readChunk(chunk)).isEqualTo(expected);
      for (int iteration = 0; iteration < 10; iteration++) {
        int start = random.nextInt(length);
        int end = random.nextInt(start, length + 1);
        assertThat(fixture.readRange(chunk, start, end - start))
            .isEqualTo(Arrays.copyOfRange(expected, start, end));
      }
    }
  }

  @Test
  void waitsForMemoryOnlyBeforeReconstruction() {
    var memory = new CompletableFuture<Void>();
    assertThat(readFirstByte(memory).join()).containsExactly(plaintext[0]);

    fixture.takeOffline(record, 0, 1);
    fixture.hosts.requestedBytes.set(0);
    CompletableFuture<byte[]> read = readFirstByte(memory);
    assertThat(fixture.hosts.requestedBytes).hasValue(0);
    memory.complete(null);
    assertThat(read.join()).containsExactly(plaintext[0]);

    var refusal = new IllegalStateException("no memory");
    assertThatThrownBy(readFirstByte(CompletableFuture.failedFuture(refusal))::join)
        .hasCause(refusal);
  }

  private CompletableFuture<byte[]> readFirstByte(CompletableFuture<?> memory) {
    return fixture
        .transfers
        .getReader()
        .readChunk(TransferFixture.SHARD_ID, 0, record, 0, 1, new byte[1], () -> memory);
  }

  @Test
  void rangeReadFetchesOnlyItsFrame() {
    byte[] expected = createPlaintext(3_000_000);
    ChunkRecord chunk = fixture.writeChunk(expected);
    assertThat(fixture.readRange(chunk, 400_000, 100))
        .isEqualTo(Arrays.copyOfRange(expected, 400_000, 400_100));
    assertThat(fixture.hosts.requestedBytes).hasValue(65_536 + 28);

    fixture.injectFault(chunk, 1, 2, Fault.CORRUPT);
    assertThat(fixture.readRange(chunk, 290_000, 20_000))
        .isEqualTo(Arrays.copyOfRange(expected, 290_000, 310_000));
  }

  @ParameterizedTest
  @EnumSource(names = {"CORRUPT", "MISSING", "TRUNCATED"})
  void reportsBadPiecesAndReadsFromOthers(Fault fault) {
    fixture.injectFault(record, 0, 4, fault);
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
    assertThat(fixture.pieceReports)
        .noneMatch(PieceReport::getReadable)
        .extracting(PieceReport::getPieceIndex)
        .containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void failsWithNineValidPieces() {
    fixture.injectFault(record, 5, 26, Fault.CORRUPT);
    assertThatThrownBy(() -> fixture.readChunk(record))
        .cause()
        .isInstanceOf(TransferException.class)
        .hasMessageContaining("needs 10 pieces, but 9 were read");
  }

  @Test
  void hedgesReportsAndThenAvoidsSilentHosts() {
    fixture.hosts.timeoutsEnabled = false;
    fixture.injectFault(record, 0, 3, Fault.SILENT);
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
    assertThat(fixture.hosts.pendingTransfers).isEmpty();
    await()
        .until(
            () -> fixture.suspectHostIds.equals(Set.copyOf(record.getHostIdsList().subList(0, 3))));

    fixture.hosts.readCount.set(0);
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
    assertThat(fixture.hosts.readCount).hasValue(10);
    assertThat(fixture.pieceReports).isEmpty();
  }

  @Test
  void requestsSparePiecesOnlyUntilAnOutageIsDetected() {
    fixture.hosts.timeoutsEnabled = false;
    fixture.injectFault(record, 0, 5, Fault.SILENT);
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
    await().until(() -> fixture.suspectHostIds.size() == 5);
    assertThat(countRequestsOfRead()).isEqualTo(14);

    fixture.takeOffline(record, 0, 5);
    await().until(() -> countRequestsOfRead() == 10);
  }

  private int countRequestsOfRead() {
    fixture.hosts.readCount.set(0);
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
    return fixture.hosts.readCount.get();
  }

  @Test
  void readsWhenTwentyHostsNeverAnswer() {
    fixture.hosts.timeoutsEnabled = false;
    fixture.injectFault(record, 0, 20, Fault.STALLED);
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
    assertThat(fixture.hosts.pendingTransfers).isEmpty();
  }

  @Test
  void doesNotHedgeWhenAllHostsAreEquallySlow() {
    record.getHostIdsList().forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 500));
    fixture.readChunk(record);
    fixture.hosts.readCount.set(0);
    assertThat(fixture.readChunk(record)).isEqualTo(plaintext);
    assertThat(fixture.hosts.readCount).hasValue(10);
  }

  @Test
  void triesOfflineAndUnreadablePiecesAsLastResort() {
    fixture.injectFault(record, 0, 20, Fault.MISSING);
    fixture.changeStatus(
        record.getHostIdsList().subList(20, 29), status -> status.setOnline(false));
    assertThat(fixture.readChunk(record.toBuilder().setUnreadableMask(1L << 29).build()))
        .isEqualTo(plaintext);
    assertThat(fixture.pieceReports)
        .filteredOn(PieceReport::getReadable)
        .extracting(PieceReport::getPieceIndex)
        .containsExactly(29);
  }

  @Test
  void lateResponsesToCancelledReadsChangeNoResult() {
    fixture.hosts.cancellationEnabled = false;
    fixture.injectFault(record, 0, 2, Fault.CORRUPT);
    record
        .getHostIdsList()
        .subList(0, 4)
        .forEach(hostId -> fixture.hosts.delaysMs.put(hostId, 500));
    byte[] firstResult = fixture.readChunk(record);
    while (!fixture.hosts.pendingTransfers.isEmpty()) {
      assertThat(fixture.readRange(record, 6000, 6000))
          .isEqualTo(Arrays.copyOfRange(plaintext, 6000, 12_000));
    }
    assertThat(firstResult).isEqualTo(plaintext);
  }
}
