package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.metadata.shard.ShardReplica;
import io.wimbrel.metadata.shard.ShardStateMachine;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A real 2-of-5 shard with repair threshold 4 and six hosts, whose log commits at once. */
final class ShardFixture implements AutoCloseable {
  final List<Message> events = new ArrayList<>();
  final ClusterConfig config;
  final ShardStateMachine stateMachine;
  final ShardReplica shard;

  ShardFixture(Path directory, Map<String, ?> configOverrides) {
    Map<String, Object> overrides = ConfigFiles.createErasureOverrides(2, 5, 2, 4);
    overrides.putAll(configOverrides);
    config = ConfigFiles.createStandaloneConfig(overrides);
    stateMachine = new ShardStateMachine(0, config, directory, event -> events.add(event.get()));
    shard =
        new ShardReplica(
            stateMachine,
            new UnreplicatedLog<>(stateMachine),
            _ -> CompletableFuture.completedFuture(ClusterSnapshot.EMPTY),
            () -> Instant.EPOCH);
    stateMachine.startLeading(1);
    updateHosts(status -> status.setOnline(true).setBootId(1), 1, 2, 3, 4, 5, 6);
  }

  void updateHosts(UnaryOperator<HostStatus.Builder> change, int... hostIds) {
    List<HostStatus> statuses =
        Arrays.stream(hostIds)
            .mapToObj(hostId ->
                change
                    .apply(shard.getHostTable().getStatus(hostId).toBuilder().setHostId(hostId))
                    .build())
            .toList();
    shard.proposeHostStatuses(shard.getAppliedIndex() + 1, statuses).join();
  }

  /** Saves a file of chunkCount chunks, with ids from 1, that have their pieces on hostIds. */
  void putFile(String key, int chunkCount, int... hostIds) {
    putFileWithIds(key, 1, chunkCount, hostIds);
  }

  void putFileWithIds(String key, long firstChunkId, int chunkCount, int... hostIds) {
    putChunks(key, firstChunkId, chunkCount, 1, hostIds);
  }

  void putChunks(String key, long firstChunkId, int chunkCount, int chunkBytes, int... hostIds) {
    var file =
        NewFile.newBuilder()
            .setInfo(FileInfo.newBuilder().setKey(key).setSize((long) chunkCount * chunkBytes));
    for (int i = 0; i < chunkCount; i++) {
      NewChunk.Builder chunk =
          file.addChunksBuilder()
              .setChunkId(firstChunkId + i)
              .setLength(chunkBytes)
              .setEpoch(shard.getWriteEpoch());
      for (int pieceIndex = 0; pieceIndex < hostIds.length; pieceIndex++) {
        chunk
            .addPiecesBuilder()
            .setPieceIndex(pieceIndex)
            .setHostId(hostIds[pieceIndex])
            .setBootId(1);
      }
    }
    assertThat(
            shard
                .putFiles(
                    PutFilesRequest.newBuilder().setHeader(createHeader()).addFiles(file).build())
                .join()
                .getErrors(0))
        .isEmpty();
  }

  void deleteFile(String key) {
    shard
        .deleteFiles(DeleteFilesRequest.newBuilder().setHeader(createHeader()).addKeys(key).build())
        .join();
  }

  long getRepairReadCount() {
    return shard.getReadCounts().getOrDefault("repair", 0L);
  }

  private static RequestHeader createHeader() {
    return RequestHeader.newBuilder().setSubscriberId(1).setRequestId(Rpcs.newRequestId()).build();
  }

  @Override
  public void close() {
    stateMachine.close();
  }
}
