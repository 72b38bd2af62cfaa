package io.wimbrel.metadata.backup;

import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.wimbrel.metadata.backup.v1.BackupBlock;
import io.wimbrel.metadata.backup.v1.BackupManifest;
import io.wimbrel.metadata.backup.v1.BackupServiceGrpc;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.ExportSnapshotRequest;
import io.wimbrel.protocol.v1.MasterKeyState;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.SnapshotBlock;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies a snapshot of every group from its leader into one file, while the cluster runs. */
public final class MetadataBackup {
  private static final Duration BLOCK_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** A new target receives a file for each subscriber first. */
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofMinutes(10);

  /** Bounds the file's size, because the blocks of an interrupted transfer stay in it. */
  private static final int MAX_GROUP_RESTARTS = 5;

  /** A complete backup; file is a path or an S3 URL. */
  public record Result(String file, long sizeBytes) {}

  private MetadataBackup() {}

  /**
   * Writes a backup that includes every write acknowledged before the call.
   *
   * @param outputDirectory null for the cluster's target, which must pass verification
   */
  public static Result createBackup(NodeContext context, @Nullable Path outputDirectory)
      throws IOException {
    BackupPosition position =
        pollSubscribers(context, Long.MAX_VALUE).getVersion().getFeatureLevel()
                < FeatureLevels.LEVEL_4
            ? BackupPosition.getDefaultInstance()
            : Rpcs.await(
                context
                    .metadata()
                    .callCluster(
                        BackupServiceGrpc.getGetBackupPositionMethod(),
                        Empty.getDefaultInstance()));
    String location = Objects.toString(outputDirectory, context.config().backupDirectory());
    try (var target =
        BackupTarget.openTarget(
            location,
            context.config(),
            MasterKeyRing.open(context, MasterKeyState::getDefaultInstance))) {
      return writeBackup(
          context, target, position, outputDirectory == null && !position.getTargetId().isEmpty());
    }
  }

  /** Makes the cluster accept whatever is at backup_directory as its target. */
  public static void replaceTarget(NodeContext context) {
    Rpcs.await(
        context
            .metadata()
            .callCluster(
                BackupServiceGrpc.getReplaceTargetMethod(),
                Empty.getDefaultInstance(),
                REPLACEMENT_TIMEOUT));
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

  /** position was read before the call. If verified, it throws unless target has that position. */
  static Result writeBackup(
      NodeContext context, BackupTarget target, BackupPosition position, boolean verified)
      throws IOException {
    context.metadata().getPlacementCache().refreshPlacement();
    Instant startTime = Instant.now();
    ClusterVersion version = pollSubscribers(context, Long.MAX_VALUE).getVersion();
    if (verified) {
      target.requirePosition(position);
    }
    target.fetchKey(MasterKeyRing.getActiveVersion(version.getMasterKeys()));
    String name = BackupTarget.getBackupName(startTime);
    long sizeBytes =
        target.writeRecords(
            name,
            writer -> {
              writer.writeRecord(
                  createManifest(context.config(), startTime, version.getFeatureLevel()).toBuilder()
                      .setPosition(position)
                      .setStartVersion(version.getVersion())
                      .build());
              try {
                copyGroups(context, version, writer);
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("the backup was interrupted", e);
              }
              if (version.getFeatureLevel() >= FeatureLevels.LEVEL_4) {
                writer.writeRecord(
                    BackupBlock.newBuilder().setCompletedAtMs(System.currentTimeMillis()).build());
              }
            });
    return new Result(target.getStore().getLocation() + name, sizeBytes);
  }

  /**
   * Copies the cluster group last, so that it has every host and subscriber that a shard names. A
   * shard is copied again if one of its subscribers was deleted meanwhile, because its copy could
   * hold files that belong to no subscriber. A shard that became active meanwhile is copied in the
   * same way.
   */
  private static void copyGroups(
      NodeContext context, ClusterVersion startVersion, BackupWriter writer)
      throws IOException, InterruptedException {
    int maxRestarts =
        startVersion.getFeatureLevel() >= FeatureLevels.LEVEL_2 ? MAX_GROUP_RESTARTS : 0;
    long knownVersion = startVersion.getVersion();
    var groupIndexes = new TreeSet<Integer>();
    int shardCount = Math.max(context.config().shardCount(), startVersion.getShardCount());
    IntStream.range(0, shardCount).map(MetadataGroups::getGroupIndex).forEach(groupIndexes::add);
    for (int pass = 0; !groupIndexes.isEmpty(); pass++) {
      if (pass > maxRestarts) {
        throw Status.UNAVAILABLE
            .withDescription(
                "subscribers were deleted or shards added during each of "
                    + pass
                    + " backup passes")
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
      while (shardCount < update.getVersion().getShardCount()) {
        groupIndexes.add(MetadataGroups.getGroupIndex(shardCount++));
      }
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
            if (!started && groupIndex == MetadataGroups.CLUSTER_GROUP_INDEX) {
              requireActiveKey(context, writer);
            }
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

  /** A snapshot from after a rotation has host secrets that the previous key must not reveal. */
  private static void requireActiveKey(NodeContext context, BackupWriter writer) {
    int activeVersion =
        MasterKeyRing.getActiveVersion(
            pollSubscribers(context, Long.MAX_VALUE).getVersion().getMasterKeys());
    if (activeVersion > writer.getKeyVersion()) {
      throw Status.UNAVAILABLE
          .withDescription(
              "master key version %d became active during a backup with version %d; repeat the backup"
                  .formatted(activeVersion, writer.getKeyVersion()))
          .asRuntimeException();
    }
  }

  private static @Nullable SnapshotBlock readBlock(BlockingClientCall<?, SnapshotBlock> call)
      throws InterruptedException, TimeoutException, StatusException {
    return call.read(BLOCK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
