package io.wimbrel.testkit.cluster;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.v1.ResourcesSampled;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Records the use of CPU, disk and network by this process and its machine, from /proc. */
public final class ResourceSampler {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
  private static final Splitter COLUMNS = Splitter.on(CharMatcher.anyOf(" \t:")).omitEmptyStrings();

  /** /proc counts CPU time in units of USER_HZ, which is 100 on Linux. */
  private static final int MILLIS_PER_TICK = 10;

  /** The columns user, nice, system, irq and softirq of /proc/stat. */
  private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7);

  private final EventSink events;
  private final List<String> allowedCpus = listAllowedCpus();
  private ResourcesSampled lastTotals;

  private ResourceSampler(EventSink events) {
    this.events = events;
    lastTotals = readTotals();
  }

  public static PeriodicTask start(EventSink events) {
    return PeriodicTask.start(
        "resource-sampler", SAMPLE_INTERVAL, new ResourceSampler(events)::recordSample);
  }

  private void recordSample() {
    ResourcesSampled totals = readTotals();
    var sample = ResourcesSampled.newBuilder();
    for (FieldDescriptor field : ResourcesSampled.getDescriptor().getFields()) {
      sample.setField(field, (long) totals.getField(field) - (long) lastTotals.getField(field));
    }
    lastTotals = totals;
    events.recordEvent(sample::build);
  }

  private ResourcesSampled readTotals() {
    List<List<String>> io = readRows("self/io").toList();
    List<List<String>> interfaces =
        readRows("net/dev").skip(2).filter(row -> !row.getFirst().equals("lo")).toList();
    long busyTicks =
        readRows("stat")
            .filter(row -> allowedCpus.contains(row.getFirst()))
            .flatMap(row -> BUSY_COLUMNS.stream().map(row::get))
            .mapToLong(Long::parseLong)
            .sum();
    return ResourcesSampled.newBuilder()
        .setIntervalNs(System.nanoTime())
        .setProcessCpuMs(
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
        .setProcessDiskReadBytes(findMaximum(selectRows(io, "read_bytes"), 1))
        .setProcessDiskWrittenBytes(findMaximum(selectRows(io, "write_bytes"), 1))
        .setMachineCpuBusyMs(busyTicks * MILLIS_PER_TICK / Math.max(1, allowedCpus.size()))
        .setMachineDiskBusyMs(findMaximum(readRows("diskstats"), 12))
        // A tunnel's bytes pass two interfaces, so a sum would count them twice.
        .setMachineSentBytes(findMaximum(interfaces.stream(), 9))
        .setMachineReceivedBytes(findMaximum(interfaces.stream(), 1))
        .build();
  }

  /** Returns the row names of /proc/stat. */
  private static List<String> listAllowedCpus() {
    List<String> cpus =
        readRows("stat").map(List::getFirst).filter(name -> name.matches("cpu\\d+")).toList();
    return selectRows(readRows("self/status").toList(), "Cpus_allowed")
        .map(row -> new BigInteger(row.get(1).replace(",", ""), 16))
        .flatMap(mask -> IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed())
        .map(index -> "cpu" + index)
        .filter(cpus::contains)
        .toList();
  }

  private static Stream<List<String>> readRows(String procFile) {
    return NodeProcess.readProcFile(procFile)
        .lines()
        .map(COLUMNS::splitToList)
        .filter(row -> !row.isEmpty());
  }

  private static Stream<List<String>> selectRows(List<List<String>> rows, String name) {
    return rows.stream().filter(row -> row.getFirst().equals(name));
  }

  private static long findMaximum(Stream<List<String>> rows, int column) {
    return rows.mapToLong(row -> Long.parseLong(row.get(column))).max().orElse(0);
  }
}
