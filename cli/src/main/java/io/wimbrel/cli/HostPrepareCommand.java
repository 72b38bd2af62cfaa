package io.wimbrel.cli;

import static io.wimbrel.admin.query.Quantities.formatCount;
import static java.util.Objects.requireNonNull;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.host.HostDirectory;
import io.wimbrel.host.store.DiskAccess;
import io.wimbrel.host.store.HintWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "prepare-host",
    description = "Index the pieces of a running host of an earlier version, before its upgrade.")
final class HostPrepareCommand implements Callable<Integer> {
  private static final int SEGMENTS_PER_PROGRESS_MESSAGE = 100;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The host's data directory. Run this command as the host's user.")
  private @Nullable Path dataDirectory;

  @Option(names = "--disk-percent", description = "The share of the time in which it reads.")
  private int diskPercent = 50;

  @Option(names = "--follow", description = "Index new pieces until the upgraded host starts.")
  private boolean follow;

  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path logDirectory = HostDirectory.getLogDirectory(requireNonNull(dataDirectory));
    try (var writer = new HintWriter(DiskAccess.SYSTEM, logDirectory, diskPercent)) {
      int segmentCount = writer.writeHints(this::printProgress);
      output.printMessage(
          writer.isLogIndexed()
              ? dataDirectory + " has index files, and needs no preparation."
              : "Indexed %s. %s is ready for the upgrade."
                  .formatted(formatCount(segmentCount, "segment"), dataDirectory));
      while (follow && !writer.isLogIndexed()) {
        Thread.sleep(POLL_INTERVAL);
        writer.writeHints(this::printProgress);
      }
    }
    return 0;
  }

  private void printProgress(int remainingCount) {
    if (remainingCount % SEGMENTS_PER_PROGRESS_MESSAGE == 0) {
      output.printProgress(formatCount(remainingCount, "segment") + " remain");
    }
  }
}
