package io.wimbrel.cli.option;

import io.wimbrel.protocol.config.Json;
import java.io.PrintWriter;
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
    getWriter()
        .println(
            json
                ? Json.MAPPER.writeValueAsString(result)
                : formatter.apply(result).stripTrailing());
  }

  public boolean isJson() {
    return json;
  }

  /** Returns standard output, for a result that is too large for {@link #printResult}. */
  public PrintWriter getWriter() {
    return command.commandLine().getOut();
  }

  public void printMessage(String message) {
    printResult(Map.of("message", message), _ -> message);
  }

  public void printProgress(String message) {
    command.commandLine().getErr().println(message);
  }
}
