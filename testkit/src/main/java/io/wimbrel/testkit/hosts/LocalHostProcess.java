package io.wimbrel.testkit.hosts;

import io.grpc.BindableService;
import io.grpc.Server;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** A host process whose hosts and faults are set through a {@link HostControlClient}. */
public final class LocalHostProcess implements Node {
  private static final String STATE_FILE = "state";

  private final HostFleet fleet;
  private final Server controlServer;

  private LocalHostProcess(HostFleet fleet, Server controlServer) {
    this.fleet = fleet;
    this.controlServer = controlServer;
  }

  /**
   * Starts the hosts and faults saved in controlDirectory, which must lie outside dataDirectory if
   * they are to survive the loss of the disk.
   */
  public static LocalHostProcess start(
      Path dataDirectory, Path controlDirectory, EventSink events) {
    var fleet = new HostFleet(dataDirectory, controlDirectory.resolve(STATE_FILE), events);
    try {
      Path endpointFile =
          Files.createDirectories(controlDirectory).resolve(HostControlClient.ENDPOINT_FILE);
      Files.deleteIfExists(endpointFile);
      fleet.restoreState();
      return new LocalHostProcess(fleet, HostControlServer.start(fleet, endpointFile));
    } catch (IOException | RuntimeException e) {
      fleet.close();
      throw new IllegalStateException(
          "cannot start the hosts of " + controlDirectory + ": " + e.getMessage(), e);
    }
  }

  /** Returns the ports of the hosts that {@link #start} would restore from controlDirectory. */
  public static IntStream listSavedPorts(Path controlDirectory) {
    try {
      return HostFleet.readState(controlDirectory.resolve(STATE_FILE)).getHostsList().stream()
          .mapToInt(HostSpec::getPort);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the control API without the token check, for a server that authenticates callers. */
  public BindableService createControlService() {
    return new HostControlServer(fleet);
  }

  @Override
  public void close() {
    controlServer.shutdownNow();
    fleet.close();
  }
}
