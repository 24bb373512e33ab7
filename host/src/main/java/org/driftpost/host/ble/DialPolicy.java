package org.driftpost.host.ble;

import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.RandomSource;

/** Whom a device may dial under one token. The next token gets a new instance, with no history. */
final class DialPolicy {
  /** An active phone dials this often after a burst, which bounds its battery use in a crowd. */
  static final long DIAL_INTERVAL_MILLIS = 60_000;

  static final int DIAL_BURST_COUNT = 4;

  /** The share of a resting phone's tokens under which it dials one resting peer. */
  private static final int RESTING_DIAL_PERCENT = 70;

  /** A relay dials one in this many resting tokens: each resting phone about every 15 minutes. */
  private static final int RELAY_SAMPLE_COUNT = 3;

  /** Below this duty cycle, the node shortens a relay's round in proportion. */
  private static final double FULL_VISIT_DUTY_CYCLE = 0.02;

  private static final int MAX_VISIT_DIVISOR = 15;

  private final BleRadio radio;
  private final long token;

  /** The time at which the token bucket of dials is full again. */
  private long bucketFullMillis = Long.MIN_VALUE / 2;

  private boolean restingDialAllowed;

  DialPolicy(BleRadio radio, long token, RandomSource random) {
    this.radio = radio;
    this.token = token;
    restingDialAllowed = random.nextInt(100) < RESTING_DIAL_PERCENT;
  }

  boolean isActive() {
    return Advertisement.isActive(token);
  }

  boolean canDial(PeerTable.Entry peer, long nowMillis) {
    if (radio.isAdvertising() && !Advertisement.isInitiator(token, peer.getToken())) {
      return false;
    }
    boolean continuous = radio.isScanningContinuously();
    if (!isActivePair(peer)) {
      return !peer.isVisited()
          && (continuous ? peer.isSampled(RELAY_SAMPLE_COUNT) : restingDialAllowed);
    }
    // Repeated visits leave half of the bucket to peers that may be passing by.
    int burstCount = peer.isVisited() ? DIAL_BURST_COUNT / 2 : DIAL_BURST_COUNT;
    return continuous || bucketFullMillis - nowMillis <= (burstCount - 1) * DIAL_INTERVAL_MILLIS;
  }

  void chargeDial(PeerTable.Entry peer, long nowMillis) {
    restingDialAllowed &= isActivePair(peer);
    bucketFullMillis =
        Math.min(
            Math.max(bucketFullMillis, nowMillis) + DIAL_INTERVAL_MILLIS,
            nowMillis + DIAL_BURST_COUNT * DIAL_INTERVAL_MILLIS);
  }

  /**
   * A relay's full stream takes over 30 s. It divides that among the active phones in range, and
   * sends only the newest blocks to one that rests or has just had them.
   */
  LinkProperties selectRelayLink(PeerTable.Entry peer, int activePeerCount) {
    int divisor =
        peer.isVisited() || !isActivePair(peer)
            ? MAX_VISIT_DIVISOR
            : Math.min(MAX_VISIT_DIVISOR, activePeerCount);
    LinkProperties link = BleProfile.LINK;
    return divisor <= 1
        ? link
        : new LinkProperties(
            link.kind(), link.mtuBytes(), link.bytesPerSecond(), FULL_VISIT_DUTY_CYCLE / divisor);
  }

  private boolean isActivePair(PeerTable.Entry peer) {
    return isActive() || Advertisement.isActive(peer.getToken());
  }
}
