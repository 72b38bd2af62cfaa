package io.wimbrel.admin.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.grpc.Status;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.KeyAccess;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import java.util.List;

/** Creates, lists and revokes the access keys of a subscriber. */
public final class AccessKeyControl {
  private static final int MAX_PREFIX_BYTES = 1024;

  /** Each level includes the previous ones. */
  public enum Access {
    READ,
    APPEND,
    FULL;

    private static final String PROTOBUF_PREFIX = "KEY_ACCESS_";

    @JsonCreator
    static Access parseName(String name) {
      return EnumNames.parseName(values(), name);
    }

    @JsonValue
    @Override
    public String toString() {
      return Ascii.toLowerCase(name());
    }
  }

  /**
   * The rights of a key to create. An empty or null text is no restriction.
   *
   * @param mutablePrefix an append key may replace and delete the objects with this prefix
   */
  public record NewKey(Access access, String bucket, String prefix, String mutablePrefix) {
    public NewKey {
      bucket = Strings.nullToEmpty(bucket);
      prefix = checkPrefix("prefix", prefix);
      mutablePrefix = checkPrefix("mutable_prefix", mutablePrefix);
      if (access == null) {
        throw new IllegalArgumentException("access is required: read, append or full");
      }
      if (!mutablePrefix.isEmpty()
          && (access != Access.APPEND
              || !mutablePrefix.startsWith(prefix)
              || mutablePrefix.equals(prefix))) {
        throw new IllegalArgumentException(
            "mutable_prefix needs append access and must extend prefix '%s', but was '%s'"
                .formatted(prefix, mutablePrefix));
      }
    }

    private static String checkPrefix(String name, String value) {
      String text = Strings.nullToEmpty(value);
      int byteCount = text.getBytes(UTF_8).length;
      if (byteCount > MAX_PREFIX_BYTES) {
        throw new IllegalArgumentException(
            "%s must have at most %d bytes, but had %d"
                .formatted(name, MAX_PREFIX_BYTES, byteCount));
      }
      return text;
    }
  }

  /** A key without its secret. */
  public record Row(
      String accessKeyId, Access access, String bucket, String prefix, String mutablePrefix) {}

  private AccessKeyControl() {}

  public static SubscriberControl.KeyPair createKey(
      ClusterAccess access, String name, NewKey request) {
    Subscriber subscriber = access.fetchSubscriber(name);
    if (!request.bucket().isEmpty()
        && SubscriberRecords.findBucket(subscriber, request.bucket()).isEmpty()) {
      throw new IllegalArgumentException(
          "subscriber '%s' has no bucket '%s'".formatted(name, request.bucket()));
    }
    AccessKey.Builder key =
        Secrets.generateAccessKey()
            .setAccess(KeyAccess.valueOf(Access.PROTOBUF_PREFIX + request.access().name()))
            .setBucket(request.bucket())
            .setPrefix(request.prefix())
            .setMutablePrefix(request.mutablePrefix());
    SubscriberControl.changeSubscriber(
        access,
        subscriber,
        "subscriber key create %s --access %s (%s)"
            .formatted(name, request.access(), key.getAccessKeyId()),
        SubscriberChange.newBuilder().setAddKey(key));
    return new SubscriberControl.KeyPair(name, key.getAccessKeyId(), key.getSecretAccessKey());
  }

  public static List<Row> listKeys(ClusterAccess access, String name) {
    return SubscriberRecords.listKeys(access.fetchSubscriber(name)).stream()
        .map(key ->
            new Row(
                key.getAccessKeyId(),
                Access.valueOf(key.getAccess().name().substring(Access.PROTOBUF_PREFIX.length())),
                key.getBucket(),
                key.getPrefix(),
                key.getMutablePrefix()))
        .toList();
  }

  public static void revokeKey(ClusterAccess access, String name, String accessKeyId) {
    Subscriber subscriber = access.fetchSubscriber(name);
    if (SubscriberRecords.findKey(subscriber, accessKeyId).isEmpty()) {
      throw Status.NOT_FOUND
          .withDescription("subscriber '%s' has no key '%s'".formatted(name, accessKeyId))
          .asRuntimeException();
    }
    SubscriberControl.changeSubscriber(
        access,
        subscriber,
        "subscriber key revoke " + name + " " + accessKeyId,
        SubscriberChange.newBuilder().setRevokeKey(accessKeyId));
  }
}
