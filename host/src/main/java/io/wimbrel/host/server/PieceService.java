package io.wimbrel.host.server;

import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.codec.CodecWarmup;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.host.store.DiskLoadMeter;
import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceRange;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.host.store.PieceWrite;
import io.wimbrel.host.store.RankedQueue;
import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.piece.ProbeAnswer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one host from the store. Each instance has a new boot id. */
public final class PieceService implements RequestHandler {
  private static final Logger LOG = LoggerFactory.getLogger(PieceService.class);

  private final PieceServer server;
  private final PieceStore store;
  private final HostIndex host;
  private final TrashFence trashFence;
  private final long bootId = new SecureRandom().nextLong() | 1;

  public PieceService(PieceServer server, PieceStore store, HostIndex host) {
    this.server = server;
    this.store = store;
    this.host = host;
    trashFence = new TrashFence(store, host);
    CodecWarmup.startHostWarmup();
  }

  public long getBootId() {
    return bootId;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    Frame request = exchange.getRequest();
    switch (request.type()) {
      case PROBE -> answerProbe(exchange);
      case QUERY_LOAD -> answerLoadQuery(exchange, store.getDiskMeter());
      case READ, READ_CONTRIBUTIONS -> readPiece(exchange);
      case WRITE -> writePiece(exchange, () -> {});
      case LIST -> {
        List<InventoryEntry> entries = new ArrayList<>();
        long nextCursor =
            host.listPieces(request.key().shardId(), request.firstArgument(), entries);
        exchange.sendResponse(
            Frame.Type.OK, bootId, nextCursor, InventoryEntry.encodeEntries(entries));
      }
      case BEGIN_KEY_EXCHANGE, REPLACE_SECRETS ->
          exchange.getHost().secrets().handleRequest(exchange);
      case TRASH -> changePieces(exchange, keys -> trashPieces(request, keys));
      case RESTORE ->
          changePieces(exchange, keys -> store.changePieces(host, keys, new StateChange.Restore()));
      case RETAIN ->
          changePieces(
              exchange,
              keys ->
                  trashFence.retainPieces(request.key().shardId(), keys, request.firstArgument()));
      case EXPIRE -> {
        var change = new StateChange.Expire(request.firstArgument(), request.secondArgument() != 0);
        changePieces(exchange, keys -> store.changePieces(host, keys, change));
      }
      default ->
          throw new CorruptedFrameException(
              "frame type " + request.type() + " is not an operation");
    }
  }

  /** Answers a WRITE request. Once the piece is stored, storedListener runs before the response. */
  public void writePiece(Exchange exchange, Runnable storedListener) {
    Frame request = exchange.getRequest();
    store.writePiece(
        new PieceWrite(
            host,
            request.key(),
            request.firstArgument(),
            ByteBuffer.wrap(exchange.getPayload()),
            getDiskRank(request),
            request.secondArgument() != 0,
            request.secondArgument() == Frame.ROUTINE_WRITE,
            status -> {
              PieceBuffers.releaseBuffer(exchange.getPayload());
              if (status == Frame.Type.OK) {
                storedListener.run();
              }
              exchange.sendResponse(status, bootId, 0, Frame.NO_PAYLOAD);
            }));
  }

  /** Opens the stored bytes that a read needs, or returns null if the piece is missing. */
  public @Nullable PieceRange openRange(Frame request) throws IOException {
    // A download may outlast its file's deletion. Audits and repairs must not rely on the trash.
    boolean readsTrash = request.priority().isClient();
    return request.type() == Frame.Type.READ
        ? store.openRange(
            host, request.key(), request.firstArgument(), request.secondArgument(), readsTrash)
        : store.openRange(host, request.key(), 0, Frame.MAX_PIECE_BYTES, readsTrash);
  }

  private static int getDiskRank(Frame request) {
    return request.priority().trafficClass() == TrafficClass.MAINTENANCE
        ? RankedQueue.MAINTENANCE_RANK
        : request.priority().getRank();
  }

