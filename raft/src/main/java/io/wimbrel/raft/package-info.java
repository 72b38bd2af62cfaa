/**
 * Replicates state machines with SOFAJRaft, which no other package uses. Public classes are
 * thread-safe. Each replica has one supervisor thread, which alone opens and closes its log and
 * changes its group's membership.
 */
package io.wimbrel.raft;
