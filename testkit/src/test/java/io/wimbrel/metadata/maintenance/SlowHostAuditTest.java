package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.maintenance.audit.AuditVisit;
import io.wimbrel.metadata.maintenance.audit.HostAudit;
import io.wimbrel.metadata.maintenance.audit.WeightedSampler;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Audits of full frames over a link of 0.2 Mbit/s that three nodes share, in simulated time. */
class SlowHostAuditTest {
  private static final int BYTES_PER_SECOND = 25_000 / 3;

  @AutoClose private final MaintenanceFixture fixture;
  private final HostAudit audit = new HostAudit(0);
  private final List<PieceLocation> samples;

  SlowHostAuditTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    int[] chunkIndexes = IntStream.range(0, WeightedSampler.SAMPLES_PER_VISIT).toArray();
    for (int index : chunkIndexes) {
      var chunk = fixture.storeChunk(index + 1, 130_000, 1, 2, 3, 4);
      assertThat(fixture.commitFile("file-" + index, chunk)).isEmpty();
    }
    samples =
        PieceLocation.readHostPieces(
            fixture.shard, ReadPurpose.AUDIT, fixture.getHost(1), chunkIndexes);
    fixture.interceptor =
        (method, _, arguments) -> {
          if (method.equals("readPiece")) {
            fixture.timeNanos.addAndGet(
                TimeUnit.SECONDS.toNanos((int) arguments.get(3)) / BYTES_PER_SECOND);
          }
          return null;
        };
  }

  @Test
  void passesEveryVisitOfAnIntactHost() {
    for (int round = 0; round < 6; round++) {
      AuditVisit visit = runVisit();

      assertThat(visit.answeredCount()).isEqualTo(samples.size());
      assertThat(audit.finishVisit(visit, fixture.timeNanos.get()))
          .isEqualTo(HostAudit.Outcome.NO_CHANGE);
    }
  }

  @Test
  void slowAnswersDoNotPostponeTheFailureOfACorruptHost() {
    fixture.injectFault(1, Action.CORRUPT, 1);

    assertThat(runVisit().badPieces()).hasSize(4);
  }

  private AuditVisit runVisit() {
    return AuditVisit.runVisit(
        fixture.context,
        audit.startVisit(fixture.getHost(1), samples, true, fixture.timeNanos.get()),
        fixture.timeNanos::get);
  }
}
