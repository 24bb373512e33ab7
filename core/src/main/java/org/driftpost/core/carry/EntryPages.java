package org.driftpost.core.carry;

import java.util.Arrays;

/**
 * The entries of a {@link CopyIndex}, 20 bytes each: an address, a word of attributes and 32 bits
 * for the payload. They are in pages of one size, so growing copies nothing, and less than a page
 * is spare. A page has a column for each of the three, since most scans read only one.
 * journal/index-layout.md has the alternatives.
 */
final class EntryPages {
  private static final int PAGE_BITS = 10;
  static final int PAGE_SLOT_COUNT = 1 << PAGE_BITS;
  private static final int OFFSET_MASK = PAGE_SLOT_COUNT - 1;

  // The columns of a page, after that of the addresses.
  static final int ATTRIBUTES_START = PAGE_SLOT_COUNT;
  private static final int PAYLOADS_START = 2 * PAGE_SLOT_COUNT;
  private static final int PAGE_LENGTH = PAYLOADS_START + PAGE_SLOT_COUNT / 2;

  /** At most 5 MB for each thread. */
  private static final FreeList<long[]> FREE_PAGES =
      new FreeList<>(256, () -> new long[PAGE_LENGTH]);

  private long[][] pages = {};

  int getCapacity() {
    return pages.length << PAGE_BITS;
  }

  /** Keeps the fewest pages that hold {@code slotCount} slots. */
  void resize(int slotCount) {
    int oldCount = pages.length;
    int count = (slotCount + OFFSET_MASK) >>> PAGE_BITS;
    for (int page = count; page < oldCount; page++) {
      FREE_PAGES.release(pages[page]);
    }
    pages = Arrays.copyOf(pages, count);
    for (int page = oldCount; page < count; page++) {
      pages[page] = FREE_PAGES.acquire();
    }
  }

  /** Returns the page that has the address of {@code slot} at {@link #getOffset}. */
  long[] getPage(int slot) {
    return pages[slot >>> PAGE_BITS];
  }

  static int getOffset(int slot) {
    return slot & OFFSET_MASK;
  }

  long getAddress(int slot) {
    return getPage(slot)[getOffset(slot)];
  }

  long getAttributes(int slot) {
    return getPage(slot)[ATTRIBUTES_START + getOffset(slot)];
  }

  void setAttributes(int slot, long attributes) {
    getPage(slot)[ATTRIBUTES_START + getOffset(slot)] = attributes;
  }

  int getPayload(int slot) {
    return (int) (getPage(slot)[PAYLOADS_START + getOffset(slot) / 2] >>> getPayloadShift(slot));
  }

  void setPayload(int slot, int payload) {
    long[] page = getPage(slot);
    int index = PAYLOADS_START + getOffset(slot) / 2;
    int shift = getPayloadShift(slot);
    page[index] = (page[index] & ~(0xffffffffL << shift)) | (payload & 0xffffffffL) << shift;
  }

  void setEntry(int slot, long address, long attributes, int payload) {
    getPage(slot)[getOffset(slot)] = address;
    setAttributes(slot, attributes);
    setPayload(slot, payload);
  }

  private static int getPayloadShift(int slot) {
    return (slot & 1) * Integer.SIZE;
  }
}
