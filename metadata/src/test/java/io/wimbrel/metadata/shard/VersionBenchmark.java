package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteOptions;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListVersionsResponse;
import io.wimbrel.protocol.v1.ListedVersion;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.Versioning;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prints what one replica takes per operation with a million versions, of one key or of many. Run
 * it with -Dtest=VersionBenchmark.
 */
class VersionBenchmark extends VersionFixture {
  private static final int VERSION_COUNT = 1_000_000;
  private static final int BATCH_SIZE = 1000;

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void measureOperations(int keyCount) {
    setVersioning(Versioning.VERSIONING_ENABLED);
    for (int tenth = 1; tenth <= 10; tenth++) {
      measurePhase(
          keyCount + " keys: write, tenth " + tenth,
          VERSION_COUNT / 10,
          () ->
              IntStream.range(0, VERSION_COUNT / 10 / BATCH_SIZE)
                  .forEach(batch -> putBatch(batch, keyCount)));
    }
    var listing =
        ListFilesRequest.newBuilder().setHeader(TestShard.createHeader()).setMaxEntries(BATCH_SIZE);
    measurePhase(
        "page of files",
        100,
        () ->
            IntStream.range(0, 100)
                .forEach(_ ->
                    assertThat(
                            shard
                                .queryRows(
                                    rows -> NamespaceQueries.listFiles(rows, listing.build()))
                                .getFilesCount())
                        .isEqualTo(Math.min(keyCount, BATCH_SIZE))));
    measurePhase("page of versions", VERSION_COUNT / BATCH_SIZE, () -> visitPages(_ -> {}));
    measurePhase("health of a key", 1, () -> assertThat(shard.getHealth("d/0")).isEqualTo(6));
    measurePhase(
        "list and delete a version, from the newest",
        VERSION_COUNT,
        () -> visitPages(this::deletePage));
    assertThat(shard.getStatus().getFileCount()).isZero();
  }

  private void putBatch(int batchIndex, int keyCount) {
    var request = PutFilesRequest.newBuilder().setHeader(TestShard.createHeader());
    for (int index = 0; index < BATCH_SIZE; index++) {
      request.addFiles(createFile("d/" + (batchIndex * BATCH_SIZE + index) % keyCount));
    }
    assertThat(Rpcs.await(shard.replica.putFiles(request.build())).getErrorsList())
        .containsOnly("");
    discardHistory();
  }

  private void visitPages(Consumer<ListVersionsResponse> visitor) {
    int versionCount = 0;
    ListVersionsResponse page = ListVersionsResponse.getDefaultInstance();
    do {
      page =
          listPage(
              ListFilesRequest.newBuilder()
                  .setStartAfter(page.getNextKeyMarker())
                  .setMaxEntries(BATCH_SIZE),
              page.getNextVersionIdMarker());
      versionCount += page.getVersionsCount();
      visitor.accept(page);
    } while (page.getTruncated());
    assertThat(versionCount).isEqualTo(VERSION_COUNT);
  }

  private void deletePage(ListVersionsResponse page) {
    var request = DeleteFilesRequest.newBuilder().setHeader(TestShard.createHeader());
    for (ListedVersion version : page.getVersionsList()) {
      request
          .putOptions(
              request.getKeysCount(),
              DeleteOptions.newBuilder()
                  .setVersionId(VersionIds.formatId(version.getInfo()))
                  .build())
          .addKeys(version.getInfo().getKey());
    }
    assertThat(sendDeletion(request).getError()).isEmpty();
    discardHistory();
  }

  private void discardHistory() {
    shard.entries.clear();
    shard.events.clear();
  }

  private static void measurePhase(String name, int operationCount, Runnable phase) {
    long startNanos = System.nanoTime();
    phase.run();
    System.out.printf(
        Locale.ROOT,
        "%s: %.1f us%n",
        name,
        (System.nanoTime() - startNanos) / 1e3 / operationCount);
  }
}
