package io.wimbrel.testkit.hosts;

import io.netty.channel.ChannelPipeline;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Ticker;
import io.wimbrel.codec.ContributionEncoder;
import io.wimbrel.host.server.Exchange;
import io.wimbrel.host.server.PieceServer;
import io.wimbrel.host.server.PieceService;
import io.wimbrel.host.server.RequestHandler;
import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceEvents;
import io.wimbrel.host.store.PieceRange;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostCorruptionEnded;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.hosts.v1.Shaping;
import io.wimbrel.testkit.link.HandlerInstaller;
import io.wimbrel.testkit.link.LinkConditions;
import io.wimbrel.testkit.link.LinkHandler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decorates one production host with its conditions. Outages, latency and bandwidth act on its
 * link, below the protocol.
 */
final class FaultyHost implements RequestHandler {
  private static final long EVASION_BOOT_INTERVAL_MS = 4000;

  private final PieceStore store;
  private final HostIndex index;
  private final PieceService service;
  private final EventSink events;
  private final HandlerInstaller link;
  private final TrafficMeter meter;
  private final HostSpec spec;
  private final EmulatedDisk disk;
  private volatile Shaping shaping = Shaping.getDefaultInstance();
  private List<HostFault> faults = List.of();
  private volatile HostConditions conditions;

  FaultyHost(
      PieceServer server,
      PieceStore store,
      HostIndex index,
      HostSpec spec,
      TrafficMeter meter,
      EventSink events) {
    this.meter = meter;

    this.store = store;
    this.index = index;
    this.spec = spec;
    this.events = events;
    service = new PieceService(server, store, index);
    disk = new EmulatedDisk(spec.getDiskSeekMs(), spec.getDiskMbPerS());
    conditions = HostConditions.computeConditions(spec, false, List.of(), 0);
    link = LinkHandler.createLink(() -> getConditions().toLinkConditions(), Ticker.systemTicker());
  }

  HostIndex getIndex() {
    return index;
  }

  /** Blocks until the faults apply to every connection. */
  void setFaults(Shaping newShaping, List<HostFault> newFaults) {
    synchronized (this) {
      shaping = newShaping;
      faults = newFaults;
    }
    if (!updateConditions().toLinkConditions().equals(LinkConditions.UNLIMITED)
        || newFaults.stream().anyMatch(fault -> fault.getAction() == HostFault.Action.FLAP)) {
      link.installHandlers();
    }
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
    link.addConnection(pipeline);
    meter.addConnection(pipeline.channel());
  }

  /** A host with an emulated link, and any host of a local cluster, stands for its own machine. */
  @Override
  public boolean hasOwnLink() {
    return spec.getBandwidthMbit() > 0
        || spec.getLatencyMs() > 0
        || spec.getHostName().isEmpty()
        || new Endpoint(spec.getHostName(), 1).isLoopback();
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

  @Override
  public void handleRequest(Exchange exchange) {
    if (shaping.getEnabled()) {
      disk.executeRequest(exchange, this::answerRequest);
    } else {
      answerRequest(exchange);
    }
  }

  private void answerRequest(Exchange exchange) {
    HostConditions current = getConditions();
    Frame request = exchange.getRequest();
    if (current.evadingAudits() && request.type() == Frame.Type.LIST) {
      exchange.abandonRequest();
    } else if (current.evadingAudits() && request.type() == Frame.Type.PROBE) {
      exchange.sendResponse(
          current.full() ? Frame.Type.FULL : Frame.Type.OK,
          service.getBootId() + System.currentTimeMillis() / EVASION_BOOT_INTERVAL_MS,
          store.getSpace(index).freeBytes(),
          Frame.NO_PAYLOAD);
    } else if (current.full()
        && (request.type() == Frame.Type.PROBE || request.type() == Frame.Type.WRITE)) {
      exchange.sendResponse(Frame.Type.FULL, service.getBootId(), 0, Frame.NO_PAYLOAD);
    } else if (request.type().isRead() && current.corruptsPiece(request.key())) {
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
      range = service.openRange(request);
      if (range == null || range.count() == 0) {
        service.handleRequest(exchange);
      } else {
        byte[] bytes = range.readAllBytes();
        if (request.type() == Frame.Type.READ_CONTRIBUTIONS) {
          bytes = ContributionEncoder.computeResponse(bytes, request.firstArgument());
        }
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
