package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.IndexSpace;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListFilesResponse;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.PutFilesResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.ShardCheck;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.WriteCondition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileCommandsTest extends ShardFixture {
  @Test
  void recordsConfirmedHealthOnFileAndEveryAncestor() {
    shard.putChunk("a/b/complete", 1, 2, 3, 4, 5, 6);
    shard.putChunk("a/b/partial", 1, 2, 3, 4);

    assertThat(Stream.of("a/b/partial", "a/b", "a/", "").map(shard::getHealth)).containsOnly(4);
    assertThat(shard.getPathHealth("a/b").getChildrenList())
        .extracting(EntryHealth::getPath)
        .containsExactly("a/b/partial", "a/b/complete");
  }

  @Test
  void countsPieceOfOfflineHostOnlyAfterItReturns() {
    NewChunk chunk = shard.createChunk(1, 2, 3, 4, 5);
    shard.setOnline(false, 5);
    shard.putFile("a", chunk);
    assertThat(shard.getHealth("a")).isEqualTo(4);

    shard.setOnline(true, 5);
    assertThat(shard.getHealth("a")).isEqualTo(5);
  }

  @Test
  void keepsPreviousVersionWhenUploadIsRejected() {
    shard.putChunk("a", 1, 2, 3, 4);
    GetFileResponse expected = shard.getFile("a");
    NewChunk beforeRestart = shard.createChunk(6, 7, 8, 9);
    shard.updateHosts(status -> status.setBootId(2), 9);
    Map<NewChunk, String> expectedErrors =
        Map.of(
            shard.createChunk(1, 2, 3),
            "3 live pieces, but min_upload_pieces is 4",
            shard.createChunk(1, 2, 3, 3),
            "host_id 3",
            shard.createChunk(1, 2, 3, 99),
            "3 live pieces",
            shard.createChunk(1, 2, 3, 4, 5, 6, 7),
            "piece_index must be from 0 to 5, but was 6",
            beforeRestart,
            "3 live pieces");

    expectedErrors.forEach((chunk, error) ->
        assertThat(
                shard.tryPutFile(TestShard.createFile("a", shard.createChunk(1, 2, 3, 4), chunk)))
            .contains(error));
    assertThat(shard.getFile("a")).isEqualTo(expected);
    assertThat(shard.assertConsistent().getChunkCount()).isEqualTo(1);
  }

  @Test
  void updatesAttributesOfCurrentVersionOnly() {
    shard.putChunk("a", 1, 2, 3, 4);
    GetFileResponse.Builder expected = shard.getFile("a").toBuilder();
    shard.time = Instant.ofEpochMilli(7);
    expected.getInfoBuilder().setModifiedAtMs(7).putAttributes("name", "value");
    Runnable update =
        () ->
            Rpcs.await(
                shard.replica.updateAttributes(
                    UpdateAttributesRequest.newBuilder()
                        .setHeader(TestShard.createHeader())
                        .setInfo(expected.getInfo())
                        .build()));
    update.run();
    assertThat(shard.getFile("a")).isEqualTo(expected.build());

    shard.putChunk("a", 1, 2, 3, 4);
    assertThatThrownBy(update::run).hasMessageContaining("overwritten or deleted");
    assertThat(shard.getFile("a").getInfo().getAttributesMap()).isEmpty();
    shard.deleteFile("a");
    assertThatThrownBy(update::run).hasMessageContaining("overwritten or deleted");
    assertThat(shard.getFile("a").hasInfo()).isFalse();
  }

  @Test
  void rejectsChunkThatHostRestartsLeaveDependentOnOneProvider() {
    shard.updateHosts(status -> status.setProviderId(1), 1, 2, 3, 4);
    shard.updateHosts(status -> status.setProviderId(2), 5, 6);
    NewChunk dependent = shard.createChunk(1, 2, 3, 4, 5, 6);
    shard.updateHosts(status -> status.setBootId(2), 6);

    assertThat(shard.tryPutFile(TestShard.createFile("a", dependent)))
        .contains("outside one provider");

    NewChunk spread = shard.createChunk(1, 2, 3, 4, 5, 6);
    shard.updateHosts(status -> status.setBootId(2), 1);
    shard.putFile("a", spread);
    assertThat(shard.getHealth("a")).isEqualTo(5);
  }

  @Test
  void appliesPendingHostEventsBeforeJudgingWrite() {
    shard.updateCluster(status -> status.setOnline(true).setBootId(7), 1, 50);

    assertThat(shard.putChunk("a", 1, 2, 3, 50).getHealth()).isEqualTo(4);
  }

  @Test
  void doesNotResurrectDeletedFileFromRepeatedRequest() {
    PutFilesRequest request =
        TestShard.createPutRequest(TestShard.createFile("a", shard.createChunk(1, 2, 3, 4)));
    PutFilesResponse expected = Rpcs.await(shard.replica.putFiles(request));
    shard.deleteFile("a");

    assertThat(Rpcs.await(shard.replica.putFiles(request))).isEqualTo(expected);
    assertThat(shard.getFile("a").hasInfo()).isFalse();
  }

  @Test
  void splitsLargeDeletionAndAppliesEachStepOnce() {
    shard.putFile(
        "large",
        Stream.generate(() -> shard.createChunk(1, 2, 3, 4))
            .limit(DeleteCommands.DELETION_CHUNK_LIMIT)
            .toArray(NewChunk[]::new));
    shard.putFile("small");
    var request =
        DeleteFilesRequest.newBuilder()
            .setHeader(TestShard.createHeader())
            .addKeys("large")
            .addKeys("small")
            .build();
    int entryCount = shard.entries.size();

    Rpcs.await(shard.replica.deleteFiles(request));
    assertThat(shard.entries).hasSize(entryCount + 2);
    assertThat(shard.getStatus().getFileCount()).isZero();

    shard.putFile("small");
    Rpcs.await(shard.replica.deleteFiles(request));
    assertThat(shard.getFile("small").hasInfo()).isTrue();
  }

  @Test
  void repeatsRejectionAfterConditionBecomesTrue() {
    shard.putFile("a");
    PutFilesRequest request =
        TestShard.createPutRequest(
            TestShard.createFile("a").setCondition(WriteCondition.newBuilder().setIfAbsent(true)));
    assertThat(Rpcs.await(shard.replica.putFiles(request)).getErrors(0))
        .startsWith("PreconditionFailed");
    shard.deleteFile("a");

    assertThat(Rpcs.await(shard.replica.putFiles(request)).getErrors(0))
        .startsWith("PreconditionFailed");
  }

  @Test
  void evictsOldestRequestIdAtCapacity(@TempDir Path storageDirectory) {
    try (var storage = new ShardStorage(storageDirectory, TestShard.CONFIG)) {
      var context = new ApplyContext(TestShard.CONFIG, storage, List.of(), EventSink.DISABLED);
      var table = new RequestTable(context, 2);
      List<RequestHeader> headers = Stream.generate(TestShard::createHeader).limit(3).toList();
      List<Integer> applied = new ArrayList<>();

      IntStream.of(0, 1, 0, 2, 1, 2, 0)
          .forEach(index -> table.applyOnce(headers.get(index), _ -> applied.add(index)));

      assertThat(applied).containsExactly(0, 1, 2, 0);
    }
  }

  @Test
  void rejectsDuplicateThatArrivesAfterItsResultWasEvicted(@TempDir Path storageDirectory) {
    try (var storage = new ShardStorage(storageDirectory, TestShard.CONFIG)) {
      storage.getStore().raiseFeatureLevel(FeatureLevels.LEVEL_3);
      var context = new ApplyContext(TestShard.CONFIG, storage, List.of(), EventSink.DISABLED);
      var table = new RequestTable(context, 2);
      List<RequestHeader> headers =
          Stream.generate(
                  () -> TestShard.createHeader().toBuilder().setObservedRequestCount(0).build())
              .limit(3)
              .toList();
      List<Integer> applied = new ArrayList<>();

      IntStream.of(0, 1, 0, 2, 0)
          .forEach(index -> table.applyOnce(headers.get(index), _ -> applied.add(index)));

      assertThat(applied).containsExactly(0, 1, 2);
    }
  }

  @Test
  void comparesEtagOfConditionalWrite() {
    Function<String, String> putIfMatch =
        etag ->
            shard.tryPutFile(
                TestShard.createFile("a")
                    .setCondition(WriteCondition.newBuilder().setIfEtag(etag)));
    assertThat(putIfMatch.apply("etag")).startsWith("NoSuchKey");
    shard.putFile("a");
    long firstVersion = shard.getFile("a").getInfo().getVersion();

    assertThat(putIfMatch.apply("other")).startsWith("PreconditionFailed");
    assertThat(putIfMatch.apply("etag")).isEmpty();
    assertThat(shard.getFile("a").getInfo().getVersion()).isGreaterThan(firstVersion);
  }

  @Test
  void storesKeysThatCollideAsPaths() {
    List<String> keys = List.of("/", "/".repeat(1024), "a", "a\0b", "a/", "a/../b", "a//b", "a/b");
    keys.forEach(key -> shard.putChunk(key, 1, 2, 3, 4));

    assertThat(listAllEntries("", "", 3)).isEqualTo(keys);
    shard.assertConsistent();
    keys.forEach(shard::deleteFile);
    assertThat(shard.assertConsistent()).isEqualTo(ShardCheck.getDefaultInstance());
    assertThat(shard.tryPutFile(TestShard.createFile("é".repeat(513))))
        .startsWith("KeyTooLongError")
        .endsWith("1026");
  }

  @Test
  void listsInUtf8OrderWithCommonPrefixesAtEveryPageSize() {
    Stream.of("a", "a/", "a//b", "a/c", "a0", "b/x/1", "b/x/2", "b/y", "Ａ", "😀/z")
        .forEach(shard::putFile);
    var otherSubscriber = TestShard.createPutRequest(TestShard.createFile("other")).toBuilder();
    otherSubscriber.getHeaderBuilder().setSubscriberId(2);
    Rpcs.await(shard.replica.putFiles(otherSubscriber.build()));

    for (int pageSize : new int[] {1, 2, 100}) {
      assertThat(listAllEntries("", "/", pageSize))
          .containsExactly("a", "a/", "a0", "b/", "Ａ", "😀/");
      assertThat(listAllEntries("a/", "/", pageSize)).containsExactly("a/", "a//", "a/c");
      assertThat(listAllEntries("b", "x/", pageSize)).containsExactly("b/x/", "b/y");
      assertThat(listAllEntries("c", "", pageSize)).isEmpty();
    }
  }

  @Test
  void findsChunkThatContainsEachOffset() {
    int[] lengths =
        IntStream.range(0, 150)
            .map(index -> index == 3 || index == 4 || index == 149 ? 5 + index : 20)
            .toArray();
    NewChunk[] chunks =
        Arrays.stream(lengths)
            .mapToObj(length -> shard.createChunk(1, 2, 3, 4).toBuilder().setLength(length).build())
            .toArray(NewChunk[]::new);
    shard.putFile("a", chunks);

    long offset = 0;
    for (NewChunk chunk : chunks) {
      for (long position : new long[] {offset, offset + chunk.getLength() - 1}) {
        List<FileChunk> found = shard.getFile("a", position, 1).getChunksList();
        assertThat(found).extracting(FileChunk::getFileOffset).containsExactly(offset);
        assertThat(found.getFirst().getRecord().getChunkId()).isEqualTo(chunk.getChunkId());
      }
      offset += chunk.getLength();
    }
    assertThat(shard.getFile("a", offset, 1).getChunksList()).isEmpty();
  }

  @Test
  void reusesIndexesAfterOverwrite() {
    for (int round = 0; round < 20; round++) {
      shard.putFile("d/a", shard.createChunk(1, 2, 3, 4), shard.createChunk(1, 2, 3, 4));
    }

    ShardCounters counters = shard.queryRows(ShardRows::readCounters);
    assertThat(
            List.of(
                counters.getChunkIndexes(),
                counters.getFileIndexes(),
                counters.getDirectoryIndexes()))
        .extracting(IndexSpace::getNextIndex)
        .containsOnly(2);
  }

  @Test
  void acceptsOldEpochUntilItIsFenced() {
    FileChunk repaired = shard.putChunk("repaired", 1, 2, 3, 4);
    RepairCommit.Builder oldCommit = shard.createCommit(repaired, 4, 5);
    NewChunk first = shard.createChunk(1, 2, 3, 4);
    NewChunk second = shard.createChunk(1, 2, 3, 4);
    long epoch = Rpcs.await(shard.replica.advanceWriteEpoch());
    shard.putFile("first", first);

    assertThat(Rpcs.await(shard.replica.fenceEpochs(Long.MAX_VALUE))).isEqualTo(epoch);
    assertThat(Rpcs.await(shard.replica.fenceEpochs(0))).isEqualTo(epoch);
    assertThat(shard.tryPutFile(TestShard.createFile("second", second))).contains("write epoch");
    assertThat(shard.commitRepair(oldCommit).replacedPieceCount()).isZero();
    assertThat(shard.commitRepair(oldCommit.setEpoch(epoch)).replacedPieceCount()).isOne();
  }

  private List<String> listAllEntries(String prefix, String delimiter, int pageSize) {
    var request =
        ListFilesRequest.newBuilder()
            .setHeader(TestShard.createHeader())
            .setPrefix(prefix)
            .setDelimiter(delimiter)
            .setMaxEntries(pageSize);
    List<String> entries = new ArrayList<>();
    while (true) {
      ListFilesResponse page =
          shard.queryRows(rows -> NamespaceQueries.listFiles(rows, request.build()));
      assertThat(page.getFilesCount() + page.getCommonPrefixesCount())
          .isLessThanOrEqualTo(pageSize);
      Stream.concat(
              page.getFilesList().stream().map(FileInfo::getKey),
              page.getCommonPrefixesList().stream())
          .sorted(
              Comparator.comparing(
                  ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator()))
          .forEach(entries::add);
      if (!page.getTruncated()) {
        return entries;
      }
      request.setStartAfter(entries.getLast());
    }
  }

  @Test
  void purgesLargeVersionsInStepsThatSurviveRebuild(@TempDir Path followerDirectory)
      throws IOException {
    int chunkCount = 2 * ChunkDeletion.MAX_STEP_CHUNKS + 1;
    for (String key : List.of("overwritten/file", "deleted/file")) {
      shard.putFile(
          key,
          Stream.generate(() -> shard.createChunk(1, 2, 3, 4))
              .limit(chunkCount)
              .toArray(NewChunk[]::new));
    }
    FileChunk newChunk = shard.putChunk("overwritten/file", 5, 6, 7, 8, 9);
    shard.deleteFile("deleted/file");
    assertThat(
            shard.<FileRow>queryRows(
                rows -> rows.findFile(TestShard.SUBSCRIBER_ID, "deleted/file")))
        .isNull();
    assertThat(shard.assertConsistent().getChunkCount()).isEqualTo(2 * chunkCount + 1);
    try (var follower = new TestShard(followerDirectory)) {
      follower.replayLog(shard);
    }
    DurableFiles.deleteTree(followerDirectory.resolve("checkpoint"));

    int entryCount = shard.entries.size();
    shard.replica.purgeDeletedChunks();
    assertThat(shard.entries).hasSizeBetween(entryCount + 4, entryCount + 5);
    assertThat(shard.assertConsistent())
        .extracting(
            ShardCheck::getChunkCount, ShardCheck::getFileCount, ShardCheck::getDirectoryCount)
        .containsExactly(1L, 1L, 2L);
    assertThat(shard.getFile("overwritten/file").getChunksList()).containsExactly(newChunk);
    try (var follower = new TestShard(followerDirectory)) {
      assertThat(follower.stateMachine.hasDeletedChunks()).isTrue();
      follower.replayLog(shard);
      follower.assertConsistent();
      assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
    }
  }

  @Test
  void closesOnlyEmptySubscriberWhichThenSavesNoFile() {
    shard.putFile("file");
    shard.beginUpload("large", "upload", false);
    shard.uploadPart("large", "upload", 1, shard.createChunk(1, 2, 3, 4));
    assertThatThrownBy(() -> Rpcs.await(shard.replica.closeSubscriber(TestShard.createHeader())))
        .hasMessageContaining("BucketNotEmpty");
    shard.putFile("file");
    shard.deleteFile("file");

    Rpcs.await(shard.replica.closeSubscriber(TestShard.createHeader()));
    assertThat(shard.tryPutFile(TestShard.createFile("late"))).startsWith("NoSuchBucket");
    assertThatThrownBy(() -> shard.completeUpload("large", "upload", 1))
        .hasMessageContaining("NoSuchBucket");
  }

  @Test
  void rejectsWritesDerivedFromFileThatHasChanged() {
    shard.putFile("key");
    FileInfo source = shard.getFile("key").getInfo();
    var update =
        UpdateAttributesRequest.newBuilder()
            .setInfo(source.toBuilder().putAttributes("name", "first"))
            .setIfUnchanged(source);
    NewFile.Builder copy = TestShard.createFile("key");
    copy.getConditionBuilder().setIfUnchanged(source);
    Rpcs.await(shard.replica.updateAttributes(update.setHeader(TestShard.createHeader()).build()));

    assertThat(shard.tryPutFile(copy)).startsWith("ServiceUnavailable");
    update.setHeader(TestShard.createHeader()).setInfo(source);
    assertThatThrownBy(() -> Rpcs.await(shard.replica.updateAttributes(update.build())))
        .hasMessageContaining("changed during the request");
    assertThat(shard.getFile("key").getInfo().getAttributesMap()).containsEntry("name", "first");

    copy.getConditionBuilder().setIfUnchanged(shard.getFile("key").getInfo());
    assertThat(shard.tryPutFile(copy)).isEmpty();
    assertThat(shard.tryPutFile(copy)).startsWith("ServiceUnavailable");
    shard.deleteFile("key");
    assertThat(shard.tryPutFile(copy)).startsWith("ServiceUnavailable");
  }

  @Test
  void listsFilesWithoutTheirAttributes() {
    NewFile.Builder file = TestShard.createFile("key");
    file.getInfoBuilder().putAttributes("x-amz-meta-name", "x".repeat(2000));
    assertThat(shard.tryPutFile(file)).isEmpty();
    var request =
        ListFilesRequest.newBuilder().setHeader(TestShard.createHeader()).setMaxEntries(1).build();

    assertThat(shard.queryRows(rows -> NamespaceQueries.listFiles(rows, request)).getFilesList())
        .containsExactly(shard.getFile("key").getInfo().toBuilder().clearAttributes().build());
  }

  @Test
  void deletesDeepKeysInBoundedStepsThatRetryDoesNotRepeat(@TempDir Path followerDirectory) {
    List<String> keys =
        IntStream.range(0, 10).mapToObj(index -> index + "/".repeat(1022) + "f").toList();
    keys.forEach(key -> shard.putFile(key));
    var request =
        DeleteFilesRequest.newBuilder()
            .setHeader(TestShard.createHeader())
            .addAllKeys(keys)
            .build();
    int entryCount = shard.entries.size();

    Rpcs.await(shard.replica.deleteFiles(request));

    assertThat(shard.entries).hasSize(entryCount + 3);
    assertThat(shard.assertConsistent().getDirectoryCount()).isZero();
    shard.putFile(keys.getLast());
    Rpcs.await(shard.replica.deleteFiles(request));
    assertThat(shard.getFile(keys.getLast()).hasInfo()).isTrue();
    try (var follower = new TestShard(followerDirectory)) {
      List<Long> batchEnds = new ArrayList<>();
      follower.replica.addListener(
          new ShardListener() {
            @Override
            public void handleBatchApplied(long logIndex) {
              batchEnds.add(logIndex);
            }
          });
      follower.replayLog(shard);
      assertThat(batchEnds).hasSizeGreaterThan(5);
      assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
    }
  }

  @Test
  void boundsDirectoriesOfDeepKeysAndRemovesThoseOfEarlierLevels(@TempDir Path oldDirectory) {
    List<String> keys =
        IntStream.range(0, 4).mapToObj(index -> index + "/".repeat(1022) + "f").toList();
    try (var upgraded = TestShard.createLeader(oldDirectory, FeatureLevels.LEVEL_2)) {
      upgraded.putFile(keys.get(0));
      upgraded.putFile(keys.get(1));
      assertThat(upgraded.assertConsistent().getDirectoryCount()).isEqualTo(1 + 2 * 1022);
      upgraded.clusterFeatureLevel = FeatureLevels.LEVEL_3;
      upgraded.updateHosts(status -> status);

      keys.subList(1, 4).forEach(key -> upgraded.putFile(key));

      assertThat(upgraded.assertConsistent().getDirectoryCount()).isEqualTo(1 + 1022 + 3 * 32);
      Rpcs.await(
          upgraded.replica.deleteFiles(
              DeleteFilesRequest.newBuilder()
                  .setHeader(TestShard.createHeader())
                  .addAllKeys(keys)
                  .build()));
      assertThat(upgraded.assertConsistent().getDirectoryCount()).isZero();
    }
  }

  /** The work is linear in the keys, so two stand for the 1,000 that one request may delete. */
  @Test
  @ExpectedToFail(
      value =
          "A key saved below feature level 3 keeps a directory per slash, and its deletion reads each",
      withExceptions = AssertionError.class)
  void deletesDeepKeysOfEarlierLevelsWithAtMostTwiceTheReads(@TempDir Path oldDirectory) {
    List<String> keys =
        IntStream.range(0, 2).mapToObj(index -> index + "/".repeat(1022) + "f").toList();
    try (var upgraded = TestShard.createLeader(oldDirectory, FeatureLevels.LEVEL_2)) {
      keys.forEach(key -> upgraded.putFile(key));
      upgraded.clusterFeatureLevel = FeatureLevels.LEVEL_3;
      upgraded.updateHosts(status -> status);
      keys.forEach(key -> shard.putFile(key));

      assertThat(countDeletionReads(upgraded, keys))
          .isLessThanOrEqualTo(2 * countDeletionReads(shard, keys));
    }
  }

  /** Deletes keys, and returns the store reads that this took. */
  private static long countDeletionReads(TestShard target, List<String> keys) {
    long previousCount = countStoreReads(target);
    Rpcs.await(
        target.replica.deleteFiles(
            DeleteFilesRequest.newBuilder()
                .setHeader(TestShard.createHeader())
                .addAllKeys(keys)
                .build()));
    return countStoreReads(target) - previousCount;
  }

  private static long countStoreReads(TestShard target) {
    return target.stateMachine.getStore().getReadCounts().values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }
}
