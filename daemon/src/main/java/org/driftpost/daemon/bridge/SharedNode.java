package org.driftpost.daemon.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.Route;

/** The node, for all threads of a bridge. */
final class SharedNode {
  /** Longer than the interval at which a starting daemon tries the directory's lock. */
  private static final long UNLOCKED_MILLIS = 120;

  interface Action<T> {
    T apply(NodeClient client) throws IOException;
  }

  private final NodeClient client;

  SharedNode(NodeClient client) {
    this.client = client;
  }

  /** Throws if no daemon runs, so that a polling thread never keeps one from starting. */
  synchronized JsonNode callDaemon(Route route, ObjectNode parameters) throws IOException {
    JsonNode result = client.tryExecuteRemotely(route, parameters);
    if (result == null) {
      throw new IOException("the node's daemon is not running");
    }
    return result;
  }

  /** Runs {@code action} on the daemon, or without one on the store, which it then unlocks. */
  synchronized <T> T callNode(Action<T> action) throws IOException {
    try {
      return action.apply(client);
    } finally {
      if (client.isLocal()) {
        client.releaseNode();
        RetryTimer.sleep(UNLOCKED_MILLIS);
      }
    }
  }
}
