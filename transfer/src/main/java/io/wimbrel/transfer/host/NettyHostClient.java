package io.wimbrel.transfer.host;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.wimbrel.codec.PieceOpener;
import io.wimbrel.protocol.billing.UsageReporter;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.link.DiskLoad;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.piece.ProbeAnswer;
import io.wimbrel.protocol.piece.SecretExchange;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.UsageKind;
import io.wimbrel.transfer.host.HostClient.ProbeResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The piece protocol over one connection per host. A process's transfers share one client. */
public final class NettyHostClient implements InventoryClient {
  private final List<CallDispatcher> dispatchers = new ArrayList<>();
  private final Link link;

  /** Set before the first call, if at all. */
  private @Nullable HostTrafficMeter meter;

  /** Uses eventLoops, which must be epoll loops and stay open until this client is closed. */
  public NettyHostClient(EventLoopGroup eventLoops, NetworkInterceptors interceptors) {
    link = Link.createClientLink(TaskTimer.createSystemTimer(eventLoops.next()));
    var network =
        new ClientNetwork(link, new HostResolver(Endpoint::toSocketAddress), interceptors);
    for (EventExecutor eventLoop : eventLoops) {
      dispatchers.add(new CallDispatcher((EventLoop) eventLoop, network));
    }
  }

  public static NettyHostClient open(NodeContext context) {
    return new NettyHostClient(context.transport().getEventLoopGroup(), context.interceptors());
  }

  /**
   * Opens a client that closes its connection to a host when the host's record expires. In a
   * server, it also reports each host's traffic.
   */
  public static NettyHostClient open(NodeContext context, ClusterView view) {
    NettyHostClient client = open(context);
    if (context.role() != Role.ADMIN) {
      client.meter =
          new HostTrafficMeter(new UsageReporter(context, view, UsageKind.USAGE_KIND_HOST));
    }
    var expiryVersion = new AtomicLong();
    view.addListener(snapshot -> {
      if (expiryVersion.getAndSet(snapshot.getHostExpiryVersion())
          != snapshot.getHostExpiryVersion()) {
        client.closeExpiredConnections(snapshot);
      }
    });
    return client;
  }

  private void closeExpiredConnections(ClusterSnapshot snapshot) {
    Predicate<HostRecord> expired =
        host ->
            host.getVersion() <= snapshot.getVersion()
                && snapshot.findHost(host.getStatus().getHostId()) == null;
    dispatchers.forEach(
        dispatcher -> dispatcher.closeConnections(expired, "the host's record has expired"));
  }

  @Override
  public CompletableFuture<ProbeResult> probeHost(HostRecord host, Duration timeout) {
    var request = new Frame(Frame.Type.PROBE, Priority.MAINTENANCE, 0, Frame.NO_KEY, 1, 0, 0);
    return startCall(host, request, Frame.NO_PAYLOAD, timeout, NettyHostClient::decodeProbeResult);
  }

  private static ProbeResult decodeProbeResult(Frame response, byte[] payload) {
    ProbeAnswer answer = ProbeAnswer.decodePayload(payload);
    return new ProbeResult(
        response.firstArgument(),
        new HostSpace(
            answer.storedBytes(), answer.trashBytes(), Math.max(0, response.secondArgument())),
        response.type() == Frame.Type.FULL,
        answer.defersRoutineRepair(),
        answer.traffic());
  }

  @Override
  public CompletableFuture<LinkLoad> queryLoad(
      HostRecord host, Direction direction, int byteCount, Priority priority, Duration timeout) {
    var request =
        new Frame(
            Frame.Type.QUERY_LOAD,
            priority,
            0,
            Frame.NO_KEY,
            byteCount,
            direction == Direction.READ ? 0 : 1,
            0);
    return startCall(
        host,
        request,
        Frame.NO_PAYLOAD,
        timeout,
        (response, payload) ->
            new LinkLoad(
                Math.max(0, response.firstArgument()),
                Math.max(0, response.secondArgument()),
                DiskLoad.decodePayload(payload)));
  }

