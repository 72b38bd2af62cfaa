package io.wimbrel.cli;

import io.wimbrel.admin.control.SubscriberControl;
import io.wimbrel.admin.query.LossQuery;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "subscriber",
    description = "Manage subscribers, their keys, states and quotas.",
    subcommands = SubscriberKeyCommand.class)
final class SubscriberCommand {
  private static final String QUOTA_DESCRIPTION = "The most bytes that the subscriber may store.";

  @Command(
      name = "create",
      description = "Create a subscriber with a bucket of its name, and print its first key.")
  void createSubscriber(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--quota-bytes", paramLabel = "N", description = QUOTA_DESCRIPTION)
          @Nullable Long quotaBytes) {
    var request = new SubscriberControl.NewSubscriber(name, quotaBytes);
    output.printResult(
        cluster.runQuery(access -> SubscriberControl.createSubscriber(access, request)),
        SubscriberCommand::formatKeyPair);
  }

  @Command(name = "list", description = "List subscribers.")
  void listSubscribers(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    output.printResult(
        cluster.runQuery(SubscriberControl::listSubscribers), SubscriberCommand::formatRows);
  }

  @Command(name = "update", description = "Change a subscriber's state or quota.")
  void updateSubscriber(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--state", paramLabel = "STATE", description = "${COMPLETION-CANDIDATES}.")
          SubscriberControl.@Nullable State state,
      @Option(names = "--quota-bytes", paramLabel = "N", description = QUOTA_DESCRIPTION)
          @Nullable Long quotaBytes,
      @Option(names = "--no-quota", description = "Remove the quota.") boolean removeQuota) {
    var update = new SubscriberControl.Update(state, quotaBytes, removeQuota);
    output.printResult(
        cluster.runQuery(access -> SubscriberControl.updateSubscriber(access, name, update)),
        row -> formatRows(List.of(row)));
  }

  @Command(
      name = "usage",
      description =
          "Count each subscriber's files and bytes. Old versions and the bytes of open uploads count too.")
  void listUsage(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    output.printResult(
        cluster.runQuery(LossQuery::listUsage),
        rows ->
            TextFormat.formatTable(
                List.of("SUBSCRIBER", "FILES", "SIZE"),
                rows,
                row -> List.of(row.name(), row.files(), TextFormat.formatBytes(row.bytes()))));
  }

  @Command(
      name = "rotate-key",
      description = "Replace a subscriber's first key and print the new one.")
  void rotateKey(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME") String name) {
    output.printResult(
        cluster.runQuery(access -> SubscriberControl.rotateKey(access, name)),
        SubscriberCommand::formatKeyPair);
  }

  @Command(name = "delete", description = "Delete a subscriber whose buckets are empty.")
  void deleteSubscriber(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME") String name) {
    cluster.runAction(access -> SubscriberControl.deleteSubscriber(access, name));
    output.printMessage("Subscriber " + name + " is deleted.");
  }

  private static String formatRows(List<SubscriberControl.Row> rows) {
    return TextFormat.formatTable(
        List.of("NAME", "SHARD", "ACCESS KEY", "STATE", "QUOTA", "BUCKETS"),
        rows,
        row ->
            List.of(
                row.name(),
                row.shardId(),
                row.accessKeyId(),
                row.state(),
                row.quotaBytes() == null ? "none" : TextFormat.formatBytes(row.quotaBytes()),
                String.join(", ", row.buckets())));
  }

  private static String formatKeyPair(SubscriberControl.KeyPair keys) {
    return "export WIMBREL_BUCKET=%s%n%s"
        .formatted(keys.name(), SubscriberKeyCommand.formatKeyPair(keys));
  }
}
