package io.wimbrel.cli.option;

import io.wimbrel.protocol.config.Json;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's result as text or as one JSON document. */
public final class OutputOption {
  @Option(names = "--json", description = "Print one JSON document.")
  private boolean json;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command = CommandSpec.create();

  public <T> void printResult(T result, Function<T, String> formatter) {
    command
        .commandLine()
        .getOut()
        .println(
            json
                ? Json.MAPPER.writeValueAsString(result)
                : formatter.apply(result).stripTrailing());
  }

  public void printMessage(String message) {
    printResult(Map.of("message", message), _ -> message);
  }

  public void printProgress(String message) {
    command.commandLine().getErr().println(message);
  }
}
