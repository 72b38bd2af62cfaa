/**
 * One shard's files, uploads, chunk table and cached health: the deterministic state machine, and
 * the services that read it and propose commands to it. One thread at a time applies commands. The
 * shard's lock guards cached health; holding it, the store and the cache are at the same log index.
 * Long reads use a store snapshot and do not hold the lock.
 */
package io.wimbrel.metadata.shard;
