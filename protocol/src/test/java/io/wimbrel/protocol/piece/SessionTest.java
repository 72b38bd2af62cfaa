package io.wimbrel.protocol.piece;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A client's session against a host that authenticates, but breaks the rules of sliced payloads.
 */
class SessionTest implements Session.Listener, TaskTimer {
  private static final int PAYLOAD_BYTES = 20_000;

  private final HostRecord host = HostIdentities.createIdentity();
  private final Link link = Link.createClientLink(this);
  private final Session session =
      new Session(new EmbeddedChannel(), FrameCodec.Side.CLIENT, host, link, this);
  private final FrameCodec peer = new FrameCodec(FrameCodec.Side.HOST, host, this);
  private final List<byte[]> payloads = new ArrayList<>();

  @BeforeEach
  void receiveHead() {
    peer.decodeBytes(session.getCodec().encodeHello());
    session.getCodec().decodeBytes(peer.encodeHello());
    receiveFrame(Frame.Type.OK, 0, PAYLOAD_BYTES);
  }

  @Test
  void joinsSlicesAndFreesTheLink() {
    receiveFrame(Frame.Type.SLICE, 0, 15_000);
    assertThat(payloads).isEmpty();
    receiveFrame(Frame.Type.SLICE, 15_000, 5000);

    assertThat(payloads).singleElement().isEqualTo(new byte[PAYLOAD_BYTES]);
    assertThat(link.inbound().computeLoad(Priority.CLIENT, 1).backlogBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "SLICE, 1, 100",
    "SLICE, 0, 0",
    "SLICE, 0, 20001",
    "DATA_SLICE, 0, 100",
    "OK, 0, 30000"
  })
  void rejectsAFrameThatDoesNotContinueThePayload(Frame.Type type, int offset, int length) {
    assertThatThrownBy(() -> receiveFrame(type, offset, length))
        .isInstanceOf(CorruptedFrameException.class);
  }

  @Test
  void ignoresSlicesOfACancelledPayload() {
    session.closeStreams(1);
    receiveFrame(Frame.Type.SLICE, 0, PAYLOAD_BYTES);

    assertThat(payloads).isEmpty();
  }

  @Test
  void ignoresAPriorityFrameFromTheHost() {
    var head =
        new Frame(Frame.Type.WRITE, Priority.MAINTENANCE, 1, Frame.NO_KEY, 0, 0, PAYLOAD_BYTES);
    session
        .getSender()
        .sendPayload(head, PayloadSource.ofArray(new byte[PAYLOAD_BYTES], () -> false), () -> {});

    receiveFrame(Frame.Type.PRIORITY, 0, 0);
    assertThat(link.outbound().computeLoad(Priority.CLIENT, 1).backlogBytes()).isZero();

    session.changePriority(1, Priority.CLIENT);
    assertThat(link.outbound().computeLoad(Priority.CLIENT, 1).backlogBytes())
        .isEqualTo(PAYLOAD_BYTES);
  }

  @Test
  void sendsOnlyWithinTheCreditAndRejectsAReceiptForMore() {
    var head = new Frame(Frame.Type.WRITE, Priority.CLIENT, 1, Frame.NO_KEY, 0, 0, PAYLOAD_BYTES);
    session
        .getSender()
        .sendPayload(head, PayloadSource.ofArray(new byte[PAYLOAD_BYTES], () -> false), () -> {});
    receiveFrame(Frame.Type.CREDIT, 1000, 0);
    receiveFrame(Frame.Type.RECEIPT, 1000, 0);

    assertThatThrownBy(() -> receiveFrame(Frame.Type.RECEIPT, 1001, 0))
        .hasMessageContaining("receipt's offset");
  }

  private void receiveFrame(Frame.Type type, int offset, int length) {
    var frame = new Frame(type, Priority.CLIENT, 1, Frame.NO_KEY, offset, 0, length);
    session
        .getCodec()
        .decodeBytes(peer.encodeFrame(Unpooled.buffer(), frame, new byte[frame.getInlineLength()]));
    session.flushFrames();
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    return FrameCodec.Admission.ACCEPT;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    session.getReceiver().openStream(frame.sequence(), frame.priority(), frame.payloadLength());
    session.getReceiver().receivePayload(frame, null, payloads::add);
  }

  @Override
  public long getTimeNanos() {
    return 0;
  }

  @Override
  public Runnable scheduleTask(long delayNanos, Runnable task) {
    return () -> {};
  }
}
