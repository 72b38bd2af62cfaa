package io.wimbrel.codec;

import java.util.List;

/**
 * The frames from which a range is read or pieces are rebuilt.
 *
 * @param runs every frame that is needed; runs of one piece may overlap
 * @param sourceMask the pieces from which the targets are computed: none if the runs contain the
 *     result, data_pieces whole ones, or more that each supply the same frames
 * @param targetMask the pieces that a repair builds, or the data pieces that a read computes
 */
public record DownloadPlan(List<FrameRun> runs, long sourceMask, long targetMask) {}
