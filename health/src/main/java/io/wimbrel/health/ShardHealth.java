package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The health state of one shard replica.
 *
 * <p>The caller allocates directory, file and chunk indexes (three separate spaces, each dense from
 * 0) and may reuse an index after removing it. Every method synchronizes on this object; hold the
 * monitor to make several calls atomic. A storage error or checksum mismatch throws {@link
 * java.io.UncheckedIOException}, after which the instance must be closed and rebuilt.
 *
 * <p>A chunk <em>needs repair</em> when it is not unavailable, and is at or below the repair
 * threshold, has a piece on a draining host, is misplaced, or has requested moves. It is
 * <em>schedulable</em> when it needs repair and is not marked. Marks and forced unavailability are
 * local to this instance and not checkpointed.
 *
 * <p>A chunk is <em>misplaced</em> when, at some level of failure domain, its required cap exceeds
 * the attainable one. The caller computes both, and numbers the levels as in the options.
 *
 * <p>Health can exceed totalPieces. Histograms and scheduling count such a chunk at totalPieces.
 */
public final class ShardHealth implements RepairSchedule, AutoCloseable {
  /** The minimum over no chunks; greater than every health. */
  public static final int NO_HEALTH = 63;

  /** The directory index of the shard's root, the parent of subscribers' root directories. */
  public static final int ROOT = -1;

  private final HealthOptions options;
  private final HostPieceIndex index;
  private final HostStates hosts = new HostStates();
  private final ChunkStates chunks;
  private final HealthTree tree;
  private final DirectoryHeap heap;
  private final ChunkExclusions exclusions;
  private final UnavailableChunks unavailable;
  private final WorstFirstSearch search;
  private final RequiredCaps requiredCaps;
  private final MisplacedChunks misplaced;
  private final StaleChunks staleChunks;
  private final MoveRequests moveRequests;
  private final PieceTurnover turnover;
  private long checkpointLogIndex;

  private ShardHealth(Path workingDirectory, HealthOptions options) {
    this.options = options;
    index = new HostPieceIndex(workingDirectory, options.deltaCapacity());
    chunks = new ChunkStates(options);
    turnover = new PieceTurnover(chunks, options.totalPieces());
    var nodes = new NodeTable();
    heap = new DirectoryHeap(nodes, options.heapCapacity());
    tree = new HealthTree(nodes, chunks, heap::updateEntry);
    exclusions = new ChunkExclusions(chunks, tree);
    unavailable = new UnavailableChunks(chunks, exclusions, options.dataPieces());
    search = new WorstFirstSearch(nodes, chunks);
    requiredCaps = new RequiredCaps(options);
    misplaced = new MisplacedChunks(options, chunks, requiredCaps);
    staleChunks = new StaleChunks(index, chunks);
    moveRequests = new MoveRequests(chunks, exclusions);
  }

  /**
   * Creates an empty state, and deletes any index runs in workingDirectory. Nothing is written
   * until the delta is full.
   */
  public static ShardHealth createEmpty(Path workingDirectory, HealthOptions options) {
    return new ShardHealth(workingDirectory, options);
  }

  /**
   * Loads a checkpoint. Its runs are hard-linked into workingDirectory, replacing those there, so
   * checkpointDirectory may be deleted afterwards.
   */
  public static ShardHealth openCheckpoint(
      Path workingDirectory, HealthOptions options, Path checkpointDirectory) {
    var health = new ShardHealth(workingDirectory, options);
    try (var reader = new CheckpointReader(checkpointDirectory)) {
      health.checkpointLogIndex = reader.readLong();
      health.index.readCheckpoint(reader, checkpointDirectory);
      health.hosts.readCheckpoint(reader);
      health.chunks.readCheckpoint(reader);
      health.tree.readCheckpoint(reader);
      if (reader.hasProviders()) {
        health.misplaced.readCheckpoint(reader);
        health.staleChunks.readCheckpoint(reader);
        health.restoreMovingFlags();
        health.enforceCaps();
      }
      JitWarmup.startIfLarge(health.chunks.getCapacity());
      return health;
    } catch (RuntimeException e) {
      health.close();
      throw e;
    }
  }

  /** Writes synced, immutable files named health-* into checkpointDirectory, which has none. */
  public synchronized void writeCheckpoint(Path checkpointDirectory, long logIndex) {
    try (var writer = new CheckpointWriter(checkpointDirectory, misplaced.countKnownLevels())) {
      writer.writeLong(logIndex);
      index.writeCheckpoint(writer, checkpointDirectory);
      hosts.writeCheckpoint(writer);
      chunks.writeCheckpoint(writer);
      tree.writeCheckpoint(writer);
      if (misplaced.countKnownLevels() > 0) {
        misplaced.writeCheckpoint(writer);
        staleChunks.writeCheckpoint(writer);
      }
      writer.commitCheckpoint();
    }
    checkpointLogIndex = logIndex;
  }

