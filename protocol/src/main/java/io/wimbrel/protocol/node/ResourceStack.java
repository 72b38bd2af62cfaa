package io.wimbrel.protocol.node;

import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes resources in the reverse order of their registration. */
public final class ResourceStack implements Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResourceStack.class);

  private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();

  public synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Closes every resource. A failure is logged and does not prevent closing the others. */
  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      AutoCloseable resource = resources.pop();
      try {
        resource.close();
      } catch (Exception e) {
        LOGGER.error("Cannot close {}", resource.getClass().getName(), e);
      }
    }
  }
}
