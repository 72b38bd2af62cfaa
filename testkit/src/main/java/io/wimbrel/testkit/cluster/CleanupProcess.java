package io.wimbrel.testkit.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A process that destroys a temporary cluster when its launcher exits without doing so, as after
 * SIGKILL. It detects the exit as the end of its standard input.
 */
final class CleanupProcess {
  private CleanupProcess() {}

  static Process startProcess(ClusterLayout layout) {
    ProcessBuilder builder =
        JavaCommands.createCommand(
                List.of(
                    "-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"),
                CleanupProcess.class.getName(),
                List.of(layout.directory().toString()))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    JavaCommands.detachCommand(builder);
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void main(String[] arguments) throws IOException {
    System.in.transferTo(OutputStream.nullOutputStream());
    new ClusterProcesses(new ClusterLayout(Path.of(arguments[0])), false).destroyCluster();
  }
}
