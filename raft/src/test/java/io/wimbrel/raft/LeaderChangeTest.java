package io.wimbrel.raft;

import static io.wimbrel.raft.TestGroup.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.rpc.Rpcs;
import org.junit.jupiter.api.Test;

class LeaderChangeTest extends GroupTestBase {
  @Test
  void successorOfSilentLeaderIsElectedEarlyAndKnowsWhenThatLeaderEnded() {
    startGroup();
    long lastReadNanos = System.nanoTime();
    Rpcs.await(group.getMember(0).log().awaitReadIndex());

    // The library's own election needs pre-votes.
    group.dropPreVotes();
    group.silenceNode(0);
    waitUntilAsserted(() -> assertThat(group.listLeaders()).hasSize(1));
    long electedNanos = System.nanoTime();

    TestGroup.Member leader = group.getMember(group.listLeaders().getFirst());
    assertThat(leader.log().getPredecessorEndNanos(leader.getStatus().getTerm()))
        .isBetween(
            lastReadNanos, electedNanos - TestGroup.SETTINGS.electionTimeout().toNanos() / 2);
  }
}
