package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.TimedPause;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PauseExpiryTest {
  private static final TimedPause PAUSE =
      TimedPause.newBuilder().setAboveHealth(22).setDurationS(60).setStartTimeMs(100_000).build();

  @TempDir Path directory;
  @AutoClose private ClusterStateMachine stateMachine;
  private ClusterReplica replica;

  @BeforeEach
  void openReplica() {
    stateMachine = new ClusterStateMachine(directory, 1, subscribers -> subscribers);
    replica = new ClusterReplica(stateMachine, new UnreplicatedLog<>(stateMachine));
    updateSettings(Settings.newBuilder().setTimedPause(PAUSE).setRepairLimitBytesPerS(5));
  }

  @ParameterizedTest
  @CsvSource({"99000, true", "159999, true", "160000, false", "40000, false"})
  void removesOnlyThePauseAfterItsDurationOrWithAClockFarBehind(
      long nowMs, boolean expectedPaused) {
    PauseExpiry.removeExpiredPause(replica, nowMs);

    assertThat(stateMachine.getSettings().hasTimedPause()).isEqualTo(expectedPaused);
    assertThat(stateMachine.getSettings().getRepairLimitBytesPerS()).isEqualTo(5);
  }

  @Test
  void keepsThePauseWhenAnotherSettingChanges() {
    updateSettings(Settings.newBuilder().setRepairLimitBytesPerS(0));

    assertThat(stateMachine.getSettings().getTimedPause()).isEqualTo(PAUSE);
  }

  private void updateSettings(Settings.Builder changes) {
    Rpcs.await(
        replica.proposeCommand(
            ClusterCommand.newBuilder().setUpdateSettings(changes), Settings.class));
  }
}
