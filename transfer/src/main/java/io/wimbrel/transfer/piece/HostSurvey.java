package io.wimbrel.transfer.piece;

import com.google.common.primitives.Longs;
import io.wimbrel.protocol.link.DiskLoad;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.transfer.fleet.LinkObservations;
import io.wimbrel.transfer.fleet.TrackedHost;
import io.wimbrel.transfer.host.Direction;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The candidate hosts of one operation, and how long each would take. A process meets each host too
 * rarely to know its queue, so it asks. Without an answer, its own measurements predict the
 * duration. Only the operation's events access it.
 */
final class HostSurvey {
  /** Waiting for further answers may cost this fraction of the transfer's predicted duration. */
  private static final int WAIT_DIVISOR = 4;

  /** Covers the round trip to a distant host. */
  private static final long DISTANT_ANSWER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The answers of one in this many queried hosts are never needed, so none of them is awaited. */
  private static final int QUERIES_PER_OPTIONAL_ANSWER = 10;

  /** Of this many values, one host controls neither the median nor the second highest. */
  static final int MIN_SAMPLE_COUNT = 3;

  /** Assumed when too few hosts know their rate. Only the backlogs then order the hosts. */
  private static final long DEFAULT_BYTES_PER_SECOND = 1 << 20;

  /**
   * The expected duration of one request.
   *
   * @param reportedNanos what the host's report alone implies; 0 without a report
   * @param idleNanos the part of reportedNanos that remains on an idle link
   * @param linkNanos the part of nanos for which the request occupies the host's link
   * @param backlogNanos the part of nanos for which other requests do
   */
  record Prediction(
      long nanos,
      long reportedNanos,
      long idleNanos,
      long linkNanos,
      long backlogNanos,
      DiskLoad disk) {
    Prediction(long nanos, long reportedNanos, long idleNanos, long linkNanos, long backlogNanos) {
      this(nanos, reportedNanos, idleNanos, linkNanos, backlogNanos, DiskLoad.UNKNOWN);
    }
  }

  /**
   * A load report, and the bytes that this process had requested from the host before its query.
   */
  record Answer(LinkLoad load, long requestedBytes, long roundTripNanos) {}

  private final Direction direction;
  private final TrafficClass trafficClass;
  private final Map<TrackedHost, Answer> answers = new LinkedHashMap<>();
  private final Set<TrackedHost> repeatedHosts = new HashSet<>();

  /** Sorted. Each host's first known rate. */
  private final LongList knownBytesPerSecond = new LongArrayList();

  private boolean repeated;
  private int unansweredCount;
  private int neededCount;
  private int pieceBytes;
  private long startNanos;
  private boolean open;

  HostSurvey(Direction direction, TrafficClass trafficClass) {
    this.direction = direction;
    this.trafficClass = trafficClass;
  }

  /**
   * Starts to wait for queryCount answers, of which the best hostCount will transfer byteCount
   * each.
   */
  void openSurvey(int queryCount, int hostCount, int byteCount, long nowNanos) {
    unansweredCount += queryCount;
    neededCount = Math.min(hostCount, queryCount - queryCount / QUERIES_PER_OPTIONAL_ANSWER);
    pieceBytes = byteCount;
    startNanos = nowNanos;
    open = true;
  }

  /** Returns the hosts to query again. Their earlier answers stand until new ones arrive. */
  List<TrackedHost> repeatSurvey(long nowNanos) {
    repeated = true;
    repeatedHosts.clear();
    unansweredCount += answers.size();
    startNanos = nowNanos;
    return List.copyOf(answers.keySet());
  }

  long getAgeNanos(long nowNanos) {
    return nowNanos - startNanos;
  }

  int getPieceBytes() {
    return pieceBytes;
  }

  /** Returns whether host has answered the latest repetition of the survey. */
  boolean hasAnsweredAgain(TrackedHost host) {
    return repeatedHosts.contains(host);
  }

  /** Records the end of a query; answer is null if it failed. */
  void recordAnswer(TrackedHost host, @Nullable Answer answer) {
    unansweredCount--;
    if (answer == null) {
      answers.remove(host);
    } else {
      long bytesPerSecond = answer.load().bytesPerSecond();
      if (answers.put(host, answer) == null && bytesPerSecond > 0) {
        knownBytesPerSecond.add(bytesPerSecond);
        knownBytesPerSecond.unstableSort(null);
      }
      if (repeated) {
        repeatedHosts.add(host);
      }
    }
  }