  /** Returns the log index of the checkpoint last opened or written, or 0. */
  public synchronized long getCheckpointLogIndex() {
    return checkpointLogIndex;
  }

  /** Runs loader, which adds many chunks, with a larger delta and one compaction at the end. */
  public synchronized void loadInBulk(Runnable loader) {
    index.loadInBulk(loader);
  }

  /** Adds a directory under parentIndex, which is an existing directory or {@link #ROOT}. */
  public synchronized void addDirectory(int directoryIndex, int parentIndex) {
    heap.resetToRoot();
    tree.addDirectory(directoryIndex, parentIndex);
  }

  /** Removes a directory that has no files and no subdirectories. */
  public synchronized void removeDirectory(int directoryIndex) {
    heap.resetToRoot();
    tree.removeDirectory(directoryIndex);
  }

  public synchronized void addFile(int fileIndex, int directoryIndex) {
    tree.addFile(fileIndex, directoryIndex);
  }

  /** Removes a file that has no chunks. */
  public synchronized void removeFile(int fileIndex) {
    tree.removeFile(fileIndex);
  }

  /**
   * Adds a chunk and returns its health. Consecutive indexes added to a file in ascending order are
   * stored as one extent.
   */
  public synchronized int addChunk(int chunkIndex, int fileIndex, ChunkPieces pieces) {
    int state = computeState(pieces);
    tree.addChunk(chunkIndex, fileIndex, state);
    JitWarmup.startIfLarge(chunks.getCapacity());
    for (int i = 0; i < pieces.hostIds().length; i++) {
      appendIndexEntry(pieces.getListKey(i), chunkIndex, false);
    }
    return ChunkStates.getHealth(state);
  }

  /** Removes a chunk, with its mark; pieces is its last record. */
  public synchronized void removeChunk(int chunkIndex, ChunkPieces pieces) {
    checkCurrentPieces(chunkIndex, pieces);
    tree.removeChunk(chunkIndex);
    exclusions.removeChunk(chunkIndex);
    moveRequests.withdrawRequest(chunkIndex);
    requiredCaps.setCaps(chunkIndex);
    misplaced.setPostponed(chunkIndex, false);
    unavailable.setReadable(chunkIndex, false);
    for (int i = 0; i < pieces.hostIds().length; i++) {
      appendIndexEntry(pieces.getListKey(i), chunkIndex, true);
    }
  }

  /** Applies added, replaced, removed and marked pieces, and returns the new health. */
  public synchronized int updateChunk(int chunkIndex, ChunkPieces before, ChunkPieces after) {
    checkCurrentPieces(chunkIndex, before);
    moveRequests.withdrawRequest(chunkIndex);
    int state = computeState(after) | misplaced.getFlag(chunkIndex);
    // Tombstones come first, because a host may move to another piece index of the same chunk.
    for (int i = 0; i < before.hostIds().length; i++) {
      if (before.getListKey(i) != after.getListKey(i)) {
        appendIndexEntry(before.getListKey(i), chunkIndex, true);
      }
    }
    for (int i = 0; i < after.hostIds().length; i++) {
      if (before.getListKey(i) != after.getListKey(i)) {
        appendIndexEntry(after.getListKey(i), chunkIndex, false);
      }
    }
    turnover.countRecordChange(chunkIndex, state);
    tree.setChunkState(chunkIndex, state | (chunks.getState(chunkIndex) & ChunkStates.EXCLUDED));
    return ChunkStates.getHealth(state);
  }

  /** Moves chunkCount consecutive chunks to another file. Their marks stay. */
  public synchronized void moveChunks(int firstChunkIndex, int chunkCount, int fileIndex) {
    for (int i = 0; i < chunkCount; i++) {
      tree.moveChunk(firstChunkIndex + i, fileIndex);
    }
  }

  /**
   * Applies a batch of host events. The last state of each host counts; an unchanged state costs
   * nothing.
   */
  public synchronized void updateHosts(Collection<HostState> states) {
    turnover.countHostEvents(() -> applyHostStates(states, false));
  }

