/** What the shard, scheduler and worker sides of the repair protocol share. Thread-safe. */
package io.wimbrel.protocol.repair;
