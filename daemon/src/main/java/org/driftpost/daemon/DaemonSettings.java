package org.driftpost.daemon;

import java.net.InetSocketAddress;
import java.util.List;

/** Where a daemon listens. Port 0 in an address picks a free port; 0 for discovery disables it. */
public record DaemonSettings(
    InetSocketAddress listenAddress,
    List<InetSocketAddress> peers,
    int discoveryPort,
    InetSocketAddress apiAddress) {}
