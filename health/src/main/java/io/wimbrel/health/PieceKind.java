package io.wimbrel.health;

/** Classifies pieces by the host states in which they are live. A host has one list per kind. */
enum PieceKind {
  REGULAR(0),
  VERIFIED(1),
  UNREADABLE(2);

  private final int code;

  PieceKind(int code) {
    this.code = code;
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
