package io.wimbrel.protocol.piece;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.macs.SipHash128;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * Computes the tags of one session (journal/piece-protocol.md). A short frame has a SipHash tag,
 * which costs less than initializing AES-GCM. A longer one has the AES-GCM tag of its payload, with
 * the header as associated data. The ciphertext is discarded: pieces are already sealed, and the
 * JDK computes a tag faster over plaintext than over associated data.
 */
final class FrameAuthenticator {
  static final int TAG_BYTES = 16;
  private static final int MAX_SHORT_PAYLOAD_BYTES = 512;
  private static final int SHORT_KEY_BYTES = 16;

  /** Fits the L1 cache, and makes enough calls for the JIT to compile the cipher early. */
  private static final int STEP_BYTES = 12 << 10;

  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[STEP_BYTES + TAG_BYTES]);

  private final SecretKeySpec sessionKey;
  private final Cipher cipher;
  private final SipHash128 shortFrameMac = new SipHash128();

  FrameAuthenticator(ByteString secretKey, byte[] clientHello, byte[] hostHello) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secretKey.toByteArray(), "HmacSHA256"));
      mac.update(clientHello);
      sessionKey = new SecretKeySpec(mac.doFinal(hostHello), "AES");
      mac.update(clientHello);
      mac.update(hostHello);
      mac.update((byte) 1);
      shortFrameMac.init(new KeyParameter(mac.doFinal(), 0, SHORT_KEY_BYTES));
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot derive the session key", e);
    }
  }

  /** Returns the tag of a header, its send time, and length bytes of payload from start. */
  byte[] computeTag(FrameCodec.Side sender, byte[] prefix, byte[] payload, int start, int length) {
    byte direction = (byte) (sender == FrameCodec.Side.HOST ? 1 : 0);
    if (length > MAX_SHORT_PAYLOAD_BYTES) {
      return computeLongTag(direction, prefix, payload, start, start + length);
    }
    byte[] tag = new byte[TAG_BYTES];
    shortFrameMac.update(prefix, 0, FrameCodec.TAG_OFFSET);
    shortFrameMac.update(payload, start, length);
    shortFrameMac.update(direction);
    shortFrameMac.doFinal(tag, 0);
    return tag;
  }

  private byte[] computeLongTag(byte direction, byte[] prefix, byte[] payload, int start, int end) {
    byte[] nonce =
        ByteBuffer.allocate(12)
            .putInt(direction)
            .put(prefix, Frame.HEADER_BYTES, Long.BYTES)
            .array();
    byte[] scratch = SCRATCH.get();
    try {
      cipher.init(Cipher.ENCRYPT_MODE, sessionKey, new GCMParameterSpec(8 * TAG_BYTES, nonce));
      cipher.updateAAD(prefix, 0, FrameCodec.TAG_OFFSET);
      int offset = start;
      for (; end - offset > STEP_BYTES; offset += STEP_BYTES) {
        cipher.update(payload, offset, STEP_BYTES, scratch);
      }
      int outputLength = cipher.doFinal(payload, offset, end - offset, scratch);
      return Arrays.copyOfRange(scratch, outputLength - TAG_BYTES, outputLength);
    } catch (GeneralSecurityException e) {
      throw new CorruptedFrameException("cannot authenticate a frame", e);
    }
  }
}