  private void applyHostStates(Collection<HostState> states, boolean flagsCleared) {
    var batch = new HostEventBatch(hosts, states, flagsCleared);
    if (batch.applyBatch(index, chunks, tree)) {
      heap.resetToRoot();
    }
    if (batch.clearsMovingFlags()) {
      restoreMovingFlags();
    }
  }

  /** Sets, by level, the lowest caps that an existing chunk meets; pieces is its current record. */
  public synchronized void setRequiredCaps(int chunkIndex, ChunkPieces pieces, int... caps) {

    chunks.checkPresent(chunkIndex);
    int oldFlag = misplaced.getFlag(chunkIndex);
    requiredCaps.setCaps(chunkIndex, caps);
    misplaced.setPostponed(chunkIndex, false);
    if (misplaced.getFlag(chunkIndex) != oldFlag) {
      updateChunk(chunkIndex, pieces, pieces);
    }
  }

  /** Sets, by level, the lowest caps that the hosts let every chunk meet; 0 without domains. */
  public synchronized void setAttainableCaps(int... caps) {
    misplaced.setAttainableCaps(caps);
    enforceCaps();
  }

  @Override
  public synchronized boolean postponeMove(int chunkIndex) {
    boolean requested = moveRequests.withdrawRequest(chunkIndex);
    if (!misplaced.needsMove(chunkIndex)) {
      return requested;
    }
    misplaced.setPostponed(chunkIndex, true);
    tree.setChunkState(chunkIndex, chunks.getState(chunkIndex) & ~ChunkStates.MOVING);
    return true;
  }

  @Override
  public synchronized void postponeAllMoves() {
    misplaced.postponeAll();
    enforceCaps();
  }

  @Override
  public synchronized void resumeMoves() {
    if (misplaced.resumeAll()) {
      restoreMovingFlags();
    }
    enforceCaps();
  }

  @Override
  public synchronized boolean requestMoves(int chunkIndex, long pieceMask) {
    chunks.checkPresent(chunkIndex);
    moveRequests.setRequest(chunkIndex, misplaced.areAllPostponed() ? 0 : pieceMask);
    return !misplaced.areAllPostponed();
  }

  @Override
  public synchronized long getRequestedMoves(int chunkIndex) {
    return moveRequests.getPieceMask(chunkIndex);
  }

  private void restoreMovingFlags() {
    if (misplaced.restoreFlags()) {
      recomputeTree();
    }
  }

  private void enforceCaps() {
    MisplacedChunks.FlagChanges changes = misplaced.enforceCaps(!staleChunks.isEmpty());
    if (changes.set() || changes.cleared()) {
      recomputeTree();
    }
    if (changes.cleared()) {
      applyHostStates(List.of(), true);
    }
  }

  /**
   * Makes the required caps of the hosts' chunks stale, because the hosts' domains changed. No
   * chunk needs a move until all are polled.
   */
  public synchronized void invalidateRequiredCaps(Collection<Integer> hostIds) {
    if (!hostIds.isEmpty()) {
      staleChunks.addHosts(hostIds);
      enforceCaps();
    }
  }

  /** Returns up to maxCount stale chunks. Set their required caps before the next checkpoint. */
  public synchronized int[] pollStaleChunks(int maxCount) {
    if (staleChunks.isEmpty()) {
      return new int[0];
    }
    int[] chunkIndexes = staleChunks.pollChunks(maxCount);
    enforceCaps();
    return chunkIndexes;
  }

  /** Returns the lowest of the level's caps that the chunk meets. */
  public synchronized int getRequiredCap(int chunkIndex, int level) {
    return requiredCaps.getCap(chunkIndex, level);
  }

  @Override
  public synchronized boolean isMisplaced(int chunkIndex) {
    return misplaced.isMisplaced(chunkIndex);
  }

  @Override
  public synchronized long countMisplacedChunks() {
    return misplaced.countMisplacedChunks();
  }

  @Override
  public synchronized boolean hasStaleCaps() {
    return !staleChunks.isEmpty();
  }

  @Override
  public synchronized DomainSpread getSpread(int level) {
    return misplaced.getSpread(level);
  }

  @Override
  public synchronized int[] listDependentChunks(
      int level, int margin, int fromChunkIndex, int maxCount) {
    return misplaced.listDependentChunks(level, margin, fromChunkIndex, maxCount);
  }

  private void recomputeTree() {
    heap.resetToRoot();
    tree.recomputeMinima();
  }

  public synchronized void setRepairThreshold(int repairThreshold) {
    if (chunks.setRepairThreshold(repairThreshold)) {
      recomputeTree();
    }
  }

