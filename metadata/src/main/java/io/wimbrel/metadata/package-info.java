/**
 * The metadata role: assembles the cluster group, the shards and their background services.
 * Thread-safe.
 */
package io.wimbrel.metadata;
