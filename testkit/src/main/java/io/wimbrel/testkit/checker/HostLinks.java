package io.wimbrel.testkit.checker;

import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_ENDED;
import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.wimbrel.protocol.v1.HostTrafficSampled;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ScenarioHostsAdded;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.testkit.history.HistoryEvent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rate and the traffic of each host's link over time. Rates are in bytes per second. */
final class HostLinks implements EventHandler {
  private static final class Link {
    final HostModel host;

    /** Without faults. */
    final double rate;

    final List<Fault<ScenarioHostFault>> caps = new ArrayList<>();
    final CounterSeries sentBytes = new CounterSeries();
    final CounterSeries receivedBytes = new CounterSeries();

    /** The bytes that the link could have carried; an unlimited link counts 1 per second. */
    final CounterSeries capacityBytes = new CounterSeries();

    double currentRate;
    long currentRateSince;

    Link(HostModel host, double rate) {
      this.host = host;
      this.rate = rate;
    }

    /** Applies the caps that last at least until time. */
    double getRate(long time) {
      return caps.stream()
          .filter(cap -> cap.end >= time)
          .mapToDouble(cap -> LinkRates.toBytesPerSecond(cap.description.getBandwidthMbit()))
          .reduce(rate, Math::min);
    }

    void setCurrentRate(double newRate, long time) {
      if (newRate != currentRate) {
        double seconds = (double) (time - currentRateSince) / Times.SECOND;
        capacityBytes.addInterval(currentRateSince, time, currentRate * seconds);
        currentRate = newRate;
        currentRateSince = time;
      }
    }
  }

  private record Address(String process, int port) {}

  private final ClusterModel model;
  private final RunOutline outline;
  private final LinkRates rates;
  private final Map<HostModel, Link> linksByHost = new LinkedHashMap<>();
  private final Map<Address, Link> linksByAddress = new HashMap<>();
  private final Map<String, Long> lastSampleTimes = new HashMap<>();
  private long lastTime;

  HostLinks(ClusterModel model, RunOutline outline, LinkRates rates) {
    this.model = model;
    this.outline = outline;
    this.rates = rates;
  }

  /** Sums the rates of the hosts that answer now, without the caps of hosts_slow. */
  double sumReachableRates() {
    return linksByHost.values().stream()
        .filter(link -> link.host.isReachable())
        .mapToDouble(link -> link.rate)
        .sum();
  }

  /** Returns the highest rate that host has between now and time. */
  double getMaxRate(HostModel host, long time) {
    Link link = linksByHost.get(host);
    return link == null ? Double.POSITIVE_INFINITY : link.getRate(time);
  }

  long sumSentBytes(long from, long to) {
    return Math.round(sumGrowth(linksByHost.values(), link -> link.sentBytes, from, to));
  }

  long sumReceivedBytes(long from, long to) {
    return Math.round(sumGrowth(linksByHost.values(), link -> link.receivedBytes, from, to));
  }

  /** Returns the class of each process whose hosts all have the same limited rate. */
  Map<String, String> listProcessClasses() {
    var classNames = new HashMap<String, String>();
    linksByHost.values().stream()
        .collect(
            Collectors.groupingBy(
                link -> link.host.processName, Collectors.summarizingDouble(link -> link.rate)))
        .forEach((process, range) -> {
          if (range.getMin() == range.getMax() && Double.isFinite(range.getMin())) {
            classNames.put(process, formatRate(range.getMin()));
          }
        });
    return classNames;
  }

  /** Call after the last event. The fastest class comes first. */
  List<Usage.LinkClass> measureClasses(Window window) {
    var linksByRate = new TreeMap<Double, List<Link>>(Comparator.reverseOrder());
    for (Link link : linksByHost.values()) {
      linksByRate.computeIfAbsent(link.rate, _ -> new ArrayList<>()).add(link);
    }
    return linksByRate.values().stream().map(links -> measureClass(links, window)).toList();
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    lastTime = event.timeNanos();
    switch (event.message()) {
      case HostTrafficSampled sample -> addTraffic(event.process(), sample);
      case ScenarioHostsAdded added -> {
        addLinks(added);
        updateCurrentRates();
      }
      case ScenarioHostFault fault -> {
        updateCaps(fault);
        updateCurrentRates();
      }
      case ScenarioProcessFault _ -> updateCurrentRates();
      default -> {}
    }
  }

  @Override
  public void finishHistory() {
    linksByHost.values().forEach(link -> link.setCurrentRate(0, lastTime));
  }

