package io.wimbrel.testkit.simulation;

/** The mechanism that a link simulation omits, to measure what it gains by itself. */
public enum Ablation {
  NONE,
  /** Every link serves its transfers in the order of their arrival. */
  PRIORITY,
  /** Hosts report no load, so each process has only its own measurements. */
  SURVEY
}
