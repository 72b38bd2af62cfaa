/**
 * Records the trace events of every process, and reads them back in time order. {@link
 * io.wimbrel.testkit.history.EventRecorder} is thread-safe; readers are confined to one thread.
 */
package io.wimbrel.testkit.history;
