/**
 * The control-plane benchmark: real metadata, scheduler and worker code over chunk records that
 * have no pieces. The measurement runs on the caller's thread; workers run in their own processes.
 */
package io.wimbrel.benchmarks.scheduler;
