package io.wimbrel.testkit.scenario;

import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.distributed.v1.FileLoaderServiceGrpc;
import io.wimbrel.testkit.distributed.v1.LoadFilesRequest;
import io.wimbrel.testkit.distributed.v1.LoadFilesResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a distributed scenario's files on its worker nodes, so that loading scales with them. */
public final class RemoteLoader extends FileLoaderServiceGrpc.FileLoaderServiceImplBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteLoader.class);

  /** The connections that all calls share, because a cluster has thousands of hosts. */
  private record Connections(ClusterClient client, HostChunkStore store) {}

  private final ClusterConfig config;
  private final EventSink events;
  private @Nullable Connections connections;

  public RemoteLoader(ClusterConfig config, EventSink events) {
    this.config = config;
    this.events = events;
  }

  @Override
  public void loadFiles(LoadFilesRequest request, StreamObserver<LoadFilesResponse> response) {
    Rpcs.respond(response, () -> CompletableFuture.completedFuture(saveFiles(request)));
  }

  private LoadFilesResponse saveFiles(LoadFilesRequest request) {
    if (request.getFilesCount() == 0) {
      closeConnections();
      return LoadFilesResponse.getDefaultInstance();
    }
    List<PlannedFile> files =
        request.getFilesList().stream()
            .map(file ->
                new PlannedFile(
                    file.getSubscriberIndex(),
                    file.getKey(),
                    file.getChunkHealths(),
                    file.getChunkLosses(),
                    file.getContentSeed(),
                    file.getOmittedBytes()))
            .toList();
    var response = LoadFilesResponse.newBuilder();
    Connections current = openConnections(request.getOutageHostIdsList());
    new NamespaceLoader(
            current.client(), config.dataPieces() * config.pieceBytes(), events, LOGGER::debug)
        .storeFiles(request.getSubscribersList(), files, current.store())
        .forEach(file -> response.addSizes(file.sizeBytes()).addContentHashes(file.contentHash()));
    return response.build();
  }

  private synchronized Connections openConnections(List<Integer> outageHostIds) {
    if (connections == null) {
      var client = new ClusterClient(config);
      client.refreshSnapshot();
      connections = new Connections(client, new HostChunkStore(client, Set.copyOf(outageHostIds)));
    }
    return connections;
  }

  private synchronized void closeConnections() {
    if (connections != null) {
      connections.store().close();
      connections.client().close();
      connections = null;
    }
  }
}
