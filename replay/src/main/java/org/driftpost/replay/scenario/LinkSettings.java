package org.driftpost.replay.scenario;

import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.RandomSource;

/**
 * A half-duplex link. A packet takes (size + overhead) / rate, and is lost with {@code loss}.
 *
 * @param setupMinSeconds with {@code setupMaxSeconds}, the range of the uniformly distributed time
 *     that a contact loses before its first frame
 * @param relaySetupFactor by which that time is multiplied if one side is a relay
 * @param dutyCycle the share of the time for which a device may transmit, beacons included
 * @param beaconIntervalSeconds the mean time between a device's beacons, or 0 for no beacons
 */
public record LinkSettings(
    LinkKind kind,
    int bytesPerSecond,
    int mtuBytes,
    int packetOverheadBytes,
    double loss,
    double setupMinSeconds,
    double setupMaxSeconds,
    double relaySetupFactor,
    double dutyCycle,
    double beaconIntervalSeconds,
    int beaconBytes) {
  /** Returns what a host tells its node about this link. */
  public LinkProperties createProperties() {
    return new LinkProperties(kind, mtuBytes, bytesPerSecond, dutyCycle);
  }

  public long computePacketMicros(int frameBytes) {
    return 1 + ((long) frameBytes + packetOverheadBytes) * 1_000_000 / bytesPerSecond;
  }

  /** Returns the share of the time that a device spends sending beacons. */
  public double computeBeaconShare() {
    return beaconIntervalSeconds == 0
        ? 0
        : computePacketMicros(beaconBytes) / 1e6 / beaconIntervalSeconds;
  }

  /** Returns the wait for the first beacon of either device, plus the set-up time. */
  public double sampleSetupSeconds(RandomSource random, boolean withRelay) {
    return beaconIntervalSeconds * Math.min(random.nextDouble(), random.nextDouble())
        + (withRelay ? relaySetupFactor : 1)
            * (setupMinSeconds + (setupMaxSeconds - setupMinSeconds) * random.nextDouble());
  }
}
