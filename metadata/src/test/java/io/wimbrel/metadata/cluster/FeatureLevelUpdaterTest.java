package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeatureLevelUpdaterTest {
  private static final FeatureLevelSurvey UPGRADED =
      new FeatureLevelSurvey(1, Map.of("metadata", 2), true);

  @TempDir Path directory;
  @AutoClose private ClusterStateMachine stateMachine;
  private ClusterReplica replica;
  private FeatureLevelUpdater updater;
  private FeatureLevelSurvey survey = UPGRADED;
  private long timeNanos;

  @BeforeEach
  void openReplica() {
    stateMachine = new ClusterStateMachine(directory, 1, subscribers -> subscribers);
    replica = new ClusterReplica(stateMachine, new UnreplicatedLog<>(stateMachine));
    updater = new FeatureLevelUpdater(replica, () -> survey, () -> timeNanos);
  }

  @Test
  void startsNewClusterAtHighestLevelAndStoresIt() {
    assertThat(updateLevel(UPGRADED)).isEqualTo(2);
    stateMachine.close();
    openReplica();
    assertThat(stateMachine.getFeatureLevel()).isEqualTo(2);
  }

  @Test
  void waitsUntilEveryProcessHasSupportedLevelForConfirmationPeriod() {
    var host =
        HostRecord.newBuilder()
            .setAddress("127.0.0.1:2000")
            .setProvider("provider")
            .setCapacityBytes(1 << 20)
            .setIdentity(ByteString.copyFrom(new byte[16]))
            .setSecretKey(ByteString.copyFrom(new byte[32]));
    Rpcs.await(
        replica.proposeCommand(
            ClusterCommand.newBuilder().setRegisterHosts(HostList.newBuilder().addHosts(host)),
            HostList.class));
    var olderGateway = new FeatureLevelSurvey(1, Map.of("metadata", 2, "gateway", 1), true);
    var unreachableNode = new FeatureLevelSurvey(1, Map.of("metadata", 2), false);
    for (FeatureLevelSurvey blockingSurvey : List.of(olderGateway, unreachableNode)) {
      assertThat(updateLevel(blockingSurvey)).isEqualTo(1);
      assertThat(updateLevel(blockingSurvey)).isEqualTo(1);
      assertThat(updateLevel(UPGRADED)).isEqualTo(1);
    }
    assertThat(updateLevel(UPGRADED)).isEqualTo(2);
    assertThat(updateLevel(olderGateway)).isEqualTo(2);
  }

  /** Returns the level that pollers see after one CONFIRMATION_PERIOD and newSurvey. */
  private int updateLevel(FeatureLevelSurvey newSurvey) {
    survey = newSurvey;
    timeNanos += FeatureLevelUpdater.CONFIRMATION_PERIOD.toNanos();
    updater.updateLevel();
    return ClusterSnapshot.EMPTY
        .applyUpdate(stateMachine.createUpdate(PollClusterRequest.getDefaultInstance()))
        .getFeatureLevel();
  }
}
