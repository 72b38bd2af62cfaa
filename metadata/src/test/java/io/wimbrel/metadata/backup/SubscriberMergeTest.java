package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SubscriberMergeTest {
  private final Subscriber alice =
      Subscriber.newBuilder().setName("alice").setSubscriberId(1).setVersion(30).build();
  private final Subscriber bob =
      Subscriber.newBuilder().setName("bob").setSubscriberId(2).setVersion(30).build();

  @Test
  void restoreRevivesOnlyBucketsThatWereDeletedAfterShardsWereCopied() {
    Subscriber issued =
        alice.toBuilder()
            .addDeletedBuckets(createBucket("early", 3).setDeletedVersion(20))
            .addDeletedBuckets(createBucket("late", 4).setDeletedVersion(21))
            .build();

    List<Subscriber> merged =
        SubscriberMerge.mergeSubscribers(
            List.of(issued), UnaryOperator.identity(), OptionalLong.of(20));

    assertThat(listBucketIds(merged.getFirst())).isEqualTo(Map.of("alice", 1, "late", 4));
  }

  @Test
  void nameStaysWithBucketThatExistedAtTimeOfShards() {
    List<Subscriber> issued =
        List.of(alice.toBuilder().addAdditionalBuckets(createBucket("photos", 3)).build(), bob);
    Subscriber laterBob = bob.toBuilder().addAdditionalBuckets(createBucket("photos", 4)).build();
    UnaryOperator<Subscriber> newestRecords =
        subscriber ->
            (subscriber.equals(bob) ? laterBob : alice).toBuilder().setVersion(40).build();

    assertThat(SubscriberMerge.mergeSubscribers(issued, newestRecords, OptionalLong.of(30)))
        .map(SubscriberMergeTest::listBucketIds)
        .containsExactly(Map.of("alice", 1, "photos", 3), Map.of("bob", 2, "restored-4-1", 4));
    assertThat(SubscriberMerge.mergeSubscribers(issued, newestRecords, OptionalLong.empty()))
        .map(SubscriberMergeTest::listBucketIds)
        .containsExactly(Map.of("alice", 1, "restored-3-1", 3), Map.of("bob", 2, "photos", 4));
  }

  private static BucketRecord.Builder createBucket(String name, int bucketId) {
    return BucketRecord.newBuilder().setName(name).setBucketId(bucketId);
  }

  private static Map<String, Integer> listBucketIds(Subscriber subscriber) {
    return SubscriberRecords.listBuckets(subscriber).stream()
        .collect(Collectors.toMap(BucketRecord::getName, BucketRecord::getBucketId));
  }
}
