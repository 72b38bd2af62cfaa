package io.wimbrel.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PieceBuffersTest {
  @Test
  void handsOutEachReleasedBufferOnceAndOnlyForItsLength() {
    byte[] shorter = new byte[100_003];
    byte[] longer = new byte[100_019];
    PieceBuffers.releaseBuffer(shorter);
    PieceBuffers.releaseBuffer(longer);
    assertThat(PieceBuffers.acquireBuffer(shorter.length)).isSameAs(shorter);
    assertThat(PieceBuffers.acquireBuffer(longer.length)).isSameAs(longer);
    assertThat(PieceBuffers.acquireBuffer(longer.length))
        .isNotSameAs(longer)
        .hasSize(longer.length);
  }
}
