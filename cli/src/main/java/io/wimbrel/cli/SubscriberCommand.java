package io.wimbrel.cli;

import io.wimbrel.admin.control.SubscriberControl;
import io.wimbrel.admin.query.LossQuery;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "subscriber",
    description = "Manage subscribers. Each has one bucket and one key pair.")
final class SubscriberCommand {
  @Command(name = "create", description = "Create a subscriber and print its key pair.")
  void createSubscriber(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME") String name) {
    output.printResult(
        cluster.runQuery(access -> SubscriberControl.createSubscriber(access, name)),
        SubscriberCommand::formatKeyPair);
  }

  @Command(name = "list", description = "List subscribers.")
  void listSubscribers(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    output.printResult(
        cluster.runQuery(SubscriberControl::listSubscribers),
        rows ->
            TextFormat.formatTable(
                List.of("NAME", "SHARD", "ACCESS KEY"),
                rows,
                row -> List.of(row.name(), row.shardId(), row.accessKeyId())));
  }

  @Command(name = "usage", description = "Count each subscriber's saved files and their bytes.")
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
      description = "Replace a subscriber's key pair and print the new one.")
  void rotateKey(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME") String name) {
    output.printResult(
        cluster.runQuery(access -> SubscriberControl.rotateKey(access, name)),
        SubscriberCommand::formatKeyPair);
  }

  @Command(name = "delete", description = "Delete a subscriber whose bucket is empty.")
  void deleteSubscriber(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME") String name) {
    cluster.runAction(access -> SubscriberControl.deleteSubscriber(access, name));
    output.printMessage("Subscriber " + name + " is deleted.");
  }

  private static String formatKeyPair(SubscriberControl.KeyPair keys) {
    return "export WIMBREL_BUCKET=%s%nexport AWS_ACCESS_KEY_ID=%s%nexport AWS_SECRET_ACCESS_KEY=%s"
        .formatted(keys.name(), keys.accessKeyId(), keys.secretAccessKey());
  }
}
