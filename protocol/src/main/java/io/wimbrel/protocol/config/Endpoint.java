package io.wimbrel.protocol.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;

/** An advertised TCP address. */
public record Endpoint(String host, int port) {
  public Endpoint {
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "address needs a host and a port from 1 to 65535, but was " + host + ":" + port);
    }
  }

  /** Parses HOST:PORT. */
  @JsonCreator
  public static Endpoint parse(String address) {
    String text = address.strip();
    if (!text.matches("[^\\s/,]+:\\d{1,5}")) {
      throw new IllegalArgumentException("address must be HOST:PORT, but was '" + address + "'");
    }
    int separator = text.lastIndexOf(':');
    return new Endpoint(
        text.substring(0, separator), Integer.parseInt(text.substring(separator + 1)));
  }

  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  public boolean isLoopback() {
    InetSocketAddress address = toSocketAddress();
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  /** Returns the address to listen on: loopback stays loopback, anything else is the wildcard. */
  public InetSocketAddress toBindAddress() {
    return isLoopback() ? toSocketAddress() : new InetSocketAddress(port);
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
