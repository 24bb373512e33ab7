package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Siv;
import org.jspecify.annotations.Nullable;

/**
 * The latest pages of one device's {@link Decision}s, as that device has encrypted them. A page is
 * the position of its last decision (8), and a ciphertext of a fixed length.
 */
final class DecisionPages {
  /** Fills a notice. */
  static final int DECISIONS_PER_PAGE = 12;

  static final int PLAINTEXT_BYTES = DECISIONS_PER_PAGE * Decision.ENCODED_BYTES;
  static final int PAGE_BYTES = Long.BYTES + PLAINTEXT_BYTES + Siv.OVERHEAD_BYTES;

  /** Bounds what a contact can store on this node. */
  private static final int MAX_PAGE_COUNT = 8;

  private final NavigableMap<Long, byte[]> byFirstPosition = new TreeMap<>();

  int recordId = -1;

  static long getLastPosition(byte[] page) {
    return Pack.bigEndianToLong(page, 0);
  }

  /** Returns the position of the first decision in the page that has {@code position}. */
  static long getFirstPosition(long position) {
    return position - Math.floorMod(Position.getNumber(position) - 1, DECISIONS_PER_PAGE);
  }

  /** Returns the pages, the oldest first. */
  Collection<byte[]> list() {
    return new ArrayList<>(byFirstPosition.values());
  }

  /** Returns the known version of the page that has {@code position}, or null. */
  byte @Nullable [] find(long position) {
    return byFirstPosition.get(getFirstPosition(position));
  }

  /** Returns false if a later version of the page is known, or enough later pages. */
  boolean add(byte[] page) {
    long position = getLastPosition(page);
    byte[] known = find(position);
    if (known != null && getLastPosition(known) >= position) {
      return false;
    }
    byFirstPosition.put(getFirstPosition(position), page);
    if (byFirstPosition.size() > MAX_PAGE_COUNT) {
      byFirstPosition.pollFirstEntry();
    }
    return find(position) != null;
  }

  void encode(ByteBuffer output) {
    Fields.putVarint(output, byFirstPosition.size());
    byFirstPosition.values().forEach(output::put);
  }

  void decode(ByteBuffer input) {
    for (int count = Fields.getVarint(input); count > 0; count--) {
      add(Fields.getBytes(input, PAGE_BYTES));
    }
  }
}
