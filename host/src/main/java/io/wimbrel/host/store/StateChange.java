package io.wimbrel.host.store;

/** A conditional change to the state of stored pieces. */
public sealed interface StateChange {
  /** Trashes readable pieces whose epoch is below fenceEpoch. A dry run only selects them. */
  record Trash(long fenceEpoch, boolean dryRun) implements StateChange {}

  /** Makes trashed pieces readable. */
  record Restore() implements StateChange {}

  /** Deletes pieces that were trashed at least retentionSeconds ago. */
  record Expire(long retentionSeconds, boolean dryRun) implements StateChange {}

  /** Deletes pieces unconditionally. The piece protocol does not offer it. */
  record Drop() implements StateChange {}
}
