package io.wimbrel.transfer;

import io.micrometer.core.instrument.MeterRegistry;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.NettyHostClient;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** The data path of one process. Its parts share connections and host measurements. */
public final class Transfers implements AutoCloseable {
  private final ExecutorService codingExecutor =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("transfer-coding-", 0).daemon().factory());
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("transfer-timer").daemon().factory());
  private final TransferContext context;
  private final ResourceStack tasks = new ResourceStack();

  Transfers(
      ClusterConfig config,
      byte[] masterKey,
      HostClient client,
      EvidenceReporter reporter,
      MeterRegistry registry) {

    timer.setRemoveOnCancelPolicy(true);
    ErasureScheme scheme = config.toErasureScheme();
    SuspectMonitor suspects = new SuspectMonitor(client, reporter);
    context =
        new TransferContext(
            config,
            scheme,
            new ChunkCodecFactory(scheme, masterKey),
            client,
            new HostTable(config),
            suspects,
            reporter,
            new TransferMetrics(registry),
            codingExecutor,
            timer);
    tasks.addResource(
        PeriodicTask.start(
            "transfer-suspects", SuspectMonitor.CHECK_INTERVAL, suspects::checkSuspects));
  }

  public static Transfers open(NodeContext node, ClusterView view) {
    return open(node, view, NettyHostClient.open(node, view));
  }

  /** Opens the data path over client, which it closes with itself. */
  public static Transfers open(NodeContext node, ClusterView view, HostClient client) {
    Transfers transfers =
        new Transfers(
            node.config(),
            node.credentials().getMasterKey(),
            client,
            new MetadataEvidenceReporter(node.metadata()),
            node.metrics());
    // The lock keeps this snapshot from replacing a newer one that the listener receives.
    synchronized (transfers) {
      view.addListener(snapshot -> transfers.updateHosts(snapshot.getHosts()));
      transfers.updateHosts(view.getSnapshot().getHosts());
    }
    return transfers;
  }

  /**
   * Starts compiling the data path and connecting to every host, in the background, and returns
   * this object. Processes that serve transfers call it once.
   *
   * @param startsIdle false limits the warm-up to the codec, because real transfers compile the
   *     rest
   */
  public Transfers startWarmup(CompletableFuture<Boolean> startsIdle) {
    Thread.ofPlatform()
        .name("transfer-warmup")
        .daemon()
        .start(() -> TransferWarmup.runWarmup(context.config(), startsIdle));
    HostConnector connector = new HostConnector(context.client(), context.hosts());
    tasks.addResource(
        PeriodicTask.start(
            "transfer-connector", HostConnector.STEP_INTERVAL, connector::probeIdleHosts));
    return this;
  }

  public ChunkWriter getWriter() {
    return new DefaultChunkWriter(context);
  }

  public ChunkReader getReader() {
    return new DefaultChunkReader(context);
  }

  public ChunkRepairer getRepairer() {
    return new DefaultChunkRepairer(context);
  }

  public PieceVerifier getVerifier() {
    return new DefaultPieceVerifier(context);
  }

  synchronized void updateHosts(Collection<HostRecord> hosts) {
    context.hosts().updateHosts(hosts);
  }

  @Override
  public void close() {
    tasks.close();
    context.client().close();
    codingExecutor.shutdown();
    timer.shutdownNow();
  }
}
