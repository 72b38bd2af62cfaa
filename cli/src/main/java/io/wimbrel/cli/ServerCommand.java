package io.wimbrel.cli;

import io.wimbrel.protocol.node.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "server",
    description = "Run one node in the foreground.",
    subcommands = {HostServerCommand.class, HostPrepareCommand.class})
final class ServerCommand {
  @Command(name = "metadata", description = "Replicate metadata and probe hosts.")
  void runMetadata(@Mixin NodeOptions options) throws InterruptedException {
    options.runNode(Role.METADATA);
  }

  @Command(name = "scheduler", description = "Order repairs, or stand by for the leader.")
  void runScheduler(@Mixin NodeOptions options) throws InterruptedException {
    options.runNode(Role.SCHEDULER);
  }

  @Command(name = "worker", description = "Repair chunks.")
  void runWorker(@Mixin NodeOptions options) throws InterruptedException {
    options.runNode(Role.WORKER);
  }

  @Command(name = "gateway", description = "Serve the S3 API.")
  void runGateway(@Mixin NodeOptions options) throws InterruptedException {
    options.runNode(Role.GATEWAY);
  }

  @Command(name = "admin", description = "Serve only the admin API and the dashboard.")
  void runAdmin(@Mixin NodeOptions options) throws InterruptedException {
    options.runNode(Role.ADMIN);
  }
}
