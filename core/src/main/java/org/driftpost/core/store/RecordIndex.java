package org.driftpost.core.store;

import java.util.Arrays;
import java.util.BitSet;

/** The committed records by ID, in 16 bytes each, and the totals that follow from them. */
final class RecordIndex {
  static final int OFFSET_BITS = 23;
  private static final int TYPE_BITS = 6;
  private static final int LENGTH_BITS = 19;
  private static final int OFFSET_SHIFT = TYPE_BITS + LENGTH_BITS;
  private static final int SLOT_SHIFT = OFFSET_SHIFT + OFFSET_BITS;
  private static final int MIN_GROWTH = 16;

  private final SpaceBudget budget;
  private final SegmentTable segments;

  /** Segment slot, offset, body length and type code; 0 for an unused ID. */
  private long[] locations = new long[0];

  private long[] states = new long[0];

  /** IDs that may have a protected body on disk, which a lost entry would bring back. */
  private final BitSet protectedIds = new BitSet();

  private long chargedBytes;
  private long envelopeBytes;
  private long messageBytes;
  private int invitationCount;

  RecordIndex(SpaceBudget budget, SegmentTable segments) {
    this.budget = budget;
    this.segments = segments;
  }

  /** Returns an exclusive upper bound on the live IDs. */
  int getIdLimit() {
    return locations.length;
  }

  boolean contains(int id) {
    return id >= 0 && id < locations.length && locations[id] != 0;
  }

  int getTypeCode(int id) {
    return (int) locations[id] & ((1 << TYPE_BITS) - 1);
  }

  boolean hasType(int id, int typeCode) {
    return contains(id) && getTypeCode(id) == typeCode;
  }

  int getLength(int id) {
    return (int) (locations[id] >>> TYPE_BITS) & ((1 << LENGTH_BITS) - 1);
  }

  int getOffset(int id) {
    return (int) (locations[id] >>> OFFSET_SHIFT) & ((1 << OFFSET_BITS) - 1);
  }

  Segment getSegment(int id) {
    return segments.getBySlot((int) (locations[id] >>> SLOT_SHIFT));
  }

  boolean isStoredAt(int id, Segment segment, int offset) {
    return contains(id) && getOffset(id) == offset && getSegment(id) == segment;
  }

  long getState(int id) {
    return states[id];
  }

  void setState(int id, long state) {
    states[id] = state;
  }

  boolean isProtected(int id) {
    return protectedIds.get(id);
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  long getEnvelopeBytes() {
    return envelopeBytes;
  }

  long getMessageBytes() {
    return messageBytes;
  }

  int getInvitationCount() {
    return invitationCount;
  }

  private void countRecord(int id, int sign) {
    int typeCode = getTypeCode(id);
    long bytes = (long) sign * budget.getChargedBytes(typeCode, getLength(id));
    chargedBytes += bytes;
    envelopeBytes += typeCode == RecordType.ENVELOPE.code ? bytes : 0;
    messageBytes += RecordType.isMessage(typeCode) ? bytes : 0;
    invitationCount += typeCode == RecordType.INVITATION.code ? sign : 0;
  }

  void put(int id, int typeCode, int length, long state, Segment segment, int offset) {
    remove(id);
    if (id >= locations.length) {
      resize(id + id / 8 + MIN_GROWTH);
    }
    locations[id] =
        (long) segment.slot << SLOT_SHIFT
            | (long) offset << OFFSET_SHIFT
            | (long) length << TYPE_BITS
            | typeCode;
    states[id] = state;
    segment.liveBytes += budget.getStoredBytes(typeCode, length);
    countRecord(id, 1);
    if (RecordType.isProtected(typeCode)) {
      protectedIds.set(id);
    }
  }

  void remove(int id) {
    if (contains(id)) {
      int typeCode = getTypeCode(id);
      Segment segment = getSegment(id);
      segment.liveBytes -= budget.getStoredBytes(typeCode, getLength(id));
      segment.hasDeadSecrets |= RecordType.isSecret(typeCode);
      countRecord(id, -1);
      locations[id] = 0;
    }
  }

  /** Unmarks the IDs of dead protected records. Call it once no dead secret is on disk. */
  void resetProtectedIds() {
    for (int id = protectedIds.nextSetBit(0); id >= 0; id = protectedIds.nextSetBit(id + 1)) {
      protectedIds.set(id, contains(id) && RecordType.isProtected(getTypeCode(id)));
    }
  }

  /** Frees the entries above the highest live ID, which the log's dead records have used. */
  void trimToSize() {
    int idLimit = locations.length;
    while (idLimit > 0 && locations[idLimit - 1] == 0) {
      idLimit--;
    }
    resize(idLimit);
  }

  private void resize(int idLimit) {
    locations = Arrays.copyOf(locations, idLimit);
    states = Arrays.copyOf(states, idLimit);
  }
}
