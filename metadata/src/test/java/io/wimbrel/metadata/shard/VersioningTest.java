package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteOptions;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.FileTotalsRequest;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.ImpactRequest;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListVersionsResponse;
import io.wimbrel.protocol.v1.ListedVersion;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.SubscriberTotals;
import io.wimbrel.protocol.v1.UnavailableFile;
import io.wimbrel.protocol.v1.UnavailableFilesRequest;
import io.wimbrel.protocol.v1.Versioning;
import io.wimbrel.protocol.v1.WriteTicket;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersioningTest extends VersionFixture {
  private static final List<String> KEYS = List.of("a", "a\0", "a\0b", "a/", "a/b", "a/c/d", "b");

  private record Version(String key, String id, boolean marker, long chunkId) {}

  /** Each key's versions, from the newest. */
  private final NavigableMap<String, List<Version>> model = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void matchesModelAndReplaysInOneBatch(int seed) {
    var random = new Random(seed);
    Versioning versioning = Versioning.VERSIONING_OFF;
    for (int step = 0; step < 400; step++) {
      if (step > 30 && random.nextInt(20) == 0) {
        versioning =
            random.nextBoolean() ? Versioning.VERSIONING_ENABLED : Versioning.VERSIONING_SUSPENDED;
        setVersioning(versioning);
      }
      applyRandomWrite(random, versioning);
      assertMatchesModel(1 + random.nextInt(5));
    }
    assertThat(shard.getStatus().getFileCount())
        .isEqualTo(
            model.values().stream()
                .flatMap(List::stream)
                .filter(version -> !version.marker())
                .count());
    try (var follower = new TestShard(directory.resolve("follower"))) {
      follower.replayLog(shard);
      assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
      follower.assertConsistent();
    }
  }

  private void applyRandomWrite(Random random, Versioning versioning) {
    String key = KEYS.get(random.nextInt(KEYS.size()));
    List<Version> versions = model.computeIfAbsent(key, _ -> new ArrayList<>());
    int action = random.nextInt(5);
    if (action < 2 && !versions.isEmpty()) {
      Version removed = versions.remove(random.nextInt(versions.size()));
      assertThat(deleteVersion(key, removed.id()).getDeleteMarkerId())
          .isEqualTo(removed.marker() ? removed.id() : "");
      return;
    }
    boolean enabled = versioning == Versioning.VERSIONING_ENABLED;
    versions.removeIf(version -> !enabled && version.id().equals(VersionIds.NULL_ID));
    NewFile.Builder file = createFile(key);
    boolean deletes = action == 2;
    String id = deletes ? deleteVersion(key, "").getDeleteMarkerId() : putVersion(file);
    if (deletes && versioning == Versioning.VERSIONING_OFF) {
      assertThat(id).isEmpty();
    } else {
      assertThat(id.equals(VersionIds.NULL_ID)).isEqualTo(!enabled);
      versions.addFirst(
          new Version(key, id, deletes, deletes ? 0 : file.getChunks(0).getChunkId()));
    }
  }

  private void assertMatchesModel(int pageSize) {
    List<Version> listed = new ArrayList<>();
    ListVersionsResponse page = ListVersionsResponse.getDefaultInstance();
    do {
      page =
          listPage(
              ListFilesRequest.newBuilder()
                  .setStartAfter(page.getNextKeyMarker())
                  .setMaxEntries(pageSize),
              page.getNextVersionIdMarker());
      for (ListedVersion entry : page.getVersionsList()) {
        String key = entry.getInfo().getKey();
        String id = VersionIds.formatId(entry.getInfo());
        GetFileResponse file = getVersion(key, id);
        assertThat(file.equals(getVersion(key, ""))).isEqualTo(entry.getLatest());
        assertThat(entry.getLatest())
            .isEqualTo(listed.isEmpty() || !listed.getLast().key().equals(key));
        listed.add(
            new Version(
                key,
                id,
                file.hasDeleteMarker(),
                file.hasInfo() ? file.getChunks(0).getRecord().getChunkId() : 0));
      }
    } while (page.getTruncated());
    assertThat(listed).isEqualTo(model.values().stream().flatMap(List::stream).toList());
  }

  @Test
  void continuesListingAtVersionThatBecameCurrent() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    String oldId = putVersion("a");
    String newId = putVersion("a");
    deleteVersion("a", newId);

    ListVersionsResponse page =
        listPage(ListFilesRequest.newBuilder().setStartAfter("a").setMaxEntries(10), newId);

    assertThat(page.getVersionsList())
        .extracting(entry -> VersionIds.formatId(entry.getInfo()))
        .containsExactly(oldId);
  }

  @Test
  void readsBoundedRowCountWhateverTheVersionCount() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    for (int index = 0; index < 1000; index++) {
      shard.putFile("a/hot");
      shard.putFile("a/" + index);
    }
    shard.deleteFile("b/deleted");
    long readCount = shard.replica.getReadCounts().get("client");

    deleteVersion("a/hot", putVersion("a/hot"));
    var listing = ListFilesRequest.newBuilder().setDelimiter("/").setMaxEntries(1);
    ListVersionsResponse first = listPage(listing, "");
    ListVersionsResponse second = listPage(listing.setStartAfter(first.getNextKeyMarker()), "");

    assertThat(first.getCommonPrefixesList()).containsExactly("a/");
    assertThat(second.getCommonPrefixesList()).containsExactly("b/");
    assertThat(second.getTruncated()).isFalse();
    assertThat(shard.replica.getReadCounts().get("client") - readCount).isLessThan(100);
  }

  @Test
  void reportsAndRepairsNoncurrentVersion() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    String id = putVersion(TestShard.createFile("d/a", shard.createChunk(7, 8, 9, 10, 11, 12)));
    putVersion("d/a");
    shard.deleteFile("d/a");
    String path = "d/a?versionId=" + id;
    shard.setOnline(false, 7, 8);

    assertThat(shard.getPathHealth("d/a").getEntry().getPath()).isEqualTo(path);
    assertThat(shard.getPathHealth("d/").getChildren(0).getPath()).isEqualTo(path);
    assertThat(
            new HealthQueries(shard.stateMachine)
                .computeImpact(ImpactRequest.newBuilder().addHostIds(9).setMaxFiles(5).build())
                .getWorstFilesList())
        .extracting(EntryHealth::getPath)
        .containsExactly(path);
    assertThat(shard.getHealth(path)).isEqualTo(4);
    shard.commitRepair(shard.createCommit(getVersion("d/a", id).getChunks(0), 0, 1));
    assertThat(shard.getHealth(path)).isEqualTo(5);
  }

  /** One page finds its files in the health tree, and small pages scan the tables. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2000})
  void listsEachUnavailableVersionOnce(int pageSize) {
    setVersioning(Versioning.VERSIONING_ENABLED);
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      expected.addFirst(putVersion("a"));
    }
    shard.deleteFile("a");
    shard.setOnline(false, 1, 2, 3, 4, 5);

    List<String> listed = new ArrayList<>();
    var queries = new LossQueries(shard.stateMachine);
    var request = UnavailableFilesRequest.newBuilder().setMaxFiles(pageSize);
    for (int previousCount = -1; previousCount < listed.size(); ) {
      previousCount = listed.size();
      for (UnavailableFile file : queries.listUnavailableFiles(request.build()).getFilesList()) {
        listed.add(file.getNoncurrentVersionId());
        request
            .setSubscriberId(file.getSubscriberId())
            .setAfterKey(file.getKey())
            .setAfterVersion(file.getVersion());
      }
    }

    assertThat(listed).isEqualTo(expected);
    SubscriberTotals totals =
        queries
            .computeTotals(FileTotalsRequest.newBuilder().setAffectedOnly(true).build())
            .getSubscribers(0);
    assertThat(totals.getUnavailableFileCount()).isEqualTo(totals.getFileCount()).isEqualTo(300);
  }

  @Test
  void rejectsOvertakenWriteInsteadOfDroppingItsVersion() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    WriteTicket earlier = shard.stateMachine.issueWriteTicket();

    assertThat(putWithTicket(shard.stateMachine.issueWriteTicket())).isEmpty();
    assertThat(putWithTicket(earlier)).startsWith("OperationAborted");
  }

  private String putWithTicket(WriteTicket ticket) {
    return Rpcs.await(
            shard.replica.putFiles(
                PutFilesRequest.newBuilder()
                    .setHeader(TestShard.createHeader().toBuilder().setWriteTicket(ticket))
                    .addFiles(createFile("a"))
                    .build()))
        .getErrors(0);
  }

  @Test
  void closesBucketOnlyWithoutDeleteMarkers() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    String markerId = deleteVersion("a", "").getDeleteMarkerId();

    assertRejected(
        "BucketNotEmpty",
        () -> Rpcs.await(shard.replica.closeSubscriber(TestShard.createHeader())));
    deleteVersion("a", markerId);
    Rpcs.await(shard.replica.closeSubscriber(TestShard.createHeader()));
    assertRejected("NoSuchBucket", () -> deleteVersion("a", ""));
    assertRejected("NoSuchBucket", () -> setVersioning(Versioning.VERSIONING_ENABLED));
  }

  @Test
  void deletesOnlyIfEveryConditionHolds() {
    putVersion("a");
    long modifiedAtS = shard.time.getEpochSecond();
    var matching =
        DeleteOptions.newBuilder()
            .setIfEtag("etag")
            .setIfSize(TestShard.CHUNK_BYTES)
            .setIfModifiedAtS(modifiedAtS);

    for (DeleteOptions.Builder options :
        List.of(
            matching.clone().setIfEtag("other"),
            matching.clone().setIfSize(0),
            matching.clone().setIfModifiedAtS(modifiedAtS + 1))) {
      assertThat(sendDeletion(createDeletion("a", options)).getError())
          .startsWith("PreconditionFailed");
    }
    assertThat(listIds("a")).hasSize(1);
    assertThat(sendDeletion(createDeletion("a", matching)).getError()).isEmpty();
    assertThat(listIds("a")).isEmpty();
  }

  @Test
  void keepsOptionsWithTheirKeysAcrossCommands() {
    var request = DeleteFilesRequest.newBuilder().setHeader(TestShard.createHeader());
    for (int index = 0; index < 12; index++) {
      request.addKeys("/".repeat(1000) + index);
      shard.putFile(request.getKeys(index));
    }
    request.putOptions(9, DeleteOptions.newBuilder().setIfEtag("other").build());
    int entryCount = shard.entries.size();

    assertThat(sendDeletion(request).getKeyIndex()).isEqualTo(9);

    assertThat(shard.entries).hasSizeGreaterThan(entryCount + 1);
    assertThat(request.getKeysList().stream().filter(key -> shard.getFile(key).hasInfo()))
        .containsExactly(request.getKeys(9));
  }

  @Test
  void proposesNoSettingsBelowLevel4() {
    shard.close();
    shard = TestShard.createLeader(directory.resolve("old"), FeatureLevels.LEVEL_3);
    int entryCount = shard.entries.size();

    assertThatThrownBy(() -> setVersioning(Versioning.VERSIONING_ENABLED))
        .hasMessageContaining("feature level 4");
    assertThat(shard.entries).hasSize(entryCount);
  }
}
