package io.wimbrel.transfer;

import io.micrometer.core.instrument.MeterRegistry;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.fleet.EvidenceReporter;
import io.wimbrel.transfer.fleet.HostConnector;
import io.wimbrel.transfer.fleet.HostTracker;
import io.wimbrel.transfer.fleet.SuspectMonitor;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.NettyHostClient;
import io.wimbrel.transfer.piece.ChunkCodecs;
import io.wimbrel.transfer.piece.HedgeBudget;
import io.wimbrel.transfer.piece.TransferContext;
import io.wimbrel.transfer.piece.TransferMetrics;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** The data path of one process. Its parts share connections and host measurements. */
public final class Transfers implements AutoCloseable {
  private final TransferContext context;
  private final ChunkFactory chunks;
  private final ResourceStack resources = new ResourceStack();

  /** Creates a data path without threads. Call {@link #checkSuspects} periodically. */
  public Transfers(
      ClusterConfig config,
      ChunkCodecs codecs,
      TransferEnvironment environment,
      MeterRegistry registry) {
    ErasureScheme scheme = config.toErasureScheme();
    context =
        new TransferContext(
            config,
            scheme,
            codecs,
            environment.client(),
            new HostTracker(config, environment.timer(), environment.random()),
            new SuspectMonitor(environment.client(), environment.reporter(), environment.timer()),
            environment.reporter(),
            new TransferMetrics(registry),
            new HedgeBudget(),
            environment.codingExecutors(),
            environment.timer(),
            environment.random());
    chunks = new ChunkFactory(context);
  }

  /**
   * Creates a data path with its own threads and the system clock. It closes client with itself.
   */
  static Transfers startThreads(
      ClusterConfig config,
      MasterKeyRing masterKeys,
      HostClient client,
      EvidenceReporter reporter,
      MeterRegistry registry) {
    var timer = new TransferTimer();
    var codingThreads = new CodingThreads();
    var environment =
        new TransferEnvironment(
            client, reporter, timer, ThreadLocalRandom::current, codingThreads::getExecutor);
    var transfers =
        new Transfers(
            config,
            ChunkCodecs.fromMasterKeys(config.toErasureScheme(), masterKeys),
            environment,
            registry);
    transfers.resources.addResource(timer);
    transfers.resources.addResource(codingThreads);
    transfers.resources.addResource(client);
    transfers.resources.addResource(
        PeriodicTask.start(
            "transfer-suspects", SuspectMonitor.CHECK_INTERVAL, transfers::checkSuspects));
    return transfers;
  }

  /** Probes and reports the hosts that have fallen silent. */
  public void checkSuspects() {
    context.suspects().checkSuspects();
  }

  public static Transfers open(NodeContext node, ClusterView view) {
    return open(node, view, NettyHostClient.open(node, view));
  }

  /** Opens the data path over client, which it closes with itself. */
  public static Transfers open(NodeContext node, ClusterView view, HostClient client) {
    Transfers transfers =
        startThreads(
            node.config(),
            MasterKeyRing.open(node, () -> view.getSnapshot().getMasterKeyState()),
            client,
            new MetadataEvidenceReporter(node.metadata()),
            node.metrics());
    // The lock keeps this snapshot from replacing a newer one that the listener receives.
    synchronized (transfers) {
      view.addListener(transfers::applySnapshot);
      transfers.applySnapshot(view.getSnapshot());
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
    resources.addResource(
        PeriodicTask.start(
            "transfer-connector", HostConnector.STEP_INTERVAL, connector::probeIdleHosts));
    return this;
  }

  public ChunkWriter getWriter() {
    return new DefaultChunkWriter(context, chunks);
  }

  /** Draws the id, code and key of a chunk, for a loader that stores the pieces itself. */
  public KeyedChunk createChunk(long epoch, int length) {
    return chunks.createChunk(Rpcs.await(chunks.fetchMasterKey()), epoch, length);
  }

  public ChunkReader getReader() {
    return new DefaultChunkReader(context);
  }

  public ChunkRepairer getRepairer() {
    return new DefaultChunkRepairer(context, chunks);
  }

  private synchronized void applySnapshot(ClusterSnapshot snapshot) {
    updateHosts(snapshot.getHosts());
    setFeatureLevel(snapshot.getFeatureLevel());
  }

  /** Permits the codes of the cluster's committed level for new chunks. */
  public void setFeatureLevel(int committedLevel) {
    chunks.setFeatureLevel(committedLevel);
  }

  public synchronized void updateHosts(Collection<HostRecord> hosts) {
    context.hosts().updateHosts(hosts);
  }

  @Override
  public void close() {
    resources.close();
  }
}
