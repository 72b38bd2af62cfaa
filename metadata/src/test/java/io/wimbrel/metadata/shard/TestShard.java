package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.PathHealth;
import io.wimbrel.protocol.v1.PathHealthRequest;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.ShardCheck;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import io.wimbrel.raft.ReplicatedStateMachine;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A leader of a 2-of-6 shard whose log commits at once, with builders for its requests. */
final class TestShard implements AutoCloseable {
  static final int HOST_COUNT = 12;
  static final int SUBSCRIBER_ID = 1;
  static final int CHUNK_BYTES = 128;
  static final ClusterConfig CONFIG = createConfig(6);

  final List<byte[]> entries = new ArrayList<>();
  final List<ShardEntryApplied> events = new ArrayList<>();
  final ShardStateMachine stateMachine;
  final ShardReplica replica;
  ClusterSnapshot cluster = ClusterSnapshot.EMPTY;
  int clusterFeatureLevel = FeatureLevels.getSupportedLevel();
  Instant time = Instant.EPOCH;
  Duration monotonicTime = Duration.ZERO;
  private long lastChunkId;

  /** Opens the replica in directory, and applies nothing. */
  TestShard(Path directory) {
    this(directory, CONFIG);
  }

  TestShard(Path directory, ClusterConfig config) {
    stateMachine =
        new ShardStateMachine(
            0,
            config,
            directory,
            event -> {
              if (event.get() instanceof ShardEntryApplied entry) {
                events.add(entry);
              }
            });
    replica =
        new ShardReplica(
            stateMachine,
            new UnreplicatedLog<>(stateMachine, this::commitCommand),
            _ -> CompletableFuture.completedFuture(cluster),
            () -> time,
            new Ticker() {
              @Override
              public long read() {
                return monotonicTime.toNanos();
              }
            });
  }

  /** Returns a leader that knows hosts 1 to HOST_COUNT, all online. */
  static TestShard createLeader(Path directory) {
    return createLeader(directory, FeatureLevels.getSupportedLevel());
  }

  static TestShard createLeader(Path directory, int featureLevel) {
    var shard = new TestShard(directory);
    shard.clusterFeatureLevel = featureLevel;
    shard.stateMachine.startLeading(1);
    shard.updateHosts(
        status -> status.setOnline(true).setBootId(1),
        IntStream.rangeClosed(1, HOST_COUNT).toArray());
    return shard;
  }

  static ClusterConfig createConfig(int totalPieces) {
    return ConfigFiles.createStandaloneConfig(
        ConfigFiles.createErasureOverrides(2, totalPieces, 4, 5));
  }

  private CompletableFuture<ShardResult> commitCommand(
      byte[] command, Supplier<ShardResult> applier) {
    entries.add(command);
    return CompletableFuture.completedFuture(applier.get());
  }

  @Override
  public void close() {
    stateMachine.close();
  }

  /** Applies, as one batch, the entries of leader that this replica lacks. */
  void replayLog(TestShard leader) {
    stateMachine.applyEntries(
        IntStream.range((int) stateMachine.getAppliedIndex(), leader.entries.size())
            .mapToObj(index ->
                new ReplicatedStateMachine.Entry(
                    index + 1, ByteBuffer.wrap(leader.entries.get(index))))
            .toList());
  }

  Map<String, String> dumpRows() {
    Map<String, String> rows = new TreeMap<>();
    stateMachine
        .getStore()
        .scanPrefix(
            ReadPurpose.FSCK,
            new byte[0],
            (key, value) ->
                rows.put(HexFormat.of().formatHex(key), HexFormat.of().formatHex(value)) == null);
    return rows;
  }

  HostStatus getHost(int hostId) {
    HostRecord host = cluster.findHost(hostId);
    return host == null ? HostStatus.newBuilder().setHostId(hostId).build() : host.getStatus();
  }

