package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ChunkCode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The downloads from which each code can rebuild pieces, independent of the codec. With k data
 * pieces, both codes can take k whole pieces. The product-matrix code also rebuilds n pieces from
 * 2k - 1 - n sources, each of which sends n / (k - 1) of a piece.
 */
record RepairPlans(ChunkCode code, int dataPieces, long chunkBytes) {
  /**
   * Returns the plans that rebuild pieceCount or more pieces, the one with the fewest bytes first.
   */
  List<DownloadBound.Plan> listPlans(int pieceCount, int maxSourceCount) {
    double pieceBytes = (double) chunkBytes / dataPieces;
    if (code != ChunkCode.CHUNK_CODE_PRODUCT_MATRIX) {
      return List.of(new DownloadBound.Plan(dataPieces, pieceBytes));
    }
    return IntStream.range(Math.min(pieceCount, dataPieces - 1), dataPieces)
        .mapToObj(count ->
            new DownloadBound.Plan(
                2 * dataPieces - 1 - count, pieceBytes * count / (dataPieces - 1)))
        .filter(plan -> plan.sourceCount() <= maxSourceCount)
        .toList();
  }

  long computeLeastBytes(int pieceCount) {
    DownloadBound.Plan plan = listPlans(pieceCount, Integer.MAX_VALUE).getFirst();
    return Math.round(plan.sourceCount() * plan.bytesPerSource());
  }
}
