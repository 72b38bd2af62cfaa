package io.wimbrel.metadata.shard;

import com.google.common.primitives.Longs;
import io.wimbrel.health.ChunkHealth;
import io.wimbrel.health.DomainSpread;
import io.wimbrel.health.HostImpact;
import io.wimbrel.health.NodeHealth;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.shard.v1.UploadRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.Impact;
import io.wimbrel.protocol.v1.ImpactRequest;
import io.wimbrel.protocol.v1.PathHealth;
import io.wimbrel.protocol.v1.PathHealthRequest;
import io.wimbrel.protocol.v1.ShardHosts;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.WorstFiles;
import io.wimbrel.protocol.v1.WorstFilesRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers health queries. Each holds the shard's lock, so indexes and names agree. */
final class HealthQueries {
  private static final int MAX_ENTRIES = 10_000;

  private final ShardStateMachine stateMachine;
  private final ShardRows rows;

  HealthQueries(ShardStateMachine stateMachine) {
    this.stateMachine = stateMachine;
    rows = new ShardRows(stateMachine.getStore(), ReadPurpose.HEALTH_QUERY);
  }

  ShardStatus getShardStatus(String nodeName) {
    return stateMachine.callLocked(health -> {
      ShardCounters counters = rows.readCounters();
      DomainSpread spread = health.getSpread(DomainLevel.PROVIDER.ordinal());
      return ShardStatus.newBuilder()
          .setProviderCap(spread.attainableCap())
          .setMisplacedChunks(health.countMisplacedChunks())
          .setConcentratedChunks(spread.concentratedCount())
          .addAllLevels(new SpreadQuery(stateMachine, rows).describeLevels(health, counters))
          .setRecountingProviders(health.hasStaleCaps())
          .addAllHealthHistogram(Longs.asList(health.getHistogram()))
          .putAllUndecodableChunksByHealth(
              health.listForcedUnavailableChunks().stream()
                  .collect(Collectors.groupingBy(ChunkHealth::health, Collectors.counting())))
          .setSurplusPieces(health.getSurplusPieceCount())
          .setFileCount(counters.getFileCount())
          .setRepairedChunks(counters.getRepairCommits() - counters.getPartialCommits())
          .setRepairCommits(counters.getRepairCommits())
          .setHostEventSequence(counters.getHostEventSequence())
          .setStoredBytes(counters.getStoredBytes())
          .putAllStoreReadsByPurpose(stateMachine.getStore().getReadCounts())
          .putAllCommittedReadsByPurpose(counters.getReadsByPurposeMap())
          .setLeaderName(nodeName)
          .build();
    });
  }

  /**
   * A path names the least healthy version or open upload of that key if there is one, unless the
   * path ends with "/". It can also name a noncurrent version, as EntryHealth does.
   */
  PathHealth getPathHealth(PathHealthRequest request) {
    int subscriberId = request.getHeader().getSubscriberId();
    String path = request.getPath();
    boolean directoryPath = path.isEmpty() || path.endsWith("/");
    int maxEntries = limitEntries(request.getMaxEntries());
    String directory = directoryPath ? path : path + "/";
    var bucket = new VersionRows(rows, subscriberId);
    long worstVersion = directoryPath ? VersionRows.END : findWorstNoncurrentVersion(bucket, path);
    PathHealth result =
        stateMachine.callLocked(health -> {
          if (!directoryPath) {
            FileRow file =
                Stream.of(
                        rows.findFile(subscriberId, path),
                        bucket.findNoncurrent(path, worstVersion),
                        findNamedVersion(bucket, path))
                    .filter(row -> row != null && !row.getInfo().getDeleteMarker())
                    .min(Comparator.comparingInt(row -> health.getFileHealth(row.getFileIndex())))
                    .orElse(null);
            Optional<FileRow> upload = findWorseUpload(health, subscriberId, path, file);
            if (upload.isPresent()) {
              return describeFile(health, upload.get(), maxEntries).setOpenUpload(true).build();
            } else if (file != null) {
              return describeFile(health, file, maxEntries).build();
            }
          }
          var response = PathHealth.newBuilder();
          DirectoryRow row = rows.findDirectory(subscriberId, directory);
          if (row != null) {
            int index = row.getDirectoryIndex();
            response
                .setEntry(
                    describeNode(new NodeHealth(true, index, health.getDirectoryHealth(index))))
                .addAllChildren(describeNodes(health.listWorstChildren(index, maxEntries)));
          } else if (path.isEmpty()) {
            response.setEntry(
                EntryHealth.newBuilder()
                    .setSubscriberId(subscriberId)
                    .setDirectory(true)
                    .setHealth(stateMachine.getConfig().totalPieces()));
          }
          return response.build();
        });
    boolean namesFile = result.hasEntry() && !result.getEntry().getDirectory();
    return !namesFile && DirectoryTable.exceedsMaxDepth(directory)
        ? new DeepDirectoryScan(stateMachine, subscriberId, directory, maxEntries)
            .describeDirectory()
        : result;
  }

