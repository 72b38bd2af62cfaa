package io.wimbrel.protocol.piece;

import static io.wimbrel.protocol.piece.FrameSession.createFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
  private static final List<FrameSession.Received> REQUESTS =
      List.of(
          createFrame(Frame.Type.PROBE, 1, new byte[0]),
          createFrame(Frame.Type.WRITE, 2, new byte[40]));

  private final FrameSession session = new FrameSession(0);
  private final byte[] stream = session.encodeFrames(REQUESTS);

  @Test
  void decodesAStreamThatArrivesByteByByte() {
    for (int offset = 0; offset < stream.length; offset++) {
      session.host.decodeBytes(Unpooled.wrappedBuffer(stream, offset, 1));
    }
    assertThat(session.received).isEqualTo(REQUESTS);
  }

  @Test
  void writerKeepsOrderAcrossBuffersAndOmitsCancelledFrames() {
    var channel = new EmbeddedChannel();
    var writer = new FrameWriter(channel, session.client);
    List<FrameSession.Received> expected = new ArrayList<>();
    for (int sequence = 1; sequence <= 300; sequence++) {
      byte[] payload = new byte[sequence % 50 == 0 ? 200_000 : 4 * (sequence - 1)];
      Arrays.fill(payload, (byte) sequence);
      FrameSession.Received frame = createFrame(Frame.Type.WRITE, sequence, payload);
      boolean cancelled = sequence % 3 == 0;
      assertThat(writer.writeFrame(frame.frame(), payload, () -> cancelled)).isEqualTo(!cancelled);
      if (!cancelled) {
        expected.add(frame);
      }
    }
    writer.flushFrames();
    for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
      session.host.decodeBytes(bytes);
      bytes.release();
    }
    assertThat(session.received).isEqualTo(expected);
  }

  @Test
  void writerOmitsDataFramesWhoseSourceFails() throws IOException {
    var channel = new EmbeddedChannel();
    var writer = new FrameWriter(channel, session.host);
    List<FrameSession.Received> expected = new ArrayList<>();
    for (int sequence = 1; sequence <= 100; sequence++) {
      byte[] payload = new byte[300 * (sequence - 1)];
      Arrays.fill(payload, (byte) sequence);
      FrameSession.Received frame = createFrame(Frame.Type.DATA, sequence, payload);
      if (sequence % 3 == 0) {
        FrameWriter.PayloadSource failingSource =
            target -> {
              target.put(payload);
              throw new IOException("read error");
            };
        assertThatThrownBy(() -> writer.writeData(frame.frame(), failingSource))
            .hasMessage("read error");
      } else {
        writer.writeData(frame.frame(), target -> target.put(payload));
        expected.add(frame);
      }
    }
    writer.flushFrames();
    for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
      session.client.decodeBytes(bytes);
      bytes.release();
    }
    assertThat(session.received).isEqualTo(expected);
  }

  @Test
  void rejectsAChangeAnywhereInThePayloadOfAShortWrite() {
    for (int offset = stream.length - 40; offset < stream.length; offset++) {
      byte[] changed = stream.clone();
      changed[offset] ^= 1;
      assertRejected(new FrameSession(0).host, changed, "invalid tag");
    }
  }

  @Test
  void resumesADeferredFrame() {
    ByteBuf input = Unpooled.wrappedBuffer(stream);
    session.admission = FrameCodec.Admission.DEFER;
    session.host.decodeBytes(input);
    assertThat(session.host.isDeferred()).isTrue();
    assertThat(session.received).isEmpty();
    session.admission = FrameCodec.Admission.ACCEPT;
    session.host.decodeBytes(input);
    assertThat(session.received).isEqualTo(REQUESTS);
  }

  @Test
  void rejectsAReplayInTheSameOrAnotherSession() {
    session.host.decodeBytes(Unpooled.wrappedBuffer(stream));
    assertRejected(session.host, stream, "sequence must exceed 2");
    assertRejected(new FrameSession(1).host, stream, "invalid tag");
    assertRejected(session.client, stream, "cannot receive");
  }

  @Test
  void rejectsAChangeAnywhereInALargeWrite() {
    byte[] large =
        session.encodeFrames(
            List.of(REQUESTS.getFirst(), createFrame(Frame.Type.WRITE, 2, new byte[40_000])));
    for (int offset = large.length - 1; offset > 200; offset -= 4000) {
      byte[] changed = large.clone();
      changed[offset] ^= 1;
      assertRejected(new FrameSession(0).host, changed, "invalid tag");
    }
  }

  @Test
  void rejectsAnAcknowledgementMovedToAnotherRequest() {
    byte[] response = session.encodeFrames(List.of(createFrame(Frame.Type.OK, 1, new byte[0])));
    ByteBuffer.wrap(response).putLong(2, 2);
    assertRejected(session.client, response, "invalid tag");
  }

  @Test
  void rejectsAnOversizedOrUnauthenticatedPayloadFromItsHeader() {
    byte[] response = session.encodeFrames(List.of(createFrame(Frame.Type.DATA, 1, new byte[0])));
    ByteBuffer.wrap(response).putInt(Frame.HEADER_BYTES - 4, Frame.MAX_PIECE_BYTES + 1);
    assertRejected(session.client, response, "payloadLength of DATA");
    assertRejected(
        session.host,
        session.encodeFrames(List.of(createFrame(Frame.Type.WRITE, 9, new byte[1]))),
        "first request");
  }

  private static void assertRejected(FrameCodec codec, byte[] bytes, String expectedMessage) {
    assertThatThrownBy(() -> codec.decodeBytes(Unpooled.wrappedBuffer(bytes)))
        .isInstanceOf(CorruptedFrameException.class)
        .hasMessageContaining(expectedMessage);
  }
}
