package io.wimbrel.cli;

import com.google.common.net.InetAddresses;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The metadata nodes of a command line, and the sites that it gives them. */
record MetadataNodes(List<Endpoint> addresses, Sites sites) {
  static final String LABEL = "HOST:PORT[@SITE]";

  static MetadataNodes parse(List<String> arguments) {
    List<Endpoint> addresses = new ArrayList<>();
    Map<Endpoint, String> sitesByNode = new LinkedHashMap<>();
    for (String argument : arguments) {
      String[] parts = argument.strip().split("@", 2);
      addresses.add(Endpoint.parse(parts[0]));
      if (parts.length == 2) {
        sitesByNode.put(addresses.getLast(), parts[1]);
      }
    }
    return new MetadataNodes(addresses, new Sites(sitesByNode));
  }

  /** Counts the distinct host names other than loopback addresses. It resolves no name. */
  long countMachines() {
    return addresses.stream()
        .filter(node -> !(InetAddresses.isInetAddress(node.host()) && node.isLoopback()))
        .map(Endpoint::host)
        .distinct()
        .count();
  }
}
