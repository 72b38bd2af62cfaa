package io.wimbrel.admin.query;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.security.Credentials;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A cluster of one metadata node and one shard, whose services a test supplies. */
public final class FakeCluster {
  private FakeCluster() {}

  /** Returns a client's context, which also runs the services. */
  public static NodeContext startCluster(Path directory, BindableService... services)
      throws IOException {
    Credentials.createCredentials(directory.resolve("credentials"), List.of());
    Endpoint address;
    try (var socket = new ServerSocket(0)) {
      address = new Endpoint("127.0.0.1", socket.getLocalPort());
    }
    Map<String, Object> settings =
        Map.of(
            "metadata_nodes", List.of(address),
            "shard_count", 1,
            "credentials_directory", directory.resolve("credentials").toString());
    var context = NodeContext.openClient(ConfigFiles.createConfig(settings));
    context.transport().startServer(address, List.of(services));
    return context;
  }

  public static <T> void sendResponse(StreamObserver<T> observer, T response) {
    observer.onNext(response);
    observer.onCompleted();
  }
}