  @Override
  public void changePriority(CompletableFuture<?> response, Priority priority) {
    if (response instanceof HostCall<?> call && Frame.isSliced(call.getTransferBytes())) {
      getDispatcher(call.host).changePriority(call, priority);
    }
  }

  @Override
  public boolean isFlushLimited() {
    return dispatchers.getFirst().isFlushLimited();
  }

  @Override
  public boolean isLinkLimited() {
    return link.inbound().hasWaitingFlow() || link.outbound().hasWaitingFlow();
  }

  @Override
  public int getTransferredBytes(CompletableFuture<?> response) {
    return response instanceof HostCall<?> call ? call.transferredBytes : 0;
  }

  @Override
  public CompletableFuture<byte[]> readPiece(
      HostRecord host, PieceKey key, int offset, int length, Priority priority, Duration timeout) {
    return startRead(host, key, offset, length, null, priority, timeout);
  }

  private CompletableFuture<byte[]> startRead(
      HostRecord host,
      PieceKey key,
      int offset,
      int length,
      @Nullable PieceOpener opener,
      Priority priority,
      Duration timeout) {
    var request = new Frame(Frame.Type.READ, priority, 0, key, offset, length, 0);
    var call =
        new HostCall<>(
            getDispatcher(host), host, request, Frame.NO_PAYLOAD, timeout, (_, payload) -> payload);
    call.opener = opener;
    return submitCall(call);
  }

  @Override
  public CompletableFuture<byte[]> streamPiece(
      HostRecord host, PieceKey key, PieceOpener opener, Priority priority, Duration timeout) {
    return startRead(host, key, 0, opener.getSealedBytes(), opener, priority, timeout);
  }

  @Override
  public boolean computesContributions(HostRecord host) {
    return !getDispatcher(host).lacksRequest(host, Frame.Type.READ_CONTRIBUTIONS);
  }

  @Override
  public CompletableFuture<byte[]> readContributions(
      HostRecord host, PieceKey key, long targetMask, int length, Priority priority) {
    var request = new Frame(Frame.Type.READ_CONTRIBUTIONS, priority, 0, key, targetMask, length, 0);
    return startCall(host, request, Frame.NO_PAYLOAD, NO_DEADLINE, (_, payload) -> payload);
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
    var request =
        new Frame(
            Frame.Type.WRITE,
            priority,
            0,
            key,
            epoch,
            switch (mode) {
              case CACHED -> 0;
              case UNCACHED -> 1;
              case ROUTINE -> Frame.ROUTINE_WRITE;
            },
            sealedPiece.length);
    return startCall(
        host, request, sealedPiece, timeout, (response, _) -> response.firstArgument());
  }

  @Override
  public CompletableFuture<InventoryPage> listPieces(
      HostRecord host, int shardId, long cursor, Duration timeout) {
    var request =
        new Frame(
            Frame.Type.LIST, Priority.MAINTENANCE, 0, new PieceKey(shardId, 0, 0), cursor, 0, 0);
    return startCall(host, request, Frame.NO_PAYLOAD, timeout, NettyHostClient::decodePage);
  }

  private static InventoryPage decodePage(Frame response, byte[] payload) {
    return new InventoryPage(
        response.firstArgument(), InventoryEntry.decodeEntries(payload), response.secondArgument());
  }

  @Override
  public CompletableFuture<InventoryPage> retainPieces(
      HostRecord host, int shardId, List<InventoryEntry> pieces, long epoch, Duration timeout) {
    byte[] entries = InventoryEntry.encodeEntries(pieces);
    var request =
        new Frame(
            Frame.Type.RETAIN,
            Priority.MAINTENANCE,
            0,
            new PieceKey(shardId, 0, 0),
            epoch,
            0,
            entries.length);
    return startCall(host, request, entries, timeout, NettyHostClient::decodePage);
  }

