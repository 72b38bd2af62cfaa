package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.ShardStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a leader with {@link ShardModel} after every random command. A follower applies the same
 * log in larger batches, restarts and loads snapshots, and must hold identical rows. The system
 * property shard.seeds sets the number of seeds.
 *
 * <p>Pass -Dshard.seeds=100 to run more seeds.
 */
class ShardModelTest extends ShardFixture {
  private static final int STEP_COUNT = 600;
  private static final List<String> KEYS =
      List.of("a", "a/", "a//b", "a/b", "a/b/c", "a/b/d", "/", "e/f/g/h");
  private static final List<String> DIRECTORIES = List.of("", "a/", "a//", "a/b/", "/", "e/f/");

  private final ShardModel model = new ShardModel(hostId -> shard.getHost(hostId));
  private final List<RepairCommit> pendingCommits = new ArrayList<>();
  private final List<PutFilesRequest> sentRequests = new ArrayList<>();
  private Random random;
  private TestShard follower;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("shard.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelAndFollower(int seed) throws IOException {
    random = new Random(seed);
    follower = new TestShard(directory.resolve("follower"));
    try {
      for (int step = 1; step <= STEP_COUNT; step++) {
        runRandomCommand();
        compareWithModel();
        if (step % 50 == 0) {
          advanceFollower(step);
        }
      }
      assertThat(shard.getStatus().getRepairCommits()).isPositive();
    } finally {
      follower.close();
    }
  }

  private void runRandomCommand() {
    String key = KEYS.get(random.nextInt(KEYS.size()));
    switch (random.nextInt(12)) {
      case 0, 1 -> putFile(key);
      case 2 -> {
        shard.deleteFile(key);
        model.files.remove(key);
      }
      case 3, 4 -> changeHost(1 + random.nextInt(TestShard.HOST_COUNT));
      case 5, 6 -> advanceUpload(key, "upload-" + random.nextInt(3));
      case 7, 8 ->
          shard
              .getFile(key)
              .getChunksList()
              .forEach(chunk ->
                  pendingCommits.add(
                      shard
                          .createCommit(
                              chunk, random.nextInt(6), 1 + random.nextInt(TestShard.HOST_COUNT))
                          .build()));
      case 9 -> commitPendingRepairs();
      case 10 -> shard.getFile(key).getChunksList().forEach(this::reportPiece);
      default -> {
        if (!sentRequests.isEmpty()) {
          Rpcs.await(shard.replica.putFiles(sentRequests.get(random.nextInt(sentRequests.size()))));
        }
      }
    }
  }

  private NewChunk[] createChunks() {
    return Stream.generate(() ->
            shard.createChunk(
                random
                    .ints(1, TestShard.HOST_COUNT + 1)
                    .distinct()
                    .limit(random.nextInt(5, 7))
                    .toArray()))
        .limit(random.nextInt(30) == 0 ? 70 : random.nextInt(4))
        .toArray(NewChunk[]::new);
  }

  private void putFile(String key) {
    NewChunk[] chunks = createChunks();
    List<Long> chunkIds = model.registerChunks(chunks);
    sentRequests.add(TestShard.createPutRequest(TestShard.createFile(key, chunks)));
    String error = Rpcs.await(shard.replica.putFiles(sentRequests.getLast())).getErrors(0);
    assertThat(error.isEmpty()).as(error).isEqualTo(model.isDurable(chunkIds));
    if (error.isEmpty()) {
      model.files.put(key, chunkIds);
    }
  }

  private void changeHost(int hostId) {
    shard.updateHosts(
        status ->
            status
                .setOnline(random.nextInt(8) != 0)
                .setQuarantined(random.nextInt(10) == 0)
                .setDraining(random.nextInt(8) == 0)
                .setRemoved(status.getRemoved() || random.nextInt(150) == 0)
                .setBootId(status.getBootId() + random.nextInt(2)),
        hostId);
    if (!shard.getHost(hostId).getQuarantined()) {
      model.endQuarantine(hostId);
    }
  }

