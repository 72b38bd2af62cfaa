package io.wimbrel.health;

/**
 * Size of the host piece index, and its I/O since it was opened.
 *
 * @param runCount runs in use
 * @param diskBytes total size of those runs
 * @param readBytes bytes read by host events and queries
 * @param writtenBytes bytes written by flushes and compactions
 */
public record IndexStatistics(int runCount, long diskBytes, long readBytes, long writtenBytes) {}
