package io.wimbrel.host.server;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.link.TrafficBytes;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.Frame;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The payload bytes that one host has sent and received, by traffic class. Thread-safe. */
final class TrafficCounters {
  private record Counters(LongAdder sentBytes, LongAdder receivedBytes) {}

  private final Map<TrafficClass, Counters> countersByClass = new EnumMap<>(TrafficClass.class);

  TrafficCounters() {
    for (TrafficClass trafficClass : TrafficClass.values()) {
      countersByClass.put(trafficClass, new Counters(new LongAdder(), new LongAdder()));
    }
  }

  void recordSentFrame(Frame frame) {
    getCounters(frame).sentBytes().add(frame.payloadLength());
  }

  void recordReceivedFrame(Frame frame) {
    getCounters(frame).receivedBytes().add(frame.payloadLength());
  }

  List<TrafficBytes> listTraffic() {
    return countersByClass.entrySet().stream()
        .map(entry ->
            new TrafficBytes(
                entry.getKey(),
                entry.getValue().sentBytes().sum(),
                entry.getValue().receivedBytes().sum()))
        .toList();
  }

  private Counters getCounters(Frame frame) {
    return requireNonNull(countersByClass.get(frame.priority().trafficClass()));
  }
}
