package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNullElse;

import io.wimbrel.protocol.node.Role;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * An entry of processes.json, and the Linux process that it names.
 *
 * @param startToken the boot id and start time, so that a reused pid is never signalled
 */
public record NodeProcess(
    Role role, String name, long pid, String dataDirectory, String startToken) {
  // Indexes in /proc/PID/stat, counted from the field after the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  static NodeProcess describeProcess(NodeSpec node, long pid, Path dataDirectory) {
    return new NodeProcess(
        node.role(),
        node.name(),
        pid,
        dataDirectory.toString(),
        createStartToken(readStat(pid + "/stat")));
  }

  /** Returns false once the process has released its files, even if no parent has reaped it. */
  boolean isRunning() {
    List<String> stat = readStat(pid + "/stat");
    return !stat.isEmpty()
        && createStartToken(stat).equals(startToken)
        && !(stat.get(STATE_INDEX).equals("Z") && stat.get(THREAD_COUNT_INDEX).equals("1"));
  }

  /** Returns whether every thread has stopped or exited. */
  boolean isPaused() {
    String[] threadIds =
        requireNonNullElse(new File("/proc/" + pid + "/task").list(), new String[0]);
    return Arrays.stream(threadIds)
        .map(threadId -> readStat(pid + "/task/" + threadId + "/stat"))
        .allMatch(stat -> stat.isEmpty() || "TZ".contains(stat.get(STATE_INDEX)));
  }

  /** Sends the signal with this name, such as KILL, if the process is running. */
  void sendSignal(String signal) {
    if (!isRunning()) {
      return;
    }
    try {
      switch (signal) {
        case "KILL" -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
        case "TERM" -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy);
        default ->
            new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid).start().onExit().join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ProcessUsage readUsage() {
    return isRunning() ? ProcessUsage.readUsage(pid) : ProcessUsage.NONE;
  }

  private static String createStartToken(List<String> stat) {
    return stat.isEmpty()
        ? ""
        : readProcFile("sys/kernel/random/boot_id").strip() + "/" + stat.get(START_TIME_INDEX);
  }

  private static List<String> readStat(String name) {
    String stat = readProcFile(name);
    return stat.isEmpty()
        ? List.of()
        : List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1));
  }

  /** Returns the empty string when the process no longer exists. */
  static String readProcFile(String name) {
    try {
      return Files.readString(Path.of("/proc", name), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
