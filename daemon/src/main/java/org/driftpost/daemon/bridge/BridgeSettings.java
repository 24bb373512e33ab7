package org.driftpost.daemon.bridge;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The validated configuration of a {@link Bridge}. Each direction is off if its field is null.
 *
 * @param name names the inbox's cursor, and scopes the far end's message IDs
 */
public record BridgeSettings(
    String name, Path stateDirectory, @Nullable Forwarding forwarding, @Nullable Sending sending) {
  /**
   * From the inbox to the far end.
   *
   * @param sameTextDelay the least interval between two equal texts of one sender
   */
  public record Forwarding(RequestTemplate request, Duration sameTextDelay) {}

  /** From the far end to the outbox, with the requests that report each message's outcome. */
  public record Sending(
      InetSocketAddress listenAddress,
      String secret,
      @Nullable RequestTemplate deliveredReport,
      @Nullable RequestTemplate failedReport) {}
}
