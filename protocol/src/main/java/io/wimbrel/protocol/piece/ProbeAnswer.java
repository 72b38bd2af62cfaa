package io.wimbrel.protocol.piece;

import io.wimbrel.protocol.link.TrafficBytes;
import io.wimbrel.protocol.link.TrafficClass;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The payload of the answer to a probe. A reader ignores bytes beyond the fields that it knows, and
 * takes missing fields as 0, so later releases can append fields.
 */
public record ProbeAnswer(
    long storedBytes, long trashBytes, List<TrafficBytes> traffic, boolean defersRoutineRepair) {
  private static final int ENCODED_BYTES = 2 * Long.BYTES * (1 + TrafficClass.values().length) + 1;

  public byte[] encodePayload() {
    ByteBuffer buffer = ByteBuffer.allocate(ENCODED_BYTES).putLong(storedBytes).putLong(trashBytes);
    traffic.forEach(bytes -> buffer.putLong(bytes.sentBytes()).putLong(bytes.receivedBytes()));
    return buffer.put((byte) (defersRoutineRepair ? 1 : 0)).array();
  }

  public static ProbeAnswer decodePayload(byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(Arrays.copyOf(payload, ENCODED_BYTES));
    return new ProbeAnswer(
        buffer.getLong(),
        buffer.getLong(),
        Arrays.stream(TrafficClass.values())
            .map(trafficClass -> new TrafficBytes(trafficClass, buffer.getLong(), buffer.getLong()))
            .toList(),
        buffer.get() != 0);
  }
}
