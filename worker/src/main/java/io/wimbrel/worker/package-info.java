/**
 * Executes granted repairs. {@link io.wimbrel.worker.Worker} and the classes behind it are a
 * deterministic, single-threaded state machine; {@link io.wimbrel.worker.WorkerNode} supplies its
 * thread, clock, RPCs and piece transfers.
 */
package io.wimbrel.worker;
