package org.driftpost.core.policy;

import java.nio.ByteBuffer;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.routing.Heading;

/**
 * What a node tells a phone about itself, so that the phone can choose copies. Nothing verifies it.
 *
 * @param resident whether the node receives in this zone, and so is likely to stay
 * @param admissionValue the lowest value that the node would keep; 0 if it has free space
 * @param throttle from 0 to 3: how often the node halves its use of airtime
 * @param relayAffinity from 0 to 1: how recently the node was near a relay
 */
public record Claim(
    boolean resident, Heading heading, float admissionValue, int throttle, float relayAffinity) {
  public static final int BYTES = 5;
  static final int MAX_THROTTLE = 3;
  static final Claim STATIONARY = new Claim(true, Heading.NONE, 0, 0, 0);

  private static final int RESIDENT_BIT = 0x80;
  private static final int THROTTLE_SHIFT = 4;
  private static final int PROBABILITY_STEPS = 15;

  private static final int AFFINITY_STEPS = 3;

  public void encode(ByteBuffer output) {
    int probability = Math.round(heading.probability() * PROBABILITY_STEPS);
    output.put((byte) ((resident ? RESIDENT_BIT : 0) | throttle << THROTTLE_SHIFT | probability));
    output.putShort((short) (probability == 0 ? 0 : heading.zone()));
    output.put((byte) Weight.encodeCoarse(admissionValue));
    output.put((byte) Math.round(relayAffinity * AFFINITY_STEPS));
  }

  /** A heading to a zone that this node does not know counts as none. */
  public static Claim decode(ByteBuffer input, int zoneCount) {
    int flags = input.get();
    int zone = input.getShort() & 0xffff;
    int admissionCode = input.get() & (Weight.COARSE_CODE_LIMIT - 1);
    float probability = (float) (flags & PROBABILITY_STEPS) / PROBABILITY_STEPS;
    return new Claim(
        (flags & RESIDENT_BIT) != 0,
        probability == 0 || zone >= zoneCount ? Heading.NONE : new Heading(zone, probability),
        admissionCode == Weight.COARSE_CODE_LIMIT - 1 ? 0 : Weight.decodeCoarse(admissionCode),
        flags >> THROTTLE_SHIFT & MAX_THROTTLE,
        (float) (input.get() & AFFINITY_STEPS) / AFFINITY_STEPS);
  }
}
