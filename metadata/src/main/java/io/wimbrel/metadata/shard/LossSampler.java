package io.wimbrel.metadata.shard;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.health.ChunkHealth;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.protocol.v1.ChunkDeficit;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.FileDeficit;
import io.wimbrel.protocol.v1.FileTotals;
import io.wimbrel.protocol.v1.UnavailableFile;
import it.unimi.dsi.fastutil.HashCommon;

/** Draws a uniform sample of a shard's unavailable files, with the hosts that each needs. */
final class LossSampler {
  private static final int MAX_SAMPLED_CHUNKS_PER_FILE = 1024;

  /** Otherwise the sample of a few very large files could be empty. */
  private static final int MIN_SAMPLED_FILES = 8;

  private final ShardStateMachine stateMachine;
  private final ShardRows rows;
  private final int dataPieces;
  private final int sampleChunkCount;
  private double sampleRate;
  private long sampleRateLogIndex = -1;

  /** The host table as it would be with every host online. */
  private HostStatusTable returnedHosts = HostStatusTable.EMPTY;

  LossSampler(ShardStateMachine stateMachine, ShardRows rows, int sampleChunkCount) {
    this.stateMachine = stateMachine;
    this.rows = rows;
    this.sampleChunkCount = sampleChunkCount;
    dataPieces = stateMachine.getConfig().dataPieces();
  }

  /** Adds the file to the samples of result if it is drawn. Hold the shard's lock. */
  void sampleFile(
      ShardHealth health, int fileIndex, UnavailableFile loss, FileTotals.Builder result) {
    if (sampleRateLogIndex != stateMachine.getAppliedIndex()) {
      sampleRateLogIndex = stateMachine.getAppliedIndex();
      sampleRate = sampleChunkCount / (double) health.getUnavailableCount();
    }
    boolean required = sampleRate > 0 && result.getSamplesCount() < MIN_SAMPLED_FILES;
    if (!required
        && Integer.toUnsignedLong(HashCommon.murmurHash3(fileIndex)) >= sampleRate * 0x1p32) {
      result.setSampled(true);
      return;
    }
    int[] chunkIndexes =
        health.listWorstChunks(fileIndex, MAX_SAMPLED_CHUNKS_PER_FILE).stream()
            .filter(chunk -> chunk.health() < dataPieces)
            .mapToInt(ChunkHealth::chunkIndex)
            .toArray();
    if (chunkIndexes.length == MAX_SAMPLED_CHUNKS_PER_FILE) {
      result.setSampled(true);
    }
    result.addSamples(
        FileDeficit.newBuilder()
            .setUndecodable(loss.getUndecodable())
            .addAllChunks(
                rows.getChunks(chunkIndexes).stream().map(this::computeDeficit).toList()));
  }

  private ChunkDeficit computeDeficit(ChunkRecord record) {
    HostStatusTable hosts = stateMachine.getHostTable();
    if (returnedHosts.getEventSequence() != hosts.getEventSequence()) {
      returnedHosts =
          hosts.withStatuses(
              hosts.getEventSequence(),
              hosts.getStatuses().stream()
                  .map(status -> status.toBuilder().setOnline(true).build())
                  .toList());
    }
    long liveMask = hosts.computeLiveMask(record);
    var deficit =
        ChunkDeficit.newBuilder().setMissingPieceCount(dataPieces - Long.bitCount(liveMask));
    for (int pieceIndex : PieceMasks.toIndexes(returnedHosts.computeLiveMask(record) & ~liveMask)) {
      deficit.addHostIds(record.getHostIds(pieceIndex));
    }
    return deficit.build();
  }
}
