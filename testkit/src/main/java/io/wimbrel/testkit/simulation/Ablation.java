package io.wimbrel.testkit.simulation;

/** The mechanism that a link simulation omits, to measure what it gains by itself. */
public enum Ablation {
  NONE,
  /** Every link serves its transfers in the order of their arrival. */
  PRIORITY,
  /** Hosts report no load, so each process has only its own measurements. */
  SURVEY,
  /** Every repair rebuilds all missing pieces, and commits once. */
  STAGING,
  /** Every repair rebuilds all missing pieces, and commits as soon as its chunk is safe. */
  SAFE_ONLY
}
