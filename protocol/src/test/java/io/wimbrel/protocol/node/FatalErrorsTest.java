package io.wimbrel.protocol.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FatalErrorsTest {
  /** Exhausts direct memory in a periodic task, and otherwise runs forever. */
  static final class FailingNode {
    public static void main(String[] arguments) throws InterruptedException {
      FatalErrors.installHandler();
      PeriodicTask.start("allocation", Duration.ZERO, () -> ByteBuffer.allocateDirect(2 << 20));
      Thread.currentThread().join();
    }
  }

  @Test
  void exitsWhenAnErrorEndsATask() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:MaxDirectMemorySize=1m",
                "--class-path=" + System.getProperty("java.class.path"),
                FailingNode.class.getName())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
      assertThat(process.exitValue()).isEqualTo(3);
    } finally {
      process.destroyForcibly();
    }
  }
}
