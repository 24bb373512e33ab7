package org.driftpost.android.background;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.driftpost.core.Node;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.driftpost.host.udp.UdpTransport;
import org.jspecify.annotations.Nullable;

/**
 * Runs the UDP link while the phone is on a relay's Wi-Fi. UDP encounters last while the peer is in
 * range, so the link runs only in windows, and a phone that lives beside a relay can sleep.
 */
final class WifiTransport implements Transport {
  static final long FIRST_WINDOW_MILLIS = 60_000;
  static final long WINDOW_MILLIS = 15_000;

  /** Windows start at its multiples on the wall clock, so that those of all phones coincide. */
  static final long WINDOW_PERIOD_MILLIS = 120_000;

  private final EventLoop loop;
  private final Supplier<@Nullable InetAddress> addressSource;
  private @Nullable InetAddress address;
  private @Nullable UdpTransport udp;
  private long windowEndMillis;

  /** {@code addressSource} returns the phone's address on a relay's Wi-Fi, or null. */
  WifiTransport(EventLoop loop, Supplier<@Nullable InetAddress> addressSource) {
    this.loop = loop;
    this.addressSource = addressSource;
  }

  boolean isActive() {
    return udp != null;
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    InetAddress newAddress = addressSource.get();
    if (!Objects.equals(newAddress, address)) {
      close();
      address = newAddress;
      windowEndMillis = nowMillis + FIRST_WINDOW_MILLIS;
    }
    if (address == null) {
      return Long.MAX_VALUE;
    }
    long periodStartMillis = nowMillis - loop.getClock().getWallMillis() % WINDOW_PERIOD_MILLIS;
    windowEndMillis = Math.max(windowEndMillis, periodStartMillis + WINDOW_MILLIS);
    if (windowEndMillis <= nowMillis) {
      close();
      return periodStartMillis + WINDOW_PERIOD_MILLIS;
    }
    if (udp == null) {
      udp =
          new UdpTransport(
              loop, new InetSocketAddress(address, 0), UdpTransport.DEFAULT_DISCOVERY_PORT);
    }
    return Math.min(udp.poll(node, nowMillis), windowEndMillis);
  }

  @Override
  public Map<String, Long> getGauges() {
    return udp == null ? Map.of() : udp.getGauges();
  }

  @Override
  public void close() throws IOException {
    try (UdpTransport unused = udp) {
      udp = null;
    }
  }
}
