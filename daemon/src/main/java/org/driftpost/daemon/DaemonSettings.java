package org.driftpost.daemon;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a daemon listens. Port 0 in an address picks a free port; 0 for discovery disables it.
 * Without an {@code apiAddress}, the API has the same loopback port at each start.
 */
public record DaemonSettings(
    InetSocketAddress listenAddress,
    List<InetSocketAddress> peers,
    int discoveryPort,
    @Nullable InetSocketAddress apiAddress,
    @Nullable Path auditLog) {}
