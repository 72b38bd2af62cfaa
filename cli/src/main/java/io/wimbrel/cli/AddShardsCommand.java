package io.wimbrel.cli;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.admin.control.ActionLog;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.metadata.placement.MembershipClient;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "add-shards",
    description = "Add shards for new subscribers, and wait until they are active.")
final class AddShardsCommand extends ClientCommand implements Callable<Integer> {
  @Option(
      names = "--count",
      required = true,
      paramLabel = "N",
      description = "The number of shards to add.")
  private int addedCount;

  @Override
  public Integer call() throws InterruptedException {
    checkRange("--count", addedCount, 1, ClusterConfig.MAX_SHARD_COUNT - 1);
    try (var context = cluster.openClient()) {
      var access = new ClusterAccess(context);
      access.requireFeatureLevel(FeatureLevels.LEVEL_4, "adding shards");
      var membership = new MembershipClient(context);
      int totalCount = access.fetchShardCount() + addedCount;
      membership.addShards(totalCount);
      ActionLog.recordAction(access, "metadata add-shards --count " + addedCount);
      output.printProgress(
          "The change to %d shards is committed, and continues if this command is interrupted."
              .formatted(totalCount));
      int shardCount = membership.awaitAddedShards(output::printProgress).countActiveShards();
      if (shardCount < totalCount) {
        throw new IllegalStateException(
            "a restore or recovery reversed the change, and the cluster has %d shards"
                .formatted(shardCount));
      }
      output.printResult(
          Map.of("shard_count", shardCount),
          _ ->
              "The cluster has %d shards. Leave shard_count in the configuration unchanged."
                  .formatted(shardCount));
      return 0;
    }
  }
}
