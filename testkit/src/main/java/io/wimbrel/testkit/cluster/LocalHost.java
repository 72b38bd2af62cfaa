package io.wimbrel.testkit.cluster;

/**
 * A registered host of a local cluster.
 *
 * @param process the host process that serves it
 * @param offline whether an injected fault kept it silent when it was listed
 */
public record LocalHost(
    int hostId, int port, String provider, String region, NodeSpec process, boolean offline) {}
