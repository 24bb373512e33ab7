package org.driftpost.replay.disk;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntStack;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import org.driftpost.core.carry.CacheItem;

/**
 * One reference-counted copy of each envelope and vaccine for all simulated disks, on which an item
 * occurs hundreds of times. A reference is a page number above a slot, and is never negative. The
 * pages are in the Java heap, which has huge pages. Thread-safe.
 *
 * <p>Only the first and the last reference to an item take a lock.
 */
public final class SharedItems {
  public static final int SLOT_BITS = 10;

  /** More items would need over 24 GB. */
  static final int REFERENCE_BITS = 30;

  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  /** So few that a lookup finds the stripe's objects in the processor's cache. */
  private static final int STRIPE_BITS = 4;

  static final int ABSENT = -1;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /**
   * A page has items of one length, each after its reference count, so that both take one cache
   * miss. {@code itemLengths} is dense, because a read looks up the length of each item that it
   * skips.
   */
  private record PageTable(byte[][] pages, char[] itemLengths) {}

  /**
   * A hash table with linear probing, whose entry is 0, or a hash above a reference. Its monitor
   * guards the writes.
   */
  private static final class Stripe {
    volatile AtomicLongArray entries = new AtomicLongArray(16);
    int size;
  }

  private final Stripe[] stripes = new Stripe[1 << STRIPE_BITS];
  private final IntStack[] freeReferencesByLength = new IntStack[CacheItem.MAX_STORED_BYTES + 1];
  private volatile PageTable table = new PageTable(new byte[16][], new char[16]);
  private int pageCount;
  private long pageBytes;

  SharedItems() {
    Arrays.setAll(stripes, index -> new Stripe());
    Arrays.setAll(freeReferencesByLength, length -> new IntStack());
  }

  synchronized long getAllocatedBytes() {
    return pageBytes;
  }

  /** Returns a counted reference to a copy of the bytes, of which there are at least 9. */
  int acquire(byte[] source, int offset, int length) {
    int hash = computeHash(source, offset, length);
    Stripe stripe = getStripe(hash);
    int reference = tryAcquire(stripe, hash, source, offset, length);
    if (reference != ABSENT) {
      return reference;
    }
    // After a race the item exists twice, which only costs its space.
    reference = allocateSlot(length);
    System.arraycopy(source, offset, getPage(reference), getItemOffset(reference), length);
    INTS.setVolatile(getPage(reference), getCountOffset(reference), 1);
    synchronized (stripe) {
      addEntry(stripe, toEntry(hash, reference));
    }
    return reference;
  }

  /**
   * Loads what acquiring the {@code count} items between {@code offsets} will read, and returns a
   * meaningless sum. Here their cache misses overlap, whereas each atomic update waits for its own.
   */
  int prefetchItems(byte[] source, int[] offsets, int count) {
    int[] references = new int[count];
    for (int i = 0; i < count; i++) {
      references[i] = computeHash(source, offsets[i], offsets[i + 1] - offsets[i]);
    }
    for (int i = 0; i < count; i++) {
      AtomicLongArray entries = getStripe(references[i]).entries;
      references[i] = (int) entries.getAcquire(references[i] & (entries.length() - 1));
    }
    return table.pages[0] == null ? 0 : prefetchContent(references, count);
  }

