package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.filter.RicePage;
import org.driftpost.core.model.MalformedDataException;

/** A part of an announcement: the top {@code valueBits} bits of salted hashes. */
public record Page(boolean last, int valueBits, int[] values) {
  /** The values of every page but the last. */
  public static final int ENTRY_COUNT = RicePage.MAX_VALUES;

  public static final int MAX_PAGE_COUNT = 128;
  private static final int LAST_FLAG = 0x80;

  /** Returns the value by which a page, an offer or a request names {@code hash}. */
  public static int getValue(long hash, int valueBits) {
    return (int) (hash >>> (Long.SIZE - valueBits));
  }

  /** Returns the width at which one test in 2^{@code marginBits} matches by chance. */
  public static int getValueBits(int entryCount, int marginBits) {
    int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(entryCount);
    return Math.max(
        RicePage.MIN_VALUE_BITS, Math.min(RicePage.MAX_VALUE_BITS, countBits + marginBits));
  }

  public byte[] encode() {
    byte[] content = RicePage.encode(values, valueBits);
    return ByteBuffer.allocate(2 + content.length)
        .put(RecordKind.PAGE)
        .put((byte) (valueBits | (last ? LAST_FLAG : 0)))
        .put(content)
        .array();
  }

  /** Decodes what follows the kind byte. */
  public static Page decode(ByteBuffer body) {
    int header = body.get() & 0xff;
    int valueBits = header & ~LAST_FLAG;
    int[] values = RicePage.decode(body, valueBits);
    boolean last = (header & LAST_FLAG) != 0;
    if (values.length < ENTRY_COUNT && !last) {
      throw new MalformedDataException("a page of " + values.length + " values is not the last");
    }
    return new Page(last, valueBits, values);
  }
}
