package io.wimbrel.protocol.piece;

import static io.wimbrel.protocol.piece.FrameSession.createFrame;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Arrays;
import java.util.List;

class FrameFuzzTest {
  @FuzzTest(maxDuration = "30s")
  void deliversOnlyFramesThatThePeerSent(FuzzedDataProvider data) {
    boolean toHost = data.consumeBoolean();
    byte[] payload = new byte[data.consumeInt(0, 100)];
    var sent =
        List.of(
            createFrame(toHost ? Frame.Type.READ : Frame.Type.FULL, 1, Frame.NO_PAYLOAD),
            createFrame(toHost ? Frame.Type.WRITE : Frame.Type.OK, 2, payload));
    var session = new FrameSession(0);
    byte[] original = session.encodeFrames(sent);
    byte[] stream = Arrays.copyOf(original, original.length + data.consumeInt(0, 100));
    int step = data.consumeInt(1, 200);
    while (data.remainingBytes() > 0) {
      stream[data.consumeInt(0, stream.length - 1)] = data.consumeByte();
    }
    try {
      for (int offset = 0; offset < stream.length; offset += step) {
        (toHost ? session.host : session.client)
            .decodeBytes(
                Unpooled.wrappedBuffer(stream, offset, Math.min(step, stream.length - offset)));
      }
    } catch (CorruptedFrameException e) {
      assertThat(stream).isNotEqualTo(original);
    }
    assertThat(session.received)
        .isEqualTo(
            Arrays.equals(stream, original) ? sent : sent.subList(0, session.received.size()));
  }
}
