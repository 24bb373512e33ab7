package org.driftpost.android.background;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.Network;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.driftpost.android.AppContext;
import org.driftpost.android.AppSettings;
import org.driftpost.core.Node;
import org.driftpost.host.gateway.GatewaySettings;
import org.driftpost.host.gateway.GatewayTransport;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.jspecify.annotations.Nullable;

/** Runs a gateway's uplink on the phone's default network, while its owner consents. */
final class UplinkTransport extends ConnectivityManager.NetworkCallback implements Transport {
  private static final long BYTES_PER_MEGABYTE = 1_000_000;

  private final AppContext app;
  private final EventLoop loop;
  private final ConnectivityManager connectivity;
  private final Runnable wakeUp;
  private final AtomicBoolean networkChanged = new AtomicBoolean();

  /** Written on Android's thread. */
  private volatile @Nullable Network network;

  private @Nullable GatewayTransport transport;

  /** The cap of {@link #transport}, or 0 without one. */
  private int dailyMegabytes;

  UplinkTransport(Context context, AppContext app, EventLoop loop, Runnable wakeUp) {
    this.app = app;
    this.loop = loop;
    this.wakeUp = wakeUp;
    connectivity = context.getSystemService(ConnectivityManager.class);
  }

  @Override
  public void onAvailable(Network available) {
    setNetwork(available);
  }

  @Override
  public void onLost(Network lost) {
    if (lost.equals(network)) {
      setNetwork(null);
    }
  }

  private void setNetwork(@Nullable Network current) {
    network = current;
    networkChanged.set(true);
    wakeUp.run();
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    int megabytes =
        app.settings.isSet(AppSettings.Flag.GATEWAY) ? app.settings.getGatewayMegabytes() : 0;
    if (megabytes != dailyMegabytes) {
      close();
      if (megabytes > 0) {
        openTransport(megabytes);
      }
    }
    if (transport == null) {
      return Long.MAX_VALUE;
    }
    if (networkChanged.getAndSet(false)) {
      transport.handleNetworkChange(network != null);
    }
    return transport.poll(node, nowMillis);
  }

  private void openTransport(int megabytes) throws IOException {
    GatewaySettings settings = GatewaySettings.createForUplink(megabytes * BYTES_PER_MEGABYTE);
    transport = new GatewayTransport(loop, settings, app.controller.getDirectory());
    dailyMegabytes = megabytes;
    setNetwork(null);
    // Android reports the current network at once.
    connectivity.registerDefaultNetworkCallback(this);
  }

  @Override
  public Map<String, Long> getGauges() {
    return transport == null ? Map.of() : transport.getGauges();
  }

  @Override
  public void close() throws IOException {
    GatewayTransport closed = transport;
    if (closed != null) {
      transport = null;
      dailyMegabytes = 0;
      connectivity.unregisterNetworkCallback(this);
      closed.close();
    }
  }
}
