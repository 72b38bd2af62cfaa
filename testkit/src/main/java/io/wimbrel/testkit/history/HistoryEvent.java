package io.wimbrel.testkit.history;

import com.google.protobuf.Message;

/**
 * One recorded event.
 *
 * @param timeNanos the monotonic clock of the runner's machine
 * @param process the process name, such as metadata-0
 * @param incarnation the number of earlier starts of the process
 * @param sequence consecutive from 0 within an incarnation
 * @param message a message of a *_events.proto schema
 */
public record HistoryEvent(
    long timeNanos, String process, int incarnation, long sequence, Message message) {}
