package io.wimbrel.metadata.shard;

import java.util.List;

/** The results of the commands in one log entry; opaque to the log. */
public final class ShardResult {
  private final List<CommandResult> commandResults;

  ShardResult(List<CommandResult> commandResults) {
    this.commandResults = commandResults;
  }

  CommandResult getCommandResult(int commandIndex) {
    return commandResults.get(commandIndex);
  }
}
