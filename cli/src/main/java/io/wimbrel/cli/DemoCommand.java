package io.wimbrel.cli;

import io.wimbrel.testkit.scenario.Demo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = "Show worst-first repair after an outage, on a temporary local cluster.")
final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Option(
      names = "--input",
      paramLabel = "DIR",
      description = "Upload the files below DIR instead of generated ones.")
  private @Nullable Path inputDirectory;

  @Option(
      names = "--keep-running",
      description = "Keep the cluster and its dashboard running until Ctrl-C.")
  private boolean keepRunning;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new Demo(command.commandLine().getOut()::println).runDemo(inputDirectory, keepRunning);
    return 0;
  }
}
