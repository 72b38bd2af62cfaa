package io.wimbrel.cli.bench;

import picocli.CommandLine.Command;

/** Groups the benchmarks. */
@Command(
    name = "bench",
    description = "Run a benchmark and verify its results.",
    subcommands = {
      ClientBenchCommand.class,
      CodecBenchCommand.class,
      DiskBenchCommand.class,
      DispatchBenchCommand.class,
      FailoverBenchCommand.class,
      HealthBenchCommand.class,
      LinksBenchCommand.class,
      OutageBenchCommand.class,
      PolicyBenchCommand.class,
      RepairBenchCommand.class,
      SchedulerBenchCommand.class,
      TurnoverBenchCommand.class,
    })
public final class BenchCommand {}
