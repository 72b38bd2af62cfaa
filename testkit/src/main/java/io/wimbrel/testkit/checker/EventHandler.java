package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;

/** Consumes the events of a history in time order. */
interface EventHandler {
  default void handleEvent(HistoryEvent event) {}

  /** Called once per committed change, before the first event that contains its log entry. */
  default void handleChange(ShardModel shard, ShardChange change, long time) {}

  /** Called at a fixed interval from the end of loading to the end of the timed run. */
  default void sampleState(long time) {}

  /** Called after the last event. */
  default void finishHistory() {}
}
