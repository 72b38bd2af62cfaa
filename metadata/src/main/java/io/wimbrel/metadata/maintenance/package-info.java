/**
 * Background work of shard leaders: inventory reconciliation, garbage collection, audits and
 * re-verification. Each job blocks on its own thread and keeps no durable state.
 */
package io.wimbrel.metadata.maintenance;
