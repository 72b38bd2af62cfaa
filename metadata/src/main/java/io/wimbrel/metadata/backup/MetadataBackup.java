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
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.ExportSnapshotRequest;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.SnapshotBlock;
import io.wimbrel.protocol.v1.Subscriber;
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
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies a snapshot of every group from its leader into one file, while the cluster runs. */
public final class MetadataBackup {
  static final Duration LOCK_STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration BLOCK_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Bounds the file's size, because the blocks of an interrupted transfer stay in it. */
  private static final int MAX_GROUP_RESTARTS = 5;

  private MetadataBackup() {}

  /** Returns a new backup that includes every write acknowledged before the call. */
  public static Path createBackup(NodeContext context, BackupDirectory directory)
      throws IOException {
    try (var _ = directory.acquireLock(LOCK_STALL_TIMEOUT)) {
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

  /** The caller has called acquireLock on directory. */
  static Path writeBackup(NodeContext context, BackupDirectory directory) throws IOException {
    Optional<String> volumeId = directory.findVolumeId();
    context.metadata().getPlacementCache().refreshPlacement();
    Instant startTime = Instant.now();
    ClusterVersion version = pollSubscribers(context, Long.MAX_VALUE).getVersion();
    // The wait for a leader can outlast the mount.
    directory.requireVolume(volumeId);
    Path partialFile = directory.allocatePartialFile(startTime);
    try (var channel =
        FileChannel.open(partialFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      var writer =
          new BackupWriter(Channels.newOutputStream(channel), context.credentials().getMasterKey());
      writer.writeRecord(createManifest(context.config(), startTime, version.getFeatureLevel()));
      copyGroups(context, version, writer);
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

  /**
   * Copies the cluster group last, so that it has every host and subscriber that a shard names. A
   * shard is copied again if one of its subscribers was deleted meanwhile, because its copy could
   * hold files that belong to no subscriber.
   */
  private static void copyGroups(
      NodeContext context, ClusterVersion startVersion, BackupWriter writer)
      throws IOException, InterruptedException {
    int maxRestarts =
        startVersion.getFeatureLevel() >= FeatureLevels.LEVEL_2 ? MAX_GROUP_RESTARTS : 0;
    long knownVersion = startVersion.getVersion();
    var groupIndexes = new TreeSet<Integer>();
    IntStream.range(0, context.config().shardCount())
        .forEach(shardId -> groupIndexes.add(MetadataGroups.getGroupIndex(shardId)));
    for (int pass = 0; !groupIndexes.isEmpty(); pass++) {
      if (pass > maxRestarts) {
        throw Status.UNAVAILABLE
            .withDescription("subscribers were deleted during each of " + pass + " backup passes")
            .asRuntimeException();
      }
      groupIndexes.add(MetadataGroups.CLUSTER_GROUP_INDEX);
      for (int groupIndex : groupIndexes.descendingSet()) {
        if (pass > 0) {
          discardGroup(groupIndex, writer);
        }
        copyGroup(context, groupIndex, writer, maxRestarts);
      }
      ClusterUpdate update = pollSubscribers(context, knownVersion);
      knownVersion = update.getVersion().getVersion();
      groupIndexes.clear();
      update.getSubscribersList().stream()
          .filter(Subscriber::getDeleted)
          .forEach(deleted -> groupIndexes.add(MetadataGroups.getGroupIndex(deleted.getShardId())));
    }
  }

  private static ClusterUpdate pollSubscribers(NodeContext context, long knownVersion) {
    var request =
        PollClusterRequest.newBuilder()
            .setKnownVersion(knownVersion)
            .setReturnImmediately(true)
            .setOmitHosts(true);
    return Rpcs.await(context.metadata().pollCluster(request.build()));
  }

  private static void discardGroup(int groupIndex, BackupWriter writer) throws IOException {
    writer.writeRecord(
        BackupBlock.newBuilder().setGroupIndex(groupIndex).setRestartGroup(true).build());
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
        discardGroup(groupIndex, writer);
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
