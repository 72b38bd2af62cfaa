package io.wimbrel.metadata.backup;

import static io.wimbrel.protocol.v1.ClusterServiceGrpc.getCreateSubscriberMethod;
import static io.wimbrel.protocol.v1.ClusterServiceGrpc.getPollClusterMethod;
import static io.wimbrel.protocol.v1.ClusterServiceGrpc.getRotateSubscriberKeyMethod;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.backup.v1.BackupServiceGrpc;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.rpc.NodeResponses;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Stream;

/** One running metadata node, whose backup target is a directory. */
final class BackupFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  final LocalNodes nodes;
  final NodeContext client;
  final BackupTarget target;
  final Path targetPath;

  BackupFixture(Path directory, Map<String, Object> overrides) {
    nodes = new LocalNodes(directory, 1, overrides);
    client = nodes.getClient();
    target = BackupTarget.openTarget(client);
    targetPath = Path.of(client.config().backupDirectory());
    nodes.startNode(0);
  }

  Subscriber createSubscriber(String name) {
    return nodes.callCluster(getCreateSubscriberMethod(), Secrets.generateSubscriber(name));
  }

  Subscriber rotateKey(String name) {
    return nodes.callCluster(getRotateSubscriberKeyMethod(), Secrets.generateSubscriber(name));
  }

  BackupPosition fetchPosition() {
    return nodes.callCluster(
        BackupServiceGrpc.getGetBackupPositionMethod(), Empty.getDefaultInstance());
  }

  /** Waits until a backup and its segments cover the present, and returns a time after that. */
  Instant awaitShipping() {
    await()
        .atMost(TIMEOUT)
        .ignoreException(NoSuchFileException.class)
        .until(() -> {
          String chain = SegmentName.getChain(fetchPosition().getLastSegment());
          for (Instant startTime : target.listBackups()) {
            if (!chain.isEmpty() && target.readStartSegment(startTime).contains(chain)) {
              return true;
            }
          }
          return false;
        });
    long nowMs = System.currentTimeMillis();
    await().atMost(TIMEOUT).until(() -> fetchPosition().getLastCut().getCompleteAtMs() > nowMs);
    return Instant.now();
  }

  String describeAlerts() {
    return NodeResponses.callNodes(
            client.transport(),
            client.config().metadataNodes(),
            MetadataNodeServiceGrpc.getListAlertsMethod(),
            Empty.getDefaultInstance(),
            TIMEOUT)
        .responses()
        .toString();
  }

  /** Destroys the node, restores it, and returns the restored state. */
  ClusterSnapshot restoreNode(MetadataRestore.Request request) throws IOException {
    nodes.stopNode(0);
    DurableFiles.deleteTree(nodes.getDataDirectory(0));
    MetadataRestore.restoreBackup(
        request,
        nodes.getDataDirectory(0),
        client.config(),
        MasterKeyRing.readRing(client.config()));
    nodes.startNode(0);
    return ClusterSnapshot.EMPTY.applyUpdate(
        nodes.callCluster(getPollClusterMethod(), PollClusterRequest.getDefaultInstance()));
  }

  /** Copies the files with their times and permissions. */
  static void copyTree(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, destination.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  @Override
  public void close() {
    nodes.close();
    target.close();
  }
}
