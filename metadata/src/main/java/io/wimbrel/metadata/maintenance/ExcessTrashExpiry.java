package io.wimbrel.metadata.maintenance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.Multimap;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.cluster.ProviderLoss;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.host.HostException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees space for chunks at risk by lowering the redundancy of deleted chunks that a backup or
 * download needs, during one pass over all hosts. A piece is deleted only if enough checked hosts
 * list lower indexes of its chunk that expire no sooner, because no backup started after they were
 * trashed and before it was. Every pass keeps the lowest indexes, so concurrent passes cannot
 * delete the pieces that justified each other's deletions.
 */
final class ExcessTrashExpiry {
  private static final Logger LOG = LoggerFactory.getLogger(ExcessTrashExpiry.class);

  /** Bounds trashByHost to about 18 MB. Later passes sample other chunks. */
  private static final int MAX_ENTRY_COUNT = 1 << 18;

  /** laterBackupCount backups started after the piece was trashed, and do not retain it. */
  private record ListedPiece(int pieceIndex, String provider, int laterBackupCount) {}

  private final MaintenanceContext context;
  private final Shard shard;
  private final Predicate<HostStatus> hostCheck;
  private final EarlyExpiryAlert alert;
  private final int keptPieceCount;
  private final int maxEntriesPerHost;
  private final long chunkIdOffset = ThreadLocalRandom.current().nextLong();
  private final Map<HostRecord, Map<InventoryEntry, Integer>> trashByHost =
      new ConcurrentHashMap<>();

  /** The least healthy recoverable chunk of the cluster has worstHealth, and is at risk. */
  ExcessTrashExpiry(
      MaintenanceContext context,
      Shard shard,
      Predicate<HostStatus> hostCheck,
      EarlyExpiryAlert alert,
      int worstHealth,
      int hostCount) {
    this.context = context;
    this.shard = shard;
    this.hostCheck = hostCheck;
    this.alert = alert;
    keptPieceCount = computeKeptPieceCount(context.config(), worstHealth);
    maxEntriesPerHost =
        Math.min(EarlyExpiry.REQUEST_ENTRY_COUNT, MAX_ENTRY_COUNT / Math.max(1, hostCount));
  }

  /**
   * A deleted chunk stays healthier than the chunk that gets its space. It is neither audited nor
   * repaired, so it also keeps half the margin of a safe chunk.
   */
  static int computeKeptPieceCount(ClusterConfig config, int worstHealth) {
    return Math.max(
        worstHealth + 1, Math.ceilDiv(config.dataPieces() + config.minUploadPieces(), 2));
  }

  /** Returns the entries of trash in a range of chunk ids that starts alike on all hosts. */
  Set<InventoryEntry> sampleTrash(Collection<InventoryEntry> trash) {
    Comparator<InventoryEntry> order =
        Comparator.<InventoryEntry>comparingLong(entry -> entry.chunkId() + chunkIdOffset)
            .thenComparingInt(InventoryEntry::pieceIndex);
    return Set.copyOf(trash.stream().collect(Comparators.least(maxEntriesPerHost, order)));
  }

  /**
   * Records the host's sample, with the number of backups that started after each entry was
   * trashed. Thread-safe.
   */
  void addTrash(HostRecord host, Map<InventoryEntry, Integer> laterBackupCounts) {
    trashByHost.put(host, laterBackupCounts);
  }

  /** Starts the deletions on the hosts of hostIds. Call it after the pass has ended. */
  void startDeletions(Set<Integer> hostIds) {
    Multimap<Long, ListedPiece> piecesByChunkId = collectListedPieces();
    trashByHost.forEach((host, trash) -> {
      List<InventoryEntry> excess = new ArrayList<>();
      trash.forEach((entry, laterBackupCount) -> {
        if (isExcess(entry.pieceIndex(), laterBackupCount, piecesByChunkId.get(entry.chunkId()))) {
          excess.add(entry);
        }
      });
      if (!excess.isEmpty() && hostIds.contains(host.getStatus().getHostId())) {
        context.executor().execute(() -> deletePieces(host, excess));
      }
    });
  }

  /** A chunk that can be rebuilt without any one provider keeps enough pieces for that too. */
  private boolean isExcess(int pieceIndex, int laterBackupCount, Collection<ListedPiece> pieces) {
    SortedMap<Integer, String> providersByIndex = new TreeMap<>();
    pieces.stream()
        .filter(piece -> piece.laterBackupCount() <= laterBackupCount)
        .forEach(piece -> providersByIndex.put(piece.pieceIndex(), piece.provider()));
    Collection<String> keptProviders = providersByIndex.headMap(pieceIndex).values();
    int dataPieces = context.config().dataPieces();
    return keptProviders.size() >= keptPieceCount
        && (ProviderLoss.isSurvivable(keptProviders, dataPieces)
            || !ProviderLoss.isSurvivable(providersByIndex.values(), dataPieces));
  }

  /** A host counts for only its lowest index of a chunk, whatever else it lists. */
  private Multimap<Long, ListedPiece> collectListedPieces() {
    Multimap<Long, ListedPiece> piecesByChunkId = ArrayListMultimap.create();
    HostStatusTable statuses = shard.getHostTable();
    trashByHost.forEach((host, trash) -> {
      HostStatus status = statuses.getStatus(host.getStatus().getHostId());
      if (HostStatuses.isLive(status) && !status.getDraining() && hostCheck.test(status)) {
        var chunkIds = new LongOpenHashSet();
        trash.entrySet().stream()
            .sorted(Map.Entry.comparingByKey(Comparator.comparingInt(InventoryEntry::pieceIndex)))
            .forEachOrdered(piece -> {
              InventoryEntry entry = piece.getKey();
              if (chunkIds.add(entry.chunkId())) {
                piecesByChunkId.put(
                    entry.chunkId(),
                    new ListedPiece(entry.pieceIndex(), host.getProvider(), piece.getValue()));
              }
            });
      }
    });
    return piecesByChunkId;
  }

  private void deletePieces(HostRecord host, List<InventoryEntry> entries) {
    int hostId = host.getStatus().getHostId();
    Duration timeout = HostReconciliation.REQUEST_TIMEOUT;
    alert.raiseAlert(hostId);
    try {
      HostDeadline.startTimer(timeout)
          .awaitResponse(
              context
                  .client()
                  .expirePieces(host, shard.getShardId(), entries, Duration.ZERO, false, timeout));
    } catch (HostException e) {
      LOG.debug("Shard {} skips host {}: {}", shard.getShardId(), hostId, e.getMessage());
    }
  }
}
