package io.wimbrel.cli;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.admin.control.InventoryControl;
import io.wimbrel.protocol.chunk.WriteEpochs;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "gc",
    description = "Move unreferenced pieces to the hosts' trash, and delete expired trash.")
final class GcCommand extends ClientCommand implements Runnable {
  @Option(names = "--dry-run", description = "Count what a pass would do, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--restore",
      description = "Only restore referenced pieces from the trash and find missing ones.")
  private boolean restore;

  @Option(
      names = "--max-pieces",
      description = "The most pieces to trash, and to delete, per shard; 0 is the default cap.")
  private long maxPieces;

  @Option(
      names = "--grace-s",
      description = "Seconds for writes in progress to commit. Slower ones are rejected.")
  private int graceSeconds = 60;

  @Override
  public void run() {
    if (dryRun && restore) {
      throw new IllegalArgumentException(
          "pass either --dry-run or --restore; a dry run also counts the pieces to restore");
    }
    checkRange("--max-pieces", maxPieces, 0, 1e15);
    checkRange("--grace-s", graceSeconds, 0, 600);
    Mode mode = dryRun ? Mode.DRY_RUN : restore ? Mode.RECONCILE : Mode.COLLECT;
    output.printProgress(
        mode == Mode.COLLECT
            ? "Waiting " + graceSeconds + " s for writes in progress, then collecting..."
            : "Comparing inventories...");
    var request =
        InventoryPassRequest.newBuilder()
            .setMode(mode)
            .setMaxPieces(maxPieces)
            .setGraceS(
                (int) WriteEpochs.computeFenceDelay(Duration.ofSeconds(graceSeconds)).toSeconds())
            .build();
    InventoryReport report = cluster.runQuery(access -> InventoryControl.runPass(access, request));
    Map<String, Object> result = new LinkedHashMap<>(Map.of("dry_run", dryRun));
    InventoryReport.getDescriptor()
        .getFields()
        .forEach(field -> result.put(field.getName(), report.getField(field)));
    output.printResult(result, GcCommand::formatResult);
  }

  private static String formatResult(Map<String, Object> result) {
    return result.entrySet().stream()
        .map(entry -> "%-18s %s%n".formatted(entry.getKey().replace('_', ' '), entry.getValue()))
        .collect(Collectors.joining());
  }
}
