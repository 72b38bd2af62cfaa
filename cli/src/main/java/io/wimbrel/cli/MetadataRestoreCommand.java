package io.wimbrel.cli;

import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.metadata.backup.MetadataRestore;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.keys.MasterKeyRing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Restore a backup and the shipped logs for one metadata node. All metadata nodes must be stopped and empty.")
final class MetadataRestoreCommand implements Runnable {
  @Mixin private final ConfigOption cluster = new ConfigOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The data directory of one metadata node.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description =
          "Restore no write from after this ISO 8601 instant, such as 2027-01-10T15:04:05Z. Default: the latest state.")
  private @Nullable String until;

  @Option(
      names = "--stopped-at",
      paramLabel = "TIME",
      description =
          "When the last metadata node stopped, by your own records; needed after 15 minutes. A backup target that ends earlier is refused, because it lacks later revocations.")
  private @Nullable String stoppedAt;

  @Option(
      names = "--allow-revoked-keys",
      description =
          "Restore although the backup target is lost, outdated or a copy. Keys whose revocation it lacks become valid again.")
  private boolean allowRevokedKeys;

  @Parameters(
      paramLabel = "BACKUP",
      arity = "0..1",
      description =
          "A directory, s3://BUCKET/PREFIX, or one backup file, which is restored without logs. Default: backup_directory.")
  private @Nullable String source;

  @Override
  public void run() {
    var request =
        new MetadataRestore.Request(
            source, until == null ? null : parseTime("--until", until), allowRevokedKeys);
    if (stoppedAt != null) {
      request = request.withStopTime(parseTime("--stopped-at", stoppedAt));
    }
    ClusterConfig config = cluster.readConfig();
    MetadataRestore.Result result;
    try {
      result =
          MetadataRestore.restoreBackup(
              request, dataDirectory, config, MasterKeyRing.readRing(config));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot restore the backup: " + e, e);
    }
    if (result.trashExpired()) {
      output.printProgress(
          "Warning: trash of that time may have expired, so files deleted since then may be unreadable.");
    }
    output.printResult(
        result,
        _ ->
            "Restored the metadata of %s from %s to %s; later writes may be missing. Start all metadata nodes, then import the hosts that joined later."
                .formatted(result.reachedTime(), result.backup(), dataDirectory));
  }

  private static Instant parseTime(String option, String text) {
    try {
      return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "%s must be an ISO 8601 instant with a time zone, such as 2027-01-10T15:04:05Z, but was '%s'"
              .formatted(option, text),
          e);
    }
  }
}
