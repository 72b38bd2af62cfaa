package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.testkit.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The outcome of running the wimbrel command in this JVM. */
record CommandResult(int exitStatus, String output, String errorOutput) {
  static CommandResult runCommand(List<String> arguments) {
    var output = new StringWriter();
    var errorOutput = new StringWriter();
    int exitStatus =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(arguments.toArray(String[]::new));
    return new CommandResult(exitStatus, output.toString(), errorOutput.toString());
  }

  /** Runs the command with the configuration of cluster. */
  static CommandResult runOnCluster(LocalCluster cluster, Object... arguments) {
    return runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--config", cluster.getLayout().getConfigFile()))
            .map(Object::toString)
            .toList());
  }

  void assertSuccess() {
    assertThat(exitStatus).as(this::toString).isZero();
  }

  /** Asserts success, and returns the output as JSON. */
  JsonNode parseJson() {
    assertSuccess();
    return Json.MAPPER.readTree(output);
  }

  void assertFailure(int expectedStatus, String expectedMessage) {
    assertThat(errorOutput).contains(expectedMessage);
    assertThat(exitStatus).isEqualTo(expectedStatus);
  }
}
