package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;

/** How one side makes and answers the offers of a round. */
public enum OfferMode {
  /**
   * The mode of a peer that states none. It offers address prefixes, and takes salted values for
   * prefixes, so it wants every entry.
   */
  UNSALTED,
  /** It offers salted values, and wants every entry, to hide its store. */
  SALTED_WANTS_ALL,
  /** It offers salted values, and answers from its store. */
  SALTED;

  public byte[] encode() {
    return new byte[] {RecordKind.OFFER_MODE, (byte) (this == SALTED ? 1 : 0)};
  }

  /** Decodes what follows the kind byte. */
  public static OfferMode decode(ByteBuffer body) {
    return (body.get() & 1) == 1 ? SALTED : SALTED_WANTS_ALL;
  }
}
