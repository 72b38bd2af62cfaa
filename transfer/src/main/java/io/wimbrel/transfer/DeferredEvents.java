package io.wimbrel.transfer;

import java.util.Arrays;

/** A bounded list of events that wait for their operation's next event. Thread-safe. */
final class DeferredEvents {
  private static final Runnable[] NO_EVENTS = {};

  private Runnable[] events = NO_EVENTS;
  private int eventCount;

  /** Accepts up to maxCount events until the next call of {@link #takeEvents}. */
  synchronized void acceptEvents(int maxCount) {
    events = new Runnable[maxCount];
  }

  /** Returns false if the caller must submit event itself. */
  synchronized boolean offerEvent(Runnable event) {
    if (eventCount == events.length) {
      return false;
    }
    events[eventCount++] = event;
    return true;
  }

  synchronized boolean hasEvents() {
    return eventCount > 0;
  }

  /** Removes the events, and returns them in order of arrival. */
  synchronized Runnable[] takeEvents() {
    Runnable[] taken = eventCount == events.length ? events : Arrays.copyOf(events, eventCount);
    events = NO_EVENTS;
    eventCount = 0;
    return taken;
  }
}
