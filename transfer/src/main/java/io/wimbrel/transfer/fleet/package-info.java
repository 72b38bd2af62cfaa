/**
 * What one process knows about the hosts: their records, their measured speed, which of them are
 * silent, and where a new piece may go. Types are thread-safe unless they state otherwise.
 */
package io.wimbrel.transfer.fleet;
