package io.wimbrel.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.node.JvmSettings;
import io.wimbrel.protocol.node.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class JavaCommandsTest {
  @ParameterizedTest
  @ValueSource(strings = {"-Xmx700m", "-Xmx1g -Xmx65536k", "-XX:MaxHeapSize=300M", "-XX:+UseG1GC"})
  void startsAWorkerJvmWithTheUsersOptions(String userOptions) throws IOException {
    List<String> options =
        JavaCommands.getNodeOptions(
            new NodeSpec(Role.WORKER, "worker-0", 1, ""),
            ConfigFiles.createStandaloneConfig(Map.of()),
            false,
            userOptions);
    assertThat(printSettings(options)).isNotEmpty().allMatch(line -> line.startsWith("-X"));
  }

  @ParameterizedTest
  @EnumSource(names = {"WORKER", "GATEWAY", "HOST"})
  void keepsTheOptimizingCompilerForShortLivedNodesThatCodePieces(Role role) {
    assertThat(
            JavaCommands.getNodeOptions(
                new NodeSpec(role, "node-0", 1, ""),
                ConfigFiles.createStandaloneConfig(Map.of()),
                true,
                ""))
        .isNotEmpty()
        .noneMatch(option -> option.contains("TieredStopAtLevel"));
  }

  @Test
  void givesAServerTheOptionsOfALocalNodeWithTheSameHeap() throws IOException {
    assertThat(printSettings(List.of("-Xmx704m")))
        .isEqualTo(JvmSettings.listOptions(Role.WORKER, 704, List.of()))
        .contains("-XX:+UseParallelGC", "-Xmn264m");
  }

  private static List<String> printSettings(List<String> jvmOptions) throws IOException {
    Process process =
        JavaCommands.createCommand(jvmOptions, JvmSettings.class.getName(), List.of("worker"))
            .start();
    List<String> lines = process.inputReader().readAllLines();
    assertThat(process.onExit().join().exitValue()).as("%s", lines).isZero();
    return lines;
  }
}
