package io.wimbrel.testkit.scenario;

import java.util.Locale;

/** The actions of scenario events. */
public enum FaultAction {
  HOSTS_OFFLINE,
  HOSTS_SLOW,
  HOSTS_FLAP,
  HOSTS_CORRUPT,
  HOSTS_DROP_PIECES,
  HOSTS_EVADE_AUDITS,
  HOSTS_WIPE,
  HOSTS_FULL,
  HOSTS_JOIN,
  PROCESS_KILL,
  PROCESS_PAUSE,
  PROCESS_PARTITION;

  public boolean isProcessAction() {
    return this == PROCESS_KILL || this == PROCESS_PAUSE || this == PROCESS_PARTITION;
  }

  /** Returns whether the effect is a single change, which no duration undoes. */
  public boolean isInstantaneous() {
    return this == HOSTS_DROP_PIECES || this == HOSTS_WIPE || this == HOSTS_JOIN;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
