package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.PlacementCache;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A metadata node's copy of the placement, from which it finds its peers at the next start. It also
 * holds the previous metadata_nodes, so that an edit of that key adds and retires nodes once.
 */
public final class MembershipFile {
  private static final int FORMAT_VERSION = 1;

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
  private volatile Content content;

  /** Loads the placement into the context's cache; a node with an empty disk asks its peers. */
  public MembershipFile(NodeContext context) {
    this.context = context;
    cache = context.metadata().getPlacementCache();
    file = context.dataDirectory().resolve("membership.json");
    if (Files.exists(file)) {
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
    if (cache.getPlacement().version() > content.placement().version()) {
      writeContent(content.configuredNodes());
    }
  }

  /** Adds the nodes that are new in metadata_nodes, and retires those removed from it. */
  public void submitConfigurationChange() {
    List<Endpoint> previousNodes = content.configuredNodes();
    List<Endpoint> nodes = context.config().metadataNodes();
    if (!nodes.equals(previousNodes)) {
      new MembershipClient(context)
          .changeMembers(
              nodes.stream().filter(node -> !previousNodes.contains(node)).toList(),
              previousNodes.stream().filter(node -> !nodes.contains(node)).toList());
      writeContent(nodes);
    }
  }

  private synchronized void writeContent(List<Endpoint> configuredNodes) {
    var updated = new Content(FORMAT_VERSION, configuredNodes, cache.getPlacement());
    try {
      DurableFiles.writeFile(file, Json.MAPPER.writeValueAsBytes(updated));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
    }
    content = updated;
  }
}
