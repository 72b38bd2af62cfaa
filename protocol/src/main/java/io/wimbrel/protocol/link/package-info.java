/**
 * Orders the transfers on a network link by priority, and keeps the network's own queue short. It
 * performs no I/O, and takes its clock as a parameter. docs/transfers.md explains the rules.
 *
 * <p>Public types are thread-safe; the others are guarded by their {@link
 * io.wimbrel.protocol.link.LinkScheduler}.
 */
package io.wimbrel.protocol.link;
