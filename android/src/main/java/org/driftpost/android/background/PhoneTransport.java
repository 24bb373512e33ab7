package org.driftpost.android.background;

import android.content.Context;
import android.os.PowerManager;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.driftpost.android.AppContext;
import org.driftpost.core.Node;
import org.driftpost.host.ble.BleRadio;
import org.driftpost.host.ble.BleTransport;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.driftpost.host.storage.SecureRandomSource;
import org.jspecify.annotations.Nullable;

/** The phone's position source and links as one transport, which knows when the CPU may sleep. */
final class PhoneTransport implements Transport {
  /** Messages expire and keys are erased on time, also on a phone with no radio switched on. */
  private static final long MAX_SLEEP_MILLIS = 30 * 60_000;

  /** Long enough for the CPU to sleep, if a full disk makes each poll fail. */
  private static final long FAILURE_RETRY_MILLIS = 10_000;

  private final AppContext app;
  private final EventLoop loop;
  private final PowerManager power;
  private final SleepController sleep;
  private final RelayWifi relayWifi;
  private final PositionTracker position;
  private final WifiTransport wifi;
  private final @Nullable BleTransport ble;
  private final List<Transport> transports = new ArrayList<>();
  private final AtomicBoolean settingsChanged = new AtomicBoolean();

  PhoneTransport(Context context, AppContext app, EventLoop loop) {
    this.app = app;
    this.loop = loop;
    power = context.getSystemService(PowerManager.class);
    sleep = new SleepController(context, loop);
    relayWifi = new RelayWifi(context, app.settings, sleep::wakeUp);
    wifi = new WifiTransport(loop, relayWifi::getAddress);
    position =
        new PositionTracker(new AndroidPositionSensors(context, sleep::wakeUp), sleep::wakeUp);
    // First, so that an encounter starts with a current position.
    transports.add(position);
    transports.add(wifi);
    BleRadio radio = app.radioFactory.apply(sleep::wakeUp);
    ble = radio == null ? null : new BleTransport(radio, new SecureRandomSource());
    if (ble != null) {
      transports.add(ble);
    }
    transports.add(new UplinkTransport(context, app, loop, sleep::wakeUp));
    app.positionTracker = position;
    relayWifi.start();
  }

  /** Thread-safe. {@code afterSettingsChange} makes a radio that was unavailable try at once. */
  void wakeUp(boolean afterSettingsChange) {
    settingsChanged.compareAndSet(false, afterSettingsChange);
    sleep.wakeUp();
  }

  @Override
  public long poll(Node node, long nowMillis) {
    if (settingsChanged.getAndSet(false)) {
      position.resetBackoff();
      if (ble != null) {
        ble.resetBackoff();
      }
    }
    long deadlineMillis = nowMillis + MAX_SLEEP_MILLIS;
    for (Transport transport : transports) {
      if (transport instanceof BleTransport link) {
        // Any use of the phone counts, so that a peer cannot tell when its owner writes.
        link.setActive(position.isMoving() || power.isInteractive());
      }
      try {
        deadlineMillis = Math.min(deadlineMillis, transport.poll(node, nowMillis));
      } catch (IOException | RuntimeException e) {
        loop.reportFailure(e);
        deadlineMillis = Math.min(deadlineMillis, nowMillis + FAILURE_RETRY_MILLIS);
      }
    }
    relayWifi.setReceivingBroadcasts(wifi.isActive());
    sleep.handlePollEnd(
        wifi.isActive() || (ble != null && ble.isBusy()), deadlineMillis, nowMillis);
    return deadlineMillis;
  }

  @Override
  public Map<String, Long> getGauges() {
    Map<String, Long> gauges = new HashMap<>();
    transports.forEach(transport -> gauges.putAll(transport.getGauges()));
    return gauges;
  }

  @Override
  public void close() throws IOException {
    app.positionTracker = null;
    relayWifi.stop();
    try {
      for (Transport transport : transports) {
        transport.close();
      }
    } finally {
      sleep.stop();
    }
  }
}
