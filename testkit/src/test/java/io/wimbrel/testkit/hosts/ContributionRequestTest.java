package io.wimbrel.testkit.hosts;

import static io.wimbrel.testkit.hosts.HostFixture.assertFails;
import static io.wimbrel.testkit.hosts.HostFixture.createPiece;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ContributionEncoder;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.transfer.host.HostException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContributionRequestTest {
  private static final int PIECE_INDEX = 2;
  private static final long TARGET_MASK = 1L | 1L << 31 | 1L << 32;

  @AutoClose private HostFixture fixture;
  private HostRecord host;

  @BeforeEach
  void startHost(@TempDir Path directory) {
    fixture = new HostFixture(directory);
    host = fixture.addHost(HostSpec.newBuilder());
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 655_360, 7_864_320})
  void servesContributionsThatVerifyUnlessTheHostIsCorrupt(int chunkLength) {
    var factory = new ChunkCodecFactory(ProductMatrixCode.SCHEME);
    ChunkCodec codec =
        factory.createProductMatrixCodec(1, new byte[ChunkCodecFactory.KEY_BYTES], chunkLength);
    byte[] piece = codec.encodePieces(createPiece(1, chunkLength), 1L << PIECE_INDEX)[PIECE_INDEX];
    fixture.writePiece(host, 1, 1, piece).join();

    byte[] response = readContributions(piece.length).join();
    fixture.injectFault(host, HostFault.Action.CORRUPT, HostFault.newBuilder());
    byte[] forged = readContributions(piece.length).join();

    assertThat(fixture.client.computesContributions(host)).isTrue();
    assertThat(codec.verifyContributions(PIECE_INDEX, TARGET_MASK, response)).isTrue();
    assertThat(forged).hasSameSizeAs(response);
    assertThat(codec.verifyContributions(PIECE_INDEX, TARGET_MASK, forged)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1465, 200_003})
  void answersWithAtMostTheRequestedLengthForAPieceOfAnyFormat(int pieceBytes) {
    byte[] piece = createPiece(1, pieceBytes);
    fixture.writePiece(host, 1, 1, piece).join();
    byte[] expected = ContributionEncoder.computeResponse(piece, TARGET_MASK);

    assertThat(readContributions(20_000).join())
        .isEqualTo(Arrays.copyOf(expected, Math.min(20_000, expected.length)));
  }

  @Test
  void reportsAMissingPiece() {
    assertFails(readContributions(20_000), HostException.Code.NOT_FOUND);
  }

  private CompletableFuture<byte[]> readContributions(int length) {
    return fixture.client.readContributions(
        host, new PieceKey(1, 1, PIECE_INDEX), TARGET_MASK, length, Priority.MAINTENANCE);
  }
}
