package io.wimbrel.gateway;

import io.wimbrel.gateway.api.GatewayLimits;
import io.wimbrel.gateway.api.S3Handler;
import io.wimbrel.gateway.auth.ClusterSubscriberDirectory;
import io.wimbrel.gateway.storage.ObjectStore;
import io.wimbrel.gateway.storage.ReadRetryPolicy;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.transfer.Transfers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The gateway role: serves S3 over HTTP on loopback, and over TLS on any other address. */
public final class GatewayNode implements Node {
  private final ResourceStack resources = new ResourceStack();

  private GatewayNode() {}

  /** Returns once the subscribers and hosts are known and the port accepts requests. */
  public static GatewayNode start(NodeContext context) {
    var node = new GatewayNode();
    try {
      node.startComponents(context);
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void startComponents(NodeContext context) {
    ClusterView view = resources.addResource(ClusterView.start(context.metadata()));
    view.awaitSnapshot();
    Transfers transfers =
        resources.addResource(
            Transfers.open(context, view).startWarmup(CompletableFuture.completedFuture(true)));

    ClusterConfig config = context.config();
    var store =
        new ObjectStore(
            transfers.getReader(),
            transfers.getWriter(),
            config.dataPieces() * config.pieceBytes(),
            computeMemoryBytes(config.gatewayMemoryMib(), Runtime.getRuntime().maxMemory()),
            GatewayLimits.DEFAULT.admissionTimeout(),
            ReadRetryPolicy.createDefault(config.dataPieces()));
    var handler =
        new S3Handler(
            new ClusterSubscriberDirectory(view),
            context.metadata()::awaitShardCall,
            store,
            GatewayLimits.DEFAULT,
            context.metrics());
    Endpoint address = context.listenAddress();
    resources.addResource(
        new GatewayServer(
            address.toBindAddress(),
            address.isLoopback() ? null : context.credentials().createSslContext(),
            handler,
            Duration.ofSeconds(config.gatewayDrainS())));
  }

  /** By default half of the heap remains for listings, chunk records and garbage collection. */
  private static long computeMemoryBytes(int configuredMib, long heapBytes) {
    return configuredMib == 0 ? heapBytes / 2 : (long) configuredMib << 20;
  }

  @Override
  public void close() {
    resources.close();
  }
}
