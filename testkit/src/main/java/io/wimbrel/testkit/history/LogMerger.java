package io.wimbrel.testkit.history;

import com.google.protobuf.Message;
import io.wimbrel.protocol.v1.ClockSampled;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioFinished;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.protocol.v1.ScenarioStarted;
import io.wimbrel.protocol.v1.ScenarioVerificationEnded;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Merges event logs into a history, in the order of the runner's clock. */
public final class LogMerger {
  /** The action of the fault that ends the log of a lost machine. */
  public static final String LOSS_ACTION = "process_lost";

  private static final String RUNNER_LOG = "runner.0";
  private static final Duration MAX_CLOCK_ERROR = Duration.ofSeconds(1);

  /** The number of merged events, and the error bounds of the times that were converted. */
  public record Summary(long eventCount, Histogram clockErrorNanos) {}

  private record LogFile(Path path, String process, int incarnation) {
    String getName() {
      return process + "." + incarnation;
    }
  }

  private record LogHead(HistoryEvent event, LogFile log, EventLogCursor cursor) {}

  /** By PROCESS.INCARNATION. */
  private final Map<String, LogFile> logs = new TreeMap<>();

  private final Map<LogFile, ClockMapping> clocks = new HashMap<>();
  private final Queue<LogHead> heads =
      new PriorityQueue<>(Comparator.comparingLong(head -> head.event().timeNanos()));
  private final Histogram clockErrorNanos = new Histogram(3);
  private final Set<String> lostLogs = new HashSet<>();
  private long remoteEndNanos = Long.MAX_VALUE;

  private LogMerger() {}

  /** Merges the logs in logDirectory, whose processes shared one clock. */
  public static Summary mergeLocalLogs(Path logDirectory, Path historyFile) {
    return mergeLogs(List.of(logDirectory), false, historyFile);
  }

  /**
   * Merges the logs of a distributed scenario, which may lie at any depth below logDirectories.
   *
   * @throws IllegalArgumentException if a log is missing, truncated, duplicated or of another run
   */
  public static Summary mergeDistributedLogs(List<Path> logDirectories, Path historyFile) {
    return mergeLogs(logDirectories, true, historyFile);
  }

