package io.wimbrel.transfer;

import io.micrometer.core.instrument.MeterRegistry;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.CodecWarmup;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.NettyHostClient;
import java.util.Collection;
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
  private final PeriodicTask suspectTask;

  Transfers(
      ClusterConfig config,
      byte[] masterKey,
      HostClient client,
      EvidenceReporter reporter,
      MeterRegistry registry) {
    CodecWarmup.startWarmup();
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
    suspectTask =
        PeriodicTask.start(
            "transfer-suspects", SuspectMonitor.CHECK_INTERVAL, suspects::checkSuspects);
  }

  public static Transfers open(NodeContext node, ClusterView view) {
    return open(node, view, NettyHostClient.open(node));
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

  public HostClient getHostClient() {
    return context.client();
  }

  synchronized void updateHosts(Collection<HostRecord> hosts) {
    context.hosts().updateHosts(hosts);
  }

  @Override
  public void close() {
    suspectTask.close();
    context.client().close();
    codingExecutor.shutdown();
    timer.shutdownNow();
  }
}
