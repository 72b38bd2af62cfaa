package io.wimbrel.protocol.node;

import io.wimbrel.protocol.v1.Alert;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The active alerts of a node, one per name and subject. Thread-safe. */
public final class AlertRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(AlertRegistry.class);

  private record Key(String name, String subject) {}

  private final Map<Key, Alert> alerts = new ConcurrentHashMap<>();

  /** Raises the alert, or replaces its message. */
  public void raiseAlert(String name, String subject, String message) {
    Alert alert = Alert.newBuilder().setName(name).setMessage(message).build();
    if (alerts.put(new Key(name, subject), alert) == null) {
      LOGGER.warn("Alert {} raised: {}", name, message);
    }
  }

  public void clearAlert(String name, String subject) {
    if (alerts.remove(new Key(name, subject)) != null) {
      LOGGER.info("Alert {} cleared for {}", name, subject);
    }
  }

  public List<Alert> listAlerts() {
    return List.copyOf(alerts.values());
  }
}
