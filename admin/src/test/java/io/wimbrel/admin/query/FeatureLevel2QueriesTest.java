package io.wimbrel.admin.query;

import static io.wimbrel.admin.query.FakeCluster.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.v1.ChunkState;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.DetectionStatus;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import io.wimbrel.protocol.v1.PathHealth;
import io.wimbrel.protocol.v1.PathHealthRequest;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries during a rolling upgrade, whose leaders send only the fields of feature level 2. */
class FeatureLevel2QueriesTest {
  private volatile boolean draining;
  @AutoClose private NodeContext context;

  private final class ClusterService extends ClusterServiceGrpc.ClusterServiceImplBase {
    @Override
    public void pollCluster(PollClusterRequest request, StreamObserver<ClusterUpdate> observer) {
      var status = HostStatus.newBuilder().setHostId(1).setOnline(true).setDraining(draining);
      sendResponse(
          observer,
          ClusterUpdate.newBuilder()
              .setVersion(
                  ClusterVersion.newBuilder().setVersion(1).setFeatureLevel(FeatureLevels.LEVEL_2))
              .addHosts(HostRecord.newBuilder().setStatus(status))
              .addSubscribers(Subscriber.newBuilder().setSubscriberId(1).setName("acme"))
              .build());
    }
  }

  private static final class NodeService
      extends MetadataNodeServiceGrpc.MetadataNodeServiceImplBase {
    @Override
    public void getDetectionStatus(Empty request, StreamObserver<DetectionStatus> observer) {
      sendResponse(observer, DetectionStatus.newBuilder().setActive(true).build());
    }
  }

  private static final class ShardService
      extends ShardHealthServiceGrpc.ShardHealthServiceImplBase {
    @Override
    public void getShardStatus(ShardRequest request, StreamObserver<ShardStatus> observer) {
      sendResponse(
          observer,
          ShardStatus.newBuilder()
              .addAllHealthHistogram(Collections.nCopies(31, 0L))
              .putStoreReadsByPurpose("repair", 7)
              .build());
    }

    @Override
    public void getPathHealth(PathHealthRequest request, StreamObserver<PathHealth> observer) {
      var entry = EntryHealth.newBuilder().setSubscriberId(1).setPath("file").setHealth(30);
      sendResponse(observer, PathHealth.newBuilder().setEntry(entry).build());
    }
  }

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    context =
        FakeCluster.startCluster(
            directory, new ClusterService(), new NodeService(), new ShardService());
  }

  @Test
  void explainCallsFileHealthyOnlyWithoutDrainingHosts() {
    assertThat(ExplainQuery.explainPath(new ClusterAccess(context), "acme/file").state())
        .isEqualTo("healthy");
    draining = true;
    assertThat(ExplainQuery.explainPath(new ClusterAccess(context), "acme/file").state())
        .isEqualTo("unknown");
  }

  @Test
  void explainNamesActiveAlertsForQueuedChunk() {
    ClusterStatus status = StatusQuery.fetchStatus(new ClusterAccess(context));

    assertThat(ExplainQuery.diagnoseDelay(status, ChunkState.CHUNK_STATE_QUEUED, 26, 1).reason())
        .contains(StatusQuery.SCHEDULER_UNREACHABLE_ALERT);
  }

  @Test
  void statusHasReadCountsOfLeaders() {
    assertThat(StatusQuery.fetchStatus(new ClusterAccess(context)).metadataReadsByPurpose())
        .containsEntry("repair", 7L);
  }
}