  @Override
  public synchronized List<ChunkHealth> popWorstChunks(int maxCount, int maxHealth) {
    var popped = new ArrayList<>(unavailable.listSchedulableChunks(maxCount, maxHealth));
    popped.forEach(chunk -> exclusions.setMarked(chunk.chunkIndex(), true));
    heap.popEntries(
        maxCount - popped.size(),
        maxHealth,
        node -> {
          int chunkIndex = tree.findWorstSchedulableChunk(node);
          popped.add(new ChunkHealth(chunkIndex, getRepairHealth(chunkIndex)));
          exclusions.setMarked(chunkIndex, true);
        });
    popped.addAll(moveRequests.popChunks(maxCount - popped.size(), maxHealth));
    return popped;
  }

  @Override
  public synchronized void setMarked(int chunkIndex, boolean marked) {
    exclusions.setMarked(chunkIndex, marked);
  }

  public synchronized boolean isMarked(int chunkIndex) {
    return exclusions.isMarked(chunkIndex);
  }

  @Override
  public synchronized void clearMarks() {
    exclusions.clearMarks();
    moveRequests.withdrawAll();
    unavailable.clearReadable();
  }

  @Override
  public synchronized void setReadable(int chunkIndex, boolean readable) {
    unavailable.setReadable(chunkIndex, readable);
  }

  @Override
  public synchronized List<ChunkHealth> listReadableChunks() {
    return unavailable.listReadableChunks();
  }

  @Override
  public synchronized int[] listUnavailableIndexes() {
    return unavailable.listChunkIndexes();
  }

  @Override
  public synchronized void setForcedUnavailable(int chunkIndex, boolean unavailable) {
    exclusions.setForcedUnavailable(chunkIndex, unavailable);
  }

  @Override
  public synchronized void retryForcedChunks() {
    exclusions.retryForcedChunks();
  }

  @Override
  public synchronized boolean needsRepair(int chunkIndex) {
    return getRepairHealth(chunkIndex) != NO_HEALTH;
  }

  @Override
  public synchronized int getRepairHealth(int chunkIndex) {
    if (unavailable.isReadable(chunkIndex)
        || (chunks.needsRepair(chunks.getState(chunkIndex))
            && !exclusions.isWithheld(chunkIndex))) {
      return Math.min(chunks.getChunkHealth(chunkIndex), options.totalPieces());
    }
    return moveRequests.needsMove(chunkIndex) ? MOVE_RANK : NO_HEALTH;
  }

  @Override
  public synchronized int getSchedulableMinimum() {
    List<ChunkHealth> readable = unavailable.listSchedulableChunks(1, NO_HEALTH);
    int minimum = readable.isEmpty() ? tree.getSchedulableMinimum() : readable.getFirst().health();
    return minimum == NO_HEALTH ? moveRequests.getSchedulableMinimum() : minimum;
  }

  @Override
  public synchronized int getMinimumIncludingMarked() {
    return Math.min(RepairSchedule.super.getMinimumIncludingMarked(), moveRequests.getMinimum());
  }

  @Override
  public synchronized PieceTurnover.Counts getTurnover() {
    return turnover.getCounts();
  }

  @Override
  public synchronized long[] getHistogram() {
    return chunks.getHistogram(false);
  }

  @Override
  public synchronized long getSurplusPieceCount() {
    return chunks.countSurplusPieces();
  }

  @Override
  public synchronized long[] getRepairHistogram() {
    long[] histogram = chunks.getHistogram(true);
    unavailable.listReadableChunks().forEach(chunk -> histogram[chunk.health()]++);
    for (ChunkHealth chunk : exclusions.listRecoverableForcedChunks()) {
      if (exclusions.isWithheld(chunk.chunkIndex())
          && chunks.needsRepair(chunks.getState(chunk.chunkIndex()))) {
        histogram[Math.min(chunk.health(), options.totalPieces())]--;
      }
    }
    return histogram;
  }

  @Override
  public synchronized long getUnavailableCount() {
    return Arrays.stream(getHistogram(), 0, options.dataPieces()).sum()
        + exclusions.listRecoverableForcedChunks().size();
  }

  /** Counts the live pieces of a record under the current host states. */
  public synchronized int computeHealth(ChunkPieces pieces) {
    return ChunkStates.getHealth(computeState(pieces));
  }

  @Override
  public synchronized int getChunkHealth(int chunkIndex) {
    return chunks.getChunkHealth(chunkIndex);
  }

  /** Returns the index of the file that owns an existing chunk. */
  public synchronized int getFileIndex(int chunkIndex) {
    return tree.getFileIndex(chunkIndex);
  }

