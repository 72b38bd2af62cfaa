package io.wimbrel.transfer;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferWarmupTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void completesWithAndWithoutSparePieces(int repairThreshold) {
    ClusterConfig config =
        ConfigFiles.createStandaloneConfig(
            Map.of(
                "data_pieces",
                2,
                "total_pieces",
                4,
                "min_upload_pieces",
                3,
                "repair_threshold",
                repairThreshold));
    assertThatCode(() -> TransferWarmup.runWarmup(config, CompletableFuture.completedFuture(true)))
        .doesNotThrowAnyException();
  }
}
