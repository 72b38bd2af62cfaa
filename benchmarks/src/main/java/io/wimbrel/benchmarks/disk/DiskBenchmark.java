package io.wimbrel.benchmarks.disk;

import io.wimbrel.host.store.PieceStore;
import io.wimbrel.protocol.config.Ranges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/** Measures the start-up and the maintenance of a full host on a {@link HardDiskModel}. */
public final class DiskBenchmark {
  /**
   * Fields with "disk" in their name count the model's time, which does not depend on the machine.
   *
   * @param indexBuildDiskS the scan of a log without index files, which writes the hint files
   * @param upgradeStartS the first start after that
   * @param startS a start from index files, as after a crash
   */
  public record Result(
      int pieceCount,
      double indexBuildDiskS,
      double upgradeStartS,
      double startS,
      double startDiskS,
      Maintenance maintenance,
      double restartS,
      boolean verified) {}

  /**
   * What collection, compaction, listings and audits cost the concurrent writes.
   *
   * @param diskTimePercent the share of disk time other than the writes
   */
  public record Maintenance(
      int deletedPieceCount,
      double collectionS,
      double diskTimePercent,
      int writeCount,
      double maxWriteDelayDiskMs,
      double p99WriteDelayMs,
      double maxWriteDelayMs) {}

  private DiskBenchmark() {}

  /** Rounds pieceCount up to whole segments. */
  public static Result runBenchmark(
      Path directory, int pieceCount, int durationS, Consumer<String> progress) throws IOException {
    Ranges.checkRange("pieces", pieceCount, 1, 20_000_000);
    Ranges.checkRange("duration-s", durationS, 1, 3600);
    var log =
        new SyntheticLog(directory, Math.ceilDiv(pieceCount, SyntheticLog.PIECES_PER_SEGMENT));
    log.createFiles();
    progress.accept("Building the index of " + log.countPieces() + " pieces");
    var buildDisk = new HardDiskModel(false);
    log.writeHints(buildDisk);
    double upgradeStartS = measureStartSeconds(log);

    progress.accept("Starting, and then writing for " + durationS + " s during maintenance");
    var disk = new HardDiskModel(true);
    var workload = new DiskWorkload(log.countPieces(), disk);
    long startTimeNanos = System.nanoTime();
    double startS;
    double startDiskS;
    Maintenance maintenance;
    try (PieceStore store = log.openStore(disk)) {
      startS = (System.nanoTime() - startTimeNanos) / 1e9;
      startDiskS = disk.getBusyNanos() / 1e9;
      maintenance = workload.runWorkload(store, Duration.ofSeconds(durationS));
    }

    // A store saves nothing when it closes, so this is also the start after a crash.
    double restartS = measureStartSeconds(log);
    try (PieceStore store = log.openStore(new HardDiskModel(false))) {
      return new Result(
          log.countPieces(),
          buildDisk.getBusyNanos() / 1e9,
          upgradeStartS,
          startS,
          startDiskS,
          maintenance,
          restartS,
          workload.verifyStore(store));
    }
  }

  private static double measureStartSeconds(SyntheticLog log) {
    long startTimeNanos = System.nanoTime();
    try (var _ = log.openStore(new HardDiskModel(true))) {
      return (System.nanoTime() - startTimeNanos) / 1e9;
    }
  }
}
