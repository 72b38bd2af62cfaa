package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.LogPosition;
import org.junit.jupiter.api.Test;

class GroupRebuilderTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  @Test
  void positionIsTheWallClockWhileThatIsAhead() {
    assertThat(GroupRebuilder.choosePosition(7, 5_000, NOW_MS))
        .isEqualTo(ReplicaStatuses.createPosition(NOW_MS, NOW_MS * 1000));
  }

  @Test
  void floorThatWasRoundedUpKeepsThePositionNearTheClock() {
    assertThat(GroupRebuilder.choosePosition(0, (NOW_MS + 10_000) * 1000, NOW_MS).getTerm())
        .isEqualTo(NOW_MS + 11_000);
  }

  @Test
  void positionExceedsLostLogsWhileTheClockIsBehind() {
    LogPosition earlier = GroupRebuilder.choosePosition(0, 0, NOW_MS);
    // A backup holds an index but no term.
    LogPosition later = GroupRebuilder.choosePosition(0, earlier.getIndex() + 10, NOW_MS / 2);

    assertThat(later.getTerm()).isGreaterThan(earlier.getTerm() + 1_000_000);
    assertThat(later.getIndex()).isGreaterThan(earlier.getIndex() + 1_000_000_000);
  }
}
