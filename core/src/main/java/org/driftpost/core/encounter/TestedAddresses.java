package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.function.IntConsumer;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;

/**
 * The salted values of the addresses that a recipient expects, in a chained hash table. So each
 * page of an announcement costs its own length, however many addresses there are.
 */
final class TestedAddresses {
  private static final int MIN_BUCKET_COUNT = 1024;
  private static final int BATCH_COUNT = 256;

  /** Without it, the first address that follows a match would copy both lists. */
  private static final int SPARE_CAPACITY = 256;

  private final AddressPrf salt;
  private final int valueBits;
  private final IntArrayList values;

  /** An element of both is an address's position plus 1, or 0 at the end of a chain. */
  private final int[] heads;

  private final IntArrayList links;

  TestedAddresses(AddressPrf salt, int valueBits, int expectedCount) {
    this.salt = salt;
    this.valueBits = valueBits;
    heads = new int[Integer.highestOneBit(Math.max(MIN_BUCKET_COUNT, expectedCount))];
    values = new IntArrayList(expectedCount + SPARE_CAPACITY);
    links = new IntArrayList(expectedCount + SPARE_CAPACITY);
  }

  int getSize() {
    return values.size();
  }

  int getValue(int position) {
    return values.get(position);
  }

  /** Adds the elements of {@code addresses} from the current size on. */
  void addNew(LongArrayList addresses) {
    long[] hashes = new long[Math.min(BATCH_COUNT, addresses.size() - getSize())];
    while (getSize() < addresses.size()) {
      int count = Math.min(BATCH_COUNT, addresses.size() - getSize());
      salt.apply(addresses.buffer, getSize(), count, hashes, 0);
      insert(hashes, count);
    }
  }

  /** Without a list's bookkeeping in the loop, the cache misses in {@link #heads} overlap. */
  private void insert(long[] hashes, int count) {
    int start = getSize();
    values.ensureCapacity(start + count);
    links.ensureCapacity(start + count);
    int[] valueArray = values.buffer;
    int[] linkArray = links.buffer;
    for (int i = 0; i < count; i++) {
      int value = Page.getValue(hashes[i], valueBits);
      valueArray[start + i] = value;
      linkArray[start + i] = heads[value & (heads.length - 1)];
      heads[value & (heads.length - 1)] = start + i + 1;
    }
    values.elementsCount += count;
    links.elementsCount += count;
  }

  /** Passes the position of each address that has one of {@code pageValues} to {@code handler}. */
  void forEachMatch(int[] pageValues, IntConsumer handler) {
    for (int value : pageValues) {
      for (int next = heads[value & (heads.length - 1)]; next != 0; next = links.buffer[next - 1]) {
        if (values.buffer[next - 1] == value) {
          handler.accept(next - 1);
        }
      }
    }
  }
}
