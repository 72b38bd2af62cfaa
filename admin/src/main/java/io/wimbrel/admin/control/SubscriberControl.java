package io.wimbrel.admin.control;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Creates and deletes subscribers, and rotates their keys. */
public final class SubscriberControl {
  /** A subscriber without its secret. */
  public record Row(String name, int shardId, String accessKeyId) {}

  /** A new key pair. The secret is not shown again. */
  public record KeyPair(String name, String accessKeyId, String secretAccessKey) {}

  private SubscriberControl() {}

  public static List<Row> listSubscribers(ClusterAccess access) {
    return access.fetchSnapshot().getSubscribers().stream()
        .map(subscriber ->
            new Row(subscriber.getName(), subscriber.getShardId(), subscriber.getAccessKeyId()))
        .sorted(Comparator.comparing(Row::name))
        .toList();
  }

  public static KeyPair createSubscriber(ClusterAccess access, String name) {
    return issueKeyPair(access, ClusterServiceGrpc.getCreateSubscriberMethod(), "create", name);
  }

  public static KeyPair rotateKey(ClusterAccess access, String name) {
    return issueKeyPair(
        access, ClusterServiceGrpc.getRotateSubscriberKeyMethod(), "rotate-key", name);
  }

  /**
   * Deletes a subscriber whose bucket is empty. Closing it first keeps a concurrent upload from
   * being lost.
   */
  public static void deleteSubscriber(ClusterAccess access, String name) {
    Subscriber subscriber = access.fetchSubscriber(name);
    access.callShard(
        subscriber.getShardId(),
        NamespaceServiceGrpc.getCloseSubscriberMethod(),
        ClusterAccess.createHeader(subscriber));
    commitAction(
        access,
        "subscriber delete " + name,
        () -> access.callCluster(ClusterServiceGrpc.getDeleteSubscriberMethod(), subscriber));
  }

  private static KeyPair issueKeyPair(
      ClusterAccess access,
      MethodDescriptor<Subscriber, Subscriber> method,
      String action,
      String name) {
    Subscriber subscriber =
        commitAction(
            access,
            "subscriber " + action + " " + name,
            () ->
                ConditionalChanges.commitChange(
                    access,
                    knownVersion ->
                        access.callCluster(
                            method,
                            Secrets.generateSubscriber(name).toBuilder()
                                .setVersion(knownVersion)
                                .build())));
    return new KeyPair(name, subscriber.getAccessKeyId(), subscriber.getSecretAccessKey());
  }

  /**
   * Records command if change commits. FAILED_PRECONDITION reports a committed revocation that
   * backup_directory lacks.
   */
  private static Subscriber commitAction(
      ClusterAccess access, String command, Supplier<Subscriber> change) {
    try {
      Subscriber subscriber = change.get();
      ActionLog.recordAction(access, command);
      return subscriber;
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
        ActionLog.recordAction(access, command);
      }
      throw e;
    }
  }
}
