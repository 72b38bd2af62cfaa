package io.wimbrel.host;

import io.wimbrel.host.server.HostSecrets;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.piece.HostListFile;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A host process's data directory: the piece log, the host list that holds the identities, and the
 * secrets that have replaced those of the list.
 */
public final class HostDirectory implements AutoCloseable {
  private final Path hostListFile;
  private final PieceStore store;
  private final List<HostRecord> hosts = new ArrayList<>();

  public HostDirectory(Path directory, EventSink events) {
    hostListFile = directory.resolve("hosts.csv");
    store = PieceStore.open(getLogDirectory(directory), events);
    try {
      if (DurableFiles.exists(hostListFile)) {
        hosts.addAll(HostListFile.readHosts(hostListFile));
      } else if (store.hasPieces()) {
        throw new IllegalArgumentException(
            hostListFile
                + " is missing, but "
                + directory
                + " holds pieces; put the file back, or empty the directory to start as a new host");
      }
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  public static Path getLogDirectory(Path dataDirectory) {
    return dataDirectory.resolve("pieces");
  }

  public Path getHostListFile() {
    return hostListFile;
  }

  public PieceStore getStore() {
    return store;
  }

  public List<HostRecord> getHosts() {
    return List.copyOf(hosts);
  }

  /** Returns the saved host at this index, or a new identity that has yet to be saved. */
  public HostRecord getOrCreateIdentity(int index) {
    return index < hosts.size() ? hosts.get(index) : HostIdentities.createIdentity();
  }

  public HostSecrets openSecrets(HostRecord host) {
    return new HostSecrets(hostListFile.resolveSibling("secrets"), host);
  }

  /** Replaces the host list durably. */
  public void saveHosts(List<HostRecord> records) {
    if (records.size() < hosts.size()) {
      throw new IllegalArgumentException(
          "host count must be at least the %d hosts in %s, but was %d"
              .formatted(hosts.size(), hostListFile, records.size()));
    }
    if (!records.equals(hosts)) {
      HostListFile.writeHosts(hostListFile, records);
      hosts.clear();
      hosts.addAll(records);
    }
  }

  @Override
  public void close() {
    store.close();
  }
}