  /** Loads the first {@code count} items, of which any may be absent; the result is meaningless. */
  int prefetchContent(int[] references, int count) {
    PageTable current = table;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int reference = references[i];
      if (reference != ABSENT) {
        byte[] page = current.pages[reference >>> SLOT_BITS];
        int slotBytes = getSlotBytes(current.itemLengths[reference >>> SLOT_BITS]);
        int first = (reference & SLOT_MASK) * slotBytes;
        // Four loads reach each line of most items, and a loop's end would be mispredicted.
        int step = (slotBytes - 1) / 3;
        sum +=
            page[first] + page[first + step] + page[first + 2 * step] + page[first + slotBytes - 1];
      }
    }
    return sum;
  }

  /** As {@link #prefetchContent}, for the reference counts alone. */
  int prefetchCounts(int[] references, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += references[i] == ABSENT ? 0 : getPage(references[i])[getCountOffset(references[i])];
    }
    return sum;
  }

  /** Takes no lock, so it may miss an item, and may see a slot that has been reused. */
  private int tryAcquire(Stripe stripe, int hash, byte[] source, int offset, int length) {
    AtomicLongArray entries = stripe.entries;
    int mask = entries.length() - 1;
    long entry;
    for (int index = hash & mask; (entry = entries.get(index)) != 0; index = (index + 1) & mask) {
      int reference = (int) entry;
      if (getHash(entry) == hash && getLength(reference) == length && tryRetain(reference)) {
        int start = getItemOffset(reference);
        byte[] bytes = getPage(reference);
        if (Arrays.equals(bytes, start, start + length, source, offset, offset + length)) {
          return reference;
        }
        release(reference);
      }
    }
    return ABSENT;
  }

  /** Counts one more reference to an item, unless its last one has been released. */
  public boolean tryRetain(int reference) {
    byte[] page = getPage(reference);
    int offset = getCountOffset(reference);
    int count;
    do {
      count = (int) INTS.getVolatile(page, offset);
    } while (count != 0 && !INTS.compareAndSet(page, offset, count, count + 1));
    return count != 0;
  }

  public void release(int reference) {
    byte[] page = getPage(reference);
    if ((int) INTS.getAndAdd(page, getCountOffset(reference), -1) == 1) {
      int length = getLength(reference);
      int hash = computeHash(page, getItemOffset(reference), length);
      Stripe stripe = getStripe(hash);
      synchronized (stripe) {
        removeEntry(stripe, toEntry(hash, reference));
      }
      freeSlot(reference, length);
    }
  }

  public int getLength(int reference) {
    return table.itemLengths[reference >>> SLOT_BITS];
  }

  /** Copies a part of an item. It needs no lock, since referenced bytes never change. */
  public void read(int reference, int position, byte[] target, int offset, int length) {
    System.arraycopy(
        getPage(reference), getItemOffset(reference) + position, target, offset, length);
  }

  private static void addEntry(Stripe stripe, long entry) {
    AtomicLongArray entries = stripe.entries;
    if (++stripe.size > entries.length() / 2) {
      AtomicLongArray grown = new AtomicLongArray(2 * entries.length());
      for (int index = 0; index < entries.length(); index++) {
        long old = entries.get(index);
        grown.setPlain(findIndex(grown, old, 0), old);
      }
      stripe.entries = entries = grown;
    }
    entries.set(findIndex(entries, entry, 0), entry);
  }

  private static void removeEntry(Stripe stripe, long entry) {
    AtomicLongArray entries = stripe.entries;
    int mask = entries.length() - 1;
    int gap = findIndex(entries, entry, entry);
    long next;
    for (int index = (gap + 1) & mask;
        (next = entries.get(index)) != 0;
        index = (index + 1) & mask) {
      if (((index - getHash(next)) & mask) >= ((index - gap) & mask)) {
        entries.set(gap, next);
        gap = index;
      }
    }
    entries.set(gap, 0);
    stripe.size--;
  }

  /** Returns the first index that holds {@code value}, from where {@code entry} belongs. */
  private static int findIndex(AtomicLongArray entries, long entry, long value) {
    int mask = entries.length() - 1;
    int index = getHash(entry) & mask;
    while (entries.get(index) != value) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private synchronized int allocateSlot(int length) {
    IntStack freeReferences = freeReferencesByLength[length];
    if (freeReferences.isEmpty()) {
      if (pageCount == 1 << (REFERENCE_BITS - SLOT_BITS)) {
        throw new IllegalStateException(
            "the simulated disks exceed 2^" + REFERENCE_BITS + " distinct items; add workers");
      }
      PageTable grown = table;
      if (pageCount == grown.pages.length) {
        grown =
            new PageTable(
                Arrays.copyOf(grown.pages, 2 * pageCount),
                Arrays.copyOf(grown.itemLengths, 2 * pageCount));
      }
      grown.pages[pageCount] = new byte[getSlotBytes(length) << SLOT_BITS];
      grown.itemLengths[pageCount] = (char) length;
      table = grown;
      pageBytes += (long) getSlotBytes(length) << SLOT_BITS;
      int firstReference = pageCount++ << SLOT_BITS;
      for (int slot = SLOT_MASK; slot >= 0; slot--) {
        freeReferences.push(firstReference + slot);
      }
    }
    return freeReferences.pop();
  }

  private synchronized void freeSlot(int reference, int length) {
    freeReferencesByLength[length].push(reference);
  }

  /** An atomic access needs an aligned count. */
  private static int getSlotBytes(int length) {
    return (Integer.BYTES + length + Integer.BYTES - 1) & -Integer.BYTES;
  }

  private int getCountOffset(int reference) {
    return (reference & SLOT_MASK) * getSlotBytes(getLength(reference));
  }

  private int getItemOffset(int reference) {
    return getCountOffset(reference) + Integer.BYTES;
  }

  private byte[] getPage(int reference) {
    return table.pages[reference >>> SLOT_BITS];
  }

  private Stripe getStripe(int hash) {
    return stripes[hash >>> (Integer.SIZE - STRIPE_BITS)];
  }

  /** The 8 bytes after an item's first are uniformly distributed. The result is never 0. */
  private static int computeHash(byte[] bytes, int offset, int length) {
    long first = (long) LONGS.get(bytes, offset + 1);
    long last = (long) LONGS.get(bytes, offset + length - Long.BYTES);
    int hash = (int) BitMixer.mix64(31 * first + last);
    return hash == 0 ? 1 : hash;
  }

  private static long toEntry(int hash, int reference) {
    return (long) hash << Integer.SIZE | reference;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
