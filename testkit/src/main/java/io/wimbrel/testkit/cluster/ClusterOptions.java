package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNullElse;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.link.KernelLinks;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The shape of a new local cluster. Each with method changes and returns this object. */
public final class ClusterOptions {
  public static final int MAX_HOSTS_PER_PROCESS = 1000;
  public static final int DEFAULT_HOST_COUNT = 100;
  private static final int DEFAULT_PROVIDER_COUNT = 20;

  private final Map<Role, Integer> processCounts =
      new EnumMap<>(Map.of(Role.METADATA, 3, Role.SCHEDULER, 2, Role.WORKER, 2, Role.GATEWAY, 1));
  private final Map<Role, Class<?>> mainClasses = new EnumMap<>(Role.class);
  private final Map<String, Object> configOverrides = new HashMap<>();
  private List<HostSpec> hosts = createHostSpecs(DEFAULT_HOST_COUNT);
  private SiteLayout sites = SiteLayout.SINGLE_SITE;
  private int basePort;
  private boolean shortLived;
  private @Nullable EventSink events;
  private @Nullable KernelLinks kernelLinks;

  /** Returns hostCount hosts without latency or bandwidth limits, spread over 20 providers. */
  public static List<HostSpec> createHostSpecs(int hostCount) {
    return IntStream.range(0, hostCount)
        .mapToObj(index ->
            HostSpec.newBuilder().setProvider("provider-" + index % DEFAULT_PROVIDER_COUNT).build())
        .toList();
  }

  public ClusterOptions withHostCount(int hostCount) {
    return withHosts(createHostSpecs(hostCount));
  }

  /** Sets the hosts. The cluster assigns their ports. */
  public ClusterOptions withHosts(List<HostSpec> hostSpecs) {
    hosts = List.copyOf(hostSpecs);
    return this;
  }

  /** The defaults are 3 metadata, 2 scheduler, 2 worker, 1 gateway, and 1 per 1,000 hosts. */
  public ClusterOptions withProcessCount(Role role, int processCount) {
    processCounts.put(role, processCount);
    return this;
  }

  public ClusterOptions withSites(SiteLayout siteLayout) {
    sites = siteLayout;
    return this;
  }

  SiteLayout getSites() {
    return sites;
  }

  /** Overrides a key of the configuration file, such as piece_bytes. */
  public ClusterOptions withConfig(String key, Object value) {
    configOverrides.put(key, value);
    return this;
  }

  /** Sets the first port. The default, 0, selects a free range below 16384. */
  public ClusterOptions withBasePort(int port) {
    basePort = port;
    return this;
  }

  /**
   * Records the nodes' events in {@link ClusterLayout#getEventDirectory}, and the launcher's own in
   * launcherEvents.
   */
  public ClusterOptions withRecording(EventSink launcherEvents) {
    events = launcherEvents;
    return this;
  }

  /**
   * Turns off the optimizing compiler in most roles. That saves CPU in a cluster that runs for
   * about a minute, as in a test or the demo. It is off by default because it lowers peak
   * throughput; see journal/local-cluster.md.
   */
  public ClusterOptions withShortLifetime() {
    shortLived = true;
    return this;
  }

  /**
   * Lets links, unless it is null, impose the hosts' bandwidth. Their latency then does not apply.
   */
  public ClusterOptions withKernelLinks(@Nullable KernelLinks links) {
    kernelLinks = links;
    return this;
  }

  @Nullable KernelLinks getKernelLinks() {
    return kernelLinks;
  }

  /** Replaces a role. The main method of mainClass must call {@link NodeMain#runNode}. */
  public ClusterOptions withMainClass(Role role, Class<?> mainClass) {
    mainClasses.put(role, mainClass);
    return this;
  }

  public int getProcessCount(Role role) {
    int hostProcessCount = Math.max(1, Math.ceilDiv(hosts.size(), MAX_HOSTS_PER_PROCESS));
    return processCounts.getOrDefault(role, role == Role.HOST ? hostProcessCount : 0);
  }

  /** Reserves the ports of the nodes, the admin API and the hosts. */
  PortRange reservePorts() {
    int portCount =
        Arrays.stream(Role.values()).mapToInt(this::getProcessCount).sum() + 1 + hosts.size();
    return basePort == 0
        ? PortRange.reserveFreePorts(portCount)
        : PortRange.reservePorts(basePort, portCount);
  }

  Class<?> getMainClass(Role role) {
    return mainClasses.getOrDefault(role, NodeMain.class);
  }

  Map<String, Object> getConfigOverrides() {
    return configOverrides;
  }

  public List<HostSpec> getHosts() {
    return hosts;
  }

  boolean isShortLived() {
    return shortLived;
  }

  boolean isRecording() {
    return events != null;
  }

  public EventSink getEvents() {
    return requireNonNullElse(events, EventSink.DISABLED);
  }
}
