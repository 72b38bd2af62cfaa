package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.protocol.v1.AbsentKeyDeleted;
import io.wimbrel.protocol.v1.ChunkRecoded;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.ChunksRemoved;
import io.wimbrel.protocol.v1.EpochsChanged;
import io.wimbrel.protocol.v1.FileDeleted;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.FileSaved;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.HostStatusesApplied;
import io.wimbrel.protocol.v1.PiecesMarked;
import io.wimbrel.protocol.v1.PiecesReplaced;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.WriteSuperseded;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Builds the trace of applied commands. */
final class ShardChanges {
  /** A chunk's record after the pieces of pieceMask were replaced. */
  record Replacement(int chunkIndex, ChunkRecord record, long pieceMask) {}

  private ShardChanges() {}

  static ShardChange.Builder describeAddedChunks(
      ChunkTable.Owner owner, List<Extent> extents, List<ChunkRecord> records) {
    var added =
        ChunksAdded.newBuilder()
            .setSubscriberId(owner.subscriberId())
            .setKey(owner.key())
            .setUploadId(owner.uploadId());
    for (Extent extent : extents) {
      Arrays.stream(Extents.listChunkIndexes(extent)).forEach(added::addChunkIndexes);
    }
    for (ChunkRecord record : records) {
      added.addChunkIds(record.getChunkId()).addAllHostIds(record.getHostIdsList());
    }
    if (records.stream().anyMatch(record -> record.getCodeValue() != 0)) {
      records.forEach(record -> added.addCodes(record.getCode()));
    }
    return ShardChange.newBuilder().setChunksAdded(added);
  }

  static ShardChange.Builder describeRemovedChunks(int[] chunkIndexes, long[] chunkIds) {
    var removed = ChunksRemoved.newBuilder();
    Arrays.stream(chunkIndexes).forEach(removed::addChunkIndexes);
    Arrays.stream(chunkIds).forEach(removed::addChunkIds);
    return ShardChange.newBuilder().setChunksRemoved(removed);
  }

  static List<Supplier<ShardChange.Builder>> describeRecoding(
      int chunkIndex, ChunkRecord before, ChunkRecord after) {
    return List.of(
        () -> describeRemovedChunks(new int[] {chunkIndex}, new long[] {before.getChunkId()}),
        () ->
            describeAddedChunks(
                new ChunkTable.Owner(0, "", "", 0),
                List.of(
                    Extent.newBuilder().setFirstChunkIndex(chunkIndex).setChunkCount(1).build()),
                List.of(after)),
        () ->
            ShardChange.newBuilder()
                .setChunkRecoded(
                    ChunkRecoded.newBuilder()
                        .setOldChunkId(before.getChunkId())
                        .setNewChunkId(after.getChunkId())));
  }

  static ShardChange.Builder describeSavedFile(int subscriberId, FileInfo info, long[] chunkIds) {
    var saved =
        FileSaved.newBuilder()
            .setSubscriberId(subscriberId)
            .setKey(info.getKey())
            .setVersion(info.getVersion())
            .setEtag(info.getEtag())
            .setSize(info.getSize());
    Arrays.stream(chunkIds).forEach(saved::addChunkIds);
    return ShardChange.newBuilder().setFileSaved(saved);
  }

  static ShardChange.Builder describeDeletedFile(int subscriberId, FileInfo info) {
    return ShardChange.newBuilder()
        .setFileDeleted(
            FileDeleted.newBuilder()
                .setSubscriberId(subscriberId)
                .setKey(info.getKey())
                .setVersion(info.getVersion()));
  }

  static ShardChange.Builder describeDeletedAbsentKey(int subscriberId, String key) {
    return ShardChange.newBuilder()
        .setAbsentKeyDeleted(
            AbsentKeyDeleted.newBuilder().setSubscriberId(subscriberId).setKey(key));
  }

  static ShardChange.Builder describeSupersededWrite(int subscriberId, String key, String etag) {
    return ShardChange.newBuilder()
        .setWriteSuperseded(
            WriteSuperseded.newBuilder().setSubscriberId(subscriberId).setKey(key).setEtag(etag));
  }

  static ShardChange.Builder describeReplacements(List<Replacement> replacements) {
    var replaced = PiecesReplaced.newBuilder();
    for (Replacement replacement : replacements) {
      ChunkRecord record = replacement.record();
      replaced
          .addChunkIndexes(replacement.chunkIndex())
          .addChunkIds(record.getChunkId())
          .addPieceMasks(replacement.pieceMask());
      for (long mask = replacement.pieceMask(); mask != 0; mask &= mask - 1) {
        replaced.addHostIds(record.getHostIds(Long.numberOfTrailingZeros(mask)));
      }
    }
    return ShardChange.newBuilder().setPiecesReplaced(replaced);
  }

  static ShardChange.Builder describeMarks(int chunkIndex, ChunkRecord record) {
    return ShardChange.newBuilder()
        .setPiecesMarked(
            PiecesMarked.newBuilder()
                .addChunkIndexes(chunkIndex)
                .addChunkIds(record.getChunkId())
                .addUnreadableMasks(record.getUnreadableMask())
                .addVerifiedMasks(record.getVerifiedMask()));
  }

  static ShardChange.Builder describeHostStatuses(long eventSequence, List<HostStatus> statuses) {
    return ShardChange.newBuilder()
        .setHostStatuses(
            HostStatusesApplied.newBuilder()
                .setHostEventSequence(eventSequence)
                .addAllStatuses(statuses));
  }

  static ShardChange.Builder describeEpochs(CommandResult.Epochs epochs) {
    return ShardChange.newBuilder()
        .setEpochsChanged(
            EpochsChanged.newBuilder()
                .setWriteEpoch(epochs.writeEpoch())
                .setMinimumEpoch(epochs.minimumEpoch()));
  }
}
