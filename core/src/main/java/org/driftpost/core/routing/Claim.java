package org.driftpost.core.routing;

import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.RandomSource;

/**
 * What a node tells a peer about its next move (docs/protocol/claims.md).
 *
 * @param zone the adjoining zone that the node may enter next, or {@link Router#NO_ZONE}
 */
record Claim(int zone, Likelihood likelihood, Departure departure) {
  static final Claim STAY = new Claim(Router.NO_ZONE, Likelihood.NONE, Departure.LATER);

  private static final int VERSION = 1;
  private static final int ENCODED_BYTES = 3;
  private static final Likelihood[] LIKELIHOODS = Likelihood.values();
  private static final Departure[] DEPARTURES = Departure.values();

  /** Returns a decoy, which can take every value that a real claim of {@code zone} can. */
  static Claim createRandom(int zone, RandomSource random) {
    return new Claim(
        zone,
        LIKELIHOODS[1 + random.nextInt(LIKELIHOODS.length - 1)],
        DEPARTURES[random.nextInt(DEPARTURES.length)]);
  }

  /** Returns whether the node is expected to be in its current zone for the next hours. */
  boolean isStaying() {
    return departure == Departure.LATER
        || (departure == Departure.WITHIN_HOURS && likelihood == Likelihood.POSSIBLE);
  }

  /** Returns the value of the claimant, in {@code currentZone}, as a carrier to a destination. */
  float getUtility(RouteTable routes, int currentZone, int destination) {
    if (zone == Router.NO_ZONE) {
      return 0;
    }
    float progress = routes.getRelativeProgress(currentZone, zone, destination);
    float probability = likelihood.probability;
    return progress > 0
        ? probability * progress * departure.reward - (1 - probability) * departure.penalty
        : -probability * departure.penalty;
  }

  byte[] encode() {
    int wireZone = Math.max(zone, 0);
    @SuppressWarnings("EnumOrdinal")
    int header = VERSION << 4 | departure.ordinal() << 2 | likelihood.ordinal();
    return new byte[] {(byte) header, (byte) (wireZone >>> 8), (byte) wireZone};
  }

  /** A later version, or a zone of a later network file, reads as {@link #STAY}. */
  static Claim decode(byte[] bytes, int zoneCount) {
    int header = bytes.length == 0 ? 0 : bytes[0] & 0xff;
    int departureCode = (header >>> 2) & 3;
    if (header >>> 4 > VERSION) {
      return STAY;
    }
    if (header >>> 4 != VERSION
        || bytes.length != ENCODED_BYTES
        || departureCode >= DEPARTURES.length) {
      throw new MalformedDataException(
          "invalid claim: header " + header + ", " + bytes.length + " bytes");
    }
    int zone = (bytes[1] & 0xff) << 8 | (bytes[2] & 0xff);
    Likelihood likelihood = LIKELIHOODS[header & 3];
    return likelihood == Likelihood.NONE || zone >= zoneCount
        ? STAY
        : new Claim(zone, likelihood, DEPARTURES[departureCode]);
  }
}
