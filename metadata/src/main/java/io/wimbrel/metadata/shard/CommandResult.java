package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.WriteResult;
import java.util.List;

/** The result of one command. */
sealed interface CommandResult {
  record Completed() implements CommandResult {}

  record ClientWrite(WriteResult result) implements CommandResult {}

  record Repairs(List<Shard.RepairResult> results) implements CommandResult {}

  record Accrual(UsageInterval hostInterval) implements CommandResult {}

  record Epochs(long writeEpoch, long minimumEpoch) implements CommandResult {}
}
