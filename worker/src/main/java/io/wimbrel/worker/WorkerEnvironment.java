package io.wimbrel.worker;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.EventSink;
import java.util.function.LongSupplier;

/**
 * Everything outside the worker's state machine.
 *
 * @param clock monotonic nanoseconds from any origin
 */
public record WorkerEnvironment(
    ClusterConfig config, LongSupplier clock, WorkerOperations operations, EventSink events) {
  long getTimeNanos() {
    return clock.getAsLong();
  }
}
