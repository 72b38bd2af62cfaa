package io.wimbrel.health;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Merges consecutive runs into one on a background thread. */
final class Compaction {
  private final List<IndexRun> inputs;
  private final Path outputPath;
  private final boolean dropsTombstones;
  private final CompletableFuture<IndexRun> output;
  private volatile boolean cancelled;

  /**
   * Starts the merge.
   *
   * @param inputs oldest first
   * @param dropsTombstones true when no run is older than the inputs
   */
  Compaction(List<IndexRun> inputs, Path outputPath, boolean dropsTombstones) {
    this.inputs = List.copyOf(inputs);
    this.outputPath = outputPath;
    this.dropsTombstones = dropsTombstones;
    output =
        CompletableFuture.supplyAsync(
            this::mergeRuns,
            task -> Thread.ofPlatform().name("index-compaction").daemon().start(task));
  }

  List<IndexRun> getInputs() {
    return inputs;
  }

  boolean isDone() {
    return output.isDone();
  }

  IndexRun awaitOutput() {
    try {
      return output.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Stops the merge, waits for its thread, and deletes its output. */
  void cancelMerge() throws IOException {
    cancelled = true;
    if (output.handle((_, error) -> error == null).join()) {
      output.join().close();
    }
    Files.deleteIfExists(outputPath);
  }

  private IndexRun mergeRuns() {
    var merger = new ListMerger();
    try (var writer = new RunWriter(outputPath)) {
      for (long key = findNextListKey(Long.MIN_VALUE);
          key != Long.MAX_VALUE;
          key = findNextListKey(key + 1)) {
        if (cancelled) {
          throw new CancellationException("compaction into " + outputPath + " was cancelled");
        }
        mergeList(key, merger, writer);
      }
      return writer.finishRun();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void mergeList(long listKey, ListMerger merger, RunWriter writer) throws IOException {
    var cursors = new ArrayList<RunCursor>();
    for (IndexRun run : inputs.reversed()) {
      cursors.add(new RunCursor(run, listKey, 0, _ -> {}));
    }
    for (int page = ListMerger.findNextPage(cursors);
        page != ListMerger.END_PAGE;
        page = ListMerger.findNextPage(cursors)) {
      EntryBuffer merged = merger.mergePage(cursors, page);
      if (dropsTombstones) {
        ListMerger.removeTombstones(merged);
      }
      writer.appendEntries(listKey, merged.entries, merged.count);
    }
    cursors.forEach(RunCursor::releaseBuffer);
  }

  private long findNextListKey(long minimumKey) {
    long listKey = Long.MAX_VALUE;
    for (IndexRun run : inputs) {
      listKey = Math.min(listKey, run.getListKey(run.findFirstBlock(minimumKey, 0)));
    }
    return listKey;
  }
}
