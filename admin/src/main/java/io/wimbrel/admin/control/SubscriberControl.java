package io.wimbrel.admin.control;

import io.grpc.MethodDescriptor;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.Comparator;
import java.util.List;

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
    access.callCluster(ClusterServiceGrpc.getDeleteSubscriberMethod(), subscriber);
    ActionLog.recordAction(access, "subscriber delete " + name);
  }

  private static KeyPair issueKeyPair(
      ClusterAccess access,
      MethodDescriptor<Subscriber, Subscriber> method,
      String action,
      String name) {
    Subscriber subscriber =
        ConditionalChanges.commitChange(
            access,
            knownVersion ->
                access.callCluster(
                    method,
                    Secrets.generateSubscriber(name).toBuilder().setVersion(knownVersion).build()));
    ActionLog.recordAction(access, "subscriber " + action + " " + name);
    return new KeyPair(name, subscriber.getAccessKeyId(), subscriber.getSecretAccessKey());
  }
}
