package io.wimbrel.protocol.node;

import com.google.protobuf.Message;
import java.util.function.Supplier;

/** Receives a node's trace events, the messages of the *_events.proto schemas. Thread-safe. */
@FunctionalInterface
public interface EventSink {
  EventSink DISABLED = _ -> {};

  /**
   * Records an event. Call it before the event's effect becomes visible to another process. The
   * supplier runs on the calling thread, and only when tracing is enabled.
   */
  void recordEvent(Supplier<? extends Message> event);
}
