package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.NewChunk;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EpochLeasesTest extends ShardFixture {
  private final AtomicLong timeNanos = new AtomicLong();
  private final EpochLeases leases =
      new EpochLeases(
          new Ticker() {
            @Override
            public long read() {
              return timeNanos.get();
            }
          });

  @Test
  void acceptsSlowWriteOfLeasedEpochAndFencesItAfterRelease() {
    NewChunk slowChunk = shard.createChunk(1, 2, 3, 4);
    NewChunk lateChunk = shard.createChunk(1, 2, 3, 4);
    Rpcs.await(shard.replica.renewEpochLease(createLease(7, slowChunk.getEpoch())));
    long nextEpoch = Rpcs.await(shard.replica.advanceWriteEpoch());

    assertThat(Rpcs.await(shard.replica.fenceEpochs(nextEpoch))).isEqualTo(slowChunk.getEpoch());
    shard.putFile("slow", slowChunk);

    Rpcs.await(shard.replica.renewEpochLease(createLease(7, 0)));
    assertThat(Rpcs.await(shard.replica.fenceEpochs(nextEpoch))).isEqualTo(nextEpoch);
    Rpcs.await(shard.replica.renewEpochLease(createLease(7, lateChunk.getEpoch())));
    assertThat(Rpcs.await(shard.replica.fenceEpochs(nextEpoch))).isEqualTo(nextEpoch);
    assertThat(shard.tryPutFile(TestShard.createFile("late", lateChunk))).contains("write epoch");
  }

  @Test
  void expiresLeaseOfSilentWriter() {
    leases.renewLease(createLease(1, 5));
    timeNanos.set(EpochLeases.LEASE_DURATION.toNanos() - 1);
    leases.renewLease(createLease(2, 6));
    assertThat(leases.limitFence(9)).isEqualTo(5);

    timeNanos.incrementAndGet();

    assertThat(leases.limitFence(9)).isEqualTo(6);
  }

  @Test
  void boundsAgeOfDownloadsEvenBeforeGatewaysHaveReported() {
    timeNanos.set(TimeUnit.SECONDS.toNanos(100));
    assertThat(leases.getOldestDownloadAge()).hasSeconds(10);
    leases.startLeading(2);
    leases.renewLease(EpochLease.newBuilder().setDownloadAgeMs(500_000).build());
    assertThat(leases.getOldestDownloadAge()).isEqualTo(EpochLeases.UNKNOWN_DOWNLOAD_AGE);

    timeNanos.set(TimeUnit.SECONDS.toNanos(112));
    assertThat(leases.getOldestDownloadAge()).hasSeconds(500 + 12 + 10);
    assertThat(leases.limitFence(9)).isEqualTo(9);

    leases.renewLease(EpochLease.getDefaultInstance());
    assertThat(leases.getOldestDownloadAge()).hasSeconds(10);
  }

  private static EpochLease createLease(long writerId, long epoch) {
    return EpochLease.newBuilder().setWriterId(writerId).setEpoch(epoch).build();
  }
}
