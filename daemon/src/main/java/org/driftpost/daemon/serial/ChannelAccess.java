package org.driftpost.daemon.serial;

import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.platform.RandomSource;

/**
 * Decides when the next frame may go to the modem. The modem senses the carrier, but does not say
 * when it has sent a frame. So each link paces itself to its share of the channel, and its two
 * sides take turns, which keeps the modems' queues short and their contenders few.
 */
final class ChannelAccess {
  /** A longer frame carries records. An acknowledgment or a probe has at most 27 bytes. */
  private static final int MAX_CONTROL_FRAME_BYTES = 27;

  /** A modem's mean wait for a free channel, in slots. */
  private static final int ACCESS_SLOTS = 2;

  // After a data frame, and after any frame, a link counts as busy and as open for this many full
  // frames' airtime. The second spans a keepalive interval.
  private static final int BUSY_FRAMES = 24;
  private static final int OPEN_FRAMES = 96;

  private static final int MAX_TRACKED_LINKS = 32;

  /** Probes to a peer that has left slow down until they take this fraction of the duty cycle. */
  private static final int LIMIT_PER_PROBE_AIRTIME = 4;

  private final Modulation modulation;
  private final double dutyCycle;
  private final RandomSource random;
  private final Map<Integer, Long> busyUntilMillis = new HashMap<>();
  private final Map<Integer, Long> openUntilMillis = new HashMap<>();
  private long readyMillis = Long.MIN_VALUE;

  ChannelAccess(Modulation modulation, double dutyCycle, RandomSource random) {
    this.modulation = modulation;
    this.dutyCycle = dutyCycle;
    this.random = random;
  }

  static boolean isDataFrame(byte[] frame) {
    return frame.length > MAX_CONTROL_FRAME_BYTES;
  }

  /** Call for every frame heard or sent that could belong to a link, also of another network. */
  void recordLinkFrame(byte[] frame, long nowMillis) {
    long frameMillis = modulation.getAirtimeMillis(RadioSettings.MTU_BYTES);
    if (countOpenLinks(nowMillis) < MAX_TRACKED_LINKS) {
      openUntilMillis.put(RadioLink.readId(frame), nowMillis + OPEN_FRAMES * frameMillis);
    }
    if (isDataFrame(frame) && countBusyLinks(nowMillis) < MAX_TRACKED_LINKS) {
      busyUntilMillis.put(RadioLink.readId(frame), nowMillis + BUSY_FRAMES * frameMillis);
    }
  }

  /** Call for every frame given to the modem. */
  void recordTransmit(byte[] frame, long nowMillis) {
    readyMillis = nowMillis + getOccupancyMillis(frame.length);
  }

  /** Returns when the modem should have sent the last frame. */
  long getReadyMillis() {
    return readyMillis;
  }

  /** Returns whether two frames cannot both have been on air since {@code transmitMillis}. */
  boolean isTooEarlyForReply(int heardBytes, int sentBytes, long transmitMillis, long nowMillis) {
    // Half of the sent frame, since airtimes are overestimated.
    return nowMillis
        < transmitMillis
            + modulation.getAirtimeMillis(sentBytes) / 2
            + modulation.getAirtimeMillis(heardBytes);
  }

  /** Returns when a link may send next, after the peer's frame has just ended. */
  long scheduleAfterReceive(int frameBytes, long nowMillis) {
    int otherCount = Math.max(0, countBusyLinks(nowMillis) - 1);
    return nowMillis + drawBackoffMillis(otherCount * getOccupancyMillis(frameBytes));
  }

  /** Returns when a link may send next after its own frame, unless the peer's frame comes first. */
  long scheduleAfterTransmit(int frameBytes, boolean expectsReply, long nowMillis) {
    int turnCount = expectsReply ? 2 * Math.max(1, countBusyLinks(nowMillis)) : 0;
    long peerTurnMillis = turnCount * getOccupancyMillis(RadioSettings.MTU_BYTES);
    long ownTurnMillis = getOccupancyMillis(frameBytes);
    return scheduleAfterReceive(frameBytes, nowMillis) + ownTurnMillis + peerTurnMillis;
  }

  /** Returns the minimum pause after {@code unansweredCount} control frames without a reply. */
  long getProbeBackoffMillis(int unansweredCount) {
    double frameMillis = modulation.getAirtimeMillis(RadioSettings.MTU_BYTES);
    double maxBackoffMillis =
        LIMIT_PER_PROBE_AIRTIME * modulation.getAirtimeMillis(MAX_CONTROL_FRAME_BYTES) / dutyCycle;
    return (long) Math.min(Math.scalb(frameMillis, unansweredCount), maxBackoffMillis);
  }

  /** Returns a random delay with the given mean. */
  long drawBackoffMillis(long meanMillis) {
    return meanMillis / 2 + (long) (random.nextDouble() * meanMillis);
  }

  /** Returns how long a frame takes from the moment that the modem gets it on a free channel. */
  long getOccupancyMillis(int frameBytes) {
    return modulation.getAirtimeMillis(frameBytes)
        + (long) ACCESS_SLOTS * modulation.getSlotMillis();
  }

  /** Returns how many links in range, this node's included, have lately sent records. */
  int countBusyLinks(long nowMillis) {
    return countUnexpired(busyUntilMillis, nowMillis);
  }

  int countOpenLinks(long nowMillis) {
    return countUnexpired(openUntilMillis, nowMillis);
  }

  private static int countUnexpired(Map<Integer, Long> expiryMillis, long nowMillis) {
    expiryMillis.values().removeIf(untilMillis -> untilMillis <= nowMillis);
    return expiryMillis.size();
  }
}
