package io.wimbrel.health;

import static io.wimbrel.health.ShardHealth.NO_HEALTH;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One state byte per chunk: health in bits 0 to 5, then {@link #MOVING} and {@link #EXCLUDED}. It
 * also counts the chunks in each state.
 */
final class ChunkStates {
  /** A page fits the L2 cache, so a batch of host events is applied page by page. */
  static final int PAGE_SHIFT = 18;

  static final int PAGE_SIZE = 1 << PAGE_SHIFT;
  static final int LAST_WORD_OFFSET = PAGE_SIZE - Long.BYTES;
  static final int MAX_CHUNK_INDEX = (1 << 30) - 1;
  static final int ABSENT = NO_HEALTH;

  /** The chunk has a piece on a draining host, or is misplaced. */
  static final int MOVING = 0x40;

  /** The chunk is marked or forced unavailable. */
  static final int EXCLUDED = 0x80;

  static final int STATE_COUNT = 256;

  /** Each task opens its own cursors and reads the short runs again. */
  private static final int MIN_PAGES_PER_TASK = 32;

  /** The pages from startPage inclusive to endPage exclusive. */
  record PageRange(int startPage, int endPage) {
    int getFirstChunkIndex() {
      return startPage << PAGE_SHIFT;
    }
  }

  private final HealthOptions options;
  private final int[] minimaByState = new int[STATE_COUNT];
  private final int[] countByState = new int[STATE_COUNT];
  private byte[][] pages = new byte[0][];
  private int repairThreshold = -1;

  ChunkStates(HealthOptions options) {
    this.options = options;
    setRepairThreshold(options.repairThreshold());
  }

  static int getHealth(int state) {
    return state & NO_HEALTH;
  }

  /** Returns whether the threshold changed. */
  boolean setRepairThreshold(int threshold) {
    HealthOptions.checkRange("repairThreshold", threshold, 0, options.totalPieces());
    if (threshold == repairThreshold) {
      return false;
    }
    repairThreshold = threshold;
    for (int state = 0; state < STATE_COUNT; state++) {
      boolean schedulable = needsRepair(state) && (state & EXCLUDED) == 0;
      minimaByState[state] =
          Minima.packMinima(
              getHealth(state),
              schedulable ? Math.min(getHealth(state), options.totalPieces()) : NO_HEALTH);
    }
    return true;
  }

  int getRepairThreshold() {
    return repairThreshold;
  }

  boolean needsRepair(int state) {
    int health = getHealth(state);
    return health != NO_HEALTH
        && health >= options.dataPieces()
        && (health <= repairThreshold || (state & MOVING) != 0);
  }

  int getState(int chunkIndex) {
    int pageIndex = chunkIndex >>> PAGE_SHIFT;
    return pageIndex < pages.length
        ? pages[pageIndex][chunkIndex & (PAGE_SIZE - 1)] & 0xFF
        : ABSENT;
  }

  int getChunkHealth(int chunkIndex) {
    return getHealth(getState(chunkIndex));
  }

  boolean isPresent(int chunkIndex) {
    return getState(chunkIndex) != ABSENT;
  }

  void checkPresent(int chunkIndex) {
    if (!isPresent(chunkIndex)) {
      throw new IllegalArgumentException("chunkIndex " + chunkIndex + " does not exist");
    }
  }

  long getCapacity() {
    return (long) pages.length << PAGE_SHIFT;
  }

  /** Returns the number of threads that a pass over all chunks should use. */
  int getTaskCount() {
    return Math.clamp(pages.length / MIN_PAGES_PER_TASK, 1, ParallelTasks.THREAD_COUNT);
  }

  /** Divides the pages into {@link #getTaskCount} ranges. */
  List<PageRange> splitPages() {
    int taskCount = getTaskCount();
    return IntStream.range(0, taskCount)
        .mapToObj(task ->
            new PageRange(pages.length * task / taskCount, pages.length * (task + 1) / taskCount))
        .toList();
  }

  void setState(int chunkIndex, int state) {
    ensurePageCount((chunkIndex >>> PAGE_SHIFT) + 1);
    countByState[getState(chunkIndex)]--;
    countByState[state]++;
    pages[chunkIndex >>> PAGE_SHIFT][chunkIndex & (PAGE_SIZE - 1)] = (byte) state;
  }

  int getMinima(int state) {
    return minimaByState[state];
  }

  /** Returns the packed minima of chunkCount chunks that lie in one page. */
  int scanMinima(int firstChunkIndex, int chunkCount) {
    byte[] page = pages[firstChunkIndex >>> PAGE_SHIFT];
    int start = firstChunkIndex & (PAGE_SIZE - 1);
    if (chunkCount > 0 && start + chunkCount <= LAST_WORD_OFFSET) {
      // Without flags or unavailable chunks, the least healthy chunk determines both minima.
      int minimum = ByteMinimum.findMinimum(page, start, chunkCount);
      if (minimum >= options.dataPieces()) {
        return minimaByState[minimum];
      }
    }
    return scanStates(page, start, chunkCount);
  }

  private int scanStates(byte[] page, int start, int chunkCount) {
    int trueHealth = NO_HEALTH;
    int lowestPacked = Minima.EMPTY;
    for (int i = start; i < start + chunkCount; i++) {
      trueHealth = Math.min(trueHealth, getHealth(page[i]));
      // Schedulable health is the high byte, so it orders the packed values.
      lowestPacked = Math.min(lowestPacked, minimaByState[page[i] & 0xFF]);
    }
    return Minima.packMinima(trueHealth, Minima.getSchedulable(lowestPacked));
  }

  /** Returns eight states from chunkIndex on, or the last eight of its page if fewer remain. */
  long getWord(int chunkIndex) {
    int pageIndex = chunkIndex >>> PAGE_SHIFT;
    int offset = Math.min(chunkIndex & (PAGE_SIZE - 1), LAST_WORD_OFFSET);
    return pageIndex < pages.length
        ? ByteMinimum.getWord(pages[pageIndex], offset)
        : ABSENT * 0x0101010101010101L;
  }

  int getDataPieces() {
    return options.dataPieces();
  }

  /** Returns the states of a page. A caller that changes them must also correct the counts. */
  byte[] getPage(int pageIndex) {
    return pages[pageIndex];
  }

  /** Corrects the counts after change was applied to countByOldState[s] chunks in each state s. */
  void moveCounts(int[] countByOldState, StateChange change) {
    for (int state = 0; state < STATE_COUNT; state++) {
      countByState[state] -= countByOldState[state];
      countByState[change.computeState(state)] += countByOldState[state];
    }
  }

  /** Replaces the counts with those of counters, which together have counted every page. */
  void replaceCounts(List<StateCounter> counters) {
    Arrays.fill(countByState, 0);
    counters.forEach(counter -> counter.addCounts(countByState));
  }

  long[] getHistogram(boolean onlyNeedingRepair) {
    return computeHistogram(countByState, onlyNeedingRepair);
  }

  /** Returns the chunk count by health. The last entry includes the chunks above totalPieces. */
  long[] computeHistogram(int[] counts, boolean onlyNeedingRepair) {
    long[] histogram = new long[options.totalPieces() + 1];
    for (int state = 0; state < STATE_COUNT; state++) {
      if (counts[state] != 0 && (onlyNeedingRepair ? needsRepair(state) : state != ABSENT)) {
        histogram[Math.min(getHealth(state), options.totalPieces())] += counts[state];
      }
    }
    return histogram;
  }

  long countSurplusPieces() {
    long pieceCount = 0;
    for (int state = 0; state < STATE_COUNT; state++) {
      if (state != ABSENT) {
        pieceCount +=
            (long) countByState[state] * Math.max(0, getHealth(state) - options.totalPieces());
      }
    }
    return pieceCount;
  }

  /** Returns how many live pieces fewer the chunks would have with newCountByState. */
  long countLostPieces(int[] newCountByState) {
    return IntStream.range(0, STATE_COUNT)
        .mapToLong(
            state -> (long) getHealth(state) * (countByState[state] - newCountByState[state]))
        .sum();
  }

  void writeCheckpoint(CheckpointWriter writer) {
    writer.writeInts(options.dataPieces(), options.totalPieces(), pages.length);
    for (byte[] page : pages) {
      writer.writeBytes(page);
    }
  }

  void readCheckpoint(CheckpointReader reader) {
    int[] header = reader.readInts();
    if (header[0] != options.dataPieces() || header[1] != options.totalPieces()) {
      throw new IllegalArgumentException(
          "the checkpoint has dataPieces %d and totalPieces %d, but the options have %d and %d"
              .formatted(header[0], header[1], options.dataPieces(), options.totalPieces()));
    }
    pages = new byte[header[2]][];
    var counter = new StateCounter();
    for (int i = 0; i < pages.length; i++) {
      byte[] page = reader.readBytes();
      for (int offset = 0; offset < page.length; offset++) {
        page[offset] = (byte) (page[offset] & ~EXCLUDED);
      }
      pages[i] = page;
      counter.countPage(page);
    }
    replaceCounts(List.of(counter));
  }

  private void ensurePageCount(int pageCount) {
    int oldCount = pages.length;
    if (pageCount > oldCount) {
      pages = Arrays.copyOf(pages, pageCount);
      for (int i = oldCount; i < pageCount; i++) {
        pages[i] = new byte[PAGE_SIZE];
        Arrays.fill(pages[i], (byte) ABSENT);
        countByState[ABSENT] += PAGE_SIZE;
      }
    }
  }
}
