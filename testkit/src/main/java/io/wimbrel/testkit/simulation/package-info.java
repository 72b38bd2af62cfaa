/**
 * Deterministic simulation of the production scheduler, worker, lease, shard and health classes in
 * virtual time. Raft, the network and piece transfers are modelled. A run uses one thread and draws
 * every random value from its seed.
 */
package io.wimbrel.testkit.simulation;
