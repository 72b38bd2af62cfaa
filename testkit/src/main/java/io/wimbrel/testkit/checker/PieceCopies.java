package io.wimbrel.testkit.checker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The copies of one chunk's pieces that hosts acknowledged, whether or not they were committed. */
final class PieceCopies {
  static final int TRASHED = 1;
  static final int DROPPED = 2;
  static final int CORRUPTED = 4;

  /** The copy was deleted from the trash. Only space accounting uses this flag. */
  static final int EXPIRED = 16;

  /** The result of {@link #getFlags} for a copy that was never acknowledged; every flag is set. */
  private static final int ABSENT = -1;

  /** The copy is missing from a disk image taken at the end of loading. */
  private static final int STORED_AFTER_LOADING = 8;

  private static final int DEFECTS = TRASHED | DROPPED | CORRUPTED;
  private static final int FLAG_BITS = 5;
  private static final int PIECE_BITS = 6;

  /**
   * Host id, piece index and flags in one int, because a history has tens of millions of copies.
   */
  private final IntArrayList copies;

  /** The last run of copies that were first written with one epoch. */
  private @Nullable EpochRun lastRun;

  private record EpochRun(int firstIndex, long epoch, @Nullable EpochRun previous) {}

  PieceCopies(int expectedCount) {
    copies = new IntArrayList(expectedCount);
  }

  void addCopy(int hostId, int piece, long epoch, boolean afterLoading) {
    if (!updateFlags(hostId, piece, 0, DEFECTS | EXPIRED)) {
      if (lastRun == null || lastRun.epoch() != epoch) {
        lastRun = new EpochRun(copies.size(), epoch, lastRun);
      }
      copies.add(
          (encodeKey(hostId, piece) << FLAG_BITS) | (afterLoading ? STORED_AFTER_LOADING : 0));
    }
  }

  /** Returns false if the copy does not exist. */
  boolean updateFlags(int hostId, int piece, int setFlags, int clearedFlags) {
    int index = findCopy(hostId, piece);
    if (index >= 0) {
      copies.set(index, (copies.getInt(index) & ~clearedFlags) | setFlags);
    }
    return index >= 0;
  }

  boolean hasCopy(int hostId, int piece) {
    return findCopy(hostId, piece) >= 0;
  }

  boolean usesSpace(int hostId, int piece) {
    return (getFlags(hostId, piece) & (DROPPED | EXPIRED)) == 0;
  }

  /** Returns whether the host acknowledged the copy and the cluster has not deleted it. */
  boolean isConfirmed(int hostId, int piece) {
    return (getFlags(hostId, piece) & TRASHED) == 0;
  }

  /** Returns whether the copy exists and was first written with an epoch below fenceEpoch. */
  boolean isFenced(int hostId, int piece, long fenceEpoch) {
    int index = findCopy(hostId, piece);
    EpochRun run = lastRun;
    while (run != null && run.firstIndex() > index) {
      run = run.previous();
    }
    return run != null && run.epoch() < fenceEpoch;
  }

  /** Returns whether a read of the copy returns the bytes that were written. */
  boolean isValid(int hostId, int piece) {
    return (getFlags(hostId, piece) & DEFECTS) == 0;
  }

  /** Ends the corruption of the selected hosts, and returns whether they hold a copy. */
  boolean endCorruption(IntPredicate hostFilter) {
    return updateCopies(hostFilter, copy -> copy & ~CORRUPTED);
  }

  /** Reverts the selected hosts to the end of loading, and returns whether they hold a copy. */
  boolean revertDisks(IntPredicate hostFilter) {
    return updateCopies(
        hostFilter,
        copy ->
            (copy & STORED_AFTER_LOADING) == 0
                ? copy & ~(DROPPED | TRASHED | EXPIRED)
                : copy | DROPPED);
  }

  private boolean updateCopies(IntPredicate hostFilter, IntUnaryOperator update) {
    boolean found = false;
    for (int index = 0; index < copies.size(); index++) {
      if (hostFilter.test(copies.getInt(index) >>> (FLAG_BITS + PIECE_BITS))) {
        copies.set(index, update.applyAsInt(copies.getInt(index)));
        found = true;
      }
    }
    return found;
  }

  private int getFlags(int hostId, int piece) {
    int index = findCopy(hostId, piece);
    return index < 0 ? ABSENT : copies.getInt(index);
  }

  private int findCopy(int hostId, int piece) {
    int key = encodeKey(hostId, piece);
    for (int index = 0; index < copies.size(); index++) {
      if (copies.getInt(index) >>> FLAG_BITS == key) {
        return index;
      }
    }
    return -1;
  }

  private static int encodeKey(int hostId, int piece) {
    return (hostId << PIECE_BITS) | piece;
  }
}