  @Override
  public CompletableFuture<List<InventoryEntry>> trashPieces(
      HostRecord host,
      int shardId,
      List<InventoryEntry> pieces,
      long fenceEpoch,
      boolean dryRun,
      Duration timeout) {
    long dryRunOrBootId = dryRun ? 1 : host.getStatus().getBootId();
    return changePieces(
        Frame.Type.TRASH, host, shardId, pieces, fenceEpoch, dryRunOrBootId, timeout);
  }

  @Override
  public CompletableFuture<List<InventoryEntry>> restorePieces(
      HostRecord host, int shardId, List<InventoryEntry> pieces, Duration timeout) {
    return changePieces(Frame.Type.RESTORE, host, shardId, pieces, 0, 0, timeout);
  }

  @Override
  public CompletableFuture<List<InventoryEntry>> expirePieces(
      HostRecord host,
      int shardId,
      List<InventoryEntry> pieces,
      Duration retention,
      boolean dryRun,
      Duration timeout) {
    return changePieces(
        Frame.Type.EXPIRE, host, shardId, pieces, retention.toSeconds(), dryRun ? 1 : 0, timeout);
  }

  /** Returns the public key for {@link #replaceSecrets}, which invalidates all earlier ones. */
  public CompletableFuture<byte[]> beginKeyExchange(HostRecord host, Duration timeout) {
    return sendSecretRequest(Frame.Type.BEGIN_KEY_EXCHANGE, host, Frame.NO_PAYLOAD, timeout);
  }

  /** Completes once host durably accepts only secrets, and has begun to close other connections. */
  public CompletableFuture<?> replaceSecrets(
      HostRecord host, byte[] publicKey, List<ByteString> secrets, Duration timeout) {
    return sendSecretRequest(
        Frame.Type.REPLACE_SECRETS, host, SecretExchange.sealSecrets(publicKey, secrets), timeout);
  }

  private CompletableFuture<byte[]> sendSecretRequest(
      Frame.Type type, HostRecord host, byte[] payload, Duration timeout) {
    var request = new Frame(type, Priority.CLIENT, 0, Frame.NO_KEY, 0, 0, payload.length);
    return startCall(host, request, payload, timeout, (_, answer) -> answer);
  }

  @Override
  public void close() {
    dispatchers.forEach(CallDispatcher::close);
    if (meter != null) {
      meter.reporter().close();
    }
  }

  private CompletableFuture<List<InventoryEntry>> changePieces(
      Frame.Type type,
      HostRecord host,
      int shardId,
      List<InventoryEntry> pieces,
      long firstArgument,
      long secondArgument,
      Duration timeout) {
    byte[] entries = InventoryEntry.encodeEntries(pieces);
    var request =
        new Frame(
            type,
            Priority.MAINTENANCE,
            0,
            new PieceKey(shardId, 0, 0),
            firstArgument,
            secondArgument,
            entries.length);
    return startCall(
        host, request, entries, timeout, (_, payload) -> InventoryEntry.decodeEntries(payload));
  }

  /** Host ids are consecutive, so they spread few hosts more evenly than a hash would. */
  private CallDispatcher getDispatcher(HostRecord host) {
    return dispatchers.get(Math.floorMod(host.getStatus().getHostId(), dispatchers.size()));
  }

  private <T> CompletableFuture<T> startCall(
      HostRecord host,
      Frame request,
      byte[] payload,
      Duration timeout,
      HostCall.ResponseDecoder<T> decoder) {
    return submitCall(
        new HostCall<>(getDispatcher(host), host, request, payload, timeout, decoder));
  }

  private <T> HostCall<T> submitCall(HostCall<T> call) {
    if (meter != null && call.isTransfer()) {
      meter.observeCall(call);
    }
    return call.submitCall();
  }
}
