package io.wimbrel.cli;

import io.grpc.Status;
import io.wimbrel.cli.bench.BenchCommand;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.FatalErrors;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.worker.WorkerPreloader;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. Exit status: 0 success, 1 failed operation or check, 2 bad usage or input. */
@Command(
    name = "wimbrel",
    description = "Erasure-coded backup storage that repairs the least healthy chunks first.",
    version = "wimbrel 0.1.0",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      FaultCommand.class,
      ScenarioCommand.class,
      BenchCommand.class,
      InitCommand.class,
      ServerCommand.class,
      StatusCommand.class,
      HealthCommand.class,
      FilesCommand.class,
      LossCommand.class,
      ExplainCommand.class,
      ImpactCommand.class,
      IncidentsCommand.class,
      ActionsCommand.class,
      CapacityCommand.class,
      BillingCommand.class,
      FsckCommand.class,
      SimulateCommand.class,
      GcCommand.class,
      RepairCommand.class,
      HostCommand.class,
      KeysCommand.class,
      SubscriberCommand.class,
      MetadataCommand.class,
      NodeCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    FatalErrors.installHandler();
    if (arguments.length == 0 || !arguments[0].equals("server")) {
      System.setProperty("wimbrel.log.level", "WARN");
    } else if (arguments.length > 1 && arguments[1].equals("worker")) {
      WorkerPreloader.startPreloading();
    }
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(Endpoint.class, Main::convertEndpoint)
        .setExecutionStrategy(Main::executeCommand)
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
        .setExecutionExceptionHandler(
            (error, commandLine, _) -> reportError(error, commandLine.getErr()));
  }

  private static Endpoint convertEndpoint(String address) {
    try {
      return Endpoint.parse(address);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static int executeCommand(CommandLine.ParseResult arguments) {
    checkDirectories(arguments.asCommandLineList().getLast());
    return new CommandLine.RunLast().execute(arguments);
  }

  /** Rejects a regular file as the value of any option whose name ends with -dir. */
  private static void checkDirectories(CommandLine command) {
    for (CommandLine.Model.OptionSpec option : command.getParseResult().matchedOptions()) {
      if (option.longestName().endsWith("-dir")
          && option.getValue() instanceof Path path
          && Files.isRegularFile(path)) {
        throw new CommandLine.ParameterException(
            command, option.longestName() + " must be a directory, but was the file " + path);
      }
    }
  }

  private static int reportError(Exception error, PrintWriter output) {
    LoggerFactory.getLogger(Main.class).debug("Command failed", error);
    Status status = Rpcs.getStatus(error);
    boolean described =
        error instanceof IllegalStateException || error instanceof UncheckedIOException;
    output.println("wimbrel: " + (described ? error.getMessage() : status.getDescription()));
    return status.getCode() == Status.Code.INVALID_ARGUMENT ? 2 : 1;
  }
}
