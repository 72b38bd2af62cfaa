/**
 * Starts the background jobs of shard leaders, which keep no durable state. Each subpackage holds
 * one job, or what the jobs share.
 */
package io.wimbrel.metadata.maintenance;
