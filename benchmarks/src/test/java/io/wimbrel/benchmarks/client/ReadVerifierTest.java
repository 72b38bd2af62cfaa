package io.wimbrel.benchmarks.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadVerifierTest {
  private static final long SEED = 1;
  private static final ContentPool POOL = new ContentPool(SEED);

  private final byte[] poolPrefix = new byte[1024];
  private final KeyVersions versions = new KeyVersions();

  @BeforeEach
  void recordOneWriteAndTwoConcurrentOverwrites() {
    new SplittableRandom(SEED).nextBytes(poolPrefix);
    versions.recordWrite(0, 1, 2);
    versions.recordWrite(100, 3, 6);
    versions.recordWrite(200, 4, 5);
  }

  @Test
  void acceptsEitherConcurrentVersion() {
    assertThat(verifyBlocks(100, 110)).isTrue();
    assertThat(verifyBlocks(200, 210)).isTrue();
  }

  @Test
  void rejectsStaleMixedReorderedAndTruncatedContent() {
    assertThat(verifyBlocks(0, 10)).isFalse();
    assertThat(verifyBlocks(100, 210)).isFalse();
    assertThat(verifyBlocks(110, 100)).isFalse();
    assertThat(verifyBlocks(100)).isFalse();
  }

  private boolean verifyBlocks(int... poolPositions) {
    var verifier = new ReadVerifier(POOL, versions, 0, 20);
    for (int position : poolPositions) {
      verifier.addBlock(Arrays.copyOfRange(poolPrefix, position, position + 10));
    }
    return verifier.isVerified();
  }
}
