package io.wimbrel.testkit.hosts;

import static io.wimbrel.testkit.hosts.HostFixture.TIMEOUT;
import static io.wimbrel.testkit.hosts.HostFixture.assertFails;
import static io.wimbrel.testkit.hosts.HostFixture.createPiece;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostTrafficSampled;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException.Code;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostFaultTest {
  private HostFixture fixture;
  private HostRecord host;

  @BeforeEach
  void startHost(@TempDir Path directory) {
    fixture = new HostFixture(directory);
    host = fixture.addHost(HostSpec.newBuilder().setLatencyMs(50).setBandwidthMbit(0.008));
    IntStream.range(0, 100)
        .mapToObj(id -> fixture.writePiece(host, id, 1, createPiece(id, 100)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @AfterEach
  void stopHost() {
    fixture.close();
  }

  @Test
  void staysSilentAcrossARestartUntilCleared() {
    fixture.injectFault(host, Action.OFFLINE, HostFault.newBuilder());
    assertFails(probeHost(), Code.TIMEOUT);
    fixture.restartProcess();
    assertThat(fixture.control.listHosts().getFirst().getOffline()).isTrue();
    await().untilAsserted(() -> assertFails(probeHost(), Code.TIMEOUT));
    fixture.injectFault(host, Action.CLEAR, HostFault.newBuilder());
    assertThat(fixture.readPiece(host, 1).join()).isEqualTo(createPiece(1, 100));
  }

  @Test
  void diskDelaysReadsButNoProbesWhileShapingIsEnabled() {
    HostRecord slowHost = fixture.addHost(HostSpec.newBuilder().setDiskSeekMs(3_600_000));
    fixture.writePiece(slowHost, 1, 1, createPiece(1, 100)).join();
    fixture.control.setShaping(true);

    var read = fixture.readPiece(slowHost, 1);
    // The first probe may overtake the read.
    fixture.client.probeHost(slowHost, HostFixture.TIMEOUT).join();
    fixture.client.probeHost(slowHost, HostFixture.TIMEOUT).join();
    fixture.control.setShaping(false);

    assertThat(fixture.readPiece(slowHost, 1).join()).isEqualTo(createPiece(1, 100));
    assertThat(read).isNotDone();
  }

  @Test
  void diskServesEveryQueuedRequest() {
    HostRecord diskHost =
        fixture.addHost(HostSpec.newBuilder().setDiskSeekMs(1).setDiskMbPerS(500));
    fixture.control.setShaping(true);

    var reads =
        IntStream.range(0, 20)
            .mapToObj(id ->
                fixture
                    .writePiece(diskHost, id, 1, createPiece(id, 50_000))
                    .thenCompose(_ -> fixture.readPiece(diskHost, id)))
            .toList();

    for (int id = 0; id < reads.size(); id++) {
      assertThat(reads.get(id).join()).isEqualTo(createPiece(id, 50_000));
    }
  }

  @Test
  void reportsTheLoadOfItsDisk() {
    HostRecord diskHost = fixture.addHost(HostSpec.newBuilder().setDiskSeekMs(1));
    fixture.writePiece(diskHost, 1, 1, createPiece(1, 100)).join();
    fixture.control.setShaping(true);

    await()
        .untilAsserted(() -> {
          fixture.readPiece(diskHost, 1).join();
          LinkLoad load =
              fixture
                  .client
                  .queryLoad(diskHost, Direction.READ, 1, Priority.CLIENT, TIMEOUT)
                  .join();
          assertThat(load.disk().seekNanos()).isPositive();
        });
  }

  @Test
  void excludesStallsOfTheClientFromATimeout() {
    HostRecord unconnectedHost = fixture.addHost(HostSpec.newBuilder());
    Duration timeout = Duration.ofSeconds(3);
    Runnable stall = () -> Uninterruptibles.sleepUninterruptibly(timeout.plusMillis(100));

    // One stall precedes the call's dispatch, and one its handshake.
    fixture.eventLoops.forEach(eventLoop -> eventLoop.execute(stall));
    var probe = fixture.client.probeHost(unconnectedHost, timeout);
    fixture.eventLoops.forEach(eventLoop -> eventLoop.execute(stall));

    assertThat(probe.join().full()).isFalse();
  }

  @Test
  void endsAFaultAfterItsDuration() {
    fixture.injectFault(host, Action.OFFLINE, HostFault.newBuilder().setDurationMs(300));
    await().ignoreExceptions().until(() -> !probeHost().join().full());
  }

  @Test
  void alternatesWhileFlapping() {
    var flap =
        HostFault.newBuilder()
            .setAction(Action.FLAP)
            .setStartedAtMs(1000)
            .setPeriodMs(10)
            .setDurationMs(25)
            .build();
    assertThat(
            LongStream.of(1000, 1009, 1010, 1020, 1025)
                .mapToObj(now ->
                    HostConditions.computeConditions(
                            HostSpec.getDefaultInstance(), true, List.of(flap), now)
                        .offline()))
        .containsExactly(true, true, false, true, false);
  }

  @Test
  void refusesWritesButServesReadsWhileFull() {
    fixture.injectFault(host, Action.FULL, HostFault.newBuilder());
    assertFails(fixture.writePiece(host, 500, 1, createPiece(1, 1)), Code.FULL);
    assertThat(fixture.client.probeHost(host, TIMEOUT).join().full()).isTrue();
    assertThat(fixture.readPiece(host, 1).join()).isEqualTo(createPiece(1, 100));
  }

  @Test
  void recordsExactlyThePiecesThatItDropsOrCorrupts() {
    fixture.injectFault(
        host, Action.DROP_PIECES, HostFault.newBuilder().setFraction(0.3).setSeed(1));
    fixture.injectFault(host, Action.CORRUPT, HostFault.newBuilder().setFraction(0.5).setSeed(2));
    List<Long> dropped = listChangedChunks(HostPiecesChanged.Change.DROPPED);
    List<Long> corrupted = listChangedChunks(HostPiecesChanged.Change.CORRUPTED);
    assertThat(dropped).hasSizeBetween(15, 45);
    assertThat(corrupted).hasSizeBetween(20, 50);
    assertThat(listChangedChunks(HostPiecesChanged.Change.STORED)).hasSize(100);
    for (long id = 0; id < 100; id++) {
      if (dropped.contains(id)) {
        assertFails(fixture.readPiece(host, id), Code.NOT_FOUND);
      } else {
        assertThat(Arrays.equals(fixture.readPiece(host, id).join(), createPiece(id, 100)))
            .isNotEqualTo(corrupted.contains(id));
      }
    }
  }

  @Test
  void takesANewIdentityWhenWiped() {
    HostRecord successor = fixture.injectFault(host, Action.WIPE, HostFault.newBuilder());
    await().untilAsserted(() -> assertFails(fixture.readPiece(host, 1), Code.UNAUTHENTICATED));
    assertFails(fixture.readPiece(successor, 1), Code.NOT_FOUND);
    fixture.restartProcess();
    assertThat(fixture.control.listHosts().getFirst().getRecord()).isEqualTo(successor);
  }

  @Test
  void limitsReadsAndProbesAlike() {
    fixture.control.setShaping(true);
    long startNanos = System.nanoTime();
    fixture.readPiece(host, 1).join();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(150));
    // At 1 byte/s even a probe's request exceeds its timeout.
    fixture.injectFault(host, Action.SLOW, HostFault.newBuilder().setBandwidthMbit(8e-6));
    assertFails(probeHost(), Code.TIMEOUT);
    fixture.injectFault(host, Action.CLEAR, HostFault.newBuilder());
    assertThat(fixture.readPiece(host, 1).join()).isEqualTo(createPiece(1, 100));
  }

  @Test
  void carriesLargePiecesOverALinkThatIsLimitedInMidTransfer() {
    HostRecord fastHost =
        fixture.addHost(HostSpec.newBuilder().setLatencyMs(10).setBandwidthMbit(100));
    byte[] piece = createPiece(1, 768 << 10);
    var writes =
        IntStream.range(0, 20).mapToObj(id -> fixture.writePiece(fastHost, id, 1, piece)).toList();
    fixture.control.setShaping(true);
    writes.forEach(CompletableFuture::join);
    long startNanos = System.nanoTime();
    var reads = IntStream.range(0, 20).mapToObj(id -> fixture.readPiece(fastHost, id)).toList();
    reads.forEach(read -> assertThat(read.join()).isEqualTo(piece));
    assertThat(System.nanoTime() - startNanos).isGreaterThan(20L * piece.length * 80);
  }

  @Test
  void recordsTheBytesOnItsSocketsWhileShapingIsEnabled() {
    HostRecord unlimitedHost = fixture.addHost(HostSpec.newBuilder());
    fixture.writePiece(unlimitedHost, 1, 1, createPiece(1, 500_000)).join();
    fixture.control.setShaping(true);
    fixture.readPiece(unlimitedHost, 1).join();
    fixture.writePiece(unlimitedHost, 2, 1, createPiece(2, 200_000)).join();
    fixture.control.setShaping(false);
    List<HostTrafficSampled> samples =
        List.copyOf(fixture.events).stream()
            .filter(HostTrafficSampled.class::isInstance)
            .map(HostTrafficSampled.class::cast)
            .toList();
    assertThat(samples.stream().mapToLong(HostTrafficSampled::getSentBytes).sum())
        .isBetween(500_000L, 550_000L);
    assertThat(samples.stream().mapToLong(HostTrafficSampled::getReceivedBytes).sum())
        .isBetween(200_000L, 250_000L);
  }

  @Test
  void namesAnInvalidFaultParameter() {
    assertThatThrownBy(
            () -> fixture.injectFault(host, Action.CORRUPT, HostFault.newBuilder().setFraction(2)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("fraction must be from 0 to 1, but was 2");
  }

  private CompletableFuture<HostClient.ProbeResult> probeHost() {
    return fixture.client.probeHost(host, Duration.ofMillis(200));
  }

  private List<Long> listChangedChunks(HostPiecesChanged.Change change) {
    return List.copyOf(fixture.events).stream()
        .map(HostPiecesChanged.class::cast)
        .filter(event -> event.getChange() == change)
        .flatMap(event -> event.getChunkIdsList().stream())
        .toList();
  }
}
