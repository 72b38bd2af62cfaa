package io.wimbrel.cli;

import io.wimbrel.admin.control.AccessKeyControl;
import io.wimbrel.admin.control.SubscriberControl;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Manage a subscriber's access keys.")
final class SubscriberKeyCommand {
  @Command(name = "create", description = "Create an access key and print it.")
  void createKey(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME", description = "The subscriber.") String name,
      @Option(
              names = "--access",
              paramLabel = "ACCESS",
              required = true,
              description =
                  "${COMPLETION-CANDIDATES}. An append key reads and adds objects, but neither replaces nor deletes any.")
          AccessKeyControl.Access keyAccess,
      @Option(names = "--bucket", paramLabel = "BUCKET", description = "Allow only this bucket.")
          String bucket,
      @Option(
              names = "--prefix",
              paramLabel = "PREFIX",
              description = "Allow only objects with this prefix.")
          String prefix,
      @Option(
              names = "--mutable-prefix",
              paramLabel = "PREFIX",
              description =
                  "Let an append key replace and delete objects with this prefix, such as restic's locks/.")
          String mutablePrefix) {
    var request = new AccessKeyControl.NewKey(keyAccess, bucket, prefix, mutablePrefix);
    output.printResult(
        cluster.runQuery(access -> AccessKeyControl.createKey(access, name, request)),
        SubscriberKeyCommand::formatKeyPair);
  }

  @Command(name = "list", description = "List a subscriber's keys, without their secrets.")
  void listKeys(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME", description = "The subscriber.") String name) {
    output.printResult(
        cluster.runQuery(access -> AccessKeyControl.listKeys(access, name)),
        rows ->
            TextFormat.formatTable(
                List.of("ACCESS KEY", "ACCESS", "BUCKET", "PREFIX", "MUTABLE PREFIX"),
                rows,
                row ->
                    List.of(
                        row.accessKeyId(),
                        row.access(),
                        row.bucket(),
                        row.prefix(),
                        row.mutablePrefix())));
  }

  @Command(name = "revoke", description = "Revoke an access key.")
  void revokeKey(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "NAME", description = "The subscriber.") String name,
      @Parameters(paramLabel = "ACCESS_KEY_ID") String accessKeyId) {
    cluster.runAction(access -> AccessKeyControl.revokeKey(access, name, accessKeyId));
    output.printMessage("Key " + accessKeyId + " is revoked.");
  }

  static String formatKeyPair(SubscriberControl.KeyPair keys) {
    return "export AWS_ACCESS_KEY_ID=%s%nexport AWS_SECRET_ACCESS_KEY=%s"
        .formatted(keys.accessKeyId(), keys.secretAccessKey());
  }
}
