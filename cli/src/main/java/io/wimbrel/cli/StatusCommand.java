package io.wimbrel.cli;

import static io.wimbrel.admin.query.Quantities.formatCount;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterStatus;
import io.wimbrel.admin.query.RepairLoad;
import io.wimbrel.admin.query.SpreadStatus;
import io.wimbrel.admin.query.StatusQuery;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show whether data is at risk, when it will be safe, and the active alerts.")
final class StatusCommand extends ClientCommand implements Runnable {
  private static final String CLEAR_SCREEN = "\033[H\033[J";

  @Option(names = "--watch", description = "Print the status every second until interrupted.")
  private boolean watch;

  @Option(names = "--runbook", description = "Print what to do about each alert.")
  private boolean runbook;

  @Override
  public void run() {
    cluster.runAction(access -> {
      output.printResult(
          StatusQuery.fetchStatus(access), watch ? this::formatUpdate : this::formatStatus);
      while (watch) {
        Uninterruptibles.sleepUninterruptibly(1, TimeUnit.SECONDS);
        try {
          output.printResult(StatusQuery.fetchStatus(access), this::formatUpdate);
        } catch (StatusRuntimeException e) {
          output.printProgress("wimbrel: " + e.getMessage());
        }
      }
    });
  }

  /** On a terminal, each update replaces the previous one. */
  private String formatUpdate(ClusterStatus status) {
    return (Ansi.AUTO.enabled() ? CLEAR_SCREEN : "\n")
        + "Time:    "
        + Instant.now().truncatedTo(ChronoUnit.SECONDS)
        + "\n"
        + formatStatus(status);
  }

  private String formatStatus(ClusterStatus status) {
    var text = new StringBuilder();
    text.append("Safety:  ").append(formatSafety(status)).append('\n');
    text.append(
        "Data:    %s, %s, worst health %s, %s%n"
            .formatted(
                formatCount(status.files(), "file"),
                TextFormat.formatBytes(status.storedBytes()),
                TextFormat.formatHealth(
                    Objects.toString(status.worstHealth(), "none"), status.certainty()),
                formatCount(status.surplusPieces(), "surplus piece")));
    text.append("Hosts:   ").append(formatHosts(status)).append('\n');
    text.append(
        "Chunks:  %,d degraded, %,d queued, %,d started, %,d blocked, %,d unavailable%n"
            .formatted(
                status.degradedChunks(),
                status.queuedChunks(),
                status.startedChunks(),
                status.blockedChunks(),
                status.unavailableChunks()));
    text.append("Spread:  ").append(formatSpread(status.spread())).append('\n');
    text.append(
        "Repair:  %s, %,.0f chunks/s, %,d repaired, %s%n"
            .formatted(
                formatRepairMode(status),
                status.repairsPerS(),
                status.repairedChunks(),
                formatCount(status.workers(), "worker")));
    RepairLoad load = status.load();
    text.append(
        "Pieces:  %,.0f lost/s, %,.0f rebuilt/s; repair load %s; bottleneck: %s%n%n"
            .formatted(
                load.piecesLostPerS(),
                load.piecesRebuiltPerS(),
                load.repairLoad() == null ? "unknown" : "%.2f".formatted(load.repairLoad()),
                load.repairBottleneck()));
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

  private static String formatHosts(ClusterStatus status) {
    return status.hostsByCondition().entrySet().stream()
        .filter(entry ->
            switch (entry.getKey()) {
              case ONLINE, OFFLINE -> true;
              case REMOVED -> false;
              default -> entry.getValue() > 0;
            })
        .map(entry -> "%,d %s".formatted(entry.getValue(), entry.getKey()))
        .collect(Collectors.joining(", "));
  }

  private static String formatSpread(SpreadStatus spread) {
    return "the hosts allow a cap of %s per provider%s; %s%s"
        .formatted(
            formatCount(spread.providerCap(), "piece"),
            spread.levels().stream()
                .skip(1)
                .filter(level -> level.domains() > 1)
                .map(level -> ", %d per %s".formatted(level.cap(), level.name()))
                .collect(Collectors.joining()),
            spread.recounting()
                ? "recounting after a change of failure domains"
                : "%s misplaced, %,d above max_pieces_per_provider"
                    .formatted(
                        formatCount(spread.misplacedChunks(), "chunk"),
                        spread.concentratedChunks()),
            spread.rebalancingHosts() == 0
                ? ""
                : "; making room on " + formatCount(spread.rebalancingHosts(), "host"));
  }

  private static String formatRepairMode(ClusterStatus status) {
    if (status.repairPaused()) {
      return "paused";
    } else if (status.repairPausedAboveHealth() != null) {
      return "paused above health " + status.repairPausedAboveHealth();
    }
    return status.repairLimitBytesPerS() > 0
        ? "limited to " + TextFormat.formatBytes(status.repairLimitBytesPerS()) + "/s"
        : "enabled";
  }

  private static String formatSafety(ClusterStatus status) {
    List<String> findings = new ArrayList<>();
    if (!status.certainty().isHealthKnown()) {
      findings.add("unknown: " + status.certainty().formatReasons());
    }
    if (status.unavailableChunks() > 0) {
      findings.add(formatCount(status.unavailableChunks(), "chunk") + " unavailable");
    }
    if (status.safetyUnreachable()) {
      findings.add(
          formatCount(status.unsafeChunks(), "chunk")
              + " at risk, and safety will not be reached at the current churn");
    } else if (status.unsafeChunks() > 0) {
      Double estimate = status.estimatedTimeToSafetyS();
      findings.add(
          "%s at risk, %s %s"
              .formatted(
                  formatCount(status.unsafeChunks(), "chunk"),
                  findings.isEmpty() ? "time to safety" : "time to their safety",
                  estimate == null ? "unknown" : "about " + TextFormat.formatDuration(estimate)));
    }

    return findings.isEmpty() ? "no chunk is at risk" : String.join("; ", findings);
  }
}