  private void advanceUpload(String newKey, String uploadId) {
    ShardModel.Upload upload = model.uploads.get(uploadId);
    if (upload == null) {
      shard.beginUpload(newKey, uploadId, true);
      model.uploads.put(uploadId, new ShardModel.Upload(newKey, new TreeMap<>()));
    } else if (upload.parts().isEmpty() || random.nextInt(3) != 0) {
      NewChunk[] chunks = createChunks();
      List<Long> chunkIds = model.registerChunks(chunks);
      if (model.isDurable(chunkIds)) {
        int partNumber = 1 + random.nextInt(3);
        shard.uploadPart(upload.key(), uploadId, partNumber, chunks);
        upload.parts().put(partNumber, chunkIds);
      }
    } else if (random.nextInt(3) == 0) {
      Rpcs.await(shard.replica.abortUpload(TestShard.createUploadRequest(upload.key(), uploadId)));
      model.uploads.remove(uploadId);
    } else {
      completeUpload(upload, uploadId);
    }
  }

  private void completeUpload(ShardModel.Upload upload, String uploadId) {
    int[] partNumbers =
        upload.parts().keySet().stream().limit(2).mapToInt(Integer::intValue).toArray();
    List<Long> chunkIds =
        Arrays.stream(partNumbers).mapToObj(upload.parts()::get).flatMap(List::stream).toList();
    if (model.isDurable(chunkIds)) {
      shard.completeUpload(upload.key(), uploadId, partNumbers);
      model.uploads.remove(uploadId);
      model.files.put(upload.key(), chunkIds);
    } else {
      assertThatThrownBy(() -> shard.completeUpload(upload.key(), uploadId, partNumbers))
          .hasMessageContaining("live pieces");
    }
  }

  private void commitPendingRepairs() {
    Collections.shuffle(pendingCommits, random);
    Rpcs.await(shard.replica.commitRepairs(pendingCommits));
    pendingCommits.forEach(
        commit -> model.applyReplacement(commit.getChunkId(), commit.getReplacements(0)));
    // The commits that stay are sent again later, as duplicates.
    pendingCommits.removeIf(_ -> random.nextInt(4) != 0);
  }

  private void reportPiece(FileChunk chunk) {
    PieceReport report = TestShard.createReport(chunk, random.nextInt(6), random.nextBoolean());
    Rpcs.await(shard.replica.reportPieces(List.of(report)));
    model.applyReport(report);
  }

  private void compareWithModel() {
    for (String key : KEYS) {
      GetFileResponse file = shard.getFile(key);
      assertThat(
              file.hasInfo()
                  ? file.getChunksList().stream()
                      .map(chunk -> chunk.getRecord().getChunkId())
                      .toList()
                  : null)
          .isEqualTo(model.files.get(key));
      for (FileChunk chunk : file.getChunksList()) {
        long chunkId = chunk.getRecord().getChunkId();
        assertThat(chunk.getRecord().getHostIdsList()).isEqualTo(model.getHostIds(chunkId));
        assertThat(chunk.getHealth()).isEqualTo(model.getHealth(chunkId));
      }
    }
    for (String path : DIRECTORIES) {
      model.listChunks(path).stream()
          .mapToInt(model::getHealth)
          .min()
          .ifPresent(expected -> assertThat(shard.getHealth(path)).as(path).isEqualTo(expected));
    }
    long[] expectedHistogram = new long[7];
    model.listChunks("").forEach(chunkId -> expectedHistogram[model.getHealth(chunkId)]++);
    ShardStatus status = shard.getStatus();
    assertThat(status.getHealthHistogramList())
        .isEqualTo(Arrays.stream(expectedHistogram).boxed().toList());
    assertThat(status.getFileCount()).isEqualTo(model.files.size());
  }

  private void advanceFollower(int step) throws IOException {
    int action = random.nextInt(6);
    if (action == 0) {
      Path snapshot = directory.resolve("snapshot-" + step);
      shard.stateMachine.saveSnapshot(snapshot);
      follower.stateMachine.loadSnapshot(snapshot);
    } else if (action <= 2) {
      follower.close();
      if (action == 2) {
        DurableFiles.deleteTree(directory.resolve("follower/checkpoint"));
      }
      follower = new TestShard(directory.resolve("follower"));
    }
    long appliedIndex = follower.stateMachine.getAppliedIndex();
    follower.events.clear();
    follower.replayLog(shard);
    assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
    assertThat(follower.events)
        .isEqualTo(
            shard.events.stream().filter(event -> event.getLogIndex() > appliedIndex).toList());
    assertThat(follower.assertConsistent()).isEqualTo(shard.assertConsistent());
  }
}