  /** Answers a QUERY_LOAD request. */
  public static void answerLoadQuery(Exchange exchange, DiskLoadMeter disk) {
    Frame request = exchange.getRequest();
    boolean read = request.secondArgument() == 0;
    Link link = exchange.getHost().link();
    LinkLoad load =
        (read ? link.outbound() : link.inbound())
            .computeLoad(
                request.priority(), Math.clamp(request.firstArgument(), 0, Frame.MAX_PIECE_BYTES));
    exchange.sendResponse(
        Frame.Type.OK,
        load.backlogBytes(),
        load.bytesPerSecond(),
        read ? disk.computeLoad(getDiskRank(request)).encodePayload() : Frame.NO_PAYLOAD);
  }

  private void answerProbe(Exchange exchange) {
    HostSpace space = store.getSpace(host);
    exchange.sendResponse(
        store.isFull(host) ? Frame.Type.FULL : Frame.Type.OK,
        bootId,
        space.freeBytes(),
        // Clients that do not request the payload reject it.
        exchange.getRequest().firstArgument() == 0
            ? Frame.NO_PAYLOAD
            : new ProbeAnswer(
                    space.storedBytes(),
                    space.trashBytes(),
                    exchange.getHost().traffic().listTraffic(),
                    store.defersRoutineRepair(host))
                .encodePayload());
  }

  private void readPiece(Exchange exchange) {
    Frame request = exchange.getRequest();
    try {
      PieceRange range = openRange(request);
      if (range == null) {
        exchange.sendStatus(Frame.Type.NOT_FOUND);
        return;
      }
      byte[] content = request.type() == Frame.Type.READ ? range.tryReadCachedBytes() : null;
      if (content != null) {
        range.release();
        exchange.sendData(content);
      } else if (range.isCached()) {
        sendRange(exchange, range, false);
      } else {
        Runnable completion = store.getDiskMeter().beginRead(getDiskRank(request), range.count());
        server.executeRead(
            getDiskRank(request),
            () -> {
              try {
                sendRange(exchange, range, true);
              } finally {
                completion.run();
              }
            });
      }
    } catch (IOException e) {
      failRead(exchange, e);
    }
  }

  /** Sends range, after reading it into the page cache if load is set, and releases it. */
  private static void sendRange(Exchange exchange, PieceRange range, boolean load) {
    try {
      if (exchange.isCancelled()) {
        exchange.abandonRequest();
        return;
      }
      if (load) {
        range.loadPages();
      }
      exchange.sendRange(range);
    } catch (IOException e) {
      failRead(exchange, e);
    } finally {
      range.release();
    }
  }

  private static void failRead(Exchange exchange, IOException cause) {
    LOG.error("Cannot read {}: {}", exchange.getRequest().key(), cause.toString());
    exchange.sendStatus(Frame.Type.STORAGE_ERROR);
  }

  /** The second argument is 1 for a dry run, else the required boot id, or 0 for any. */
  private CompletableFuture<List<InventoryEntry>> trashPieces(Frame request, List<PieceKey> keys) {
    long condition = request.secondArgument();
    if (condition == 1) {
      return store.changePieces(host, keys, new StateChange.Trash(request.firstArgument(), true));
    }
    return condition == 0 || condition == bootId
        ? trashFence.trashPieces(request.key().shardId(), keys, request.firstArgument())
        : CompletableFuture.completedFuture(List.of());
  }

  private void changePieces(
      Exchange exchange, Function<List<PieceKey>, CompletableFuture<List<InventoryEntry>>> change) {
    int shardId = exchange.getRequest().key().shardId();
    List<PieceKey> keys =
        InventoryEntry.decodeEntries(exchange.getPayload()).stream()
            .map(entry -> entry.toKey(shardId))
            .toList();
    var _ =
        change
            .apply(keys)
            .whenComplete((entries, error) -> {
              if (error == null) {
                exchange.sendResponse(
                    Frame.Type.OK, bootId, 0, InventoryEntry.encodeEntries(entries));
              } else {
                exchange.sendStatus(Frame.Type.STORAGE_ERROR);
              }
            });
  }
}
