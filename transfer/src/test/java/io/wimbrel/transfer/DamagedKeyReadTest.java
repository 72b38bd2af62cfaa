package io.wimbrel.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DamagedKeyReadTest {
  @AutoClose private final TransferFixture fixture = new TransferFixture(30);

  @Test
  void failsWithAnErrorThatNamesTheChunkAndBlamesNoHost() {
    fixture.transfers.setFeatureLevel(FeatureLevels.LEVEL_4);
    ChunkRecord damaged =
        fixture.writeChunk(new byte[1 << 20]).toBuilder()
            .setWrappedKey(ByteString.copyFrom(new byte[40]))
            .build();

    assertThatThrownBy(() -> fixture.readChunk(damaged))
        .cause()
        .isInstanceOf(TransferException.class)
        .hasMessageContaining("wrapped_key of chunk %016x is damaged", damaged.getChunkId());
    assertThat(fixture.pieceReports).isEmpty();
  }
}
