package io.wimbrel.protocol.piece;

import static io.wimbrel.protocol.piece.FrameSession.createFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
      byte[] payload = new byte[sequence % 50 == 0 ? Frame.MAX_INLINE_BYTES : 4 * (sequence - 1)];
      Arrays.fill(payload, (byte) sequence);
      FrameSession.Received frame = createFrame(Frame.Type.WRITE, sequence, payload);
      boolean cancelled = sequence % 3 == 0;
      assertThat(writer.writeFrame(frame.frame(), payload, 0, () -> cancelled))
          .isEqualTo(!cancelled);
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
  void learnsThePeersCapabilitiesAndIgnoresUnknownOnes() {
    var other =
        new FrameSession(
            0, (Frame.CAPABILITIES & ~Frame.Type.QUERY_LOAD.getCapability()) | 1L << 50);
    other.host.decodeBytes(Unpooled.wrappedBuffer(other.encodeFrames(REQUESTS)));

    assertThat(other.client.isSupportedByPeer(Frame.Type.READ)).isTrue();
    assertThat(other.client.isSupportedByPeer(Frame.Type.QUERY_LOAD)).isFalse();
    assertThat(other.received).isEqualTo(REQUESTS);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void acceptsVersionsFrom4AndRejectsTheShorterHelloOfAnEarlierOne(int version) {
    HostRecord host = HostIdentities.createIdentity();
    byte[] hello = Hello.encodeHello(host, new byte[Hello.NONCE_BYTES], Frame.CAPABILITIES);
    var codec = new FrameCodec(FrameCodec.Side.CLIENT, host, session);
    ByteBuffer.wrap(hello).putInt(4, version);
    codec.decodeBytes(Unpooled.wrappedBuffer(hello));
    assertThat(codec.isHandshakeComplete()).isTrue();

    ByteBuffer.wrap(hello).putInt(4, 3);
    assertRejected(
        new FrameCodec(FrameCodec.Side.CLIENT, host, session),
        Arrays.copyOf(hello, 40),
        "at least 4, but was 3");
  }

  @Test
  void rejectsAFrameThatIsReflectedToItsSender() {
    byte[] credit = session.encodeFrames(List.of(createFrame(Frame.Type.CREDIT, 1, new byte[0])));

    assertRejected(session.client, credit, "invalid tag");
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
    assertRejected(session.host, stream, "send time must exceed");
    assertRejected(new FrameSession(1).host, stream, "invalid tag");
    assertRejected(session.client, stream, "cannot receive");
  }

  @Test
  void rejectsAChangeAnywhereInALargeWrite() {
    byte[] large =
        session.encodeFrames(
            List.of(REQUESTS.getFirst(), createFrame(Frame.Type.SLICE, 2, new byte[40_000])));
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
