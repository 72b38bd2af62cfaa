package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.Impact;
import io.wimbrel.protocol.v1.ImpactRequest;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.ShardStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterAccessTest {
  /** Fails every status request once its job has started, and never ends the job. */
  private static final class FailingShard
      extends ShardHealthServiceGrpc.ShardHealthServiceImplBase {
    private volatile boolean jobStarted;

    @Override
    public void getShardStatus(ShardRequest request, StreamObserver<ShardStatus> observer) {
      if (jobStarted) {
        observer.onError(Status.INTERNAL.withDescription("shard failed").asRuntimeException());
      } else {
        observer.onNext(ShardStatus.getDefaultInstance());
        observer.onCompleted();
      }
    }

    @Override
    public void computeImpact(ImpactRequest request, StreamObserver<Impact> observer) {
      jobStarted = true;
    }
  }

  private static final class EmptyClusterGroup extends ClusterServiceGrpc.ClusterServiceImplBase {
    @Override
    public void pollCluster(PollClusterRequest request, StreamObserver<ClusterUpdate> observer) {
      FakeCluster.sendResponse(observer, ClusterUpdate.getDefaultInstance());
    }
  }

  @Test
  void jobFailsWhenItsShardFailsAfterItsStart(@TempDir Path directory) throws IOException {
    try (var context =
        FakeCluster.startCluster(directory, new FailingShard(), new EmptyClusterGroup())) {
      var access = new ClusterAccess(context);

      assertTimeoutPreemptively(
          Duration.ofMinutes(1),
          () ->
              assertThatThrownBy(() ->
                      access.runJobOnAllShards(
                          ShardHealthServiceGrpc.getComputeImpactMethod(),
                          _ -> ImpactRequest.getDefaultInstance(),
                          Duration.ofHours(12)))
                  .hasMessageContaining("shard failed"));
    }
  }
}
