package io.wimbrel.cli;

import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.metadata.backup.MetadataBackup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Write an encrypted backup of all metadata now.")
final class MetadataBackupCommand implements Runnable {
  @Mixin private final ConfigOption cluster = new ConfigOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Option(names = "--output-dir", paramLabel = "DIR", description = "Default: backup_directory.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--new-target",
      description =
          "First accept whatever is at backup_directory as the backup target, because the previous one is lost, moved or replaced.")
  private boolean newTarget;

  @Override
  public void run() {
    if (newTarget && outputDirectory != null) {
      throw new IllegalArgumentException(
          "--new-target applies to backup_directory; omit --output-dir");
    }
    try (var context = cluster.openClient()) {
      if (newTarget) {
        MetadataBackup.replaceTarget(context);
      }
      output.printResult(
          MetadataBackup.createBackup(context, outputDirectory),
          result ->
              "Wrote %s (%s)."
                  .formatted(result.file(), TextFormat.formatBytes(result.sizeBytes())));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the backup: " + e, e);
    }
  }
}
