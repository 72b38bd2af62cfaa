package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.PlacementCache;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A metadata node's copy of the placement, from which it finds its peers at the next start. It also
 * holds the previous metadata_nodes, so that an edit of that key adds and retires nodes once. A
 * second file holds the {@link ConfigurationEdits}.
 */
public final class MembershipFile {
  private static final int FORMAT_VERSION = 1;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  record Content(int formatVersion, List<Endpoint> configuredNodes, ReplicaPlacement placement) {
    Content {
      if (formatVersion != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "format_version must be %d, but was %d".formatted(FORMAT_VERSION, formatVersion));
      }
    }
  }

  private final NodeContext context;
  private final PlacementCache cache;
  private final Path file;
  private final Path editsFile;
  private volatile Content content;
  private ConfigurationEdits edits;
  private boolean configurationSubmitted;
  private long nextSaveNanos = System.nanoTime();

  /** Loads the placement into the context's cache; a node with an empty disk asks its peers. */
  public MembershipFile(NodeContext context) {
    this.context = context;
    cache = context.metadata().getPlacementCache();
    file = context.dataDirectory().resolve("membership.json");
    editsFile = context.dataDirectory().resolve("membership-edits.json");
    edits =
        DurableFiles.exists(editsFile)
            ? Json.readFile(editsFile, ConfigurationEdits.class)
            : new ConfigurationEdits(List.of());
    if (DurableFiles.exists(file)) {
      content = Json.readFile(file, Content.class);
      cache.offerPlacement(content.placement());
    } else {
      content =
          new Content(FORMAT_VERSION, context.config().metadataNodes(), cache.refreshPlacement());
      writeContent(content.configuredNodes());
    }
  }

  /** Writes the cached placement if it is newer than the file's. Thread-safe. */
  public synchronized void savePlacement() {
    if (cache.getPlacement().version() > content.placement().version()
        && System.nanoTime() - nextSaveNanos >= 0) {
      try {
        writeContent(content.configuredNodes());
      } catch (UncheckedIOException e) {
        nextSaveNanos = System.nanoTime() + RETRY_DELAY.toNanos();
        throw e;
      }
    }
  }

  /**
   * Adds the nodes that are new in metadata_nodes, and retires those removed from it. Does nothing
   * once it has succeeded. Call it from one thread.
   */
  public void submitConfigurationChange() {
    if (configurationSubmitted) {
      return;
    }
    List<Endpoint> previousNodes = content.configuredNodes();
    List<Endpoint> nodes = context.config().metadataNodes();
    if (!nodes.equals(previousNodes)) {
      cache.refreshPlacement();
      ConfigurationEdits current = writeContent(previousNodes);
      List<Endpoint> addedNodes = current.listNewEdits(nodes, previousNodes);
      new MembershipClient(context)
          .changeMembers(
              addedNodes,
              current.listNewEdits(previousNodes, nodes),
              context.config().metadataSites().retainNodes(addedNodes));
      writeContent(nodes);
    }
    synchronized (this) {
      writeEdits(edits.retainUnrecorded(nodes, content.placement()));
    }
    configurationSubmitted = true;
  }

  /** Returns the edits, which then include the cached placement. */
  private synchronized ConfigurationEdits writeContent(List<Endpoint> configuredNodes) {
    var updated = new Content(FORMAT_VERSION, configuredNodes, cache.getPlacement());
    // Version 0 only repeats metadata_nodes, which may have been edited.
    if (updated.placement().version() > 0) {
      writeEdits(edits.recordChanges(configuredNodes, content.placement(), updated.placement()));
    }
    Json.writeFile(file, updated);
    content = updated;
    return edits;
  }

  private void writeEdits(ConfigurationEdits updated) {
    if (!updated.equals(edits)) {
      Json.writeFile(editsFile, updated);
      edits = updated;
    }
  }
}
