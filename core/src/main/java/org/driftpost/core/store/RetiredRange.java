package org.driftpost.core.store;

/** The segments that a retire entry declares redundant, both bounds included. */
record RetiredRange(long firstSequence, long lastSequence) {
  /** A log position leaves a sequence 40 bits, so the rest of the field can hold a count. */
  private static final int SEQUENCE_BITS = 40;

  private static final long MAX_PRECEDING_COUNT = -1L >>> SEQUENCE_BITS;

  static RetiredRange decode(long field, boolean includesOlder) {
    long last = field & ((1L << SEQUENCE_BITS) - 1);
    return new RetiredRange(includesOlder ? 0 : last - (field >>> SEQUENCE_BITS), last);
  }

  long encode() {
    long precedingCount = includesOlder() ? 0 : lastSequence - firstSequence;
    return Math.min(precedingCount, MAX_PRECEDING_COUNT) << SEQUENCE_BITS | lastSequence;
  }

  boolean includesOlder() {
    return firstSequence == 0;
  }

  boolean contains(Segment segment) {
    return firstSequence <= segment.sequence && segment.sequence <= lastSequence;
  }
}
