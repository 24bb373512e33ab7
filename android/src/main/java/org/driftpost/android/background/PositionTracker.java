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
 * Tells the node when the phone moves, and uses the satellite receiver only after it has. The node
 * keeps a fix until the phone has moved for long enough to have left the zone.
 */
public final class PositionTracker implements Transport {
  static final long FIX_INTERVAL_MILLIS = 4 * 60_000;

  /** A receiver with no assistance data needs about a minute under an open sky. */
  static final long FIX_TIMEOUT_MILLIS = 90_000;

  /** Also the interval for a phone that moves only a few steps at a time, as indoors. */
  static final long MAX_RETRY_MILLIS = 32 * 60_000;

  /** A phone that moves after a night indoors may be setting out, so its backoff is shorter. */
  static final long MAX_MOVING_RETRY_MILLIS = 8 * 60_000;

  /** After more travel, the last fix could send helpers to the wrong place. */
  static final long MAX_RECENT_TRAVEL_MILLIS = 5 * 60_000;

  private final PositionSensors sensors;
  private final MotionDetector motion;
  private final Runnable wakeUp;
  private final Queue<CompletableFuture<Boolean>> requests = new ConcurrentLinkedQueue<>();

  private volatile @Nullable Fix recentFix;
  private long travelSinceFixMillis;
  private boolean receiving;
  private boolean receiverUnavailable;
  private long lastReportMillis = Long.MAX_VALUE;
  private long lastAttemptMillis;
  private long nextFixMillis = Long.MIN_VALUE;
  private long retryMillis = FIX_INTERVAL_MILLIS;

  PositionTracker(PositionSensors sensors, Runnable wakeUp) {
    this.sensors = sensors;
    motion = new MotionDetector(sensors);
    this.wakeUp = wakeUp;
  }

  /** Takes a fix now, and completes with whether the node got one. Thread-safe. */
  public CompletableFuture<Boolean> requestFix() {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    requests.add(request);
    wakeUp.run();
    return request;
  }

  /** Returns the last fix, unless the phone has travelled far since. Thread-safe. */
  @Nullable Fix getRecentFix() {
    return recentFix;
  }

  boolean isMoving() {
    return motion.isMoving();
  }

  /** Lets the next poll try a receiver that was unavailable, as after a permission was granted. */
  void resetBackoff() {
    if (receiverUnavailable) {
      nextFixMillis = Long.MIN_VALUE;
    }
  }

  @Override
  public long poll(Node node, long nowMillis) {
    long travelMillis = motion.getTravelMillis(lastReportMillis, nowMillis);
    boolean moved = motion.poll(nowMillis);
    // Only the next event, or its absence, tells whether the time since the last was travel.
    if (moved || !motion.isMoving()) {
      reportMotion(node, travelMillis, nowMillis);
    }
    if (moved) {
      handleMotion(nowMillis);
    }
    node.setMoving(motion.isTravelling(nowMillis));
    if (!receiving && (!requests.isEmpty() || getNextFixMillis(node) <= nowMillis)) {
      startFix(nowMillis);
    }
    if (receiving) {
      pollReceiver(node, nowMillis);
    }
    return Math.min(
        motion.getDeadlineMillis(),
        receiving ? lastAttemptMillis + FIX_TIMEOUT_MILLIS : getNextFixMillis(node));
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

  private void reportMotion(Node node, long travelMillis, long nowMillis) {
    // A phone with neither a sensor nor a fix can only rely on the village that its owner chose.
    if (motion.hasSensor() && lastReportMillis < nowMillis) {
      node.recordSensedMotion(true, travelMillis);
      node.recordSensedMotion(false, nowMillis - lastReportMillis - travelMillis);
    }
    travelSinceFixMillis += lastReportMillis < nowMillis ? travelMillis : 0;
    if (travelSinceFixMillis > MAX_RECENT_TRAVEL_MILLIS) {
      recentFix = null;
    }
    lastReportMillis = nowMillis;
  }

  private void handleMotion(long nowMillis) {
    long delayMillis =
        motion.isTravelling(nowMillis)
            ? Math.min(retryMillis, MAX_MOVING_RETRY_MILLIS)
            : MAX_RETRY_MILLIS;
    nextFixMillis = Math.min(nextFixMillis, lastAttemptMillis + delayMillis);
  }

  private long getNextFixMillis(Node node) {
    return node.getNetwork().getZoneMap().getZoneCount() > 1 ? nextFixMillis : Long.MAX_VALUE;
  }

  private void startFix(long nowMillis) {
    receiving = sensors.startReceiver();
    receiverUnavailable = !receiving;
    lastAttemptMillis = nowMillis;
    nextFixMillis = receiving ? Long.MAX_VALUE : nowMillis + FIX_INTERVAL_MILLIS;
    if (!receiving) {
      completeRequests(false);
    }
  }

  private void pollReceiver(Node node, long nowMillis) {
    Fix fix = sensors.pollFix();
    if (fix == null && nowMillis < lastAttemptMillis + FIX_TIMEOUT_MILLIS) {
      return;
    }
    receiving = false;
    sensors.stopReceiver();
    if (fix == null) {
      // A phone that has walked indoors keeps its zone, and needs no fix until it moves again.
      if (node.getStatus().positionNeeded()) {
        nextFixMillis = Math.min(nextFixMillis, nowMillis + retryMillis);
      }
      retryMillis = Math.min(MAX_RETRY_MILLIS, 2 * retryMillis);
    } else {
      recentFix = fix;
      travelSinceFixMillis = 0;
      retryMillis = FIX_INTERVAL_MILLIS;
      node.setPosition(
          node.getNetwork().getProjection().toPosition(fix.latitude(), fix.longitude()));
    }
    if (node.getNetwork().isPlaceholder()) {
      // The node discards a fix until it has a map, so it needs another then.
      nextFixMillis = Long.MIN_VALUE;
    }
    completeRequests(fix != null);
  }

  private void completeRequests(boolean fixed) {
    while (!requests.isEmpty()) {
      requests.remove().complete(fixed);
    }
  }
}
