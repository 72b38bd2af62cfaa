package io.wimbrel.testkit.scenario;

import com.google.common.base.Suppliers;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.spread.UploadTargets;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.transfer.KeyedChunk;
import io.wimbrel.transfer.Transfers;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.NettyHostClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Stores chunks on a cluster's hosts. An ordinary chunk gets the product's placement. A chunk of an
 * {@link OutageSample} gets random hosts from inside and outside the outage, within the caps.
 */
final class HostChunkStore implements ChunkStore, AutoCloseable {
  private final ClusterClient client;
  private final ClusterConfig config;
  private final HostClient hostClient;
  private final Transfers transfers;

  private final Set<Integer> outageHostIds;
  private final Supplier<DomainCaps> placementCaps =
      Suppliers.memoize(this::computePlacementCaps)::get;

  HostChunkStore(ClusterClient client, Set<Integer> outageHostIds) {
    this.client = client;
    this.outageHostIds = outageHostIds;
    config = client.getConfig();

    hostClient = NettyHostClient.open(client.getContext(), client.getView());
    transfers = Transfers.open(client.getContext(), client.getView(), hostClient);
  }

  @Override
  public CompletableFuture<NewChunk> storeChunk(
      int shardId, long epoch, byte[] plaintext, int pieceCount, int lostCount) {
    if (lostCount == 0) {
      return transfers
          .getWriter()
          .loadChunk(shardId, epoch, plaintext, plaintext.length, pieceCount);
    }
    return CompletableFuture.supplyAsync(() -> drawHosts(pieceCount, lostCount))
        .thenCompose(hosts -> writePieces(shardId, epoch, plaintext, hosts));
  }

  @Override
  public void close() {
    transfers.close();
  }

  private DomainCaps computePlacementCaps() {
    return new UploadTargets(client.getView().getSnapshot().getHosts(), config)
        .getPolicy()
        .computePlacementCaps();
  }

  private List<HostRecord> drawHosts(int pieceCount, int lostCount) {
    List<HostRecord> allHosts = client.getView().getSnapshot().getHosts();
    var hosts = new ArrayList<HostRecord>();
    var pieceCounts = new DomainCounts();
    for (int cap = placementCaps.get().providerCap(); cap <= config.totalPieces(); cap++) {
      DomainCaps caps = placementCaps.get().raiseTo(new DomainCaps(cap, cap, cap));
      for (boolean lost : List.of(true, false)) {
        int targetCount = lost ? lostCount : pieceCount;
        Iterator<Integer> indexes =
            ThreadLocalRandom.current()
                .ints(0, allHosts.size())
                .distinct()
                .limit(allHosts.size())
                .iterator();
        while (hosts.size() < targetCount && indexes.hasNext()) {
          HostRecord host = allHosts.get(indexes.next());
          if (outageHostIds.contains(host.getStatus().getHostId()) == lost
              && HostStatuses.acceptsPieces(host.getStatus())
              && pieceCounts.isBelowCaps(HostDomains.fromStatus(host.getStatus()), caps)
              && !hosts.contains(host)) {
            hosts.add(host);
            pieceCounts.addPieces(HostDomains.fromStatus(host.getStatus()), 1);
          }
        }
        if (hosts.size() < targetCount) {
          break;
        }
      }
      if (hosts.size() == pieceCount) {
        return hosts;
      }
    }
    throw new IllegalStateException(
        "a chunk needs %d hosts inside the outage and %d outside it, but too few accept pieces"
            .formatted(lostCount, pieceCount - lostCount));
  }

  private CompletableFuture<NewChunk> writePieces(
      int shardId, long epoch, byte[] plaintext, List<HostRecord> hosts) {
    KeyedChunk keyedChunk = transfers.createChunk(epoch, plaintext.length);
    NewChunk.Builder chunk = keyedChunk.chunk();
    RandomGenerator random = ThreadLocalRandom.current();
    int[] indexes = random.ints(0, config.totalPieces()).distinct().limit(hosts.size()).toArray();
    byte[][] pieces =
        keyedChunk
            .codec()
            .encodePieces(plaintext, Arrays.stream(indexes).mapToLong(index -> 1L << index).sum());
    var writes = new ArrayList<CompletableFuture<StoredPiece>>();
    for (HostRecord host : hosts) {
      int index = indexes[writes.size()];
      var stored =
          StoredPiece.newBuilder().setPieceIndex(index).setHostId(host.getStatus().getHostId());
      writes.add(
          hostClient
              .writePiece(
                  host,
                  new PieceKey(shardId, chunk.getChunkId(), index),
                  epoch,
                  pieces[index],
                  new Priority(TrafficClass.REPAIR, config.totalPieces()),
                  HostClient.WriteMode.CACHED,
                  HostClient.NO_DEADLINE)
              .thenApply(bootId -> stored.setBootId(bootId).build()));
    }
    return CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> chunk.addAllPieces(writes.stream().map(CompletableFuture::join).toList()).build());
  }
}
