package io.wimbrel.health;

import java.util.Locale;

/** Classifies pieces by the host states in which they are live. A host has one list per kind. */
enum PieceKind {
  REGULAR(0),
  VERIFIED(1),
  UNREADABLE(2);

  private final int code;

  PieceKind(int code) {
    this.code = code;
  }

  static String describeList(long listKey) {
    String kind = values()[(int) listKey & 3].name().toLowerCase(Locale.ROOT);
    return "the %s pieces of host %d".formatted(kind, listKey >>> 2);
  }

  int getCode() {
    return code;
  }

  long getListKey(int hostId) {
    return (long) hostId << 2 | code;
  }

  boolean isLive(HostState host) {
    return host.online() && (this == VERIFIED || (this == REGULAR && !host.quarantined()));
  }
}
