package io.wimbrel.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferWarmupTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void repairsEveryChunkWithAndWithoutSparePieces(int repairThreshold) {
    ClusterConfig config =
        ConfigFiles.createStandaloneConfig(
            ConfigFiles.createErasureOverrides(2, 4, 3, repairThreshold));
    assertThat(TransferWarmup.runWarmup(config, CompletableFuture.completedFuture(true)))
        .isEqualTo(TransferWarmup.ITERATION_COUNT);
  }
}
