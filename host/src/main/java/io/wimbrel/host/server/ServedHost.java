package io.wimbrel.host.server;

import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.v1.HostRecord;

/** What all connections of one host share. */
record ServedHost(
    HostRecord record,
    HostSecrets secrets,
    RequestHandler handler,
    Link link,
    TrafficCounters traffic) {}