  /** Returns the number of key's least healthy noncurrent version, or VersionRows.END. */
  private long findWorstNoncurrentVersion(VersionRows bucket, String key) {
    long[] worstVersion = {VersionRows.END};
    int[] worstHealth = {Integer.MAX_VALUE};
    new BatchedScan(stateMachine, rows)
        .scanTable(
            bucket.encodeKeyPrefix(key),
            FileRow.parser(),
            (health, row) -> {
              if (!row.getInfo().getDeleteMarker()
                  && health.getFileHealth(row.getFileIndex()) < worstHealth[0]) {
                worstHealth[0] = health.getFileHealth(row.getFileIndex());
                worstVersion[0] = row.getInfo().getVersion();
              }
            },
            () -> {});
    return worstVersion[0];
  }

  private static @Nullable FileRow findNamedVersion(VersionRows bucket, String path) {
    int keyLength = path.lastIndexOf(VersionIds.PATH_SEPARATOR);
    String versionId =
        keyLength < 0 ? "" : path.substring(keyLength + VersionIds.PATH_SEPARATOR.length());
    return VersionIds.isValid(versionId)
        ? bucket.findVersion(path.substring(0, keyLength), versionId)
        : null;
  }

  /** Returns key's least healthy open upload that has chunks, if it is less healthy than file. */
  private Optional<FileRow> findWorseUpload(
      ShardHealth health, int subscriberId, String key, @Nullable FileRow file) {
    int savedHealth =
        file == null ? ShardHealth.NO_HEALTH : health.getFileHealth(file.getFileIndex());
    List<Integer> fileIndexes = new ArrayList<>();
    rows.forEachRow(
        ShardKeys.encodeUploadKey(subscriberId, key, ""),
        UploadRow.parser(),
        (_, upload) -> fileIndexes.add(upload.getFileIndex()));
    return fileIndexes.stream()
        .filter(fileIndex -> health.getFileHealth(fileIndex) < savedHealth)
        .min(Comparator.comparingInt(health::getFileHealth))
        .map(fileIndex -> {
          var upload = FileRow.newBuilder().setFileIndex(fileIndex);
          rows.forEachRow(
              ShardKeys.encodeKey(ShardKeys.PART_EXTENTS, fileIndex),
              Extent.parser(),
              (_, extent) -> upload.addExtents(extent));
          return upload.build();
        });
  }

  private PathHealth.Builder describeFile(ShardHealth health, FileRow file, int maxEntries) {
    int index = file.getFileIndex();
    Set<Integer> worstChunks =
        health.listWorstChunks(index, maxEntries).stream()
            .map(ChunkHealth::chunkIndex)
            .collect(Collectors.toSet());
    int[] chunkIndexes =
        file.getExtentsList().stream()
            .map(Extents::listChunkIndexes)
            .flatMapToInt(IntStream::of)
            .toArray();
    var response = PathHealth.newBuilder();
    IntStream.of(chunkIndexes)
        .filter(health::needsRepair)
        .boxed()
        .min(Comparator.comparingInt(health::getChunkHealth))
        .ifPresent(response::setWaitingChunkIndex);
    return response
        .setMisplacedChunks((int) IntStream.of(chunkIndexes).filter(health::isMisplaced).count())
        .setRequiredProviderCap(
            IntStream.of(chunkIndexes)
                .map(
                    chunkIndex -> health.getRequiredCap(chunkIndex, DomainLevel.PROVIDER.ordinal()))
                .max()
                .orElse(0))
        .setEntry(describeNode(new NodeHealth(false, index, health.getFileHealth(index))))
        .setUndecodable(streamUndecodableFiles(health).anyMatch(node -> node.index() == index))
        .addAllChunks(
            NamespaceQueries.readFileChunks(
                rows, stateMachine.getHostTable(), file, 0, maxEntries, worstChunks::contains));
  }

