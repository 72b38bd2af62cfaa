package io.wimbrel.protocol.piece;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.ByteBuffer;

/**
 * The first bytes that each end of a connection sends. Its layout is the same in every later
 * version.
 */
final class Hello {
  static final int NONCE_BYTES = 16;

  /** The magic number and the version. */
  static final int PREAMBLE_BYTES = 8;

  private static final int CAPABILITIES_OFFSET =
      PREAMBLE_BYTES + HostIdentities.IDENTITY_BYTES + NONCE_BYTES;
  static final int BYTES = CAPABILITIES_OFFSET + Long.BYTES;
  private static final int MAGIC = 0x57425050;
  private static final int VERSION = 5;
  private static final int MIN_VERSION = 4;

  private Hello() {}

  static byte[] encodeHello(HostRecord host, byte[] nonce, long capabilities) {
    return ByteBuffer.allocate(BYTES)
        .putInt(MAGIC)
        .putInt(VERSION)
        .put(host.getIdentity().toByteArray())
        .put(nonce)
        .putLong(capabilities)
        .array();
  }

  /** Accepts a later version, because two peers use the lower of their versions. */
  static void checkPreamble(ByteBuffer hello) {
    if (hello.getInt(0) != MAGIC) {
      throw new CorruptedFrameException("the peer does not speak the piece protocol");
    }
    if (hello.getInt(4) < MIN_VERSION) {
      throw new CorruptedFrameException(
          "protocol version must be at least " + MIN_VERSION + ", but was " + hello.getInt(4));
    }
  }

  static void checkIdentity(ByteBuffer hello, HostRecord host) {
    if (!ByteString.copyFrom(hello.array(), PREAMBLE_BYTES, HostIdentities.IDENTITY_BYTES)
        .equals(host.getIdentity())) {
      throw new CorruptedFrameException("the host's identity differs from the registered one");
    }
  }

  static long getCapabilities(ByteBuffer hello) {
    return hello.getLong(CAPABILITIES_OFFSET);
  }
}
