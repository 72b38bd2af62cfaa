package io.wimbrel.testkit.history;

import com.google.protobuf.Internal;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Maps between event messages and the type names that logs and histories store. */
final class EventTypes {
  private static final String PACKAGE_PREFIX = "io.wimbrel.protocol.v1.";
  private static final Map<String, Message> PROTOTYPES = new ConcurrentHashMap<>();

  private EventTypes() {}

  static String getTypeName(Message message) {
    String className = message.getClass().getName();
    if (!className.startsWith(PACKAGE_PREFIX)) {
      throw new IllegalArgumentException(
          "An event class name must start with " + PACKAGE_PREFIX + ", but was " + className);
    }
    return className.substring(PACKAGE_PREFIX.length());
  }

  static Message getPrototype(String typeName) {
    return PROTOTYPES.computeIfAbsent(typeName, EventTypes::loadPrototype);
  }

  private static Message loadPrototype(String typeName) {
    try {
      return Internal.getDefaultInstance(
          Class.forName(PACKAGE_PREFIX + typeName).asSubclass(Message.class));
    } catch (ClassNotFoundException | ClassCastException e) {
      throw new IllegalArgumentException("type must name an event, but was '" + typeName + "'", e);
    }
  }
}
