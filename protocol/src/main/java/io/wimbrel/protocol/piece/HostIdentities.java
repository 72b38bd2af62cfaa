package io.wimbrel.protocol.piece;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostsRegistered;
import java.security.SecureRandom;
import java.util.List;

/** Creates host identities and derives disk ids from them. */
public final class HostIdentities {
  public static final int IDENTITY_BYTES = 16;
  public static final int SECRET_KEY_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private HostIdentities() {}

  /** Returns a record that holds only a new identity and secret key. */
  public static HostRecord createIdentity() {
    return HostRecord.newBuilder()
        .setIdentity(ByteString.copyFrom(createRandomBytes(IDENTITY_BYTES)))
        .setSecretKey(ByteString.copyFrom(createRandomBytes(SECRET_KEY_BYTES)))
        .build();
  }

  public static ByteString hashSecret(ByteString secretKey) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(secretKey.toByteArray()).asBytes());
  }

  /** Returns the hash of the secret key in the host's list, which a rotation does not change. */
  public static ByteString hashImportedSecret(HostRecord host) {
    return host.getSecretVersion() == 0
        ? hashSecret(host.getSecretKey())
        : host.getImportedSecretHash();
  }

  /** Returns whether host may accept a secret from before the master key of activeVersion. */
  public static boolean acceptsOutdatedSecret(HostRecord host, int activeVersion) {
    return activeVersion > MasterKey.FIRST_VERSION
        && !host.getStatus().getRemoved()
        && (host.getSecretVersion() < activeVersion || host.getAcceptsPreviousSecret());
  }

  /** Returns the number that names the host in its log and in trace events. */
  public static long getDiskId(HostRecord host) {
    return host.getIdentity().asReadOnlyByteBuffer().getLong();
  }

  /** Returns the trace event for hosts that have been assigned host ids. */
  public static HostsRegistered createRegistrationEvent(List<HostRecord> hosts) {
    var event = HostsRegistered.newBuilder();
    hosts.forEach(
        host -> event.addDiskIds(getDiskId(host)).addHostIds(host.getStatus().getHostId()));
    return event.build();
  }

  static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
