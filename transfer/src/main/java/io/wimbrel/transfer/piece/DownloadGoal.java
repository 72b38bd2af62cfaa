package io.wimbrel.transfer.piece;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.FrameRun;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.codec.SourceCosts;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link PieceDownload} is for, which determines its plans and what they should minimize.
 */
public sealed interface DownloadGoal {
  /**
   * Returns the cheapest plan from the pieces of availableMask, or null.
   *
   * @param badMask the pieces that have proved missing or corrupt
   */
  @Nullable DownloadPlan createPlan(
      ChunkCodec codec, long availableMask, long badMask, SourceCosts costs);

  /** Returns whether a plan from {@link #createPlan} is still sufficient. */
  boolean isMetBy(DownloadPlan plan, long badMask);

  /** Returns the pieces that contain the result, or 0 if it must be computed. */
  long getDirectMask(StoredChunk chunk);

  /** The plaintext from start to before end, as early as possible. */
  record Read(int start, int end) implements DownloadGoal {
    @Override
    public @Nullable DownloadPlan createPlan(
        ChunkCodec codec, long availableMask, long badMask, SourceCosts costs) {
      return codec.getCode().planRead(codec.getLayout(), start, end, availableMask, costs);
    }

    @Override
    public boolean isMetBy(DownloadPlan plan, long badMask) {
      return true;
    }

    @Override
    public long getDirectMask(StoredChunk chunk) {
      return FrameRun.getPieceMask(chunk.codec().getLayout().locatePlaintext(start, end));
    }
  }

  /**
   * New pieces, with the least delay to other repairs.
   *
   * @param targets returns the current targets, given the pieces that have proved bad
   */
  record Repair(LongFunction<RepairGoal> targets) implements DownloadGoal {
    @Override
    public @Nullable DownloadPlan createPlan(
        ChunkCodec codec, long availableMask, long badMask, SourceCosts costs) {
      return codec
          .getCode()
          .planRepair(codec.getLayout(), targets.apply(badMask), availableMask, costs);
    }

    @Override
    public boolean isMetBy(DownloadPlan plan, long badMask) {
      return targets.apply(badMask).isMetBy(plan);
    }

    @Override
    public long getDirectMask(StoredChunk chunk) {
      long targetMask = targets.apply(0).targetMask();
      return (targetMask & ~chunk.liveMask()) == 0 ? targetMask : 0;
    }
  }
}
