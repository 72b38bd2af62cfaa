package io.wimbrel.metadata.shard;

import static io.wimbrel.protocol.v1.UsageKind.USAGE_KIND_HOST;
import static io.wimbrel.protocol.v1.UsageKind.USAGE_KIND_SUBSCRIBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.UsageKind;
import io.wimbrel.protocol.v1.UsagePage;
import io.wimbrel.protocol.v1.UsageReport;
import io.wimbrel.protocol.v1.UsageRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class BillingTableTest {
  private static final int DAY = 20_000;
  private static final double CHUNK_BYTES = TestShard.CHUNK_BYTES;

  @TempDir Path directory;
  @AutoClose private TestShard shard;

  @BeforeEach
  void createShard() {
    shard = TestShard.createLeader(directory.resolve("leader"));
    setHour(0);
  }

  @Test
  void integratesChangesAndDividesThemAtMidnight() {
    setHour(20);
    shard.putChunk("a", 1, 2, 3, 4);
    setHour(23);
    shard.putChunk("b", 1, 2, 3, 4);
    setHour(26);
    shard.deleteFile("a");
    accrueAtHour(30);

    assertThat(listRows(USAGE_KIND_SUBSCRIBER))
        .extracting(DailyUsage::getEpochDay, DailyUsage::getByteHours)
        .containsExactly(
            tuple(DAY, (3 + 2) * CHUNK_BYTES), tuple(DAY + 1, (2 * 2 + 4) * CHUNK_BYTES));
    try (var follower = new TestShard(directory.resolve("follower"))) {
      follower.replayLog(shard);
      assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
    }
  }

  @Test
  void billsNoHourTwiceWhenClocksDiffer() {
    shard.putChunk("a", 1, 2, 3, 4);
    IntStream.of(5, 3, 4, 6).forEach(this::accrueAtHour);

    assertThat(listRows(USAGE_KIND_SUBSCRIBER))
        .extracting(DailyUsage::getByteHours)
        .containsExactly(6 * CHUNK_BYTES);
  }

  @Test
  void neitherBillsNorExpiresForClockJump() {
    shard.putChunk("a", 1, 2, 3, 4);
    IntStream.of(1, 100_000, 100_000, 2, 3).forEach(this::accrueAtHour);

    assertThat(listRows(USAGE_KIND_SUBSCRIBER))
        .extracting(DailyUsage::getByteHours)
        .containsExactly(2 * CHUNK_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "A forward clock jump of up to a day is billed in advance, and is not refunded.",
      withExceptions = AssertionError.class)
  void billsNoTimeAfterDeletionThatFollowsCorrectedClockJump() {
    shard.putChunk("a", 1, 2, 3, 4);
    IntStream.of(1, 21, 2).forEach(this::accrueAtHour);
    shard.deleteFile("a");

    assertThat(listRows(USAGE_KIND_SUBSCRIBER).stream().mapToDouble(DailyUsage::getByteHours).sum())
        .isLessThanOrEqualTo(2 * CHUNK_BYTES);
  }

  @Test
  void accruesEverySubscriberInSteps() {
    int subscriberCount = BillingTable.STEP_ROWS + 1;
    for (int id = 1; id <= subscriberCount; id++) {
      var request =
          TestShard.createPutRequest(TestShard.createFile("a", shard.createChunk(1, 2, 3, 4)))
              .toBuilder();
      request.getHeaderBuilder().setSubscriberId(id);
      Rpcs.await(shard.replica.putFiles(request.build()));
    }
    accrueAtHour(1);
    assertThat(listRows(USAGE_KIND_SUBSCRIBER)).hasSize(BillingTable.STEP_ROWS);
    accrueAtHour(1);
    assertThat(listRows(USAGE_KIND_SUBSCRIBER))
        .hasSize(subscriberCount)
        .allMatch(row -> row.getByteHours() == CHUNK_BYTES);
  }

  @Test
  void appliesRepeatedAndDelayedReportsOnce() {
    reportReads(1, 1, DAY, 1);
    reportReads(1, 1, DAY, 1);
    reportReads(1, 2, DAY, 1);
    reportReads(1, 1, DAY, 1);
    reportReads(2, 1, DAY, 1);

    assertThat(listRows(USAGE_KIND_HOST))
        .extracting(DailyUsage::getReadRequests)
        .containsExactly(3L);
    assertThat(listRows(USAGE_KIND_SUBSCRIBER)).isEmpty();
  }

  @Test
  void expiresOldestDayAndIgnoresItsReports() {
    reportReads(1, 1, DAY, BillingTable.STEP_ROWS + 1);
    reportReads(1, 2, DAY + 1, 1);
    IntStream.range(0, BillingTable.RETAINED_DAYS).forEach(day -> accrueAtHour(24 * day));
    assertThat(listRows(USAGE_KIND_HOST)).hasSize(BillingTable.STEP_ROWS + 2);

    accrueAtHour(24 * BillingTable.RETAINED_DAYS);
    accrueAtHour(24 * BillingTable.RETAINED_DAYS);
    reportReads(1, 1, DAY, 1);

    assertThat(listRows(USAGE_KIND_HOST))
        .extracting(DailyUsage::getEpochDay)
        .containsExactly(DAY + 1);
  }

  @Test
  void listsPagesRangesAndSingleIds() {
    int hostCount = BillingQueries.PAGE_ROWS - 1;
    IntStream.of(DAY, DAY + 5, DAY + 9).forEach(day -> reportReads(1, 1, day, hostCount));
    var request = UsageRequest.newBuilder().setKind(USAGE_KIND_HOST).setLastDay(DAY + 8);

    UsagePage firstPage = listPage(request);
    assertThat(firstPage.getTruncated()).isTrue();
    assertThat(firstPage.getRowsList().getLast())
        .extracting(DailyUsage::getEpochDay, DailyUsage::getId)
        .containsExactly(DAY + 5, 1);
    UsagePage lastPage = listPage(request.clone().setFirstDay(DAY + 5).setFirstId(2));
    assertThat(lastPage.getTruncated()).isFalse();
    assertThat(lastPage.getRowsList()).hasSize(hostCount - 1);
    assertThat(listPage(request.setOnlyId(3)).getRowsList())
        .extracting(DailyUsage::getEpochDay, DailyUsage::getId)
        .containsExactly(tuple(DAY, 3), tuple(DAY + 5, 3));
    assertThat(listPage(request.setFirstDay(DAY).setFirstId(4)).getRowsList())
        .extracting(DailyUsage::getEpochDay)
        .containsExactly(DAY + 5);
  }

  private void setHour(int hour) {
    shard.time = Instant.EPOCH.plus(Duration.ofDays(DAY).plusHours(hour));
  }

  private void accrueAtHour(int hour) {
    setHour(hour);
    Rpcs.await(
        shard.replica.proposeTimedCommand(
            ShardCommand.newBuilder().setAccrueUsage(Empty.getDefaultInstance())));
  }

  /** Reports one read for each of the hosts from 1 to hostCount. */
  private void reportReads(long reporterId, long sequence, int epochDay, int hostCount) {
    var report =
        UsageReport.newBuilder()
            .setKind(USAGE_KIND_HOST)
            .setReporterId(reporterId)
            .setSequence(sequence)
            .setEpochDay(epochDay);
    IntStream.rangeClosed(1, hostCount)
        .forEach(hostId -> report.addIncrementsBuilder().setId(hostId).setReadRequests(1));
    Rpcs.await(shard.replica.proposeTimedCommand(ShardCommand.newBuilder().setReportUsage(report)));
  }

  private UsagePage listPage(UsageRequest.Builder request) {
    return shard.queryRows(rows -> BillingQueries.listUsage(rows, request.build()));
  }

  private List<DailyUsage> listRows(UsageKind kind) {
    return listPage(UsageRequest.newBuilder().setKind(kind).setLastDay(10 * DAY)).getRowsList();
  }
}
