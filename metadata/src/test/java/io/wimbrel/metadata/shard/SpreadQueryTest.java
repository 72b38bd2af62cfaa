package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.LevelSpread;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Region 1 has the hosts 1 to 70. Region 2 has only 11, so a chunk needs 19 pieces in region 1. */
class SpreadQueryTest {
  @AutoClose private final TestShard shard;

  SpreadQueryTest(@TempDir Path directory) {
    shard = new TestShard(directory, ConfigFiles.createStandaloneConfig(Map.of()));
    shard.stateMachine.startLeading(1);
    shard.updateHosts(
        status ->
            status
                .setOnline(true)
                .setBootId(1)
                .setProviderId(status.getHostId())
                .setRegionId(status.getHostId() <= 70 ? 1 : 2),
        IntStream.rangeClosed(1, 81).toArray());
  }

  @Test
  void namesRegionOnWhichAChunkCanDependBeforeItsRepair() {
    shard.putChunk("file", IntStream.rangeClosed(52, 81).toArray());

    assertThat(describeRegions())
        .isEqualTo(
            LevelSpread.newBuilder()
                .setCap(20)
                .setMarginalChunks(1)
                .addMarginalDomainIds(1)
                .build());
  }

  @Test
  void namesRegionOnWhichAChunkDepends() {
    shard.putChunk("file", IntStream.rangeClosed(50, 79).toArray());

    assertThat(describeRegions().getCriticalDomainIdsList()).containsExactly(1);
    assertThat(describeRegions().getMarginalDomainIdsList()).isEmpty();
  }

  private LevelSpread describeRegions() {
    return shard.getStatus().getLevels(DomainLevel.REGION.ordinal());
  }
}
