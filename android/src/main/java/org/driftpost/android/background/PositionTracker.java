package org.driftpost.android.background;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.driftpost.android.background.PositionSensors.Fix;
import org.driftpost.core.Node;
import org.driftpost.host.loop.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the node's position current, and uses the satellite receiver only after the phone has
 * moved. Until it moves again, the node gets the same fix anew. The coordinates stay in memory.
 */
public final class PositionTracker implements Transport {
  /** A node uploads to a relay only with a fix that is under 5 minutes old. */
  static final long FIX_INTERVAL_MILLIS = 4 * 60_000;

  /** A receiver with no assistance data needs about a minute under an open sky. */
  static final long FIX_TIMEOUT_MILLIS = 90_000;

  static final long MAX_RETRY_MILLIS = 32 * 60_000;

  /** A phone that moves after a night indoors may be setting out, so its backoff is shorter. */
  static final long MAX_MOVING_RETRY_MILLIS = 8 * 60_000;

  static final long REPEAT_INTERVAL_MILLIS = 60_000;

  private final PositionSensors sensors;
  private final Runnable wakeUp;
  private final Queue<CompletableFuture<Boolean>> requests = new ConcurrentLinkedQueue<>();

  /** The last fix, as long as the phone is known not to have moved since. */
  private @Nullable Fix currentFix;

  /** Whether the phone may have moved since the receiver was last switched on. */
  private boolean moved;

  private boolean receiving;
  private boolean receiverUnavailable;
  private long receiverEndMillis;
  private long nextFixMillis = Long.MIN_VALUE;
  private long motionRetryMillis = Long.MAX_VALUE;
  private long retryMillis = FIX_INTERVAL_MILLIS;
  private long nextRepeatMillis;

  PositionTracker(PositionSensors sensors, Runnable wakeUp) {
    this.sensors = sensors;
    this.wakeUp = wakeUp;
  }

  /** Takes a fix now, and completes with whether the node got one. Thread-safe. */
  public CompletableFuture<Boolean> requestFix() {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    requests.add(request);
    wakeUp.run();
    return request;
  }

  /** Lets the next poll try a receiver that was unavailable, as after a permission was granted. */
  void resetBackoff() {
    if (receiverUnavailable) {
      nextFixMillis = Long.MIN_VALUE;
    }
  }

  @Override
  public long poll(Node node, long nowMillis) {
    if (sensors.pollMotion()) {
      moved = true;
      currentFix = null;
      motionRetryMillis = receiverEndMillis + MAX_MOVING_RETRY_MILLIS;
    }
    if (!receiving && (!requests.isEmpty() || getNextFixMillis(node) <= nowMillis)) {
      startFix(nowMillis);
    }
    if (receiving) {
      pollReceiver(node, nowMillis);
    }
    // This sets no deadline: an encounter begins with a poll, and that is when the fix is needed.
    if (currentFix != null && nextRepeatMillis <= nowMillis) {
      applyFix(node, currentFix, nowMillis);
    }
    return receiving ? receiverEndMillis : getNextFixMillis(node);
  }

  @Override
  public Map<String, Long> getGauges() {
    return Map.of();
  }

  @Override
  public void close() {
    sensors.stopReceiver();
    sensors.stopWatchingMotion();
    completeRequests(false);
  }

  private long getNextFixMillis(Node node) {
    boolean needed = currentFix == null && node.getNetwork().getZoneMap().getZoneCount() > 1;
    return needed ? Math.min(nextFixMillis, motionRetryMillis) : Long.MAX_VALUE;
  }

  private void startFix(long nowMillis) {
    motionRetryMillis = Long.MAX_VALUE;
    receiving = sensors.startReceiver();
    receiverUnavailable = !receiving;
    if (receiving) {
      // Armed only here, since the sensor would wake a walker's phone every few seconds.
      moved = !sensors.watchMotion();
      receiverEndMillis = nowMillis + FIX_TIMEOUT_MILLIS;
    } else {
      nextFixMillis = nowMillis + FIX_INTERVAL_MILLIS;
      completeRequests(false);
    }
  }

  private void pollReceiver(Node node, long nowMillis) {
    Fix fix = sensors.pollFix();
    if (fix == null && nowMillis < receiverEndMillis) {
      return;
    }
    receiving = false;
    sensors.stopReceiver();
    if (fix == null) {
      nextFixMillis = nowMillis + retryMillis;
      retryMillis = Math.min(MAX_RETRY_MILLIS, 2 * retryMillis);
    } else {
      nextFixMillis = nowMillis + FIX_INTERVAL_MILLIS;
      retryMillis = FIX_INTERVAL_MILLIS;
      currentFix = moved ? null : fix;
      applyFix(node, fix, nowMillis);
    }
    completeRequests(fix != null);
  }

  private void applyFix(Node node, Fix fix, long nowMillis) {
    nextRepeatMillis = nowMillis + REPEAT_INTERVAL_MILLIS;
    node.setPosition(node.getNetwork().getProjection().toPosition(fix.latitude(), fix.longitude()));
  }

  private void completeRequests(boolean fixed) {
    for (CompletableFuture<Boolean> request = requests.poll();
        request != null;
        request = requests.poll()) {
      request.complete(fixed);
    }
  }
}
