package io.wimbrel.metadata.backup;

import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.wimbrel.metadata.backup.v1.BackupBlock;
import io.wimbrel.metadata.backup.v1.BackupManifest;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ExportSnapshotRequest;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.SnapshotBlock;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Copies a snapshot of every group from its leader into one file, while the cluster runs. */
public final class MetadataBackup {
  private static final Duration BLOCK_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Bounds the file's size, because the blocks of an interrupted transfer stay in it. */
  private static final int MAX_GROUP_RESTARTS = 5;

  private MetadataBackup() {}

  /** Returns a new backup that includes every write acknowledged before the call. */
  public static Path createBackup(NodeContext context, BackupDirectory directory)
      throws IOException {
    try (var _ = directory.acquireLock()) {
      return writeBackup(context, directory);
    }
  }

  static BackupManifest createManifest(ClusterConfig config, Instant startTime, int featureLevel) {
    return BackupManifest.newBuilder()
        .setFeatureLevel(featureLevel)
        .setCreatedAtMs(startTime.toEpochMilli())
        .putRequiredConfig("shard_count", config.shardCount())
        .putRequiredConfig("data_pieces", config.dataPieces())
        .putRequiredConfig("total_pieces", config.totalPieces())
        .build();
  }

  /** The caller holds the directory's lock. */
  static Path writeBackup(NodeContext context, BackupDirectory directory) throws IOException {
    context.metadata().getPlacementCache().refreshPlacement();
    Instant startTime = Instant.now();
    int featureLevel = fetchFeatureLevel(context);
    Path partialFile = directory.getPartialFile();
    Files.deleteIfExists(partialFile);
    try (var channel =
        FileChannel.open(partialFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      var writer =
          new BackupWriter(Channels.newOutputStream(channel), context.credentials().getMasterKey());
      writer.writeRecord(createManifest(context.config(), startTime, featureLevel));
      // The cluster group comes last, so that it has every host and subscriber that a shard names.
      for (int groupIndex = context.config().shardCount(); groupIndex >= 0; groupIndex--) {
        copyGroup(
            context,
            groupIndex,
            writer,
            featureLevel >= FeatureLevels.LEVEL_2 ? MAX_GROUP_RESTARTS : 0);
      }
      writer.writeEnd();
      channel.force(true);
      DurableFiles.renamePath(partialFile, directory.getBackupFile(startTime));
      return directory.getBackupFile(startTime);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the backup was interrupted", e);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private static int fetchFeatureLevel(NodeContext context) {
    var request =
        PollClusterRequest.newBuilder()
            .setReturnImmediately(true)
            .setOmitHosts(true)
            .setOmitSubscribers(true);
    return Rpcs.await(context.metadata().pollCluster(request.build()))
        .getVersion()
        .getFeatureLevel();
  }

  /** Restarts an interrupted transfer on the next leader, whose snapshot has other files. */
  private static void copyGroup(
      NodeContext context, int groupIndex, BackupWriter writer, int maxRestarts)
      throws IOException, InterruptedException {
    var request = ExportSnapshotRequest.newBuilder().setGroupIndex(groupIndex).build();
    long deadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
    String problem = "it has no leader";
    int restartCount = 0;
    while (restartCount <= maxRestarts && System.nanoTime() - deadlineNanos < 0) {
      Optional<Endpoint> leader = RaftRuntime.findLeader(context, groupIndex);
      boolean started = false;
      if (leader.isPresent()) {
        var call =
            RaftServiceGrpc.newBlockingV2Stub(
                    context.transport().getChannel(leader.get(), Role.METADATA))
                .exportSnapshot(request);
        try {
          for (SnapshotBlock block = readBlock(call); block != null; block = readBlock(call)) {
            started = true;
            writer.writeRecord(
                BackupBlock.newBuilder()
                    .setGroupIndex(groupIndex)
                    .setFileName(block.getFileName())
                    .setData(block.getData())
                    .build());
          }
          return;
        } catch (StatusException | TimeoutException e) {
          problem = "the transfer from " + leader.get() + " failed: " + e;
        } finally {
          call.cancel("the transfer has ended", null);
        }
      }
      if (started) {
        writer.writeRecord(
            BackupBlock.newBuilder().setGroupIndex(groupIndex).setRestartGroup(true).build());
        restartCount++;
        deadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
      }
      Thread.sleep(RETRY_DELAY);
    }
    throw Status.UNAVAILABLE
        .withDescription("cannot back up metadata group " + groupIndex + ": " + problem)
        .asRuntimeException();
  }

  private static @Nullable SnapshotBlock readBlock(BlockingClientCall<?, SnapshotBlock> call)
      throws InterruptedException, TimeoutException, StatusException {
    return call.read(BLOCK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
