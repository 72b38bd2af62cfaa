package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;
import static io.wimbrel.testkit.scenario.Checks.MAX_SECONDS;
import static io.wimbrel.testkit.scenario.Checks.requirePresent;
import static io.wimbrel.testkit.scenario.Checks.requireRange;
import static java.util.Objects.requireNonNullElse;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.SiteLayout;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A validated scenario file; docs/scenarios.md describes each key. The constructors receive null
 * for an absent key, and replace it with the default.
 */
public record Scenario(
    String name,
    Long seed,
    Erasure erasure,
    Integer pieceBytes,
    @Nullable Integer repairThreshold,
    Cluster cluster,
    Map<String, Object> config,
    Hosts hosts,
    Namespace namespace,
    InitialHealth initialHealth,
    Traffic traffic,
    @Nullable Churn churn,
    List<ScenarioEvent> events,
    Double durationS,
    Integer readBackChunks,
    Integer startDelayS) {
  private static final int MAX_HOST_COUNT = 1_000_000;
  private static final int MAX_ENTRY_COUNT = 50_000_000;
  private static final int MAX_PROCESS_COUNT = 2000;
  private static final double MAX_ZIPF_EXPONENT = 10;
  private static final double MAX_REQUESTS_PER_S = 100_000;
  private static final double MIN_BANDWIDTH_MBIT = 1e-6;
  private static final double MAX_BANDWIDTH_MBIT = 1e6;

  /** The erasure code. */
  public record Erasure(Integer dataPieces, Integer totalPieces, Integer minUploadPieces) {
    public Erasure {
      totalPieces =
          requireRange(
              "total_pieces",
              requireNonNullElse(totalPieces, 30),
              2,
              ErasureScheme.MAX_TOTAL_PIECES);
      dataPieces =
          requireRange("data_pieces", requireNonNullElse(dataPieces, 10), 1, totalPieces - 1);
      int defaultMinimum =
          dataPieces <= 20 && totalPieces >= 20 ? 20 : Math.ceilDiv(dataPieces + totalPieces, 2);
      minUploadPieces =
          requireRange(
              "min_upload_pieces",
              requireNonNullElse(minUploadPieces, defaultMinimum),
              dataPieces,
              totalPieces);
    }
  }

  /** Process counts by role, and limits per process. An absent bandwidth is unlimited. */
  public record Cluster(
      Integer metadata,
      Integer scheduler,
      Integer worker,
      Integer gateway,
      @Nullable Integer host,
      @Nullable Integer workerMemoryMib,
      @Nullable Double workerBandwidthMbit,
      @Nullable Double gatewayBandwidthMbit,
      Integer maxLostProcesses,
      SiteLayout sites) {
    public Cluster {
      sites = requireNonNullElse(sites, SiteLayout.SINGLE_SITE);
      maxLostProcesses =
          requireRange(
              "max_lost_processes", requireNonNullElse(maxLostProcesses, 0), 0, MAX_PROCESS_COUNT);
      metadata = requireRange("metadata", requireNonNullElse(metadata, 3), 1, MAX_PROCESS_COUNT);
      scheduler = requireRange("scheduler", requireNonNullElse(scheduler, 2), 1, MAX_PROCESS_COUNT);
      worker = requireRange("worker", requireNonNullElse(worker, 2), 1, MAX_PROCESS_COUNT);
      gateway = requireRange("gateway", requireNonNullElse(gateway, 1), 1, MAX_PROCESS_COUNT);
      checkRange("host", host, 1, MAX_PROCESS_COUNT);
      checkRange("worker_memory_mib", workerMemoryMib, 1, 1 << 20);
      checkRange(
          "worker_bandwidth_mbit", workerBandwidthMbit, MIN_BANDWIDTH_MBIT, MAX_BANDWIDTH_MBIT);
      checkRange(
          "gateway_bandwidth_mbit", gatewayBandwidthMbit, MIN_BANDWIDTH_MBIT, MAX_BANDWIDTH_MBIT);
    }
  }

  /** The hosts at the start. The providers are assigned to the regions in turn; 0 is none. */
  public record Hosts(
      Integer count,
      Integer providers,
      Double providerZipf,
      Integer regions,
      List<HostClass> classes) {
    public Hosts {
      requireRange("count", count, 1, MAX_HOST_COUNT);
      providers = requireRange("providers", requireNonNullElse(providers, count), 1, count);
      providerZipf =
          requireRange(
              "provider_zipf", requireNonNullElse(providerZipf, 0.0), 0, MAX_ZIPF_EXPONENT);
      regions = requireRange("regions", requireNonNullElse(regions, 0), 0, providers);
      classes = Checks.copyList("classes", classes);
      double fractionSum = classes.stream().mapToDouble(HostClass::fraction).sum();
      checkRange("the sum of classes[].fraction", Math.round(fractionSum * 1e3) / 1e3, 0, 1);
    }
  }

  /**
   * The limits of a fraction of the hosts. An absent bandwidth, capacity or disk rate is unlimited.
   */
  public record HostClass(
      Double fraction,
      Double latencyMs,
      @Nullable Double bandwidthMbit,
      @Nullable Double capacityMib,
      Double diskSeekMs,
      Double diskMbPerS) {
    public HostClass {
      requireRange("fraction", fraction, 0, 1);
      latencyMs = requireNonNullElse(latencyMs, 0.0);
      checkLink(latencyMs, bandwidthMbit);
      checkRange("capacity_mib", capacityMib, 0.001, 1e9);
      diskSeekMs = requireRange("disk_seek_ms", requireNonNullElse(diskSeekMs, 0.0), 0, 60_000);
      diskMbPerS = requireRange("disk_mb_per_s", requireNonNullElse(diskMbPerS, 0.0), 0, 1e6);
    }

    static void checkLink(@Nullable Double latencyMs, @Nullable Double bandwidthMbit) {
      checkRange("latency_ms", latencyMs, 0, 3_600_000);
      checkRange("bandwidth_mbit", bandwidthMbit, MIN_BANDWIDTH_MBIT, MAX_BANDWIDTH_MBIT);
    }
  }

  /** The files that are loaded before the run. */
  public record Namespace(
      Integer subscribers,
      Integer files,
      Integer chunks,
      Double subscriberZipf,
      Integer maxDepth,
      @Nullable Integer largestDirectoryFiles,
      @Nullable Integer largestFileChunks,
      @Nullable Integer smallestChunkBytes,
      Integer endangeredChunks) {
    public Namespace {
      checkRange("smallest_chunk_bytes", smallestChunkBytes, 1, Integer.MAX_VALUE);
      subscribers = requireRange("subscribers", requireNonNullElse(subscribers, 1), 1, 1_000_000);
      checkRange("chunks", chunks, 0, MAX_ENTRY_COUNT);
      files = requireRange("files", files == null ? chunks : files, 0, MAX_ENTRY_COUNT);
      chunks =
          requireRange(
              "chunks", requireNonNullElse(chunks, files), 0, files == 0 ? 0 : MAX_ENTRY_COUNT);
      endangeredChunks =
          requireRange("endangered_chunks", requireNonNullElse(endangeredChunks, 0), 0, chunks);
      subscriberZipf =
          requireRange(
              "subscriber_zipf", requireNonNullElse(subscriberZipf, 0.0), 0, MAX_ZIPF_EXPONENT);
      // Deeper paths could exceed the 1,024 bytes of an S3 key.
      maxDepth = requireRange("max_depth", requireNonNullElse(maxDepth, 4), 0, 128);
      checkRange("largest_directory_files", largestDirectoryFiles, 1, files);
      checkRange(
          "largest_file_chunks",
          largestFileChunks,
          Math.ceilDiv(chunks, Math.max(1, files)),
          chunks);
    }
  }

  /** Request rates through the gateways. */
  public record Traffic(
      Double uploadsPerS,
      Double readsPerS,
      Double overwritesPerS,
      Double deletesPerS,
      Double keyZipf) {
    public Traffic {
      uploadsPerS = requireRate("uploads_per_s", uploadsPerS);
      readsPerS = requireRate("reads_per_s", readsPerS);
      overwritesPerS = requireRate("overwrites_per_s", overwritesPerS);
      deletesPerS = requireRate("deletes_per_s", deletesPerS);
      keyZipf = requireRange("key_zipf", requireNonNullElse(keyZipf, 0.0), 0, MAX_ZIPF_EXPONENT);
    }

    private static Double requireRate(String key, @Nullable Double rate) {
      return requireRange(key, requireNonNullElse(rate, 0.0), 0, MAX_REQUESTS_PER_S);
    }
  }

  /**
   * Independent host outages throughout the run.
   *
   * @param pauseBeforeOutageS if set, no host leaves from this long before each hosts_offline event
   *     until its end, so that accelerated churn does not distort its time to safety
   */
  public record Churn(
      Double offlinePercentPerHour,
      Double returnFraction,
      Double meanOfflineS,
      @Nullable Double pauseBeforeOutageS) {
    public Churn {
      offlinePercentPerHour =
          requireRange(
              "offline_percent_per_hour",
              requireNonNullElse(offlinePercentPerHour, 0.0),
              0,
              100_000);
      returnFraction =
          requireRange("return_fraction", requireNonNullElse(returnFraction, 0.0), 0, 1);
      meanOfflineS =
          requireRange("mean_offline_s", requireNonNullElse(meanOfflineS, 60.0), 0, MAX_SECONDS);
      if (pauseBeforeOutageS != null) {
        requireRange("pause_before_outage_s", pauseBeforeOutageS, 0, MAX_SECONDS);
      }
    }

    boolean isPausedBy(ScenarioEvent event, double timeSeconds) {
      return pauseBeforeOutageS != null
          && event.action() == FaultAction.HOSTS_OFFLINE
          && timeSeconds >= event.atS() - pauseBeforeOutageS
          && (event.durationS() == null || timeSeconds < event.atS() + event.durationS());
    }

    double computeOutagesPerSecond(int hostCount) {
      return hostCount * offlinePercentPerHour / 100 / 3600;
    }
  }

  public Scenario {
    requirePresent("name", name);
    requirePresent("seed", seed);
    requirePresent("hosts", hosts);
    requirePresent("namespace", namespace);
    requireRange("duration_s", durationS, 0.001, MAX_SECONDS);
    erasure = applyDefaults(erasure, Erasure.class);
    cluster = applyDefaults(cluster, Cluster.class);
    traffic = applyDefaults(traffic, Traffic.class);
    config = requireNonNullElse(config, Map.of());
    initialHealth = requireNonNullElse(initialHealth, InitialHealth.fromGroups(List.of()));
    events = Checks.copyList("events", events);
    pieceBytes = requireRange("piece_bytes", requireNonNullElse(pieceBytes, 1024), 64, 8 << 20);
    startDelayS = requireRange("start_delay_s", requireNonNullElse(startDelayS, 0), 0, 3600);
    readBackChunks =
        requireRange(
            "read_back_chunks", requireNonNullElse(readBackChunks, 100_000), 0, Integer.MAX_VALUE);
    if (repairThreshold != null) {
      checkRange(
          "repair_threshold", repairThreshold, erasure.dataPieces(), erasure.totalPieces() - 1);
    }

    initialHealth.checkGroups(
        erasure.totalPieces(), namespace.chunks() - namespace.endangeredChunks());
    if (namespace.endangeredChunks() > 0) {
      checkRange("hosts.count", hosts.count(), erasure.totalPieces(), MAX_HOST_COUNT);
    }
    checkRange(
        "hosts.count",
        hosts.count(),
        Math.max(
            erasure.minUploadPieces(),
            initialHealth.getMaxHealth(erasure.totalPieces(), namespace.chunks())),
        MAX_HOST_COUNT);
    checkRange(
        "cluster.host",
        cluster.host(),
        Math.ceilDiv(hosts.count(), ClusterOptions.MAX_HOSTS_PER_PROCESS),
        MAX_PROCESS_COUNT);
    for (int index = 0; index < events.size(); index++) {
      ScenarioEvent event = events.get(index);
      checkRange("events[" + index + "].at_s", event.atS(), 0, durationS);
      int maxCount =
          event.role() == null
              ? countRemainingHosts(hosts, events, index)
              : countProcesses(cluster, hosts, event.role());
      if (event.action() != FaultAction.HOSTS_JOIN) {
        checkRange("events[" + index + "].count", event.count(), 0, maxCount);
      }
    }
  }

  /** Reads and validates a scenario file. */
  public static Scenario readScenario(Path file) {
    return parseScenario(Json.readFile(file, ObjectNode.class));
  }

  static Scenario parseScenario(ObjectNode content) {
    Checks.requireKnownKeys(content, Scenario.class, "");
    Scenario scenario = Json.convertValue(content, Scenario.class);
    if (scenario.namespace.endangeredChunks() > 0) {
      var _ = scenario.createOutageSample();
    }
    return scenario;
  }

  int getRepairThreshold() {
    return repairThreshold != null
        ? repairThreshold
        : Math.clamp(
            ConfigFiles.createStandaloneConfig(Map.of()).repairThreshold(),
            erasure.dataPieces(),
            erasure.totalPieces() - 1);
  }

  /** Returns this scenario with the threshold of an existing cluster, unless it sets its own. */
  Scenario withDefaultThreshold(int threshold) {
    return new Scenario(
        name,
        seed,
        erasure,
        pieceBytes,
        requireNonNullElse(repairThreshold, threshold),
        cluster,
        config,
        hosts,
        namespace,
        initialHealth,
        traffic,
        churn,
        events,
        durationS,
        readBackChunks,
        startDelayS);
  }

  /** Returns the index of the event whose chunks at risk namespace.endangered_chunks loads. */
  int findReplayedOutage() {
    return IntStream.range(0, events.size())
        .boxed()
        .filter(index -> events.get(index).action() == FaultAction.HOSTS_OFFLINE)
        .min(Comparator.comparing(index -> events.get(index).atS()))
        .filter(index -> events.get(index).select().equals("random"))
        .orElseThrow(() ->
            new IllegalArgumentException(
                "namespace.endangered_chunks needs a first hosts_offline event with select 'random'"));
  }

  OutageSample createOutageSample() {
    return new OutageSample(
        erasure, getRepairThreshold(), hosts.count(), events.get(findReplayedOutage()).count());
  }

  int getProcessCount(Role role) {
    return countProcesses(cluster, hosts, role);
  }

  int getChunkBytes() {
    return erasure.dataPieces() * pieceBytes;
  }

  /** Returns the generator for one purpose, so that one kind of draw never shifts another. */
  SplittableRandom createRandom(String purpose) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + purpose.hashCode()).split();
  }

  /** Returns the keys of the cluster configuration that this scenario sets. */
  Map<String, Object> getConfigOverrides() {
    var overrides = new HashMap<>(config);
    overrides.putAll(
        ConfigFiles.createErasureOverrides(
            erasure.dataPieces(),
            erasure.totalPieces(),
            erasure.minUploadPieces(),
            getRepairThreshold()));
    overrides.put("piece_bytes", pieceBytes);
    if (cluster.workerMemoryMib() != null) {
      overrides.put("worker_memory_mib", cluster.workerMemoryMib());
    }
    config.forEach((key, value) -> {
      if (!String.valueOf(value).equals(String.valueOf(overrides.get(key)))) {
        throw new IllegalArgumentException(
            "config.%s is %s, but the scenario's own key or default is %s; set %s there instead"
                .formatted(key, value, overrides.get(key), key));
      }
    });
    return overrides;
  }

  private static int countProcesses(Cluster cluster, Hosts hosts, Role role) {
    return switch (role) {
      case METADATA -> cluster.metadata();
      case SCHEDULER -> cluster.scheduler();
      case WORKER -> cluster.worker();
      case GATEWAY -> cluster.gateway();
      case HOST ->
          requireNonNullElse(
              cluster.host(), Math.ceilDiv(hosts.count(), ClusterOptions.MAX_HOSTS_PER_PROCESS));
      case ADMIN -> 0;
    };
  }

  /** Returns the most hosts that can be online when the event at eventIndex occurs. */
  private static int countRemainingHosts(Hosts hosts, List<ScenarioEvent> events, int eventIndex) {
    int hostCount = hosts.count();
    double timeSeconds = events.get(eventIndex).atS();
    for (int index = 0; index < events.size(); index++) {
      ScenarioEvent event = events.get(index);
      if (event.atS() < timeSeconds || (event.atS() == timeSeconds && index < eventIndex)) {
        if (event.action() == FaultAction.HOSTS_JOIN) {
          hostCount += event.count();
        } else if (event.action() == FaultAction.HOSTS_OFFLINE && event.durationS() == null) {
          hostCount -= event.count();
        }
      }
    }
    return hostCount;
  }

  private static <T> T applyDefaults(@Nullable T section, Class<T> type) {
    return section == null ? Json.MAPPER.readValue("{}", type) : section;
  }
}
