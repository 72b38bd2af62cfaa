package io.wimbrel.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The kernel settings that affect a host, and that no socket option can override. */
final class TcpSettings {
  static final Path SYSTEM_DIRECTORY = Path.of("/proc/sys/net/ipv4");

  private TcpSettings() {}

  /**
   * Returns whether the settings in directory make an idle connection restart with TCP's initial
   * window, which BBR never does; false if they cannot be read.
   */
  static boolean restartsIdleConnections(Path directory) {
    try {
      return !readSetting(directory, "tcp_slow_start_after_idle").equals("0")
          && !readSetting(directory, "tcp_congestion_control").startsWith("bbr");
    } catch (IOException e) {
      return false;
    }
  }

  private static String readSetting(Path directory, String name) throws IOException {
    // A sysctl file returns nothing after a first read, which readString limits to one byte.
    return String.join("", Files.readAllLines(directory.resolve(name)));
  }
}
