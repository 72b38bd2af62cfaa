/**
 * Recoding: converts stored chunks to another erasure code. Each shard's leader scans its chunk
 * table, and offers what it finds to the scheduler behind all repairs. The shard's lock guards the
 * state that the scan shares with requests.
 */
package io.wimbrel.metadata.recode;
