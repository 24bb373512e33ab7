package org.driftpost.host.loop;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import org.driftpost.core.Node;

/**
 * Moves frames between one kind of link and the node's encounters. All calls come from the event
 * loop's thread. A transport registers its channels with {@link EventLoop#getSelector}, or reads on
 * a thread of its own and calls {@link EventLoop#wakeUp}.
 */
public interface Transport extends Closeable {
  /**
   * Handles received frames and due timeouts, and sends what the link can take, all without
   * blocking. The loop calls it after every wake-up, and so after every other call on the node.
   *
   * @return the monotonic time of the next call at the latest, or {@link Long#MAX_VALUE}
   */
  long poll(Node node, long nowMillis) throws IOException;

  /** Returns current values for the status and the metrics, by names such as udp_encounters. */
  Map<String, Long> getGauges();
}