  /** Returns the file's true health, or {@link #NO_HEALTH} if it has no chunks. */
  public synchronized int getFileHealth(int fileIndex) {
    return tree.getTrueHealth(tree.getFileNode(fileIndex));
  }

  /** Returns the subtree's true health, or {@link #NO_HEALTH} if it has no chunks. */
  public synchronized int getDirectoryHealth(int directoryIndex) {
    return tree.getTrueHealth(tree.getDirectoryNode(directoryIndex));
  }

  /** Lists a directory's files and subdirectories, least healthy first; empty ones come last. */
  public synchronized List<NodeHealth> listWorstChildren(int directoryIndex, int maxCount) {
    return search.listChildren(tree.getDirectoryNode(directoryIndex), maxCount);
  }

  /** Lists the shard's files with health at most maxHealth, least healthy first. */
  public synchronized List<NodeHealth> listWorstFiles(int maxCount, int maxHealth) {
    return search.listFiles(maxCount, maxHealth);
  }

  /** Lists a file's chunks, least healthy first. */
  public synchronized List<ChunkHealth> listWorstChunks(int fileIndex, int maxCount) {
    return search.streamChunks(tree.getFileNode(fileIndex), NO_HEALTH).limit(maxCount).toList();
  }

  /** Lists the chunks that have dataPieces live pieces but are forced unavailable. */
  public synchronized List<ChunkHealth> listForcedUnavailableChunks() {
    return exclusions.listRecoverableForcedChunks();
  }

  /** Lists unavailable chunks, least healthy first, after omitting the first skipCount. */
  public synchronized List<ChunkHealth> listUnavailableChunks(long skipCount, int maxCount) {
    return Stream.concat(
            search.streamChunks(NodeTable.ROOT_NODE, options.dataPieces() - 1),
            exclusions.listRecoverableForcedChunks().stream())
        .skip(skipCount)
        .limit(maxCount)
        .toList();
  }

  @Override
  public synchronized int[] listHostChunks(int hostId, int fromChunkIndex, int maxCount) {
    return index.listChunks(HostStates.getListKeys(hostId), fromChunkIndex, maxCount);
  }

  @Override
  public synchronized int[] countReadablePieces(int[] hostIds, int[] chunkIndexes) {
    var listKeys = new LongArrayList();
    for (int hostId : hostIds) {
      listKeys.add(PieceKind.REGULAR.getListKey(hostId));
      listKeys.add(PieceKind.VERIFIED.getListKey(hostId));
    }
    return index.countContainingLists(listKeys, chunkIndexes);
  }

  @Override
  public synchronized long countHostPieces(int hostId) {
    return index.countChunks(HostStates.getListKeys(hostId));
  }

  @Override
  public synchronized HostImpact computeImpact(Collection<Integer> hostIds, int maxFiles) {
    return new ImpactCalculator(chunks, tree, maxFiles).computeImpact(index, hosts, hostIds);
  }

  /** Copies all cached health, so that a recount can be compared with it without the lock. */
  public synchronized HealthCopy copyHealth() {
    return HealthCopy.copyState(chunks, requiredCaps, options.capSteps().size(), tree);
  }

  /** Opens a snapshot of the index, to be compared with the chunk table without the lock. */
  public synchronized IndexCheck openIndexCheck() {
    return index.openCheck();
  }

  public synchronized IndexStatistics getIndexStatistics() {
    return index.getStatistics();
  }

  /** Stops compaction and closes the runs. Only checkpoints are durable. */
  @Override
  public synchronized void close() {
    index.close();
  }

  private int computeState(ChunkPieces pieces) {
    HealthOptions.checkRange(
        "hostIds.length", pieces.hostIds().length, options.totalPieces(), NO_HEALTH - 1);
    return hosts.computeState(pieces);
  }

  /** Detects a caller whose chunk table has diverged from this cache, before the index does. */
  private void checkCurrentPieces(int chunkIndex, ChunkPieces pieces) {
    chunks.checkPresent(chunkIndex);
    int recordHealth = computeHealth(pieces);
    if (recordHealth != chunks.getChunkHealth(chunkIndex)) {
      throw new IllegalStateException(
          "chunk %d has cached health %d, but its record has health %d"
              .formatted(chunkIndex, chunks.getChunkHealth(chunkIndex), recordHealth));
    }
  }

  private void appendIndexEntry(long listKey, int chunkIndex, boolean tombstone) {
    if (listKey != 0) {
      index.appendEntry(listKey, chunkIndex, tombstone);
    }
  }
}
