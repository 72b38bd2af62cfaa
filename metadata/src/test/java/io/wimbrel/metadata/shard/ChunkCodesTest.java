package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReplacement;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A 10-of-30 shard with records of both codes. An upload puts piece i on host i + 1. */
class ChunkCodesTest {
  private static final ByteString WRAPPED_KEY = ByteString.copyFromUtf8("k".repeat(40));
  private static final int[] UPLOAD_HOST_IDS = IntStream.rangeClosed(1, 30).toArray();

  private final Path directory;
  @AutoClose private final TestShard shard;

  ChunkCodesTest(@TempDir Path directory) {
    this.directory = directory;
    shard = openReplica("leader");
    shard.stateMachine.startLeading(1);
    shard.clusterFeatureLevel = FeatureLevels.LEVEL_3;
    shard.updateHosts(
        status -> status.setOnline(true).setBootId(1), IntStream.rangeClosed(1, 60).toArray());
  }

  @Test
  void storesTheNewCodeOnlyOnceTheClusterHasLevel4() {
    assertThat(tryPutChunk(createChunk()))
        .startsWith("ServiceUnavailable")
        .contains("feature level 4");

    raiseClusterLevel();

    assertThat(shard.replica.getFeatureLevel()).isEqualTo(FeatureLevels.LEVEL_3);
    assertThat(tryPutChunk(createChunk())).isEmpty();
    assertHasKey(getChunk().getRecord());
  }

  @Test
  void rejectsKeyMaterialThatDoesNotFitTheCode() {
    raiseClusterLevel();

    assertThat(tryPutChunk(createChunk().setWrappedKey(WRAPPED_KEY.substring(1))))
        .contains("wrapped_key length");
    assertThat(tryPutChunk(createChunk().setSalt(WRAPPED_KEY))).contains("salt length");
    assertThat(tryPutChunk(createChunk().clearCode())).contains("wrapped_key length");
    assertThat(tryPutChunk(createChunk().setCodeValue(7))).contains("code 7 is unknown");
    assertThat(shard.assertConsistent().getChunkCount()).isZero();
  }

  @Test
  void rejectsTheNewCodeForOtherPieceCounts() {
    try (var smallShard = TestShard.createLeader(directory.resolve("small"))) {
      NewChunk chunk = setCode(smallShard.createChunk(1, 2, 3, 4, 5, 6)).build();

      assertThat(smallShard.tryPutFile(TestShard.createFile("a", chunk)))
          .contains("needs 10 of 30 pieces");
    }
  }

  @Test
  void keepsTheKeyOfAMultipartChunkThroughRepairsAndReportsOnEveryReplica() {
    raiseClusterLevel();
    shard.beginUpload("a", "upload", true);
    shard.uploadPart("a", "upload", 1, createChunk().build());
    shard.completeUpload("a", "upload", 1);
    addPieces(40);
    shard.reportPiece(getChunk(), 40, false);

    try (var follower = openReplica("follower")) {
      follower.replayLog(shard);
      ChunkRecord record = follower.getFile("a").getChunks(0).getRecord();
      assertHasKey(record);
      assertThat(record.getUnreadableMask()).isEqualTo(1L << 40);
    }
  }

  @Test
  void indexLimitFollowsTheCode() {
    raiseClusterLevel();
    shard.putChunk("a", UPLOAD_HOST_IDS);
    assertThat(addPieces(IntStream.range(30, 52).toArray())).isEqualTo(40);

    shard.putFile("a", createChunk().build());
    assertThat(addPieces(IntStream.range(30, 52).toArray())).isEqualTo(49);

    assertThat(shard.getStatus().getSurplusPieces()).isEqualTo(19);
    assertThat(shard.getStatus().getHealthHistogram(30)).isOne();
    shard.assertConsistent();
    shard.setOnline(false, IntStream.rangeClosed(1, 40).toArray());
    assertThat(shard.getHealth("a")).isEqualTo(9);
    shard.assertConsistent();
  }

  @Test
  void releasesSparePiecesWhileThirtyCheckedPiecesRemain() {
    raiseClusterLevel();
    shard.putFile("a", createChunk().build());
    addPieces(30, 40, 41, 42, 43);
    // Leaves 32 live pieces, of which one is unchecked, and the spare piece 43 offline.
    shard.setOnline(false, 1, 2, 44);
    shard.replica.setHostVerifier(status -> status.getHostId() != 3);
    var surplus = new SurplusPieces(shard.replica, shard.stateMachine.getConfig());

    assertThat(Rpcs.await(surplus.releaseSparePieces(new int[] {getChunk().getChunkIndex()})))
        .isEqualTo(2);

    assertThat(PieceMasks.toIndexes(SpareIndexes.selectRecorded(getChunk().getRecord())))
        .containsExactly(41, 42);
    assertThat(getChunk().getHealth()).isEqualTo(31);
    shard.assertConsistent();
  }

  private TestShard openReplica(String name) {
    return new TestShard(directory.resolve(name), ConfigFiles.createStandaloneConfig(Map.of()));
  }

  /** The shard is not told. */
  private void raiseClusterLevel() {
    shard.clusterFeatureLevel = FeatureLevels.LEVEL_4;
    shard.updateCluster(status -> status);
  }

  private NewChunk.Builder createChunk() {
    return setCode(shard.createChunk(UPLOAD_HOST_IDS));
  }

  private static NewChunk.Builder setCode(NewChunk chunk) {
    return chunk.toBuilder()
        .setCode(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX)
        .setWrappedKey(WRAPPED_KEY)
        .setKeyVersion(1);
  }

  private String tryPutChunk(NewChunk.Builder chunk) {
    return shard.tryPutFile(TestShard.createFile("a", chunk.build()));
  }

  private FileChunk getChunk() {
    return shard.getFile("a").getChunks(0);
  }

  /** Commits piece i on host i + 1 for each vacant index, and returns the chunk's health. */
  private int addPieces(int... pieceIndexes) {
    var commit = shard.createCommit(getChunk(), 0, 0).clearReplacements();
    for (int pieceIndex : pieceIndexes) {
      commit.addReplacements(
          PieceReplacement.newBuilder().setPiece(shard.createPiece(pieceIndex, pieceIndex + 1)));
    }
    return shard.commitRepair(commit).health();
  }

  private static void assertHasKey(ChunkRecord record) {
    assertThat(record.getCode()).isEqualTo(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    assertThat(record.getWrappedKey()).isEqualTo(WRAPPED_KEY);
    assertThat(record.getKeyVersion()).isOne();
  }
}
