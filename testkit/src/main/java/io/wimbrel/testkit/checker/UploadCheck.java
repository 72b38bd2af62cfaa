package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ChunkRecoded;
import io.wimbrel.protocol.v1.FileSaved;
import io.wimbrel.protocol.v1.ScenarioLoadingEnded;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import io.wimbrel.testkit.history.HistoryEvent;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks the part of durable_upload that compares committed files with the hosts' pieces. */
final class UploadCheck implements EventHandler {
  private final ClusterModel model;
  private final FileVersions versions;
  private final Findings findings;
  private final Map<ChunkModel, ObjectKey> keysByChunk = new HashMap<>();
  private final Set<ObjectKey> keysWithRemovedChunks = new HashSet<>();
  private boolean loading = true;

  UploadCheck(ClusterModel model, FileVersions versions, Findings findings) {
    this.model = model;
    this.versions = versions;
    this.findings = findings;
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (change.hasFileSaved()) {
      FileSaved saved = change.getFileSaved();
      var key = new ObjectKey(saved.getSubscriberId(), saved.getKey());
      saved.getChunkIdsList().forEach(id -> checkSavedChunk(key, shard.getChunk(id)));
    }
    if (change.hasChunkRecoded()) {
      ChunkRecoded recoded = change.getChunkRecoded();
      checkRecoding(
          shard.getChunk(recoded.getOldChunkId()), shard.getChunk(recoded.getNewChunkId()));
    }
    if (!loading) {
      change.getChunksAdded().getChunkIdsList().forEach(id -> checkLocations(shard.getChunk(id)));
    }
    for (long chunkId : change.getChunksRemoved().getChunkIdsList()) {
      ObjectKey key = keysByChunk.remove(shard.getChunk(chunkId));
      if (key != null) {
        keysWithRemovedChunks.add(key);
      }
    }
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    switch (event.message()) {
      case ScenarioLoadingEnded _ -> {
        loading = false;
        model.listCommittedChunks().forEach(this::checkLocations);
      }
      case ShardEntryApplied _ -> {
        keysWithRemovedChunks.forEach(this::checkChunksExist);
        keysWithRemovedChunks.clear();
      }
      default -> {}
    }
  }

  /** The loader commits placeholder locations on purpose, and must mark them unreadable. */
  private void checkLocations(ChunkModel chunk) {
    long unconfirmedCount =
        chunk
            .listPieces()
            .filter(piece ->
                !chunk.isConfirmed(piece) && !ChunkModel.hasBit(chunk.unreadableMask, piece))
            .count();
    if (unconfirmedCount > 0) {
      findings.addViolation(
          Rule.DURABLE_UPLOAD,
          "%s records %d pieces that no host confirmed",
          chunk,
          unconfirmedCount);
    }
  }

  private void checkSavedChunk(ObjectKey key, ChunkModel chunk) {
    findings.countChecks(Rule.DURABLE_UPLOAD, 1);
    keysByChunk.put(chunk, key);
    var hostIds = new IntOpenHashSet(chunk.locations.length);
    chunk
        .listPieces()
        .filter(piece -> chunk.committed && (loading || chunk.isConfirmed(piece)))
        .forEach(piece -> hostIds.add(chunk.getHostId(piece)));
    if (hostIds.size() < model.parameters.getMinUploadPieces()) {
      findings.addViolation(
          Rule.DURABLE_UPLOAD,
          "%s was saved with %s confirmed on %d distinct hosts, but min_upload_pieces is %d",
          key,
          chunk,
          hostIds.size(),
          model.parameters.getMinUploadPieces());
    }
  }

  /** Also gives newChunk the file of oldChunk. */
  private void checkRecoding(ChunkModel oldChunk, ChunkModel newChunk) {
    findings.countChecks(Rule.SAFE_REPLACEMENT, 1);
    long hostCount =
        newChunk
            .listPieces()
            .filter(piece -> newChunk.isConfirmed(piece) && newChunk.isRecordedLive(piece))
            .map(newChunk::getHostId)
            .distinct()
            .count();
    if (hostCount < model.parameters.getTotalPieces()) {
      findings.addViolation(
          Rule.SAFE_REPLACEMENT,
          "%s was replaced by %s, which has confirmed live pieces on %d hosts",
          oldChunk,
          newChunk,
          hostCount);
    }
    // The time before the new chunk existed must not excuse a failed read.
    if (newChunk.unreadableUntil != Times.NEVER) {
      newChunk.unreadableUntil = Math.min(newChunk.unreadableUntil, oldChunk.unreadableUntil);
    }
    keysWithRemovedChunks.stream()
        .filter(key -> versions.replaceChunk(key, oldChunk, newChunk))
        .forEach(key -> keysByChunk.put(newChunk, key));
  }

  private void checkChunksExist(ObjectKey key) {
    for (ChunkModel chunk : versions.listVersionsSince(key, Times.NEVER).getLast().chunks()) {
      if (!chunk.committed) {
        findings.addViolation(
            Rule.DURABLE_UPLOAD, "%s was removed, but %s still contains it", chunk, key);
      }
    }
  }
}
