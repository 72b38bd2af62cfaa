package io.wimbrel.testkit.hosts;

import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import io.wimbrel.host.server.Exchange;
import io.wimbrel.host.server.PieceServer;
import io.wimbrel.host.server.PieceService;
import io.wimbrel.host.server.RequestHandler;
import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceEvents;
import io.wimbrel.host.store.PieceRange;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostCorruptionEnded;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.hosts.v1.Shaping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decorates one production host with its conditions. All of its connections share one event loop.
 */
final class FaultyHost implements RequestHandler {
  private final PieceStore store;
  private final HostIndex index;
  private final PieceService service;
  private final EventSink events;
  private final EventLoop eventLoop;
  private final ShapedLink inboundLink;
  private final ShapedLink outboundLink;
  private final HostSpec spec;
  private volatile Shaping shaping = Shaping.getDefaultInstance();
  private List<HostFault> faults = List.of();
  private volatile HostConditions conditions;

  FaultyHost(
      PieceServer server,
      EventLoop eventLoop,
      PieceStore store,
      HostIndex index,
      HostSpec spec,
      EventSink events) {
    this.store = store;
    this.index = index;
    this.spec = spec;
    this.events = events;
    this.eventLoop = eventLoop;
    service = new PieceService(server, store, index);
    conditions = HostConditions.computeConditions(spec, false, List.of(), 0);
    inboundLink = new ShapedLink(eventLoop, this::delayRequest);
    outboundLink = new ShapedLink(eventLoop, this::delayRequest);
  }

  HostIndex getIndex() {
    return index;
  }

  synchronized void setFaults(Shaping newShaping, List<HostFault> newFaults) {
    shaping = newShaping;
    faults = newFaults;
    updateConditions();
  }

  HostConditions getConditions() {
    HostConditions current = conditions;
    return current.validUntilMs() == Long.MAX_VALUE
            || System.currentTimeMillis() < current.validUntilMs()
        ? current
        : updateConditions();
  }

  /** Deletes the selected pieces, in the trash too. */
  void dropPieces(Predicate<PieceKey> selection) {
    store.changePieces(index, selectPieces(selection), new StateChange.Drop()).join();
  }

  @Override
  public void configureConnection(ChannelPipeline pipeline) {
    if (getConditions().offline()) {
      pipeline.addLast(new HandshakeGate(() -> getConditions().offline()));
    }
  }

  @Override
  public void handleRequest(Exchange exchange) {
    HostConditions current = getConditions();
    long payloadBytes = current.bandwidthMbit() > 0 ? countPayloadBytes(exchange.getRequest()) : 0;
    if (current.offline()) {
      exchange.abandonRequest();
    } else if (payloadBytes > 0) {
      ShapedLink link =
          exchange.getRequest().type() == Frame.Type.WRITE ? inboundLink : outboundLink;
      link.startTransfer(exchange, (long) (payloadBytes * 8000 / current.bandwidthMbit()));
    } else {
      delayRequest(exchange);
    }
  }

  private synchronized HostConditions updateConditions() {
    var next =
        HostConditions.computeConditions(
            spec, shaping.getEnabled(), faults, System.currentTimeMillis());
    if (!next.corruptions().equals(conditions.corruptions())) {
      if (!next.corruptions().containsAll(conditions.corruptions())) {
        events.recordEvent(
            () -> HostCorruptionEnded.newBuilder().setDiskId(index.getDiskId()).build());
      }
      PieceEvents.recordChange(
          events, HostPiecesChanged.Change.CORRUPTED, index, selectPieces(next::corruptsPiece));
    }
    conditions = next;
    return next;
  }

  private List<PieceKey> selectPieces(Predicate<PieceKey> selection) {
    List<PieceKey> keys = new ArrayList<>();
    for (int shardId : index.listShardIds()) {
      List<InventoryEntry> entries = new ArrayList<>();
      long cursor = 0;
      do {
        cursor = index.listPieces(shardId, cursor, entries);
      } while (cursor != 0);
      entries.stream().map(entry -> entry.toKey(shardId)).filter(selection).forEach(keys::add);
    }
    return keys;
  }

  private long countPayloadBytes(Frame request) {
    return switch (request.type()) {
      case WRITE -> request.payloadLength() - shaping.getOverheadBytes();
      case READ ->
          Math.min(
                  request.secondArgument(),
                  index.getPieceLength(request.key(), PieceService.readsTrash(request))
                      - request.firstArgument())
              - (request.firstArgument() == 0 ? shaping.getOverheadBytes() : 0);
      default -> 0;
    };
  }

  private void delayRequest(Exchange exchange) {
    long latencyNanos = (long) (conditions.latencyMs() * 1e6);
    if (latencyNanos == 0 || exchange.isCancelled()) {
      serveRequest(exchange);
    } else {
      var _ = eventLoop.schedule(() -> serveRequest(exchange), latencyNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void serveRequest(Exchange exchange) {
    HostConditions current = getConditions();
    Frame request = exchange.getRequest();
    if (current.offline() || exchange.isCancelled()) {
      exchange.abandonRequest();
    } else if (current.full()
        && (request.type() == Frame.Type.PROBE || request.type() == Frame.Type.WRITE)) {
      exchange.sendResponse(Frame.Type.FULL, service.getBootId(), 0, Frame.NO_PAYLOAD);
    } else if (request.type() == Frame.Type.READ && current.corruptsPiece(request.key())) {
      sendCorruptBytes(exchange);
    } else if (request.type() == Frame.Type.WRITE && current.corruptsPiece(request.key())) {
      service.writePiece(
          exchange,
          () ->
              PieceEvents.recordChange(
                  events, HostPiecesChanged.Change.CORRUPTED, index, List.of(request.key())));
    } else {
      service.handleRequest(exchange);
    }
  }

  private void sendCorruptBytes(Exchange exchange) {
    Frame request = exchange.getRequest();
    PieceRange range = null;
    try {
      range =
          store.openRange(
              index,
              request.key(),
              request.firstArgument(),
              request.secondArgument(),
              PieceService.readsTrash(request));
      if (range == null || range.count() == 0) {
        service.handleRequest(exchange);
      } else {
        byte[] bytes = new byte[(int) range.count()];
        range.readBytes(ByteBuffer.wrap(bytes));
        bytes[bytes.length / 2] ^= 1;
        exchange.sendResponse(Frame.Type.DATA, 0, 0, bytes);
      }
    } catch (IOException e) {
      exchange.sendStatus(Frame.Type.STORAGE_ERROR);
    } finally {
      ReferenceCountUtil.release(range);
    }
  }
}