  /** Changes hosts in the cluster group only. */
  void updateCluster(UnaryOperator<HostStatus.Builder> change, int... hostIds) {
    long sequence = cluster.getHostEventSequence() + 1;
    var update =
        ClusterUpdate.newBuilder()
            .setVersion(
                ClusterVersion.newBuilder()
                    .setVersion(sequence)
                    .setHostEventSequence(sequence)
                    .setFeatureLevel(clusterFeatureLevel));
    for (int hostId : hostIds) {
      update.addHosts(
          HostRecord.newBuilder()
              .setStatus(change.apply(getHost(hostId).toBuilder()).setEventSequence(sequence)));
    }
    cluster = cluster.applyUpdate(update.build());
  }

  void updateHosts(UnaryOperator<HostStatus.Builder> change, int... hostIds) {
    updateCluster(change, hostIds);
    Rpcs.await(replica.synchronizeHosts(cluster));
  }

  void setOnline(boolean online, int... hostIds) {
    updateHosts(status -> status.setOnline(online), hostIds);
  }

  static RequestHeader createHeader() {
    return RequestHeader.newBuilder()
        .setSubscriberId(SUBSCRIBER_ID)
        .setRequestId(Rpcs.newRequestId())
        .build();
  }

  StoredPiece createPiece(int pieceIndex, int hostId) {
    return StoredPiece.newBuilder()
        .setPieceIndex(pieceIndex)
        .setHostId(hostId)
        .setBootId(getHost(hostId).getBootId())
        .build();
  }

  /** Returns a chunk with piece i on hostIds[i]. */
  NewChunk createChunk(int... hostIds) {
    var chunk =
        NewChunk.newBuilder()
            .setChunkId(++lastChunkId)
            .setLength(CHUNK_BYTES)
            .setEpoch(replica.getWriteEpoch());
    IntStream.range(0, hostIds.length)
        .forEach(index -> chunk.addPieces(createPiece(index, hostIds[index])));
    return chunk.build();
  }

  static NewFile.Builder createFile(String key, NewChunk... chunks) {
    return NewFile.newBuilder()
        .addAllChunks(List.of(chunks))
        .setInfo(
            FileInfo.newBuilder()
                .setKey(key)
                .setEtag("etag")
                .setSize(Stream.of(chunks).mapToLong(NewChunk::getLength).sum()));
  }

  static PutFilesRequest createPutRequest(NewFile.Builder file) {
    return PutFilesRequest.newBuilder().setHeader(createHeader()).addFiles(file).build();
  }

  /** Returns the error, or an empty string. */
  String tryPutFile(NewFile.Builder file) {
    return Rpcs.await(replica.putFiles(createPutRequest(file))).getErrors(0);
  }

  void putFile(String key, NewChunk... chunks) {
    assertThat(tryPutFile(createFile(key, chunks))).isEmpty();
  }

  /** Saves a file of one chunk, and returns that chunk. */
  FileChunk putChunk(String key, int... hostIds) {
    putFile(key, createChunk(hostIds));
    return getFile(key).getChunks(0);
  }

  void deleteFile(String key) {
    Rpcs.await(
        replica.deleteFiles(
            DeleteFilesRequest.newBuilder().setHeader(createHeader()).addKeys(key).build()));
  }

  GetFileResponse getFile(String key) {
    return getFile(key, 0, 1000);
  }

  GetFileResponse getFile(String key, long offset, int maxChunks) {
    var request =
        GetFileRequest.newBuilder()
            .setHeader(createHeader())
            .setKey(key)
            .setOffset(offset)
            .setMaxChunks(maxChunks)
            .build();
    return queryRows(rows -> NamespaceQueries.getFile(rows, replica.getHostTable(), request));
  }

  List<Integer> getHostIds(String key) {
    return getFile(key).getChunks(0).getRecord().getHostIdsList();
  }

  <T> T queryRows(Function<ShardRows, T> query) {
    return stateMachine.queryRows(ReadPurpose.CLIENT, query);
  }

  static UploadRequest createUploadRequest(String key, String uploadId) {
    return UploadRequest.newBuilder()
        .setHeader(createHeader())
        .setKey(key)
        .setUploadId(uploadId)
        .build();
  }

