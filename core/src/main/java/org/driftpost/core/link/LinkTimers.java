package org.driftpost.core.link;

/** A link's two deadlines: the next probe, and the timeout. Both scale with a frame's airtime. */
final class LinkTimers {
  private static final long BASE_TIMEOUT_MILLIS = 10_000;

  /** Exceeds the pause of a radio that has used up its hour's airtime. */
  private static final long HOURLY_PAUSE_TIMEOUT_MILLIS = 75 * 60_000;

  /** An hour with fewer bytes may end before a link's first records and a relay's block. */
  private static final int MIN_HOURLY_BYTES = 4096;

  /** A sender on a half-duplex channel hears nothing during its burst, nor during other links'. */
  private static final int TIMEOUT_FRAMES = 96;

  /** The timeout spans a duty cycle's allowance of this many frames, so keepalives take little. */
  private static final int ALLOWANCE_FRAMES = 4;

  /** The peer's processing time, fsync included. An early probe costs only a 19-byte frame. */
  private static final long BASE_PROBE_MILLIS = 50;

  /** The frame itself, a full frame in reply, and one of slack. */
  private static final int PROBE_FRAMES = 3;

  /** The backoff stops at this fraction of the timeout, so a lossy link gets enough attempts. */
  private static final int PROBES_PER_TIMEOUT = 20;

  /** The short timeout still spans several probes. */
  private static final int SHORT_TIMEOUT_DIVISOR = 8;

  private final long timeoutMillis;
  private final long firstProbeMillis;
  private final long maxProbeMillis;
  private long probeIntervalMillis;
  private long lastReceiveMillis;
  private long lastTransmitMillis;
  private long shortTimeoutEndMillis = Long.MIN_VALUE;

  LinkTimers(LinkProperties properties, long nowMillis) {
    long frameMillis = 1000L * properties.mtuBytes() / properties.bytesPerSecond();
    double timeoutFrames = Math.max(TIMEOUT_FRAMES, ALLOWANCE_FRAMES / properties.dutyCycle());
    timeoutMillis =
        Math.max(
            getMinTimeoutMillis(properties),
            BASE_TIMEOUT_MILLIS + (long) (timeoutFrames * frameMillis));
    maxProbeMillis = timeoutMillis / PROBES_PER_TIMEOUT;
    firstProbeMillis = BASE_PROBE_MILLIS + PROBE_FRAMES * frameMillis;
    probeIntervalMillis = firstProbeMillis;
    lastReceiveMillis = nowMillis;
    lastTransmitMillis = nowMillis;
  }

  private static long getMinTimeoutMillis(LinkProperties properties) {
    double hourlyBytes = 3600 * properties.dutyCycle() * properties.bytesPerSecond();
    return hourlyBytes < MIN_HOURLY_BYTES ? HOURLY_PAUSE_TIMEOUT_MILLIS : 0;
  }

  /** Call for each authentic frame. */
  void handleReceive(long nowMillis) {
    lastReceiveMillis = nowMillis;
    probeIntervalMillis = firstProbeMillis;
  }

  /** Call for each transmitted frame that the peer must answer. */
  void handleTransmit(long nowMillis) {
    lastTransmitMillis = nowMillis;
  }

  /** Call when the probe deadline has passed. */
  void increaseBackoff() {
    probeIntervalMillis = Math.min(2 * probeIntervalMillis, maxProbeMillis);
  }

  /** Shortens the timeout and the keepalive, for the duration of one normal timeout. */
  void shortenTimeout(long nowMillis) {
    shortTimeoutEndMillis = nowMillis + timeoutMillis;
  }

  private long getTimeoutMillis() {
    return timeoutMillis / (lastReceiveMillis < shortTimeoutEndMillis ? SHORT_TIMEOUT_DIVISOR : 1);
  }

  long getProbeDeadlineMillis() {
    return lastTransmitMillis + probeIntervalMillis;
  }

  /** The initiator is first, so that one probe and its answer keep both sides alive. */
  long getKeepaliveDeadlineMillis(boolean initiator) {
    long silenceMillis = getTimeoutMillis() * (initiator ? 4 : 5) / 10;
    return Math.max(lastReceiveMillis + silenceMillis, getProbeDeadlineMillis());
  }

  long getTimeoutDeadlineMillis() {
    return lastReceiveMillis + getTimeoutMillis();
  }
}