  private void addLinks(ScenarioHostsAdded added) {
    for (int index = 0; index < added.getHostIdsCount(); index++) {
      int hostId = added.getHostIds(index);
      double scenarioMbit =
          added.getBandwidthsMbitCount() == 0 ? 0 : added.getBandwidthsMbit(index);
      var link = new Link(model.getHost(hostId), rates.getHostBytesPerSecond(hostId, scenarioMbit));
      linksByHost.put(link.host, link);
      if (added.getAddressesCount() > 0) {
        String address = added.getAddresses(index);
        int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
        linksByAddress.put(new Address(added.getProcessName(), port), link);
      }
    }
  }

  private void updateCaps(ScenarioHostFault event) {
    if (event.getBandwidthMbit() == 0) {
      return;
    }
    Fault<ScenarioHostFault> fault = requireNonNull(outline.hostFaults.get(event.getFaultId()));
    for (int hostId : event.getHostIdsList()) {
      Link link = linksByHost.get(model.getHost(hostId));
      if (link != null && event.getPhase() == SCENARIO_FAULT_PHASE_STARTING) {
        link.caps.add(fault);
      } else if (link != null && event.getPhase() == SCENARIO_FAULT_PHASE_ENDED) {
        link.caps.remove(fault);
      }
    }
  }

  private void updateCurrentRates() {
    for (Link link : linksByHost.values()) {
      double rate = Double.isFinite(link.rate) ? link.getRate(lastTime) : 1;
      link.setCurrentRate(link.host.isReachable() ? rate : 0, lastTime);
    }
  }

  private void addTraffic(String process, HostTrafficSampled sample) {
    long from =
        requireNonNullElse(
            lastSampleTimes.put(process, lastTime),
            lastTime - HistoryChecker.SAMPLE_INTERVAL_NANOS);
    for (int index = 0; index < sample.getHostPortsCount(); index++) {
      Link link = linksByAddress.get(new Address(process, sample.getHostPorts(index)));
      if (link != null) {
        link.sentBytes.addInterval(from, lastTime, (double) sample.getHostSentBytes(index));
        link.receivedBytes.addInterval(from, lastTime, (double) sample.getHostReceivedBytes(index));
      }
    }
  }

  private static Usage.LinkClass measureClass(List<Link> links, Window window) {
    long start = window.start();
    long end = window.end();
    List<Link> activeLinks =
        links.stream().filter(link -> link.capacityBytes.getGrowth(start, end) > 0).toList();
    List<Double> hostPercents = new ArrayList<>();
    for (Link link : activeLinks) {
      Double percent = computePercent(List.of(link), _ -> link.sentBytes, start, end);
      if (percent != null) {
        hostPercents.add(percent);
      }
    }
    hostPercents.sort(null);
    double bytesPerMbPerS = 1e6 * Math.max(1e-3, Times.toSeconds(end - start));
    return new Usage.LinkClass(
        formatRate(links.getFirst().rate),
        activeLinks.size(),
        Figures.roundValue(sumGrowth(links, link -> link.sentBytes, start, end) / bytesPerMbPerS),
        Figures.roundValue(
            sumGrowth(links, link -> link.receivedBytes, start, end) / bytesPerMbPerS),
        computePercent(links, link -> link.sentBytes, start, end),
        findPercentile(hostPercents, 10),
        findPercentile(hostPercents, 90),
        computePercent(links, link -> link.receivedBytes, start, end),
        window.<@Nullable Double>computeSeries(
            (from, to) -> computePercent(links, link -> link.sentBytes, from, to)),
        window.<@Nullable Double>computeSeries(
            (from, to) -> computePercent(links, link -> link.receivedBytes, from, to)));
  }

  private static @Nullable Double findPercentile(List<Double> sortedValues, int percent) {
    return sortedValues.isEmpty()
        ? null
        : sortedValues.get(Figures.getRankIndex(sortedValues.size(), percent));
  }

  private static @Nullable Double computePercent(
      List<Link> links, Function<Link, CounterSeries> direction, long from, long to) {
    double capacity = sumGrowth(links, link -> link.capacityBytes, from, to);
    return capacity <= 0 || Double.isInfinite(links.getFirst().rate)
        ? null
        : Double.valueOf(
            Figures.roundValue(100 * sumGrowth(links, direction, from, to) / capacity));
  }

  private static double sumGrowth(
      Collection<Link> links, Function<Link, CounterSeries> counter, long from, long to) {
    return links.stream().mapToDouble(link -> counter.apply(link).getGrowth(from, to)).sum();
  }

  private static String formatRate(double rate) {
    return Double.isInfinite(rate)
        ? "unlimited"
        : BigDecimal.valueOf(Math.round(rate * 8), 6).stripTrailingZeros().toPlainString()
            + " Mbit/s";
  }
}
