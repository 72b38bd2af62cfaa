package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ChunkState;
import io.wimbrel.protocol.v1.ChunkStates;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.WorstFilesRequest;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.LocalHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses the hosts of a host event. */
final class HostSelector {
  private static final int MAX_FILES_PER_SHARD = 10_000;
  private static final Duration SCHEDULER_TIMEOUT = Duration.ofSeconds(1);

  /** Hosts in order of preference. targetChunkId is 0 unless select was worst_chunk. */
  record Selection(List<LocalHost> hosts, long targetChunkId) {}

  private record Candidate(long chunkId, List<LocalHost> holders) {}

  private final ClusterClient client;
  private final RandomGenerator random;
  private boolean schedulerReachable = true;

  HostSelector(ClusterClient client, RandomGenerator random) {
    this.client = client;
    this.random = random;
  }

  /** Selects event.count of the online hosts. */
  Selection selectHosts(ScenarioEvent event, List<LocalHost> onlineHosts) {
    checkRange("count", event.count(), 0, onlineHosts.size());
    var hosts = new ArrayList<>(onlineHosts);
    Collections.shuffle(hosts, random);
    long targetChunkId = 0;
    if (event.select().equals("provider") || event.select().equals("region")) {
      Function<LocalHost, String> domainName =
          event.select().equals("region") ? LocalHost::region : LocalHost::provider;
      var domains = new ArrayList<>(onlineHosts.stream().map(domainName).distinct().toList());
      Collections.shuffle(domains, random);
      Map<String, List<LocalHost>> hostsByDomain =
          hosts.stream().collect(Collectors.groupingBy(domainName));
      hosts.clear();
      domains.forEach(domain -> hosts.addAll(hostsByDomain.getOrDefault(domain, List.of())));
    } else if (event.select().equals("worst_chunk")) {
      Candidate target =
          findWorstChunk(
              onlineHosts.stream().collect(Collectors.toMap(LocalHost::hostId, host -> host)));
      targetChunkId = target.chunkId();
      hosts.sort(Comparator.comparing(host -> !target.holders().contains(host)));
    }
    return new Selection(List.copyOf(hosts.subList(0, event.count())), targetChunkId);
  }

  /** Visits files worst first, until no later file can have a less healthy candidate. */
  private Candidate findWorstChunk(Map<Integer, LocalHost> onlineHosts) {
    ClusterConfig config = client.getConfig();
    var files = new ArrayList<EntryHealth>();
    int shardCount = client.getView().getSnapshot().getShardCount(config);
    for (int shardId = 0; shardId < shardCount; shardId++) {
      var request =
          WorstFilesRequest.newBuilder()
              .setShardId(shardId)
              .setMaxHealth(config.totalPieces())
              .setMaxEntries(MAX_FILES_PER_SHARD)
              .build();
      files.addAll(
          client
              .callShard(shardId, ShardHealthServiceGrpc.getListWorstFilesMethod(), request)
              .getEntriesList());
    }
    // Ties are broken at random, because the listing order is also the order of repair.
    Collections.shuffle(files, random);
    files.sort(Comparator.comparingInt(EntryHealth::getHealth));
    ClusterSnapshot snapshot = client.refreshSnapshot();
    Candidate worst = null;
    for (EntryHealth file : files) {
      if (worst != null && worst.holders().size() <= file.getHealth()) {
        break;
      }
      Subscriber subscriber = snapshot.findSubscriberById(file.getSubscriberId());
      for (FileChunk chunk :
          subscriber == null
              ? List.<FileChunk>of()
              : listUnstartedChunks(subscriber, file.getPath())) {
        ChunkRecord record = chunk.getRecord();
        List<LocalHost> holders =
            IntStream.range(0, record.getHostIdsCount())
                .filter(index -> (record.getUnreadableMask() & (1L << index)) == 0)
                .mapToObj(index -> onlineHosts.get(record.getHostIds(index)))
                .filter(Objects::nonNull)
                .toList();
        if (holders.size() >= config.dataPieces()
            && (worst == null || holders.size() < worst.holders().size())) {
          worst = new Candidate(record.getChunkId(), holders);
        }
      }
    }
    if (worst == null) {
      throw new IllegalStateException(
          "select 'worst_chunk' found no recoverable chunk that is not started");
    }
    return worst;
  }

  private List<FileChunk> listUnstartedChunks(Subscriber subscriber, String key) {
    List<FileChunk> chunks =
        client.getPathHealth(subscriber, key).getChunksList().stream()
            .filter(chunk -> chunk.getHealth() >= client.getConfig().dataPieces())
            .toList();
    String schedulerAddress = client.getView().getSnapshot().getLease().getHolderAddress();
    if (chunks.isEmpty() || schedulerAddress.isEmpty() || !schedulerReachable) {
      return chunks;
    }
    var request =
        ChunkIndexes.newBuilder()
            .setShardId(subscriber.getShardId())
            .addAllChunkIndexes(chunks.stream().map(FileChunk::getChunkIndex).toList())
            .build();
    try {
      Channel channel =
          client
              .getContext()
              .transport()
              .getChannel(Endpoint.parse(schedulerAddress), Role.SCHEDULER);
      ChunkStates states =
          Rpcs.await(
              Rpcs.callUnary(
                  channel,
                  SchedulerServiceGrpc.getGetChunkStatesMethod(),
                  request,
                  SCHEDULER_TIMEOUT));
      return IntStream.range(0, chunks.size())
          .filter(index -> states.getStates(index) != ChunkState.CHUNK_STATE_STARTED)
          .mapToObj(chunks::get)
          .toList();
    } catch (StatusRuntimeException _) {
      // The grants of an unreachable scheduler expire with its term.
      schedulerReachable = false;
      return chunks;
    }
  }
}
