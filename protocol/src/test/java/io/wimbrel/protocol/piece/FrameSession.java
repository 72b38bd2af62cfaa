package io.wimbrel.protocol.piece;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Both codecs of a connection with fixed keys and nonces, after the handshake. */
final class FrameSession implements FrameCodec.Listener {
  private static final HostRecord HOST =
      HostRecord.newBuilder()
          .setIdentity(ByteString.copyFrom(new byte[16]))
          .setSecretKey(ByteString.copyFrom(new byte[32]))
          .build();

  record Received(Frame frame, ByteString payload) {}

  final List<Received> received = new ArrayList<>();
  final FrameCodec client =
      new FrameCodec(FrameCodec.Side.CLIENT, HOST, new byte[16], Frame.CAPABILITIES, this);
  final FrameCodec host;
  FrameCodec.Admission admission = FrameCodec.Admission.ACCEPT;

  FrameSession(int hostNonce) {
    this(hostNonce, Frame.CAPABILITIES);
  }

  FrameSession(int hostNonce, long hostCapabilities) {
    host =
        new FrameCodec(
            FrameCodec.Side.HOST,
            HOST,
            ByteBuffer.allocate(16).putInt(hostNonce).array(),
            hostCapabilities,
            this);
    client.decodeBytes(host.encodeHello());
    host.decodeBytes(client.encodeHello());
  }

  static Received createFrame(Frame.Type type, long sequence, byte[] payload) {
    return new Received(
        new Frame(
            type, Priority.MAINTENANCE, sequence, new PieceKey(3, -4, 5), 6, 7, payload.length),
        ByteString.copyFrom(payload));
  }

  byte[] encodeFrames(List<Received> frames) {
    ByteBuf stream = Unpooled.buffer();
    for (Received frame : frames) {
      ByteBuf encoded =
          (frame.frame.type().isResponse() ? host : client)
              .encodeFrame(Unpooled.buffer(), frame.frame, frame.payload.toByteArray());
      stream.writeBytes(encoded);
      encoded.release();
    }
    return ByteBufUtil.getBytes(stream);
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    return admission;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    received.add(new Received(frame, ByteString.copyFrom(payload)));
  }
}
