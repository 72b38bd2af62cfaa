package io.wimbrel.testkit.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.NettyHostClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The production client and host on a FIFO link, which knows no priority or cancellation. */
class SlicedTransferTest {
  private static final PieceKey KEY = new PieceKey(1, 1, 2);
  private static final Priority SAFE_REPAIR = Priority.ofRepair(25, 20);
  private static final Priority URGENT_REPAIR = Priority.ofRepair(11, 20);

  private final byte[] piece = HostFixture.createPiece(1, 768 << 10);
  private HostFixture fixture;
  private HostRecord host;

  @BeforeEach
  void startHost(@TempDir Path directory) {
    fixture = new HostFixture(directory);
    host = fixture.addHost(HostSpec.newBuilder().setLatencyMs(20).setBandwidthMbit(8));
    fixture.control.setShaping(true);
    fixture.writePiece(host, 1, 1, piece).join();
  }

  @AfterEach
  void stopHost() {
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource
  void urgentTransferOvertakesThoseOfAnotherConnection(Direction direction) {
    try (var otherClient = new NettyHostClient(fixture.eventLoops, NetworkInterceptors.NONE)) {
      List<CompletableFuture<?>> earlier = startBacklog(otherClient, direction);
      // Until the host has measured its link, it keeps more bytes in flight.
      earlier.get(1).join();

      CompletableFuture<?> urgent = startTransfer(fixture.client, direction, URGENT_REPAIR);
      await()
          .pollInterval(Duration.ofMillis(5))
          .until(() -> fixture.client.getTransferredBytes(urgent) > 0);
      int initialBytes = earlier.stream().mapToInt(otherClient::getTransferredBytes).sum();
      urgent.join();

      // An equal share for each connection would have moved a whole piece.
      assertThat(earlier.stream().mapToInt(otherClient::getTransferredBytes).sum())
          .isLessThan(initialBytes + piece.length / 2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void raisedPriorityMovesATransferForward(Direction direction) {
    List<CompletableFuture<?>> transfers = startBacklog(fixture.client, direction);

    fixture.client.changePriority(transfers.getLast(), URGENT_REPAIR);
    transfers.getLast().join();

    assertThat(transfers.get(transfers.size() / 2)).isNotDone();
  }

  @Test
  void cancellationStopsTheBytes() {
    startBacklog(fixture.client, Direction.READ).forEach(read -> read.cancel(false));

    await().until(() -> queryBacklogBytes(Direction.READ, SAFE_REPAIR) == 0);

    assertThat(fixture.client.probeHost(host, HostFixture.TIMEOUT).join().traffic())
        .filteredOn(bytes -> bytes.trafficClass() == TrafficClass.REPAIR)
        .singleElement()
        .satisfies(bytes -> assertThat(bytes.sentBytes()).isBetween(1L, 5L * piece.length));
  }

  @Test
  void reportsTheBacklogThatAPriorityWouldMeet() {
    startBacklog(fixture.client, Direction.READ);

    assertThat(queryBacklogBytes(Direction.READ, SAFE_REPAIR)).isGreaterThan(10L * piece.length);
    assertThat(queryBacklogBytes(Direction.READ, Priority.CLIENT)).isLessThan(3L * piece.length);
    assertThat(queryBacklogBytes(Direction.WRITE, SAFE_REPAIR)).isZero();
  }

  @Test
  void transfersThatWaitLongerThanTheProgressTimeoutSucceed() {
    List<CompletableFuture<?>> transfers =
        new ArrayList<>(startBacklog(fixture.client, Direction.READ));
    transfers.addAll(startBacklog(fixture.client, Direction.WRITE));
    long startNanos = System.nanoTime();

    transfers.forEach(CompletableFuture::join);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(HostClient.PROGRESS_TIMEOUT);
  }

  /** Returns transfers that occupy the link for 19 s, once the host has queued all of them. */
  private List<CompletableFuture<?>> startBacklog(HostClient client, Direction direction) {
    List<CompletableFuture<?>> transfers =
        IntStream.range(0, 24)
            .<CompletableFuture<?>>mapToObj(_ -> startTransfer(client, direction, SAFE_REPAIR))
            .toList();
    await()
        .pollInterval(Duration.ofMillis(5))
        .until(() ->
            queryBacklogBytes(direction, SAFE_REPAIR)
                    + transfers.stream().mapToLong(client::getTransferredBytes).sum()
                > (transfers.size() - 0.5) * piece.length);
    return transfers;
  }

  private long queryBacklogBytes(Direction direction, Priority priority) {
    return fixture
        .client
        .queryLoad(host, direction, piece.length, priority, HostFixture.TIMEOUT)
        .join()
        .backlogBytes();
  }

  private CompletableFuture<?> startTransfer(
      HostClient client, Direction direction, Priority priority) {
    return direction == Direction.READ
        ? client.readPiece(host, KEY, 0, piece.length, priority, HostClient.NO_DEADLINE)
        : client.writePiece(
            host, KEY, 1, piece, priority, HostClient.WriteMode.CACHED, HostClient.NO_DEADLINE);
  }
}
