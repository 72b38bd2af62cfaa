package io.wimbrel.cli.variants;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.ShardRepairServiceGrpc;
import io.wimbrel.transfer.host.NettyHostClient;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Defects of the data path. Each method returns the context with which the node starts. */
final class DataDefects {
  private DataDefects() {}

  /** The gateway reports a host for every piece, whether or not the host confirmed it. */
  static NodeContext recordUploadsAsComplete(NodeContext context) {
    ClusterView view = ClusterView.start(context.metadata());
    return new RpcRewriter()
        .rewriteRequests(
            NamespaceServiceGrpc.getPutFilesMethod(),
            request -> {
              PutFilesRequest.Builder rewritten = request.toBuilder();
              for (NewFile.Builder file : rewritten.getFilesBuilderList()) {
                for (NewChunk.Builder chunk : file.getChunksBuilderList()) {
                  addMissingPieces(
                      chunk, view.getSnapshot().getHosts(), context.config().totalPieces());
                }
              }
              return rewritten.build();
            })
        .openContext(context);
  }

  static NodeContext acceptOnePieceTooFew(NodeContext context) {
    ObjectNode values = Json.MAPPER.valueToTree(context.config());
    values.put("min_upload_pieces", context.config().minUploadPieces() - 1);
    return new NodeContext(
        context.role(),
        context.name(),
        Json.MAPPER.treeToValue(values, ClusterConfig.class),
        context.listenAddress(),
        context.dataDirectory(),
        context.credentials(),
        context.transport(),
        context.metadata(),
        context.events(),
        context.metrics(),
        context.interceptors());
  }

  /** Each repair also moves one live piece, and deletes the old copy when it begins. */
  static NodeContext deleteBeforeConfirmation(NodeContext context) {
    ClusterView view = ClusterView.start(context.metadata(), ClusterView.Scope.SETTINGS_AND_HOSTS);
    NettyHostClient hosts = NettyHostClient.open(context);
    return new RpcRewriter()
        .rewriteResponses(
            ShardRepairServiceGrpc.getBeginRepairsMethod(),
            (request, response) -> {
              BeginRepairsResponse.Builder rewritten = response.toBuilder();
              for (BegunRepair.Builder repair : rewritten.getRepairsBuilderList()) {
                if (repair.hasRecord()) {
                  int piece = Long.numberOfTrailingZeros(repair.getLiveMask());
                  HostRecord host =
                      requireNonNull(
                          view.getSnapshot().findHost(repair.getRecord().getHostIds(piece)));
                  var entry = new InventoryEntry(repair.getRecord().getChunkId(), piece, 0, false);
                  var _ =
                      hosts.trashPieces(
                          host,
                          request.getShardId(),
                          List.of(entry),
                          Long.MAX_VALUE,
                          false,
                          Duration.ofSeconds(5));
                  repair.setLiveMask(repair.getLiveMask() & ~(1L << piece));
                }
              }
              return rewritten.build();
            })
        .openContext(context);
  }

  static NodeContext skipPieceVerification(NodeContext context) {
    BytecodePatches.forceTrueResult("io.wimbrel.codec.PieceCipher", "decryptFrame");
    return context;
  }

  private static void addMissingPieces(
      NewChunk.Builder chunk, List<HostRecord> hosts, int totalPieces) {
    Iterator<HostRecord> unusedHosts =
        hosts.stream()
            .filter(host ->
                chunk.getPiecesList().stream()
                    .noneMatch(piece -> piece.getHostId() == host.getStatus().getHostId()))
            .toList()
            .iterator();
    long storedMask =
        chunk.getPiecesList().stream().mapToLong(piece -> 1L << piece.getPieceIndex()).sum();
    for (int index = 0; index < totalPieces; index++) {
      if ((storedMask & (1L << index)) == 0) {
        var status = unusedHosts.next().getStatus();
        chunk
            .addPiecesBuilder()
            .setPieceIndex(index)
            .setHostId(status.getHostId())
            .setBootId(status.getBootId());
      }
    }
  }
}
