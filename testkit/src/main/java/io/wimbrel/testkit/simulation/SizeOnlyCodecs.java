package io.wimbrel.testkit.simulation;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.ErasureCode;
import io.wimbrel.codec.FrameRun;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.codec.ReceivedFrames;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;
import io.wimbrel.transfer.piece.ChunkCodecs;
import java.util.Arrays;

/**
 * The codec of simulated chunks, which all have one code and length. It has the real layout and
 * plans, but its pieces have no content, so that full-size chunks need no memory.
 */
final class SizeOnlyCodecs implements ChunkCodecs, ChunkCodec {
  private final MasterKeyRing masterKeys = MasterKeyRing.createInsecureRing();
  private final ErasureCode code;
  private final PieceLayout layout;
  private final byte[][] pieces;

  SizeOnlyCodecs(ErasureCode code, int chunkLength) {
    this.code = code;
    layout = code.createLayout(chunkLength);
    pieces = new byte[code.getMaxPieces()][];
    Arrays.fill(pieces, new byte[layout.getSealedBytes()]);
  }

  @Override
  public MasterKeyRing getMasterKeys() {
    return masterKeys;
  }

  @Override
  public ChunkCodec createCodec(ChunkRecordOrBuilder record, byte[] chunkKey) {
    return this;
  }

  @Override
  public void releasePieces(byte[][] sharedPieces) {}

  @Override
  public ErasureCode getCode() {
    return code;
  }

  @Override
  public PieceLayout getLayout() {
    return layout;
  }

  @Override
  public byte[][] encodePieces(byte[] plaintext, long pieceMask) {
    return pieces;
  }

  @Override
  public byte[] openFrames(FrameRun run, byte[] sealedBytes) {
    return sealedBytes;
  }

  @Override
  public boolean verifyContributions(int pieceIndex, long targetMask, byte[] response) {
    return true;
  }

  @Override
  public void decodeRange(
      ReceivedFrames frames, DownloadPlan plan, int start, int end, byte[] output) {}

  @Override
  public byte[][] rebuildPieces(ReceivedFrames frames, DownloadPlan plan) {
    return pieces;
  }
}
