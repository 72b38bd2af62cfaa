package io.wimbrel.testkit.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.wimbrel.protocol.v1.ClientCompleted;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Measures the clients' reads by the state of the cluster when they were sent. */
final class RestoreTimes implements ClientOperations.Listener {
  private final ClusterModel model;
  private final RunOutline outline;
  private final Reachability reachability;
  private final long firstOutageTime;
  private final Histogram beforeOutageNanos = new Histogram(3);
  private final Histogram duringRepairNanos = new Histogram(3);
  private final Histogram whileAtRiskNanos = new Histogram(3);
  private final ListMultimap<ClientOperation, Histogram> histogramsByRead =
      ArrayListMultimap.create();
  private long abortedCount;
  private long abortedWithoutFaultCount;

  RestoreTimes(ClusterModel model, RunOutline outline, Reachability reachability) {
    this.model = model;
    this.outline = outline;
    this.reachability = reachability;
    firstOutageTime =
        outline.hostFaults.values().stream()
            .filter(fault -> OutageTimes.isOutageStart(fault.description))
            .mapToLong(fault -> fault.start)
            .min()
            .orElse(Times.NEVER);
  }

  CheckResult.Restores getRestores() {
    return new CheckResult.Restores(
        summarizeLatency(beforeOutageNanos),
        summarizeLatency(duringRepairNanos),
        summarizeLatency(whileAtRiskNanos),
        abortedCount,
        abortedWithoutFaultCount);
  }

  @Override
  public void handleInvocation(ClientOperation operation) {
    if (!operation.isRead() || !outline.isRunning(operation.invocationTime)) {
      return;
    }
    if (operation.invocationTime < firstOutageTime) {
      histogramsByRead.put(operation, beforeOutageNanos);
      return;
    }
    if (model.totals.degradedCount > 0) {
      histogramsByRead.put(operation, duringRepairNanos);
    }
    if (model.totals.unsafeCount > 0) {
      histogramsByRead.put(operation, whileAtRiskNanos);
    }
  }

  @Override
  public void handleCompletion(ClientOperation operation, ClientCompleted response, long time) {
    histogramsByRead
        .removeAll(operation)
        .forEach(histogram -> histogram.recordValue(time - operation.invocationTime));
    if (response.getOutcome() == ClientCompleted.Outcome.FAILED
        && response.getReceivedBytes() > 0) {
      abortedCount++;
      if (!reachability.explainsFailure(operation, time)) {
        abortedWithoutFaultCount++;
      }
    }
  }

  private static CheckResult.@Nullable Latency summarizeLatency(Histogram nanos) {
    return nanos.getTotalCount() == 0
        ? null
        : new CheckResult.Latency(
            nanos.getTotalCount(),
            Times.toSeconds(nanos.getValueAtPercentile(50)),
            Times.toSeconds(nanos.getValueAtPercentile(95)),
            Times.toSeconds(nanos.getValueAtPercentile(99)));
  }
}
