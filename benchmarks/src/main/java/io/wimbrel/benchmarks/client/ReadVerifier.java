package io.wimbrel.benchmarks.client;

import java.util.ArrayList;
import java.util.List;

/** Checks that a streamed range equals that range of one permitted version. */
final class ReadVerifier {
  private final ContentPool pool;
  private final List<Integer> candidateStarts;
  private final long endOffset;
  private long offset;

  ReadVerifier(ContentPool pool, KeyVersions versions, long offset, long length) {
    this.pool = pool;
    this.offset = offset;
    candidateStarts = new ArrayList<>(versions.listContentStarts());
    endOffset = offset + length;
  }

  void addBlock(byte[] block) {
    candidateStarts.removeIf(start -> !pool.matchesContent(start + offset, block));
    offset += block.length;
  }

  boolean isVerified() {
    return offset == endOffset && !candidateStarts.isEmpty();
  }
}