  WorstFiles listWorstFiles(WorstFilesRequest request) {
    // Cached health counts surplus pieces, but is reported as at most total_pieces.
    int maxHealth =
        request.getMaxHealth() < stateMachine.getConfig().totalPieces()
            ? request.getMaxHealth()
            : ShardHealth.NO_HEALTH - 1;
    int maxEntries = limitEntries(request.getMaxEntries());
    return stateMachine.callLocked(health -> {
      List<NodeHealth> nodes =
          request.getSubscribersOnly()
              ? health.listWorstChildren(ShardHealth.ROOT, maxEntries).stream()
                  .filter(node -> node.health() <= maxHealth)
                  .toList()
              : health.listWorstFiles(maxEntries, maxHealth);
      if (request.getIncludeUndecodable()) {
        nodes =
            Stream.concat(nodes.stream(), streamUndecodableFiles(health))
                .distinct()
                .limit(maxEntries)
                .toList();
      }
      return WorstFiles.newBuilder().addAllEntries(describeNodes(nodes)).build();
    });
  }

  Impact computeImpact(ImpactRequest request) {
    for (int hostId : request.getHostIdsList()) {
      if (hostId <= 0) {
        throw new IllegalArgumentException("host_ids must be positive, but contained " + hostId);
      }
    }
    return stateMachine.callLocked(health -> {
      HostImpact impact =
          health.computeImpact(
              new TreeSet<>(request.getHostIdsList()), limitEntries(request.getMaxFiles()));
      return Impact.newBuilder()
          .addAllHealthHistogram(Longs.asList(impact.histogram()))
          .addAllWorstFiles(describeNodes(impact.worstFiles()))
          .setPieceCount(impact.pieceCount())
          .build();
    });
  }

  ShardHosts selectEmptyHosts(ShardHosts request) {
    var emptyHosts = request.toBuilder().clearHostIds();
    for (int hostId : request.getHostIdsList()) {
      if (stateMachine.callLocked(
          health ->
              !HostStatusTable.isReachable(stateMachine.getHostTable().getStatus(hostId))
                  && health.countHostPieces(hostId) == 0)) {
        emptyHosts.addHostIds(hostId);
      }
    }
    return emptyHosts.build();
  }

  private static Stream<NodeHealth> streamUndecodableFiles(ShardHealth health) {
    return health.listForcedUnavailableChunks().stream()
        .map(chunk -> health.getFileIndex(chunk.chunkIndex()))
        .map(fileIndex -> new NodeHealth(false, fileIndex, health.getFileHealth(fileIndex)));
  }

  private List<EntryHealth> describeNodes(List<NodeHealth> nodes) {
    return nodes.stream().map(this::describeNode).toList();
  }

  /** A node without chunks has nothing to lose, and is shown at total_pieces. */
  private EntryHealth describeNode(NodeHealth node) {
    byte[] table = node.directory() ? ShardKeys.DIRECTORY_NAMES : ShardKeys.FILE_NAMES;
    NameRow name = rows.getRow(ShardKeys.encodeKey(table, node.index()), NameRow.parser());
    FileRow noncurrent =
        name.getNoncurrentVersion() == 0
            ? null
            : new VersionRows(rows, name.getSubscriberId()).findNamedFile(name);
    return EntryHealth.newBuilder()
        .setSubscriberId(name.getSubscriberId())
        .setPath(noncurrent == null ? name.getPath() : VersionRows.formatPath(noncurrent))
        .setDirectory(node.directory())
        .setHealth(Math.min(node.health(), stateMachine.getConfig().totalPieces()))
        .build();
  }

  private static int limitEntries(int requestedCount) {
    return Math.clamp(requestedCount, 0, MAX_ENTRIES);
  }
}
