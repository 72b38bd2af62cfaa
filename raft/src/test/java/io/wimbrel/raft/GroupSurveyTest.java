package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GroupSurveyTest {
  private static final String FIRST_ID = "node:1:1";
  private static final String SECOND_ID = "node:2:1";
  private static final String CORRUPT_ID = "node:3:1";
  private static final List<String> VOTER_IDS = List.of(FIRST_ID, SECOND_ID, CORRUPT_ID);

  private final ReplicaStatus.Builder template =
      ReplicaStatus.newBuilder().setPhase(ReplicaStatus.Phase.ACTIVE).addAllVoterIds(VOTER_IDS);

  @Test
  void corruptVoterIsNeededUntilAnIntactOneLeads() {
    assertThat(createSurvey(FIRST_ID).hasIntactMajority()).isTrue();
    assertThat(createSurvey(CORRUPT_ID).hasIntactMajority()).isFalse();
    assertThat(createSurvey("").hasIntactMajority()).isFalse();
  }

  @Test
  void corruptVoterIsNeededByOldHalfOfJointConfiguration() {
    template
        .setJointConfiguration(true)
        .addAllOldVoterIds(List.of(FIRST_ID, CORRUPT_ID))
        .addAllNewVoterIds(VOTER_IDS);

    assertThat(createSurvey(FIRST_ID).hasIntactMajority()).isFalse();
  }

  private GroupSurvey createSurvey(String leaderId) {
    List<ReplicaStatus> replicas =
        VOTER_IDS.stream()
            .map(id ->
                template
                    .setReplicaId(id)
                    .setLeaderId(leaderId)
                    .setLeader(id.equals(leaderId))
                    .setStateCorrupt(id.equals(CORRUPT_ID))
                    .build())
            .toList();
    var replicasByNode =
        Maps.uniqueIndex(replicas, replica -> ReplicaStatuses.getAddress(replica.getReplicaId()));
    return new GroupSurvey(replicasByNode.keySet(), Set.of(), Set.of(), replicasByNode, 0);
  }
}
