package io.wimbrel.cli;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.admin.control.RepairControl;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "repair",
    description = "Pause, resume or limit repair, or recode stored chunks.",
    subcommands = RecodeCommand.class)
final class RepairCommand {
  private static final double MAX_MIB_PER_S = 1e9;

  static final class TimedPauseOptions {
    @Option(
        names = "--above-health",
        paramLabel = "N",
        required = true,
        description = "Hold only chunks with more than N live pieces.")
    private int aboveHealth;

    @Option(
        names = "--duration-s",
        paramLabel = "T",
        required = true,
        description = "Resume after T seconds.")
    private int durationS;
  }

  @Command(name = "pause", description = "Start no more repairs, or for a time only urgent ones.")
  void pauseRepair(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @ArgGroup(exclusive = false) @Nullable TimedPauseOptions timed) {
    if (timed == null) {
      cluster.runAction(access -> RepairControl.setPaused(access, true));
      output.printMessage("Repair is paused.");
    } else {
      cluster.runAction(
          access -> RepairControl.pauseAboveHealth(access, timed.aboveHealth, timed.durationS));
      output.printMessage(
          "Repair of chunks with more than %d live pieces is paused for %d s."
              .formatted(timed.aboveHealth, timed.durationS));
    }
  }

  @Command(name = "resume", description = "Start repairs again.")
  void resumeRepair(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    cluster.runAction(access -> RepairControl.setPaused(access, false));
    output.printMessage("Repair is enabled.");
  }

  @Command(name = "limit", description = "Limit the repair traffic of all workers together.")
  void limitBandwidth(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "MIB_PER_S", description = "MiB per second; 0 removes the limit.")
          double mibPerSecond) {
    checkRange("MIB_PER_S", mibPerSecond, 0, MAX_MIB_PER_S);
    long bytesPerSecond = (long) Math.ceil(mibPerSecond * (1 << 20));
    cluster.runAction(access -> RepairControl.setBandwidthLimit(access, bytesPerSecond));
    output.printMessage(
        bytesPerSecond == 0
            ? "Repair is not limited."
            : "Repair is limited to " + TextFormat.formatBytes(bytesPerSecond) + "/s.");
  }

  @Command(
      name = "exclude-shard",
      description =
          "Stop holding repair for a silent shard. This suspends priority_order for its chunks.")
  void excludeShard(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "SHARD") int shardId) {
    cluster.runAction(access -> RepairControl.setShardExcluded(access, shardId, true));
    output.printMessage("Shard " + shardId + " is excluded from the dispatch rule.");
  }

  @Command(name = "include-shard", description = "Undo exclude-shard.")
  void includeShard(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "SHARD") int shardId) {
    cluster.runAction(access -> RepairControl.setShardExcluded(access, shardId, false));
    output.printMessage("Shard " + shardId + " is included in the dispatch rule.");
  }
}