  private static Summary mergeLogs(
      List<Path> logDirectories, boolean distributed, Path historyFile) {
    try {
      var merger = new LogMerger();
      for (Path directory : logDirectories) {
        merger.findLogs(directory);
      }
      if (distributed) {
        merger.readClocks();
      }
      return merger.writeHistory(historyFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void findLogs(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException(directory + " is not a directory of event logs");
    }
    try (Stream<Path> paths = Files.walk(directory.toRealPath())) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Matcher name = EventLogFormat.FILE_NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          var log = new LogFile(path, name.group(1), Integer.parseInt(name.group(2)));
          LogFile other = logs.put(log.getName(), log);
          if (other != null && !other.equals(log)) {
            throw new IllegalArgumentException(
                "%s and %s are logs of the same incarnation".formatted(other.path(), path));
          }
        }
      }
    }
  }

  private void readClocks() throws IOException {
    List<HistoryEvent> markers =
        readEvents(
            RUNNER_LOG,
            0,
            message ->
                message instanceof ScenarioStarted
                    || message instanceof ScenarioVerificationEnded
                    || message instanceof ScenarioFinished);
    if (markers.size() != 3
        || !(markers.getLast().message() instanceof ScenarioFinished finished)) {
      throw new IllegalArgumentException(
          "the runner's event log does not hold a finished scenario");
    }
    // Nodes close their logs at different times, so a later event could lack its cause.
    remoteEndNanos = markers.get(1).timeNanos();
    lostLogs.addAll(finished.getLostLogsList());
    var names = new TreeSet<>(logs.keySet());
    finished
        .getRemoteEventCountsMap()
        .forEach((name, eventCount) -> {
          if (eventCount > 0) {
            names.add(name);
          }
        });
    names.remove(RUNNER_LOG);
    for (String name : names) {
      List<ClockSampled> samples =
          readEvents(
                  name,
                  lostLogs.contains(name) ? 0 : finished.getRemoteEventCountsOrDefault(name, 0),
                  ClockSampled.class::isInstance)
              .stream()
              .map(event -> (ClockSampled) event.message())
              .toList();
      if (!finished.containsRemoteEventCounts(name)
          || samples.stream()
              .anyMatch(sample ->
                  sample.getRunnerNs() < markers.getFirst().timeNanos()
                      || sample.getRunnerNs() > markers.getLast().timeNanos())) {
        throw new IllegalArgumentException(name + ".events belongs to another run");
      }
      if (!samples.isEmpty()) {
        clocks.put(getLog(name), new ClockMapping(name, samples));
      } else if (!readEvents(name, 0, _ -> true).isEmpty()) {
        throw new IllegalArgumentException(name + ".events has events, but no clock sample");
      }
    }
  }

  private EventLogCursor openCursor(LogFile log, Arena arena) throws IOException {
    return new EventLogCursor(
        log.path(), log.process(), log.incarnation(), lostLogs.contains(log.getName()), arena);
  }

  private LogFile getLog(String name) {
    LogFile log = logs.get(name);
    if (log == null) {
      throw new IllegalArgumentException(
          name + ".events is missing; copy it from the machine that ran the process");
    }
    return log;
  }

  private List<HistoryEvent> readEvents(String name, long minEventCount, Predicate<Message> filter)
      throws IOException {
    var events = new ArrayList<HistoryEvent>();
    long eventCount = 0;
    try (var arena = Arena.ofConfined()) {
      EventLogCursor cursor = openCursor(getLog(name), arena);
      for (HistoryEvent event = cursor.readEvent(); event != null; event = cursor.readEvent()) {
        eventCount++;
        if (filter.test(event.message())) {
          events.add(event);
        }
      }
    }
    if (eventCount < minEventCount) {
      throw new IllegalArgumentException(
          "%s is truncated: its process reported %d events, but it holds %d"
              .formatted(getLog(name).path(), minEventCount, eventCount));
    }
    return events;
  }

  private Summary writeHistory(Path historyFile) throws IOException {
    long eventCount = 0;
    try (var arena = Arena.ofConfined();
        var writer = new HistoryWriter(historyFile)) {
      for (LogFile log : logs.values()) {
        advanceCursor(log, openCursor(log, arena));
      }
      for (LogHead head = heads.poll(); head != null; head = heads.poll()) {
        writer.writeEvent(head.event());
        eventCount++;
        if (!advanceCursor(head.log(), head.cursor()) && lostLogs.remove(head.log().getName())) {
          writer.writeEvent(createLossEvent(head.event(), -1 - lostLogs.size()));
          eventCount++;
        }
      }
      writer.writeTrailer();
    }
    return new Summary(eventCount, clockErrorNanos);
  }

  /** The faultId is negative, so that it differs from the runner's. */
  private static HistoryEvent createLossEvent(HistoryEvent last, int faultId) {
    return new HistoryEvent(
        last.timeNanos(),
        last.process(),
        last.incarnation(),
        last.sequence() + 1,
        ScenarioProcessFault.newBuilder()
            .setFaultId(faultId)
            .setEventIndex(-1)
            .setPhase(ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING)
            .setAction(LOSS_ACTION)
            .addProcessNames(last.process())
            .setDisk("empty")
            .build());
  }

  /** Returns false at the end of the log's events. */
  private boolean advanceCursor(LogFile log, EventLogCursor cursor) throws IOException {
    HistoryEvent event = cursor.readEvent();
    if (event == null) {
      return false;
    }
    ClockMapping clock = clocks.get(log);
    if (clock != null) {
      ClockMapping.Estimate estimate = clock.convertTime(event.timeNanos());
      if (estimate.timeNanos() > remoteEndNanos) {
        return false;
      }
      if (estimate.maxErrorNanos() > MAX_CLOCK_ERROR.toNanos()) {
        throw new IllegalArgumentException(
            "the clock error of event %d of %s can be %d ms, but the limit is %d ms"
                .formatted(
                    event.sequence(),
                    event.process(),
                    TimeUnit.NANOSECONDS.toMillis(estimate.maxErrorNanos()),
                    MAX_CLOCK_ERROR.toMillis()));
      }
      if (!(event.message() instanceof ClockSampled)) {
        clockErrorNanos.recordValue(estimate.maxErrorNanos());
      }
      event =
          new HistoryEvent(
              estimate.timeNanos(),
              event.process(),
              event.incarnation(),
              event.sequence(),
              event.message());
    }
    heads.add(new LogHead(event, log, cursor));
    return true;
  }
}
