package io.wimbrel.scheduler;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.EventSink;
import java.util.function.LongSupplier;

/**
 * Everything outside the scheduler's state machine.
 *
 * @param clock monotonic nanoseconds from any origin
 */
public record SchedulerEnvironment(
    ClusterConfig config, LongSupplier clock, SchedulerRpcs rpcs, EventSink events) {
  long getTimeNanos() {
    return clock.getAsLong();
  }
}
