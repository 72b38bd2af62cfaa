package io.wimbrel.benchmarks.outage;

import io.wimbrel.protocol.config.ClusterConfig;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The hosts, the locations and health of the sampled chunks, and the worst-first queue. */
final class SampledCluster {
  static final int NO_CHUNK = -1;

  /** The reference links by class, and the class of each of ten hosts. */
  private static final List<Double> CLASS_MBIT = List.of(50.0, 20.0, 8.0);

  private static final List<Integer> CLASS_CYCLE = List.of(0, 0, 0, 0, 0, 0, 1, 1, 1, 2);

  /** A host. Its chunkIndexes keep chunks whose piece on it was replaced. */
  static final class Host {
    final int linkClass;
    final HostLink uplink;
    final HostLink downlink;
    final IntArrayList chunkIndexes = new IntArrayList();
    boolean online = true;

    Host(int linkClass, double linkFraction) {
      this.linkClass = linkClass;
      uplink = new HostLink(linkFraction * CLASS_MBIT.get(linkClass));
      downlink = new HostLink(linkFraction * CLASS_MBIT.get(linkClass));
    }
  }

  private final OutageOptions options;
  private final ClusterConfig config;
  private final RandomGenerator random;
  private final int maxPieces;

  /** A host id is its index plus 1, and 0 is no host. */
  private final List<Host> hosts = new ArrayList<>();

  private final char[] hostIds;
  private final byte[] healths;
  private final long[] countByHealth = new long[Long.SIZE];
  private final BitSet startedChunks = new BitSet();

  /** By health. An entry is stale once its chunk has started or has another health. */
  private final List<IntArrayList> queues;

  /** Places the chunks at random, with equal numbers at each health above the threshold. */
  SampledCluster(
      OutageOptions options, ClusterConfig config, int maxPieces, RandomGenerator random) {
    this.options = options;
    this.config = config;
    this.maxPieces = maxPieces;
    this.random = random;
    hostIds = new char[options.sampleChunks() * maxPieces];
    healths = new byte[options.sampleChunks()];
    countByHealth[0] = healths.length;
    queues = Stream.generate(IntArrayList::new).limit(config.minUploadPieces()).toList();
    for (int index = 0; index < options.hosts(); index++) {
      addHost(CLASS_CYCLE.get(index % CLASS_CYCLE.size()));
    }
    for (int chunkIndex = 0; chunkIndex < healths.length; chunkIndex++) {
      int health =
          config.totalPieces() - chunkIndex % (config.totalPieces() - config.repairThreshold());
      startedChunks.set(chunkIndex);
      for (int pieceIndex = 0; pieceIndex < health; pieceIndex++) {
        storePiece(chunkIndex, pieceIndex, drawTarget(chunkIndex));
      }
      releaseChunk(chunkIndex);
    }
  }

  /** Adds an offline host that has as many pieces as the others, and returns its id. */
  int addAbsentHost() {
    addHost(getHost(drawOnlineHost()).linkClass);
    int hostId = hosts.size();
    getHost(hostId).online = false;
    for (int count = 0; count < getHost(1).chunkIndexes.size(); count++) {
      int chunkIndex = random.nextInt(healths.length);
      int pieceIndex = 0;
      while (getHostId(chunkIndex, pieceIndex) != 0) {
        pieceIndex++;
      }
      if (!isRecorded(chunkIndex, hostId)) {
        storePiece(chunkIndex, pieceIndex, hostId);
      }
    }
    return hostId;
  }

  List<Host> getHosts() {
    return hosts;
  }

  void addHost(int linkClass) {
    hosts.add(new Host(linkClass, options.linkFraction()));
  }

  Host getHost(int hostId) {
    return hosts.get(hostId - 1);
  }

  int getHostId(int chunkIndex, int pieceIndex) {
    return hostIds[chunkIndex * maxPieces + pieceIndex];
  }

  int drawOnlineHost() {
    int hostId;
    do {
      hostId = 1 + random.nextInt(hosts.size());
    } while (!getHost(hostId).online);
    return hostId;
  }

  /** Returns an online host that the chunk's record does not name. */
  int drawTarget(int chunkIndex) {
    int hostId;
    do {
      hostId = drawOnlineHost();
    } while (isRecorded(chunkIndex, hostId));
    return hostId;
  }

  private boolean isRecorded(int chunkIndex, int hostId) {
    for (int pieceIndex = 0; pieceIndex < maxPieces; pieceIndex++) {
      if (getHostId(chunkIndex, pieceIndex) == hostId) {
        return true;
      }
    }
    return false;
  }

  long getLiveMask(int chunkIndex) {
    long mask = 0;
    for (int pieceIndex = 0; pieceIndex < maxPieces; pieceIndex++) {
      int hostId = getHostId(chunkIndex, pieceIndex);
      mask |= hostId != 0 && getHost(hostId).online ? 1L << pieceIndex : 0;
    }
    return mask;
  }

  void setOnline(int hostId, boolean online) {
    getHost(hostId).online = online;
    getHost(hostId).chunkIndexes.forEach(this::updateHealth);
  }

  /** Records a piece of a started chunk. */
  void storePiece(int chunkIndex, int pieceIndex, int hostId) {
    hostIds[chunkIndex * maxPieces + pieceIndex] = (char) hostId;
    getHost(hostId).chunkIndexes.add(chunkIndex);
  }

  /** Starts and returns the worst waiting chunk that is at risk, or NO_CHUNK. */
  int startWorstChunk() {
    for (int health = config.dataPieces(); health < queues.size(); health++) {
      while (!queues.get(health).isEmpty()) {
        int chunkIndex = removeRandomEntry(queues.get(health));
        if (healths[chunkIndex] == health && !startedChunks.get(chunkIndex)) {
          startedChunks.set(chunkIndex);
          return chunkIndex;
        }
      }
    }
    return NO_CHUNK;
  }

  /** The shards order equally healthy chunks by their position, which is unrelated to age. */
  private int removeRandomEntry(IntArrayList queue) {
    int position = random.nextInt(queue.size());
    queue.set(position, queue.set(queue.size() - 1, queue.getInt(position)));
    return queue.popInt();
  }

  /** Ends the chunk's repair, and counts the pieces that it has stored. */
  void releaseChunk(int chunkIndex) {
    startedChunks.clear(chunkIndex);
    updateHealth(chunkIndex);
  }

  private void updateHealth(int chunkIndex) {
    int health = Long.bitCount(getLiveMask(chunkIndex));
    countByHealth[healths[chunkIndex]]--;
    countByHealth[health]++;
    healths[chunkIndex] = (byte) health;
    if (health >= config.dataPieces() && health < queues.size()) {
      queues.get(health).add(chunkIndex);
    }
  }

  long countChunksAtRisk() {
    return Arrays.stream(countByHealth, config.dataPieces(), config.minUploadPieces()).sum();
  }

  long countUnavailableChunks() {
    return Arrays.stream(countByHealth, 0, config.dataPieces()).sum();
  }
}
