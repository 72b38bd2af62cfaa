/**
 * The shard leader's side of scheduling: reports, refills, marks, blocked chunks, and the beginning
 * and commit of repairs. None of this state is replicated. It is guarded by the shard's lock.
 */
package io.wimbrel.metadata.repair;
