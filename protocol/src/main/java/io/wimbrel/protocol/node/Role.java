package io.wimbrel.protocol.node;

import java.util.Locale;

/** The kinds of process in a cluster. ADMIN is the admin API or a command-line client. */
public enum Role {
  METADATA,
  SCHEDULER,
  WORKER,
  GATEWAY,
  HOST,
  ADMIN;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
