package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;

/**
 * Asks a gateway whether it lacks some envelopes. An entry has the top 48 bits of an address's
 * salted hash above its destination zone. The answers are packed like those of an {@link Offer}.
 */
public record CustodyOffer(long[] entries) {
  public static final int MAX_ENTRY_COUNT = 1000;

  public static final int WANTED = 0;

  /** The peer has the copy or its vaccine, and reports the outcome like that of a sent copy. */
  public static final int HELD = 1;

  /** The peer has no space in the queue of that zone. */
  public static final int DECLINED = 2;

  public static long createEntry(long hash, int zone) {
    return getValue(hash) << Character.SIZE | zone;
  }

  /** Returns the part by which an entry and its hash match. */
  public static long getValue(long entryOrHash) {
    return entryOrHash >>> Character.SIZE;
  }

  public static int getZone(long entry) {
    return (char) entry;
  }

  public byte[] encode() {
    return RecordKind.createLongRecord(RecordKind.CUSTODY_OFFER, entries);
  }

  /** Decodes what follows the kind byte. */
  public static CustodyOffer decode(ByteBuffer body) {
    return new CustodyOffer(RecordKind.readLongs(body));
  }
}
