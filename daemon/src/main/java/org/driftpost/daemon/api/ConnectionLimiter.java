package org.driftpost.daemon.api;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.eclipse.jetty.io.Connection;

/**
 * Bounds the open connections. Beyond the limit it closes the oldest one that has no authenticated
 * request in progress, so clients without a token cannot lock out others. Thread-safe.
 */
final class ConnectionLimiter implements Connection.Listener {
  private final int maxCount;
  private final Set<Connection> busyConnections = new HashSet<>();

  /** Least recently used first. */
  private final Set<Connection> evictableConnections = new LinkedHashSet<>();

  ConnectionLimiter(int maxCount) {
    this.maxCount = maxCount;
  }

  @Override
  public void onOpened(Connection connection) {
    Connection evicted;
    synchronized (this) {
      evictableConnections.add(connection);
      if (evictableConnections.size() + busyConnections.size() <= maxCount) {
        return;
      }
      evicted = evictableConnections.iterator().next();
      evictableConnections.remove(evicted);
    }
    evicted.getEndPoint().close();
  }

  @Override
  public synchronized void onClosed(Connection connection) {
    evictableConnections.remove(connection);
    busyConnections.remove(connection);
  }

  synchronized void markBusy(Connection connection) {
    if (evictableConnections.remove(connection)) {
      busyConnections.add(connection);
    }
  }

  synchronized void markIdle(Connection connection) {
    if (busyConnections.remove(connection)) {
      evictableConnections.add(connection);
    }
  }
}
