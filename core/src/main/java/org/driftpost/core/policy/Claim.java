package org.driftpost.core.policy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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
    Kind kind,
    boolean resident,
    List<Heading> headings,
    float admissionValue,
    int throttle,
    float relayAffinity) {
  /** The ordinal is part of the wire format. */
  public enum Kind {
    PHONE,

    /** The constant that a peer without the zone key gets. */
    WITHHELD,

    /** A stationary courier or a gateway: it meets the travellers in every direction. */
    STATION
  }

  public static final int BYTES = 2 + 3 * Heading.MAX_COUNT;
  static final int MAX_THROTTLE = 3;

  /** A resident that expects no trip. */
  public static final Claim RESIDENT = new Claim(Kind.PHONE, true, List.of(), 0, 0, 0);

  private static final int RESIDENT_BIT = 0x80;
  private static final int THROTTLE_SHIFT = 4;
  private static final int KIND_SHIFT = 2;
  private static final int KIND_MASK = 3;
  private static final int AFFINITY_STEPS = 3;
  private static final int PROBABILITY_STEPS = 15;

  static Claim createWithheld(boolean enrolled) {
    return new Claim(Kind.WITHHELD, enrolled, List.of(), 0, 0, enrolled ? 1 : 0);
  }

  /** Returns the probability that the node makes one of its trips. */
  float getDepartureProbability() {
    return (float) headings.stream().mapToDouble(Heading::probability).sum();
  }

  public void encode(ByteBuffer output) {
    int flags =
        (resident ? RESIDENT_BIT : 0) | throttle << THROTTLE_SHIFT | kind.ordinal() << KIND_SHIFT;
    output.put((byte) (flags | Math.round(relayAffinity * AFFINITY_STEPS)));
    output.put((byte) Weight.encodeCoarse(admissionValue));
    for (int i = 0; i < Heading.MAX_COUNT; i++) {
      int probability =
          i < headings.size() ? Math.round(headings.get(i).probability() * PROBABILITY_STEPS) : 0;
      output
          .put((byte) probability)
          .putShort((short) (probability == 0 ? 0 : headings.get(i).zone()));
    }
  }

  /** Skips a heading to a zone that this node does not know. An unknown kind is a phone. */
  public static Claim decode(ByteBuffer input, int zoneCount) {
    int flags = input.get();
    int kind = flags >> KIND_SHIFT & KIND_MASK;
    int admissionCode = input.get() & (Weight.COARSE_CODE_LIMIT - 1);
    List<Heading> headings = new ArrayList<>();
    for (int i = 0; i < Heading.MAX_COUNT; i++) {
      float probability = (float) (input.get() & PROBABILITY_STEPS) / PROBABILITY_STEPS;
      int zone = input.getShort() & 0xffff;
      if (probability > 0 && zone < zoneCount) {
        headings.add(new Heading(zone, probability));
      }
    }
    return new Claim(
        kind < Kind.values().length ? Kind.values()[kind] : Kind.PHONE,
        (flags & RESIDENT_BIT) != 0,
        headings,
        admissionCode == Weight.COARSE_CODE_LIMIT - 1 ? 0 : Weight.decodeCoarse(admissionCode),
        flags >> THROTTLE_SHIFT & MAX_THROTTLE,
        (float) (flags & AFFINITY_STEPS) / AFFINITY_STEPS);
  }
}
