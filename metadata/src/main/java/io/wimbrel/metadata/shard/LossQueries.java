package io.wimbrel.metadata.shard;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.UsageRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.FileTotals;
import io.wimbrel.protocol.v1.FileTotalsRequest;
import io.wimbrel.protocol.v1.SubscriberTotals;
import io.wimbrel.protocol.v1.UnavailableFiles;
import io.wimbrel.protocol.v1.UnavailableFilesRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/** Totals the files of a shard by subscriber, and lists the unavailable ones, in bounded memory. */
final class LossQueries {
  /** Keeps a page of the longest keys below the message size limit. */
  private static final int MAX_PAGE_FILES = 2000;

  private final ShardStateMachine stateMachine;
  private final ShardRows rows;

  LossQueries(ShardStateMachine stateMachine) {
    this.stateMachine = stateMachine;
    rows = new ShardRows(stateMachine.getStore(), ReadPurpose.HEALTH_QUERY);
  }

  FileTotals computeTotals(FileTotalsRequest request) {
    var result = FileTotals.newBuilder();
    var totals = new Int2ObjectLinkedOpenHashMap<SubscriberTotals.Builder>();
    var sampler = new LossSampler(stateMachine, rows, request.getSampleChunks());
    var scanner =
        new FileScanner(
            stateMachine,
            rows,
            (health, subscriberId, file, loss) -> {
              addFile(
                  totals.computeIfAbsent(subscriberId, _ -> SubscriberTotals.newBuilder()),
                  file,
                  loss != null);
              if (loss != null) {
                sampler.sampleFile(health, file.getFileIndex(), loss, result);
              }
              return true;
            });
    boolean usageComplete = rows.readCounters().getUsageComplete();
    if (!request.getAffectedOnly() && usageComplete) {
      rows.forEachRow(
          ShardKeys.USAGE,
          UsageRow.parser(),
          (key, usage) ->
              totals.put(
                  ShardKeys.decodeNumber(key, 0),
                  applyUsage(SubscriberTotals.newBuilder(), usage)));
    } else if (!request.getAffectedOnly()) {
      scanner.visitAllFiles();
    } else if (usageComplete
        && scanner.tryVisitSparseLoss(
            FileScanner.Position.START, Integer.MAX_VALUE, Long.MAX_VALUE)) {
      totals.forEach(
          (subscriberId, subscriber) -> applyUsage(subscriber, rows.readUsage(subscriberId)));
    } else {
      scanner.visitAffectedSubscribers(FileScanner.Position.START, Integer.MAX_VALUE);
    }
    totals.forEach((subscriberId, subscriber) -> {
      if (!request.getAffectedOnly() || subscriber.getUnavailableFileCount() > 0) {
        result.addSubscribers(subscriber.setSubscriberId(subscriberId));
      }
    });
    return result.build();
  }

  UnavailableFiles listUnavailableFiles(UnavailableFilesRequest request) {
    checkRange("max_files", request.getMaxFiles(), 1, MAX_PAGE_FILES);
    int firstId = request.getSubscriberId();
    int lastId = request.getSingleSubscriber() ? firstId : Integer.MAX_VALUE;
    var page = UnavailableFiles.newBuilder();
    var scanner =
        new FileScanner(
            stateMachine,
            rows,
            (_, _, _, loss) ->
                loss == null || page.addFiles(loss).getFilesCount() < request.getMaxFiles());
    // For n unavailable files, the tree costs n reads, and a scan max_files * fileCount / n.
    long maxChunks =
        (long) Math.sqrt(request.getMaxFiles() * (double) rows.readCounters().getFileCount());
    var start = new FileScanner.Position(firstId, request.getAfterKey(), request.getAfterVersion());
    if (!scanner.tryVisitSparseLoss(start, lastId, maxChunks)) {
      scanner.visitAffectedSubscribers(start, lastId);
    }
    return page.build();
  }

  private static void addFile(SubscriberTotals.Builder totals, FileRow file, boolean unavailable) {
    long byteCount = file.getInfo().getSize();
    totals.setFileCount(totals.getFileCount() + 1).setByteCount(totals.getByteCount() + byteCount);
    if (unavailable) {
      totals
          .setUnavailableFileCount(totals.getUnavailableFileCount() + 1)
          .setUnavailableByteCount(totals.getUnavailableByteCount() + byteCount);
    }
  }

  /** Files that were deleted since their visit stay in the totals. */
  private static SubscriberTotals.Builder applyUsage(
      SubscriberTotals.Builder totals, UsageRow usage) {
    return totals
        .setFileCount(Math.max(totals.getFileCount(), usage.getFileCount()))
        .setByteCount(Math.max(totals.getByteCount(), usage.getByteCount()));
  }
}
