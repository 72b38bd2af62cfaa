package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wimbrel.metadata.maintenance.audit.AuditVisit;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedKeyAuditTest {
  @AutoClose private final MaintenanceFixture fixture;
  private final List<PieceLocation> pieces;

  DamagedKeyAuditTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 2);
    List<PieceLocation> stored =
        PieceLocation.readHostPieces(
            fixture.shard, ReadPurpose.FSCK, fixture.getHost(1), new int[] {0, 1});
    ChunkRecord damaged =
        stored.getFirst().record().toBuilder()
            .setCode(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX)
            .setKeyVersion(1)
            .setWrappedKey(ByteString.copyFrom(new byte[40]))
            .build();
    pieces =
        List.of(
            new PieceLocation(fixture.shard, 0, damaged, 0, fixture.getHost(1)), stored.getLast());
  }

  @Test
  void visitSkipsTheChunkAndBlamesNoHost() {
    AuditVisit visit =
        AuditVisit.runVisit(
            fixture.context,
            new AuditVisit.Plan(pieces, Priority.MAINTENANCE, false, null),
            fixture.timeNanos::get);

    assertThat(visit.isClean()).isTrue();
    assertThat(visit.answeredCount()).isEqualTo(1);
  }

  @Test
  void verificationChecksTheOtherChunksAndMarksNoPiece() {
    var deadline = HostDeadline.startTimer(Duration.ofMinutes(1));

    assertThat(fixture.context.checker().verifyPieces(fixture.shard, pieces, deadline))
        .containsExactly(PieceChecker.Verdict.INVALID_KEY, PieceChecker.Verdict.VALID);
    assertThat(fixture.getHistogram()[4]).isEqualTo(2);
  }
}
