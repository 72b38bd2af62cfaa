package io.wimbrel.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MasterKeyTest {
  private static final byte[] CHUNK_KEY = "k".repeat(32).getBytes(UTF_8);

  private final MasterKey key = new MasterKey(1, new byte[32]);
  private final MasterKey otherKey = new MasterKey(2, "o".repeat(32).getBytes(UTF_8));

  @Test
  void unwrapsOnlyItsOwnKeysAndRemainsUsableAfterAFailure() {
    byte[] wrappedKey = key.wrapKey(CHUNK_KEY);
    assertThat(wrappedKey).hasSize(40).isNotEqualTo(otherKey.wrapKey(CHUNK_KEY));
    for (byte[] invalid : List.of(otherKey.wrapKey(CHUNK_KEY), new byte[39], new byte[0])) {
      assertThatThrownBy(() -> key.unwrapKey(1, invalid))
          .hasMessageContaining("not wrapped by this master key");
      assertThat(key.unwrapKey(1, wrappedKey)).isEqualTo(CHUNK_KEY);
    }
  }

  @Test
  void unwrapsConcurrently() {
    assertThat(
            IntStream.range(0, 20_000)
                .parallel()
                .allMatch(index -> {
                  byte[] chunkKey = ByteBuffer.allocate(32).putInt(index).array();
                  return Arrays.equals(chunkKey, key.unwrapKey(index, key.wrapKey(chunkKey)));
                }))
        .isTrue();
  }

  @Test
  void hostSecretDependsOnEveryInput() {
    assertThat(
            Stream.of(
                    key.deriveHostSecret(new byte[16], new byte[32]),
                    otherKey.deriveHostSecret(new byte[16], new byte[32]),
                    key.deriveHostSecret(Arrays.copyOf(CHUNK_KEY, 16), new byte[32]),
                    key.deriveHostSecret(new byte[16], CHUNK_KEY),
                    key.deriveChunkKey(new byte[48]))
                .map(HexFormat.of()::formatHex))
        .doesNotHaveDuplicates();
  }
}
