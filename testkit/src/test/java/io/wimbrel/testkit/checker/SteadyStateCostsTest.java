package io.wimbrel.testkit.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SteadyStateCostsTest {
  @Test
  void measuresTheSecondHalfOfTheTimeBeforeTheLastOutage(@TempDir Path directory) {
    var history = new TestHistory(directory);
    history.addChunk(1, 20);
    history.advanceTime(10);
    history.beginRepair(1, 20);
    history.replacePieces(1, 20, 29);
    history.startHostFault("hosts_offline", 1, 11);
    history.advanceTime(1);

    CheckResult.SteadyState result = history.checkHistory().steadyState();

    assertEquals(10 + 10, result.pieceTransfers());
    assertEquals(20, result.storedPieces());
    assertEquals(1 - Math.pow(0.92, 20), result.atRiskFraction(), 1e-9);
    assertEquals(1, result.peakChunksAtRisk());
  }
}
