/**
 * Failure domains, and the rule that spreads a chunk over them. Uploads, repairs, moves and the
 * status share it. It performs no I/O; only {@link io.wimbrel.protocol.spread.DomainCounts} is
 * mutable.
 */
package io.wimbrel.protocol.spread;
