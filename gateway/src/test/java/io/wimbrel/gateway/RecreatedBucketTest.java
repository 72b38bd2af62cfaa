package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;

/** The gateway still has the record of a bucket that another gateway has deleted. */
class RecreatedBucketTest {
  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);
  private final Subscriber outdated = gateway.subscribers.get(BUCKET);
  private final Subscriber withoutBucket =
      SubscriberRecords.replaceBuckets(outdated, List.of()).build();
  private final Subscriber withSuccessor =
      withoutBucket.toBuilder()
          .addAdditionalBuckets(BucketRecord.newBuilder().setName(BUCKET).setBucketId(3))
          .build();

  @BeforeEach
  void closeBucket() {
    gateway.namespace.requestInterceptor =
        message -> {
          if (message instanceof GetFileRequest request
              && request.getHeader().getSubscriberId() == outdated.getSubscriberId()) {
            throw Status.FAILED_PRECONDITION
                .withDescription("NoSuchBucket: closed")
                .asRuntimeException();
          }
        };
  }

  @Test
  void reportsBucketAsAbsentOnlyWithoutSuccessor() {
    assertS3Error("NoSuchBucket", () -> gateway.getContent("key"));
    assertThatThrownBy(() -> gateway.client.headBucket(request -> request.bucket(BUCKET)))
        .isInstanceOf(NoSuchBucketException.class);

    gateway.refreshHandler = () -> gateway.subscribers.put(BUCKET, withSuccessor);

    assertS3Error("ServiceUnavailable", () -> gateway.getContent("key"));
    assertS3Error("NoSuchKey", () -> gateway.getContent("key"));
  }

  @Test
  void createsBucketAgain() {
    List<SubscriberChange.ChangeCase> changes = new CopyOnWriteArrayList<>();
    gateway.changeHandler =
        change -> {
          changes.add(change.getChangeCase());
          return change.hasCreateBucket() ? withSuccessor : withoutBucket;
        };

    gateway.client.createBucket(request -> request.bucket(BUCKET));

    assertThat(changes)
        .containsExactly(
            SubscriberChange.ChangeCase.DELETE_BUCKET, SubscriberChange.ChangeCase.CREATE_BUCKET);
  }
}
