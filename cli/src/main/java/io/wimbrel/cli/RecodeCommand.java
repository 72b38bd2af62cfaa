package io.wimbrel.cli;

import io.wimbrel.admin.control.RepairControl;
import io.wimbrel.admin.query.Quantities;
import io.wimbrel.admin.query.RecodingQuery;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "recode",
    description = "Convert stored chunks to erasure_code, behind all repairs.")
final class RecodeCommand {
  @Command(name = "start", description = "Start or continue recoding.")
  void startRecoding(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    cluster.runAction(access -> RepairControl.setRecodingStarted(access, true));
    output.printMessage("Recoding to " + cluster.readConfig().erasureCode() + " is started.");
  }

  @Command(name = "stop", description = "Start no more chunks. The progress is kept.")
  void stopRecoding(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    cluster.runAction(access -> RepairControl.setRecodingStarted(access, false));
    output.printMessage("Recoding is stopped.");
  }

  @Command(name = "status", description = "Show the progress, and why recoding is paused.")
  void printStatus(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    output.printResult(
        cluster.runQuery(RecodingQuery::fetchProgress), RecodeCommand::formatProgress);
  }

  private static String formatProgress(RecodingQuery.Progress progress) {
    return "Recoding to %s is %s%s.%nRecoded: %s. Remaining: %s%s, %s."
        .formatted(
            progress.erasureCode(),
            progress.state(),
            progress.pauseReason() == null ? "" : ": " + progress.pauseReason(),
            Quantities.formatCount(progress.recodedChunks(), "chunk"),
            progress.estimated() ? "about " : "",
            Quantities.formatCount(progress.remainingChunks(), "chunk"),
            TextFormat.formatBytes(progress.remainingBytes()));
  }
}
