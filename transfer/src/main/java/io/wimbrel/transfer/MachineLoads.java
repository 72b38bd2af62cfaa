package io.wimbrel.transfer;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The load of each machine in one direction. Hosts with the same host name share a link and
 * processors, and a process measures each host too rarely to see that queue; see
 * journal/scaling-out.md. Thread-safe; factors are computed without a lock.
 */
final class MachineLoads {
  private static final double SAMPLE_WEIGHT = 0.25;

  /** Queues change quickly, so a duration of this age counts half. */
  private static final double HALF_WEIGHT_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Map<String, Machine> machinesByName = new ConcurrentHashMap<>();
  private final AtomicLong totalCostInFlight = new AtomicLong();
  private int sampledMachineCount;
  private double totalNanosPerCost;
  private volatile double meanNanosPerCost;

  /** Returns the machine of a new host at address, which is HOST:PORT. */
  synchronized Machine addHost(String address) {
    String name = address.substring(0, Math.max(0, address.lastIndexOf(':')));
    Machine machine = machinesByName.computeIfAbsent(name, Machine::new);
    machine.hostCount++;
    return machine;
  }

  /** The requests of this process to the hosts of one machine. */
  final class Machine {
    private final String name;
    private final AtomicLong costInFlight = new AtomicLong();
    private int hostCount;
    private volatile double nanosPerCost;
    private volatile long sampleTimeNanos;

    private Machine(String name) {
      this.name = name;
    }

    void removeHost() {
      synchronized (MachineLoads.this) {
        if (--hostCount == 0) {
          machinesByName.remove(name);
          setNanosPerCost(0);
        }
      }
    }

    void addCostInFlight(long cost) {
      costInFlight.addAndGet(cost);
      totalCostInFlight.addAndGet(cost);
    }

    void addSample(double sample, long nowNanos) {
      synchronized (MachineLoads.this) {
        if (hostCount > 0) {
          sampleTimeNanos = nowNanos;
          setNanosPerCost(LinkEstimate.updateMean(nanosPerCost, sample, SAMPLE_WEIGHT));
        }
      }
    }

    /**
     * Returns the product of this machine's cost in flight and its recent request duration, each
     * relative to the mean of all machines. It is 1 if there is only one machine.
     */
    double computeFactor(long requestCost, long nowNanos) {
      double meanCostInFlight =
          totalCostInFlight.doubleValue() / Math.max(1, machinesByName.size());
      double queueFactor =
          (costInFlight.doubleValue() + requestCost) / (meanCostInFlight + requestCost);
      double mean = meanNanosPerCost;
      if (nanosPerCost == 0 || mean <= 0) {
        return queueFactor;
      }
      double weight =
          HALF_WEIGHT_AGE_NANOS / (HALF_WEIGHT_AGE_NANOS + Math.max(0, nowNanos - sampleTimeNanos));
      return queueFactor * LinkEstimate.updateMean(1, nanosPerCost / mean, weight);
    }

    /** A value of 0 means that the machine has no sample. */
    private void setNanosPerCost(double value) {
      sampledMachineCount += (value > 0 ? 1 : 0) - (nanosPerCost > 0 ? 1 : 0);
      totalNanosPerCost += value - nanosPerCost;
      meanNanosPerCost = totalNanosPerCost / Math.max(1, sampledMachineCount);
      nanosPerCost = value;
    }
  }
}
