package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Chunks are 10-of-30. Region 1 has the hosts 1 to 70, and region 2 the hosts 71 to 100. */
class LargeDomainTest extends CoordinatorTestBase {
  LargeDomainTest() {
    super(ConfigFiles.createErasureOverrides(10, 30, 20, 27));
  }

  @BeforeEach
  void addHosts() {
    fixture.updateHosts(
        status ->
            status
                .setOnline(true)
                .setBootId(1)
                .setProviderId(status.getHostId())
                .setRegionId(status.getHostId() <= 70 ? 1 : 2),
        IntStream.rangeClosed(1, 100).toArray());
    fixture.shard.recountProviders();
  }

  @Test
  void chunkWithOnlyTenPiecesOutsideMovesTwoOfTheOthers() {
    putChunk(20);

    assertThat(beginRepair(30).getDrainingMask()).isEqualTo(0b11);
  }

  @Test
  void repairReusesTheIndexesOfOfflineHostsInARegionAtItsCap() {
    putChunk(18);

    setOffline(53, 54, 71);

    assertThat(beginRepair(27).getPreferredIndexesList()).startsWith(0, 1, 30);
  }

  @Test
  void repairKeepsTheLocationsOfOfflineHostsInARegionBelowItsCap() {
    putChunk(15);

    setOffline(56, 57, 71);

    assertThat(beginRepair(27).getPreferredIndexesList()).startsWith(30, 31, 32);
  }

  private void setOffline(int... hostIds) {
    long eventSequence = fixture.shard.getAppliedIndex() + 1;
    fixture.updateHosts(status -> status.setOnline(false).setEventSequence(eventSequence), hostIds);
  }

  /** The first pieceCount pieces are on the last hosts of the large region. */
  private void putChunk(int pieceCount) {
    fixture.putFile("file", 1, IntStream.range(71 - pieceCount, 101 - pieceCount).toArray());
  }
}
