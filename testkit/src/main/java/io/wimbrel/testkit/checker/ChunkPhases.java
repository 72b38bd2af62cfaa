package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Follows each chunk that is at risk between one outage and safety. */
final class ChunkPhases {
  private static final int TAIL_START_PERCENT = 90;
  private static final int LISTED_CHUNK_COUNT = 5;

  /** The steps between the boundaries of {@link Timeline#listBoundaries}. */
  private static final List<String> CAUSES =
      List.of("later_fault", "detection", "queue", "retry", "first_piece", "commit");

  /** Times count from the outage. */
  private static final class Timeline {
    final ChunkModel chunk;
    final int health;

    /** The start of the last period at risk. */
    long atRiskTime;

    long knownTime = Times.NEVER;
    long firstGrantTime = Times.NEVER;
    long lastGrantTime = Times.NEVER;
    long firstStoredTime = Times.NEVER;

    /** The first piece after the last grant. */
    long lastGrantStoredTime = Times.NEVER;

    long safeTime = Times.NEVER;
    int grantCount;
    int builtPieceCount;
    String worker = "";

    Timeline(ChunkModel chunk, long time) {
      this.chunk = chunk;
      health = chunk.actualHealth;
      atRiskTime = time;
      if (chunk.activeGrantCount > 0) {
        addGrant(time);
      }
    }

    void addGrant(long time) {
      firstGrantTime = Math.min(firstGrantTime, time);
      lastGrantTime = time;
      lastGrantStoredTime = Times.NEVER;
      grantCount++;
    }

    /** A step that was skipped, or that ended after its successor, gets no time. */
    long[] listBoundaries(long endTime) {
      long[] times = {
        0,
        atRiskTime,
        knownTime,
        firstGrantTime,
        lastGrantTime,
        lastGrantStoredTime,
        Math.min(safeTime, endTime)
      };
      for (int index = times.length - 2; index > 0; index--) {
        times[index] = Math.min(Math.max(times[index], atRiskTime), times[index + 1]);
      }
      return times;
    }
  }

  private final ClusterModel model;
  private final long outageTime;
  private final Map<ChunkModel, Timeline> timelines = new LinkedHashMap<>();

  ChunkPhases(ClusterModel model, long outageTime) {
    this.model = model;
    this.outageTime = outageTime;
    model.listCommittedChunks().forEach(chunk -> updateChunk(chunk, outageTime));
  }

  /** Call after each change of chunk. */
  void updateChunk(ChunkModel chunk, long time) {
    if (chunk.committed && model.totals.isAtRisk(chunk)) {
      Timeline timeline =
          timelines.computeIfAbsent(chunk, _ -> new Timeline(chunk, time - outageTime));
      if (timeline.safeTime != Times.NEVER) {
        timeline.safeTime = Times.NEVER;
        timeline.atRiskTime = time - outageTime;
      }
      if (chunk.unsafeSince != Times.NEVER) {
        timeline.knownTime = Math.min(timeline.knownTime, time - outageTime);
      }
      return;
    }
    Timeline timeline = findUnsafeTimeline(chunk);
    if (timeline != null) {
      if (chunk.committed && chunk.actualHealth >= model.parameters.getMinUploadPieces()) {
        timeline.safeTime = time - outageTime;
      } else {
        timelines.remove(chunk);
      }
    }
  }

  /** Call after the model has applied replacement. */
  void addReplacement(Replacement replacement, long time) {
    Timeline timeline = timelines.get(replacement.chunk());
    if (timeline != null && timeline.safeTime >= time - outageTime) {
      timeline.builtPieceCount += replacement.countNewPieces();
    }
  }

  void handleEvent(HistoryEvent event) {
    long time = event.timeNanos() - outageTime;
    if (event.message() instanceof ChunksGrantedEvent granted) {
      for (int index = 0; index < granted.getGrantIdsCount(); index++) {
        Timeline timeline = findUnsafeTimeline(model.findGrantedChunk(granted, index));
        if (timeline != null) {
          timeline.addGrant(time);
          timeline.worker = granted.getWorkerName();
        }
      }
    } else if (event.message() instanceof HostPiecesChanged changed
        && changed.getChange() == HostPiecesChanged.Change.STORED) {
      for (int index = 0; index < changed.getChunkIdsCount(); index++) {
        ShardModel shard = model.getShard(changed.getShardIds(index));
        Timeline timeline = findUnsafeTimeline(shard.getChunk(changed.getChunkIds(index)));
        if (timeline != null) {
          timeline.firstStoredTime = Math.min(timeline.firstStoredTime, time);
          timeline.lastGrantStoredTime = Math.min(timeline.lastGrantStoredTime, time);
        }
      }
    }
  }

  /** Returns the window from the outage until 90% of the chunks were safe, at most endTime. */
  Window getWindow(long endTime) {
    long[] safeTimes = listTimes(timeline -> timeline.safeTime).sorted().toArray();
    long tailStart =
        safeTimes.length == 0
            ? 0
            : safeTimes[Figures.getRankIndex(safeTimes.length, TAIL_START_PERCENT)];
    return new Window(outageTime, outageTime + Math.min(tailStart, endTime - outageTime), endTime);
  }

