package io.wimbrel.cli;

import io.wimbrel.metadata.maintenance.InventoryReports;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "gc",
    description = "Move unreferenced pieces to the hosts' trash, and delete expired trash.")
final class GcCommand extends ClientCommand implements Callable<Integer> {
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
  public Integer call() {
    if (dryRun && restore) {
      throw new IllegalArgumentException(
          "pass either --dry-run or --restore; a dry run also counts the pieces to restore");
    }
    if (maxPieces < 0 || graceSeconds < 0 || graceSeconds > 600) {
      throw new IllegalArgumentException(
          "--max-pieces must not be negative and --grace-s must be from 0 to 600, but they were %d and %d"
              .formatted(maxPieces, graceSeconds));
    }
    Mode mode = dryRun ? Mode.DRY_RUN : restore ? Mode.RECONCILE : Mode.COLLECT;
    try (NodeContext context = NodeContext.openClient(cluster.readConfig())) {
      output.printProgress(
          mode == Mode.COLLECT
              ? "Waiting " + graceSeconds + " s for writes in progress, then collecting..."
              : "Comparing inventories...");
      InventoryReport report =
          IntStream.range(0, context.config().shardCount())
              .mapToObj(shardId -> startPass(context.metadata(), shardId, mode))
              .toList()
              .stream()
              .map(Rpcs::await)
              .reduce(InventoryReport.getDefaultInstance(), InventoryReports::addReports);
      Map<String, Object> result = new LinkedHashMap<>(Map.of("dry_run", dryRun));
      InventoryReport.getDescriptor()
          .getFields()
          .forEach(field -> result.put(field.getName(), report.getField(field)));
      output.printResult(
          result,
          _ ->
              result.entrySet().stream()
                  .map(entry ->
                      "%-18s %s%n".formatted(entry.getKey().replace('_', ' '), entry.getValue()))
                  .collect(Collectors.joining()));
    }
    return 0;
  }

  private CompletableFuture<InventoryReport> startPass(
      MetadataClient metadata, int shardId, Mode mode) {
    var request =
        InventoryPassRequest.newBuilder()
            .setShardId(shardId)
            .setMode(mode)
            .setMaxPieces(maxPieces)
            .setGraceS(graceSeconds)
            .build();
    // The short call finds the leader, or fails, before the long one waits on it.
    return metadata
        .callShard(
            shardId,
            ShardHealthServiceGrpc.getGetShardStatusMethod(),
            ShardRequest.newBuilder().setShardId(shardId).build())
        .thenCompose(_ ->
            metadata.callShard(
                shardId,
                MaintenanceServiceGrpc.getRunInventoryPassMethod(),
                request,
                Duration.ofHours(12)));
  }
}
