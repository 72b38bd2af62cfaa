/** Quota arithmetic and the reporting of usage to shards. Every class is thread-safe. */
package io.wimbrel.protocol.billing;
