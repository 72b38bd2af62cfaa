package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.link.Flow;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One process's requests over simulated links. Reads return no content. */
final class SimulatedHostClient implements HostClient {
  /** A transfer. Cancelling it stops the bytes once the host has learnt of that. */
  private final class Call<T> extends CompletableFuture<T> {
    final SimulatedLink.Stream stream;
    private final SimulatedLink hostLink;

    Call(
        SimulatedLink hostLink,
        Direction direction,
        int byteCount,
        Priority priority,
        Supplier<T> result) {
      this.hostLink = hostLink;
      Priority effective = options.ablation() == Ablation.PRIORITY ? Priority.CLIENT : priority;
      Runnable completion = () -> complete(result.get());
      stream =
          direction == Direction.READ
              ? new SimulatedLink.Stream(hostLink, ownLink, effective, byteCount, completion)
              : new SimulatedLink.Stream(
                  ownLink,
                  hostLink,
                  effective,
                  byteCount,
                  () -> hostLink.sendFrame(ownLink, completion));
      ownLink.sendFrame(hostLink, () -> stream.openEnd(hostLink));
      stream.openEnd(ownLink);
      checkProgress(-1);

      var _ =
          whenComplete((_, failure) -> {
            movedBytes += stream.getReceivedBytes();
            if (failure != null) {
              unusedBytes += stream.getReceivedBytes();
              updateFlows(Flow::close);
            }
          });
    }

    void updateFlows(Consumer<Flow> update) {
      stream.updateFlow(ownLink, update);
      ownLink.sendFrame(hostLink, () -> stream.updateFlow(hostLink, update));
    }

    private void checkProgress(int previousBytes) {
      int receivedBytes = stream.getReceivedBytes();
      if (receivedBytes == previousBytes) {
        completeExceptionally(new HostException(HostException.Code.TIMEOUT, "no progress"));
      } else if (!isDone()) {
        time.scheduleAction(PROGRESS_TIMEOUT.toNanos(), () -> checkProgress(receivedBytes));
      }
    }
  }

  long movedBytes;
  long unusedBytes;
  private final VirtualTime time;
  private final LinkSimulationOptions options;
  private final SimulatedLink ownLink;
  private final List<SimulatedLink> hostLinks;

  /** Host id n has the link at index n - 1. */
  SimulatedHostClient(
      VirtualTime time, LinkSimulationOptions options, double mbit, List<SimulatedLink> hostLinks) {
    this.time = time;
    this.options = options;
    this.hostLinks = hostLinks;
    ownLink = new SimulatedLink(time, Link.createClientLink(time), mbit, 0);
  }

  @Override
  public CompletableFuture<ProbeResult> probeHost(HostRecord host, Duration timeout) {
    return callHost(host, timeout, () -> new ProbeResult(host.getStatus().getBootId(), 1, false));
  }

  @Override
  public CompletableFuture<LinkLoad> queryLoad(
      HostRecord host, Direction direction, int byteCount, Priority priority, Duration timeout) {
    if (options.ablation() == Ablation.SURVEY) {
      return CompletableFuture.failedFuture(
          new HostException(HostException.Code.UNSUPPORTED, "ablation"));
    }
    Link link = getLink(host).link;
    return callHost(
        host,
        timeout,
        () ->
            (direction == Direction.READ ? link.outbound() : link.inbound())
                .computeLoad(
                    options.ablation() == Ablation.PRIORITY ? Priority.CLIENT : priority,
                    byteCount));
  }

  @Override
  public CompletableFuture<byte[]> readPiece(
      HostRecord host, PieceKey key, int offset, int length, Priority priority, Duration timeout) {
    if (!Frame.isSliced(length)) {
      return callHost(host, PROGRESS_TIMEOUT, () -> Frame.NO_PAYLOAD);
    }
    return new Call<>(getLink(host), Direction.READ, length, priority, () -> Frame.NO_PAYLOAD);
  }

  @Override
  public boolean computesContributions(HostRecord host) {
    return true;
  }

  @Override
  public CompletableFuture<byte[]> readContributions(
      HostRecord host, PieceKey key, long targetMask, int length, Priority priority) {
    return readPiece(host, key, 0, length, priority, NO_DEADLINE);
  }

  @Override
  public CompletableFuture<Long> writePiece(
      HostRecord host,
      PieceKey key,
      long epoch,
      byte[] sealedPiece,
      Priority priority,
      WriteMode mode,
      Duration timeout) {
    return new Call<>(
        getLink(host), Direction.WRITE, sealedPiece.length, priority, host.getStatus()::getBootId);
  }

  @Override
  public int getTransferredBytes(CompletableFuture<?> response) {
    return response instanceof Call<?> call ? call.stream.getReceivedBytes() : 0;
  }

  @Override
  public void changePriority(CompletableFuture<?> response, Priority priority) {
    if (response instanceof Call<?> call && options.ablation() != Ablation.PRIORITY) {
      call.updateFlows(flow -> flow.setPriority(priority));
    }
  }

  @Override
  public void close() {
    ownLink.takeDown();
  }

  private SimulatedLink getLink(HostRecord host) {
    return hostLinks.get(host.getStatus().getHostId() - 1);
  }

  private <T> CompletableFuture<T> callHost(
      HostRecord host, Duration timeout, Supplier<T> handler) {
    var response = new CompletableFuture<T>();
    SimulatedLink hostLink = getLink(host);
    ownLink.sendFrame(
        hostLink,
        () -> {
          T value = handler.get();
          hostLink.sendFrame(ownLink, () -> response.complete(value));
        });
    time.scheduleAction(
        timeout.toNanos(),
        () -> {
          if (!response.isDone()) {
            response.completeExceptionally(
                new HostException(HostException.Code.TIMEOUT, "no response"));
          }
        });
    return response;
  }
}
