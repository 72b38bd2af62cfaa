package io.wimbrel.host.server;

import java.time.Duration;

/**
 * The limits that all connections of a process share. Inline payloads have their own memory: a
 * connection that waits for it reads no slices, so it must not wait for sliced payloads to end.
 */
record ServerLimits(
    RequestMemory inlineMemory, RequestMemory slicedMemory, Duration stallTimeout) {}
