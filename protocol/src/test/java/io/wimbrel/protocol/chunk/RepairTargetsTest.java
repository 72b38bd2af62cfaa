package io.wimbrel.protocol.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.BegunRepair;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairTargetsTest {
  private static BegunRepair.Builder createRepair(Integer... preferredIndexes) {
    return BegunRepair.newBuilder().addAllPreferredIndexes(List.of(preferredIndexes));
  }

  @Test
  void rebuildsMissingAndDrainingIndexesWhenTheShardStatesNoPreference() {
    assertThat(RepairTargets.selectIndexes(createRepair().setDrainingMask(0b0001), 4, 0b1011, 0))
        .isEqualTo(0b0101);
  }

  @Test
  void takesPreferredIndexesUntilTheTargetHealth() {
    var repair = createRepair(5, 4, 0, 1);
    assertThat(RepairTargets.selectIndexes(repair, 4, 0b1100, 0)).isEqualTo(0b110000);
    assertThat(RepairTargets.selectIndexes(repair, 3, 0b1100, 0)).isEqualTo(0b100000);
  }

  @Test
  void skipsPreferredIndexThatTheDownloadFoundLive() {
    assertThat(RepairTargets.selectIndexes(createRepair(0, 4, 1), 4, 0b1101, 0)).isEqualTo(0b10000);
  }

  @Test
  void replacesPieceThatTheDownloadFoundUnreadableFirst() {
    assertThat(RepairTargets.selectIndexes(createRepair(4, 5, 0), 4, 0b0110, 0b1000))
        .isEqualTo(0b11000);
  }

  @Test
  void buildsNothingWhenSurplusCoversTheDrainingPiece() {
    assertThat(RepairTargets.selectIndexes(createRepair(0).setDrainingMask(1), 4, 0b11111, 0))
        .isZero();
  }
}
