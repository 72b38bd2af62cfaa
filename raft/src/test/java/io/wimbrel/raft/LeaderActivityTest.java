package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeaderActivityTest {
  private final LeaderActivity activity = new LeaderActivity();
  private final long startNanos = System.nanoTime();

  @Test
  void predecessorEndsWithTheLatestAppendOfAnyVoter() {
    activity.recordAppend(1, startNanos + 100);
    activity.recordCandidacy(2);
    activity.recordVote(2, Duration.ofNanos(950), startNanos + 1000);
    assertThat(activity.getPredecessorEndNanos(2, startNanos + 2000)).isEqualTo(startNanos + 100);

    activity.recordVote(2, Duration.ofNanos(300), startNanos + 1000);
    assertThat(activity.getPredecessorEndNanos(2, startNanos + 2000)).isEqualTo(startNanos + 700);
  }

  @Test
  void ignoresOwnTermsAppendsAndLateVotes() {
    activity.recordAppend(1, startNanos + 100);
    activity.recordCandidacy(2);
    activity.recordAppend(2, startNanos + 1000);
    activity.recordVote(2, Duration.ZERO, startNanos + 1100);
    assertThat(activity.getPredecessorEndNanos(2, startNanos + 2000)).isEqualTo(startNanos + 100);

    activity.recordCandidacy(3);
    assertThat(activity.getPredecessorEndNanos(3, startNanos + 2000)).isEqualTo(startNanos + 1000);
  }

  @Test
  void termWithoutVotesHasNoEarlierBoundThanThePresent() {
    assertThat(activity.getPredecessorEndNanos(1, startNanos + 500)).isEqualTo(startNanos + 500);
  }
}
