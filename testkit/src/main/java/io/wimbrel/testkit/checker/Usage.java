package io.wimbrel.testkit.checker;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The use of links, CPU and disks. Single values are means over the first durationS. A series has
 * one value for each stepS, and can extend beyond durationS.
 */
public record Usage(double durationS, double stepS, List<LinkClass> links, List<Group> roles) {
  /**
   * The TCP payload of the hosts that have one link rate. A percentage refers to the rate that the
   * faults left to them, and is null for unlimited links.
   *
   * @param hostCount those that could transfer during the interval
   * @param uplinkPercentP10 the 10th percentile of those hosts
   */
  public record LinkClass(
      String name,
      int hostCount,
      double sentMbPerS,
      double receivedMbPerS,
      @Nullable Double uplinkPercent,
      @Nullable Double uplinkPercentP10,
      @Nullable Double uplinkPercentP90,
      @Nullable Double downlinkPercent,
      List<@Nullable Double> uplinkPercentSeries,
      List<@Nullable Double> downlinkPercentSeries) {}

  /**
   * The processes of one role; host processes are also grouped by their link class, if they have
   * only one. Values are those of the median process, except maxCores and coresSeries, which is the
   * mean. The processes of a local run share one machine.
   */
  public record Group(
      String name,
      int processCount,
      double cores,
      double maxCores,
      double diskReadMbPerS,
      double diskWrittenMbPerS,
      double machineCpuPercent,
      double machineDiskPercent,
      double machineSentMbPerS,
      double machineReceivedMbPerS,
      List<Double> coresSeries) {}
}
