package io.wimbrel.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterStatus;
import io.wimbrel.admin.query.StatusQuery;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show whether data is at risk, when it will be safe, and the active alerts.")
final class StatusCommand extends ClientCommand implements Runnable {
  @Option(names = "--watch", description = "Print the status every second until interrupted.")
  private boolean watch;

  @Option(names = "--runbook", description = "Print what to do about each alert.")
  private boolean runbook;

  @Override
  public void run() {
    cluster.runAction(access -> {
      output.printResult(StatusQuery.fetchStatus(access), this::formatStatus);
      while (watch) {
        Uninterruptibles.sleepUninterruptibly(1, TimeUnit.SECONDS);
        try {
          output.printResult(
              StatusQuery.fetchStatus(access),
              status -> "\n" + Instant.now() + "\n" + formatStatus(status));
        } catch (StatusRuntimeException e) {
          output.printProgress("wimbrel: " + e.getMessage());
        }
      }
    });
  }

  private String formatStatus(ClusterStatus status) {
    var text = new StringBuilder();
    text.append("Safety:  ").append(formatSafety(status)).append('\n');
    text.append(
        "Data:    %d files, %s, worst health %s%n"
            .formatted(
                status.files(),
                TextFormat.formatBytes(status.storedBytes()),
                Objects.toString(status.worstHealth(), "none")));
    text.append(
        "Hosts:   %d online, %d offline%n".formatted(status.hostsOnline(), status.hostsOffline()));
    text.append(
        "Chunks:  %d degraded, %d queued, %d started, %d blocked, %d unavailable%n"
            .formatted(
                status.degradedChunks(),
                status.queuedChunks(),
                status.startedChunks(),
                status.blockedChunks(),
                status.unavailableChunks()));
    text.append(
        "Repair:  %s, %.0f chunks/s, %d repaired, %d workers%n%n"
            .formatted(
                status.repairPaused() ? "paused" : "enabled",
                status.repairsPerS(),
                status.repairedChunks(),
                status.workers()));
    text.append(TextFormat.formatHistogram(status.healthHistogram())).append('\n');
    text.append(
        TextFormat.formatTable(
            List.of("ALERT", "MESSAGE"),
            status.alerts(),
            alert -> List.of(alert.name(), alert.message())));
    if (runbook) {
      status.alerts().stream()
          .map(alert -> "\n" + alert.name() + "\n" + alert.runbook().indent(2))
          .distinct()
          .forEach(text::append);
    } else if (!status.alerts().isEmpty()) {
      text.append("Run 'wimbrel status --runbook' for the steps to take.");
    }
    return text.toString();
  }

  private static String formatSafety(ClusterStatus status) {
    Double estimate = status.estimatedTimeToSafetyS();
    if (status.unsafeChunks() > 0) {
      return "%d chunks at risk, time to safety %s"
          .formatted(
              status.unsafeChunks(),
              estimate == null ? "unknown" : "about %.0f s".formatted(Math.ceil(estimate)));
    } else if (status.unavailableChunks() > 0) {
      return status.unavailableChunks() + " chunks are unavailable";
    }
    return status.complete() ? "no chunk is at risk" : "unknown, because a shard does not answer";
  }
}