  /** Returns how much longer the operation should wait for answers. Once it is 0, it stays 0. */
  long getRemainingNanos(long nowNanos) {
    long remainingNanos =
        !open || unansweredCount == 0
            ? 0
            : answers.size() < neededCount
                ? Long.MAX_VALUE
                : computeWaitNanos(getLastNeeded(nowNanos)) - (nowNanos - startNanos);
    open = remainingNanos > 0;
    return Math.max(0, remainingNanos);
  }

  boolean hasAnswered(TrackedHost host) {
    return answers.containsKey(host);
  }

  boolean hasAnswers() {
    return !answers.isEmpty();
  }

  /** Returns the prediction for the slowest of the best hosts. There must be an answer. */
  Prediction getLastNeeded(long nowNanos) {
    return listPredictions(nowNanos).get(Math.clamp(neededCount, 1, answers.size()) - 1);
  }

  /** Returns the median prediction of the hosts that have answered, or 0 if they are too few. */
  long getMedianNanos(long nowNanos) {
    return answers.size() < MIN_SAMPLE_COUNT
        ? 0
        : listPredictions(nowNanos).get(answers.size() / 2).nanos();
  }

  private List<Prediction> listPredictions(long nowNanos) {
    return answers.keySet().stream()
        .map(host -> predictRequest(host, pieceBytes, nowNanos))
        .sorted(Comparator.comparingLong(Prediction::nanos))
        .toList();
  }

  Prediction predictRequest(TrackedHost host, int byteCount, long nowNanos) {
    Answer answer = answers.get(host);
    if (answer == null) {
      long nanos = host.predictNanos(direction, byteCount, nowNanos);
      return new Prediction(nanos, 0, 0, Math.max(1, nanos), 0);
    }
    LinkObservations link = host.getLink(direction);
    double nanosPerByte = 1e9 / getBytesPerSecond(answer.load());
    double unreportedNanos =
        (link.getRequestedBytes() - answer.requestedBytes()) * nanosPerByte
            - (nowNanos - startNanos);
    DiskLoad disk = answer.load().disk();
    double idleNanos =
        answer.roundTripNanos() + disk.computeReadNanos(pieceBytes) + byteCount * nanosPerByte;
    double backlogNanos =
        answer.load().backlogBytes() * nanosPerByte + Math.max(0, unreportedNanos);
    double reportedNanos = idleNanos + Math.max(backlogNanos, (double) disk.backlogNanos());
    double penaltyFactor = link.getPenaltyFactor(trafficClass, nowNanos);
    return new Prediction(
        limitNanos(reportedNanos * penaltyFactor),
        limitNanos(reportedNanos),
        limitNanos(idleNanos),
        limitNanos(byteCount * nanosPerByte * penaltyFactor),
        limitNanos(backlogNanos * penaltyFactor),
        disk);
  }

  /**
   * Only hosts that answer in time are used. A repair's read needs most of its sources, and writes
   * that are not urgent would all go to the nearest hosts (journal/piece-concentration.md), so
   * those wait for distant hosts too.
   */
  private long computeWaitNanos(Prediction lastNeeded) {
    long waitNanos = lastNeeded.nanos() / WAIT_DIVISOR;
    boolean urgent = trafficClass == TrafficClass.URGENT_REPAIR;
    if (isRepairRead()) {
      // The first queries of an outage arrive together, which delays their answers.
      return Math.max(waitNanos, (urgent ? 4 : 2) * DISTANT_ANSWER_NANOS);
    }
    return urgent || direction == Direction.READ
        ? waitNanos
        : Longs.max(waitNanos, lastNeeded.idleNanos(), DISTANT_ANSWER_NANOS);
  }

  /**
   * A host that does not know its rate counts as fast, so that a transfer measures it. For a
   * repair's reads it gets the lower quartile: thousands that begin together would overload a slow
   * host, but the slowest links are the first to be measured.
   */
  private long getBytesPerSecond(LinkLoad load) {
    if (load.bytesPerSecond() > 0) {
      return load.bytesPerSecond();
    }
    if (knownBytesPerSecond.size() < MIN_SAMPLE_COUNT) {
      return DEFAULT_BYTES_PER_SECOND;
    }
    return knownBytesPerSecond.getLong(
        isRepairRead()
            ? Math.max(1, knownBytesPerSecond.size() / 4)
            : knownBytesPerSecond.size() - 2);
  }

  private boolean isRepairRead() {
    return direction == Direction.READ && trafficClass != TrafficClass.CLIENT;
  }

  /** Keeps sums and multiples of an untrusted report from overflowing. */
  private static long limitNanos(double nanos) {
    return Math.clamp((long) nanos, 1, TimeUnit.HOURS.toNanos(1));
  }
}
