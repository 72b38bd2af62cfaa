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

  /** The payload of a DATA frame is not covered: the reader authenticates the sealed piece. */
  byte[] computeTag(Frame frame, byte[] header, byte[] payload) {
    int length = frame.type() == Frame.Type.DATA ? 0 : payload.length;
    if (length > MAX_SHORT_PAYLOAD_BYTES) {
      return computeLongTag(frame, header, payload);
    }
    byte[] tag = new byte[TAG_BYTES];
    shortFrameMac.update(header, 0, Frame.HEADER_BYTES);
    shortFrameMac.update(payload, 0, length);
    shortFrameMac.doFinal(tag, 0);
    return tag;
  }

  private byte[] computeLongTag(Frame frame, byte[] header, byte[] payload) {
    int length = payload.length;
    byte[] nonce =
        ByteBuffer.allocate(12)
            .putInt(frame.type().isResponse() ? 1 : 0)
            .putLong(frame.sequence())
            .array();
    byte[] scratch = SCRATCH.get();
    try {
      cipher.init(Cipher.ENCRYPT_MODE, sessionKey, new GCMParameterSpec(8 * TAG_BYTES, nonce));
      cipher.updateAAD(header, 0, Frame.HEADER_BYTES);
      int offset = 0;
      for (; length - offset > STEP_BYTES; offset += STEP_BYTES) {
        cipher.update(payload, offset, STEP_BYTES, scratch);
      }
      int end = cipher.doFinal(payload, offset, length - offset, scratch);
      return Arrays.copyOfRange(scratch, end - TAG_BYTES, end);
    } catch (GeneralSecurityException e) {
      // The cipher rejects a repeated nonce, which a duplicated response causes.
      throw new CorruptedFrameException("cannot authenticate frame " + frame.sequence(), e);
    }
  }
}