  void beginUpload(String key, String uploadId, boolean multipart) {
    var upload =
        UploadInfo.newBuilder()
            .setUploadId(uploadId)
            .setMultipart(multipart)
            .setInfo(FileInfo.newBuilder().setKey(key));
    Rpcs.await(
        replica.beginUpload(
            BeginUploadRequest.newBuilder().setHeader(createHeader()).setUpload(upload).build()));
  }

  static AppendChunksRequest.Builder createAppend(
      String key, String uploadId, int partNumber, long attemptId, NewChunk... chunks) {
    return AppendChunksRequest.newBuilder()
        .setUpload(createUploadRequest(key, uploadId))
        .setPartNumber(partNumber)
        .setAttemptId(attemptId)
        .addAllChunks(List.of(chunks));
  }

  void appendChunks(AppendChunksRequest.Builder request) {
    Rpcs.await(replica.appendChunks(request.build()));
  }

  /** Uploads a part in a new attempt, one request per chunk. */
  void uploadPart(String key, String uploadId, int partNumber, NewChunk... chunks) {
    long attemptId = -stateMachine.getAppliedIndex();
    for (NewChunk chunk : chunks) {
      appendChunks(createAppend(key, uploadId, partNumber, attemptId, chunk));
    }
    appendChunks(
        createAppend(key, uploadId, partNumber, attemptId)
            .setCompletedPart(
                PartInfo.newBuilder()
                    .setEtag("part")
                    .setSize(Stream.of(chunks).mapToLong(NewChunk::getLength).sum())));
  }

  FileInfo completeUpload(String key, String uploadId, int... partNumbers) {
    var request = CompleteUploadRequest.newBuilder().setUpload(createUploadRequest(key, uploadId));
    for (int partNumber : partNumbers) {
      request.addParts(PartInfo.newBuilder().setPartNumber(partNumber).setEtag("part"));
    }
    return Rpcs.await(replica.completeUpload(request.build()));
  }

  /** Returns a commit that moves a piece of the chunk, as it was read, to targetHostId. */
  RepairCommit.Builder createCommit(FileChunk chunk, int pieceIndex, int targetHostId) {
    return RepairCommit.newBuilder()
        .setChunkIndex(chunk.getChunkIndex())
        .setChunkId(chunk.getRecord().getChunkId())
        .setEpoch(replica.getWriteEpoch())
        .addReplacements(
            PieceReplacement.newBuilder()
                .setPiece(createPiece(pieceIndex, targetHostId))
                .setReplacedHostId(chunk.getRecord().getHostIds(pieceIndex)));
  }

  Shard.RepairResult commitRepair(RepairCommit.Builder commit) {
    return Rpcs.await(replica.commitRepairs(List.of(commit.build()))).getFirst();
  }

  static PieceReport createReport(FileChunk chunk, int pieceIndex, boolean readable) {
    return PieceReport.newBuilder()
        .setChunkIndex(chunk.getChunkIndex())
        .setChunkId(chunk.getRecord().getChunkId())
        .setPieceIndex(pieceIndex)
        .setHostId(chunk.getRecord().getHostIds(pieceIndex))
        .setReadable(readable)
        .build();
  }

  void reportPiece(FileChunk chunk, int pieceIndex, boolean readable) {
    Rpcs.await(replica.reportPieces(List.of(createReport(chunk, pieceIndex, readable))));
  }

  PathHealth getPathHealth(String path) {
    return new HealthQueries(stateMachine)
        .getPathHealth(
            PathHealthRequest.newBuilder()
                .setHeader(createHeader())
                .setPath(path)
                .setMaxEntries(100)
                .build());
  }

  int getHealth(String path) {
    return getPathHealth(path).getEntry().getHealth();
  }

  ShardStatus getStatus() {
    return new HealthQueries(stateMachine).getShardStatus("node");
  }

  /** Asserts that fsck finds no mismatch, and returns its result. */
  ShardCheck assertConsistent() {
    ShardCheck check = replica.checkShard();
    assertThat(check.getMismatchSamplesList()).isEmpty();
    return check;
  }
}
