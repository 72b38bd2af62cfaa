package io.wimbrel.transfer.host;

import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.rpc.NetworkInterceptors;

/** What all connections of one process share. */
record ClientNetwork(Link link, HostResolver resolver, NetworkInterceptors interceptors) {}
