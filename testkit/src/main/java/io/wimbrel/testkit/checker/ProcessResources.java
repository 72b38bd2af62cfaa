package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ResourcesSampled;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;

/** The use of CPU, disk and network by each process and its machine over time. */
final class ProcessResources implements EventHandler {
  private enum Counter {
    CPU(ResourcesSampled::getProcessCpuMs, 1e3),
    DISK_READ(ResourcesSampled::getProcessDiskReadBytes, 1e6),
    DISK_WRITTEN(ResourcesSampled::getProcessDiskWrittenBytes, 1e6),
    MACHINE_CPU(ResourcesSampled::getMachineCpuBusyMs, 10),
    MACHINE_DISK(ResourcesSampled::getMachineDiskBusyMs, 10),
    MACHINE_SENT(ResourcesSampled::getMachineSentBytes, 1e6),
    MACHINE_RECEIVED(ResourcesSampled::getMachineReceivedBytes, 1e6);

    @SuppressWarnings("ImmutableEnumChecker") // A method reference.
    private final ToLongFunction<ResourcesSampled> field;

    /** The growth per second that the report shows as 1. */
    private final double unit;

    Counter(ToLongFunction<ResourcesSampled> field, double unit) {
      this.field = field;
      this.unit = unit;
    }
  }

  private final Map<String, Map<Counter, CounterSeries>> countersByProcess = new HashMap<>();

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ResourcesSampled sample) {
      Map<Counter, CounterSeries> counters =
          countersByProcess.computeIfAbsent(event.process(), _ -> new EnumMap<>(Counter.class));
      for (Counter counter : Counter.values()) {
        getSeries(counters, counter)
            .addInterval(
                event.timeNanos() - sample.getIntervalNs(),
                event.timeNanos(),
                counter.field.applyAsLong(sample) / counter.unit);
      }
    }
  }

  /** Groups the processes by role, and by their value in classesByProcess. */
  List<Usage.Group> measureGroups(Window window, Map<String, String> classesByProcess) {
    var processesByGroup = new TreeMap<String, List<Map<Counter, CounterSeries>>>();
    countersByProcess.forEach((process, counters) -> {
      String group =
          process.replaceFirst("-\\d+$", "") + " " + classesByProcess.getOrDefault(process, "");
      processesByGroup.computeIfAbsent(group.strip(), _ -> new ArrayList<>()).add(counters);
    });
    return processesByGroup.entrySet().stream()
        .map(entry -> measureGroup(entry.getKey(), entry.getValue(), window))
        .toList();
  }

  private static Usage.Group measureGroup(
      String name, List<Map<Counter, CounterSeries>> processes, Window window) {
    return new Usage.Group(
        name,
        processes.size(),
        findPercentile(processes, Counter.CPU, window, 50),
        findPercentile(processes, Counter.CPU, window, 100),
        findPercentile(processes, Counter.DISK_READ, window, 50),
        findPercentile(processes, Counter.DISK_WRITTEN, window, 50),
        findPercentile(processes, Counter.MACHINE_CPU, window, 50),
        findPercentile(processes, Counter.MACHINE_DISK, window, 50),
        findPercentile(processes, Counter.MACHINE_SENT, window, 50),
        findPercentile(processes, Counter.MACHINE_RECEIVED, window, 50),
        window.computeSeries((from, to) ->
            Figures.roundValue(
                listRates(processes, Counter.CPU, from, to).average().orElseThrow())));
  }

  private static double findPercentile(
      Collection<Map<Counter, CounterSeries>> processes,
      Counter counter,
      Window window,
      int percent) {
    double[] rates = listRates(processes, counter, window.start(), window.end()).sorted().toArray();
    return Figures.roundValue(rates[Figures.getRankIndex(rates.length, percent)]);
  }

  private static DoubleStream listRates(
      Collection<Map<Counter, CounterSeries>> processes, Counter counter, long from, long to) {
    return processes.stream()
        .mapToDouble(counters -> getSeries(counters, counter).getGrowthPerSecond(from, to));
  }

  private static CounterSeries getSeries(Map<Counter, CounterSeries> counters, Counter counter) {
    return counters.computeIfAbsent(counter, _ -> new CounterSeries());
  }
}
