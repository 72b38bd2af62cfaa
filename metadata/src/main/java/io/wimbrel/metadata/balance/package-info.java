/**
 * Rebalancing: makes room for uploads by moving pieces from nearly full hosts to hosts with space.
 * The cluster group's leader publishes a role for each host, and each shard's leader requests the
 * moves, which run as repairs. Each class is confined to the thread of its periodic task.
 */
package io.wimbrel.metadata.balance;
