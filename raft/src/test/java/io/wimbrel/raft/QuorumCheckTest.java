package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.ReplicaStatus;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuorumCheckTest {
  private final ReplicaStatus.Builder status =
      ReplicaStatus.newBuilder()
          .setPhase(ReplicaStatus.Phase.ACTIVE)
          .addAllVoterIds(List.of("a", "b", "c"));

  @Test
  void countsOnlyVoters() {
    assertThat(hasQuorum("a", "b")).isTrue();
    assertThat(hasQuorum("a", "b-with-empty-disk")).isFalse();
    assertThat(hasQuorum()).isFalse();
  }

  @Test
  void ignoresFailedReplicas() {
    status.setPhase(ReplicaStatus.Phase.FAILED);

    assertThat(hasQuorum("a", "b")).isFalse();
  }

  @Test
  void needsBothMajoritiesOfJointConfiguration() {
    status
        .setJointConfiguration(true)
        .addAllVoterIds(List.of("d", "e"))
        .addAllOldVoterIds(List.of("a", "b", "c"))
        .addAllNewVoterIds(List.of("a", "d", "e"));

    assertThat(hasQuorum("a", "b", "c")).isFalse();
    assertThat(hasQuorum("a", "b", "d")).isTrue();
  }

  private boolean hasQuorum(String... replicaIds) {
    return QuorumCheck.hasQuorum(
        Stream.of(replicaIds).map(id -> status.setReplicaId(id).build()).toList());
  }
}
