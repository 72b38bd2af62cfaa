package io.wimbrel.admin.control;

import static io.wimbrel.admin.query.FakeCluster.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ContiguousSet;
import io.grpc.stub.StreamObserver;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.FakeCluster;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HistoryEntries;
import io.wimbrel.protocol.v1.HistoryServiceGrpc;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains in a cluster whose 24 live hosts are fewer than total_pieces. */
class HostControlTest {
  private static final int HOST_COUNT = 48;
  private static final Set<Integer> FAILED_HOST_IDS = ContiguousSet.closed(1, 24);

  private final List<HostChange> changes = new CopyOnWriteArrayList<>();
  private volatile HostStatus failedStatus = HostStatus.getDefaultInstance();
  @AutoClose private NodeContext context;

  private final class ClusterService extends ClusterServiceGrpc.ClusterServiceImplBase {
    @Override
    public void pollCluster(PollClusterRequest request, StreamObserver<ClusterUpdate> observer) {
      var update = ClusterUpdate.newBuilder().setVersion(ClusterVersion.newBuilder().setVersion(1));
      for (int hostId = 1; hostId <= HOST_COUNT; hostId++) {
        HostStatus.Builder status =
            FAILED_HOST_IDS.contains(hostId)
                ? failedStatus.toBuilder()
                : HostStatus.newBuilder().setOnline(true);
        update.addHosts(HostRecord.newBuilder().setStatus(status.setHostId(hostId)));
      }
      sendResponse(observer, update.build());
    }

    @Override
    public void updateHosts(UpdateHostsRequest request, StreamObserver<ClusterVersion> observer) {
      changes.addAll(request.getChangesList());
      sendResponse(observer, ClusterVersion.getDefaultInstance());
    }
  }

  private static final class HistoryService extends HistoryServiceGrpc.HistoryServiceImplBase {
    @Override
    public void putHistory(HistoryEntries request, StreamObserver<Empty> observer) {
      sendResponse(observer, Empty.getDefaultInstance());
    }
  }

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    context = FakeCluster.startCluster(directory, new ClusterService(), new HistoryService());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsHostsThatAreNotLiveWithoutEnoughTargets(boolean quarantined) {
    failedStatus =
        HostStatus.newBuilder().setOnline(quarantined).setQuarantined(quarantined).build();

    HostControl.startDrain(new ClusterAccess(context), FAILED_HOST_IDS);

    assertThat(changes)
        .containsExactlyElementsOf(
            FAILED_HOST_IDS.stream()
                .map(hostId -> HostChange.newBuilder().setHostId(hostId).setDraining(true).build())
                .toList());
  }

  @Test
  void refusesDrainThatIncludesOneLiveHostAndNamesTheAlternative() {
    assertThatThrownBy(
            () -> HostControl.startDrain(new ClusterAccess(context), ContiguousSet.closed(1, 25)))
        .hasMessageContainingAll("only 23 would have space", "drain only hosts that are offline");
    assertThat(changes).isEmpty();
  }
}
