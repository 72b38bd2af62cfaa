/**
 * Host failure detection. ProbeTracker is a deterministic state machine confined to
 * FailureDetector's thread, which performs the I/O.
 */
package io.wimbrel.metadata.detection;