  OutageReport.Chunks summarizeChunks(Window window) {
    var phases = new LinkedHashMap<String, long[]>();
    phases.put("known", listReachedTimes(timeline -> timeline.knownTime));
    phases.put("granted", listReachedTimes(timeline -> timeline.firstGrantTime));
    phases.put("stored", listReachedTimes(timeline -> timeline.firstStoredTime));
    phases.put("safe", listTimes(timeline -> timeline.safeTime).sorted().toArray());
    var series = new LinkedHashMap<String, List<Double>>();
    phases.forEach((name, times) ->
        series.put(name, window.computeSeries((_, to) -> computePercent(times, to - outageTime))));
    phases.put(
        "grant_to_stored",
        listReachedTimes(timeline ->
            timeline.firstGrantTime <= timeline.firstStoredTime
                    && timeline.firstStoredTime != Times.NEVER
                ? timeline.firstStoredTime - timeline.firstGrantTime
                : Times.NEVER));
    phases.put("worker_done", listWorkerEndTimes());
    var percentiles = new LinkedHashMap<String, OutageReport.Percentiles>();
    phases.forEach((name, times) -> percentiles.put(name, summarizeTimes(times)));

    List<Timeline> lastFirst =
        timelines.values().stream()
            .sorted(Comparator.comparingLong(timeline -> -timeline.safeTime))
            .toList();
    Function<Timeline, String> findCause = createCauseFinder(window.seriesEnd() - outageTime);
    return new OutageReport.Chunks(
        percentiles,
        series,
        countByKey(lastFirst, timeline -> timeline.builtPieceCount),
        countByKey(
            lastFirst.subList(0, Math.ceilDiv(lastFirst.size() * (100 - TAIL_START_PERCENT), 100)),
            findCause),
        lastFirst.stream()
            .limit(LISTED_CHUNK_COUNT)
            .map(timeline -> describeChunk(timeline, findCause.apply(timeline)))
            .toList());
  }

  private @Nullable Timeline findUnsafeTimeline(@Nullable ChunkModel chunk) {
    Timeline timeline = timelines.get(chunk);
    return timeline != null && timeline.safeTime == Times.NEVER ? timeline : null;
  }

  private LongStream listTimes(ToLongFunction<Timeline> time) {
    return timelines.values().stream().mapToLong(time);
  }

  private long[] listReachedTimes(ToLongFunction<Timeline> time) {
    return listTimes(time).filter(value -> value != Times.NEVER).sorted().toArray();
  }

  private long[] listWorkerEndTimes() {
    return timelines.values().stream()
        .filter(timeline -> !timeline.worker.isEmpty())
        .collect(
            Collectors.toMap(timeline -> timeline.worker, timeline -> timeline.safeTime, Math::max))
        .values()
        .stream()
        .mapToLong(Long::longValue)
        .sorted()
        .toArray();
  }

  private double computePercent(long[] times, long endTime) {
    long reachedCount = Arrays.stream(times).takeWhile(time -> time <= endTime).count();
    return Figures.roundValue(100.0 * reachedCount / Math.max(1, timelines.size()));
  }

  private Function<Timeline, String> createCauseFinder(long endTime) {
    long[] medians = new long[CAUSES.size()];
    if (!timelines.isEmpty()) {
      Arrays.setAll(
          medians,
          step ->
              listTimes(timeline -> getDuration(timeline, step, endTime))
                  .sorted()
                  .toArray()[Figures.getRankIndex(timelines.size(), 50)]);
    }
    return timeline ->
        IntStream.range(0, CAUSES.size())
            .boxed()
            .max(
                Comparator.<Integer>comparingLong(
                        step -> getDuration(timeline, step, endTime) - medians[step])
                    .thenComparingLong(step -> medians[step]))
            .map(CAUSES::get)
            .orElseThrow();
  }

  private static long getDuration(Timeline timeline, int step, long endTime) {
    long[] boundaries = timeline.listBoundaries(endTime);
    return boundaries[step + 1] - boundaries[step];
  }

  private static <K extends Comparable<K>> Map<K, Long> countByKey(
      List<Timeline> timelines, Function<Timeline, K> key) {
    return timelines.stream()
        .collect(Collectors.groupingBy(key, TreeMap::new, Collectors.counting()));
  }

  private static OutageReport.Percentiles summarizeTimes(long[] sortedTimes) {
    return new OutageReport.Percentiles(
        sortedTimes.length,
        findSeconds(sortedTimes, 50),
        findSeconds(sortedTimes, TAIL_START_PERCENT),
        findSeconds(sortedTimes, 100));
  }

  private static @Nullable Double findSeconds(long[] sortedTimes, int percent) {
    return sortedTimes.length == 0
        ? null
        : Times.measureSeconds(0, sortedTimes[Figures.getRankIndex(sortedTimes.length, percent)]);
  }

  private static OutageReport.LateChunk describeChunk(Timeline timeline, String cause) {
    return new OutageReport.LateChunk(
        timeline.chunk.shardId,
        Long.toString(timeline.chunk.id),
        timeline.health,
        cause,
        Times.measureSeconds(0, timeline.knownTime),
        Times.measureSeconds(0, timeline.firstGrantTime),
        Times.measureSeconds(0, timeline.firstStoredTime),
        Times.measureSeconds(0, timeline.safeTime),
        timeline.grantCount,
        timeline.worker);
  }
}
