package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.FileChunk;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostMeterTest {
  @TempDir Path directory;
  @AutoClose private TestShard shard;
  private final Map<Integer, DailyUsage.Builder> usageByHost = new HashMap<>();
  private HostMeter meter;

  @BeforeEach
  void startMeter() {
    shard = TestShard.createLeader(directory);
    shard.time = Instant.parse("2027-01-01T23:59:45Z");
    meter = createMeter();
    advanceTime(meter, Duration.ZERO);
  }

  @Test
  void creditsRecordedPiecesExceptUnreadableOnes() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4, 5);
    shard.putChunk("b", 1, 2, 3, 4);
    shard.reportPiece(chunk, 1, false);
    advanceTime(meter, Duration.ofHours(1));
    advanceTime(meter, Duration.ofHours(2));
    meter.measureStoredBytes();
    meter.measureStoredBytes();

    int pieceBytes =
        ChunkCodes.getSealedBytes(chunk.getRecord(), TestShard.CONFIG.toErasureScheme());
    Map.of(1, 2, 2, 1, 5, 1, 6, 0)
        .forEach((hostId, pieceCount) ->
            assertThat(usageByHost.get(hostId).getByteHours())
                .isCloseTo(3.0 * pieceCount * pieceBytes, within(1e-6)));
  }

  @Test
  void observesEachIntervalOnceAcrossLeaders() {
    HostMeter otherMeter = createMeter();
    advanceTime(meter, Duration.ofSeconds(10));
    shard.setOnline(false, 1);
    advanceTime(otherMeter, Duration.ofSeconds(10));
    advanceTime(meter, Duration.ofSeconds(-5));
    shard.setOnline(true, 1);
    advanceTime(meter, Duration.ofSeconds(15));

    assertThat(usageByHost.get(1).getObservedMs()).isEqualTo(30_000);
    assertThat(usageByHost.get(1).getOnlineMs()).isEqualTo(20_000);
    assertThat(usageByHost.get(2).getOnlineMs()).isEqualTo(30_000);
  }

  private HostMeter createMeter() {
    return new HostMeter(
        shard.replica,
        TestShard.CONFIG,
        () -> shard.cluster.getHosts(),
        (_, hostId, increment) ->
            increment.accept(usageByHost.computeIfAbsent(hostId, _ -> DailyUsage.newBuilder())));
  }

  private void advanceTime(HostMeter leader, Duration duration) {
    shard.time = shard.time.plus(duration);
    leader.accrueUsage().join();
  }
}
