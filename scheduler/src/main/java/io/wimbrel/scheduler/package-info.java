/**
 * Decides the order of repairs. {@link io.wimbrel.scheduler.Scheduler} and the classes behind it
 * are a deterministic, single-threaded state machine; {@link io.wimbrel.scheduler.SchedulerNode}
 * supplies its thread, clock and RPCs.
 */
package io.wimbrel.scheduler;
