package org.driftpost.replay.disk;

import static org.driftpost.replay.disk.ChunkPool.CHUNK_BYTES;

import com.carrotsearch.hppc.IntStack;
import com.carrotsearch.hppc.LongIntHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.envelope.Envelope;

/**
 * One reference-counted copy of each envelope for all simulated disks, on which an envelope occurs
 * about 20 times. A reference is a chunk number above a slot index; a slot holds the count, then
 * the bytes. Thread-safe.
 */
final class SharedEnvelopes {
  static final int NOT_SHARED = -1;

  private static final int STRIPE_COUNT = 256;

  /** Leaves 26 bits for the chunk. The last slot is unused, so that no reference is -1. */
  private static final int SLOT_BITS = 6;

  private static final int SIZE_CLASS_BITS = 4;
  private static final int COUNT_BYTES = Integer.BYTES;

  /** The envelope's address, which follows its first byte, is uniformly distributed. */
  private static final int KEY_OFFSET = 1;

  /** The envelopes whose keys have the same low bits. Its monitor guards it and their counts. */
  private static final class Stripe {
    final LongIntHashMap referencesByKey = new LongIntHashMap();
    final IntStack[] freeReferencesBySizeClass = new IntStack[Envelope.SIZE_CLASS_COUNT];
    final byte[] candidate = new byte[Envelope.MAX_BYTES];

    Stripe() {
      Arrays.setAll(freeReferencesBySizeClass, sizeClass -> new IntStack());
    }
  }

  private final MemoryChunks memory;
  private final Stripe[] stripes = new Stripe[STRIPE_COUNT];

  SharedEnvelopes(MemoryChunks memory) {
    this.memory = memory;
    clear();
  }

  /** Forgets every envelope, while no other call is running. The caller frees the chunks. */
  void clear() {
    Arrays.setAll(stripes, index -> new Stripe());
  }

  /** Returns a reference to the bytes, or {@link #NOT_SHARED} if other bytes have their key. */
  int acquire(int sizeClass, byte[] source, int offset) {
    int length = Envelope.getSizeClassBytes(sizeClass);
    // The size class is part of the key, so that a slot is never read with another length.
    long key = getKey(ByteBuffer.wrap(source).getLong(offset + KEY_OFFSET), sizeClass);
    Stripe stripe = getStripe(key);
    synchronized (stripe) {
      int reference = stripe.referencesByKey.getOrDefault(key, NOT_SHARED);
      if (reference == NOT_SHARED) {
        reference = allocateSlot(stripe, sizeClass);
        int slotOffset = getSlotOffset(reference, sizeClass);
        getSlab(reference)
            .putInt(slotOffset, 1)
            .put(slotOffset + COUNT_BYTES, source, offset, length);
        stripe.referencesByKey.put(key, reference);
        return reference;
      }
      read(reference, sizeClass, 0, stripe.candidate, 0, length);
      if (!Arrays.equals(stripe.candidate, 0, length, source, offset, offset + length)) {
        return NOT_SHARED;
      }
      addToCount(reference, sizeClass, 1);
      return reference;
    }
  }

  void release(int reference, int sizeClass) {
    int keyOffset = getSlotOffset(reference, sizeClass) + COUNT_BYTES + KEY_OFFSET;
    long key = getKey(getSlab(reference).getLong(keyOffset), sizeClass);
    Stripe stripe = getStripe(key);
    synchronized (stripe) {
      if (addToCount(reference, sizeClass, -1) == 0) {
        stripe.referencesByKey.remove(key);
        stripe.freeReferencesBySizeClass[sizeClass].push(reference);
      }
    }
  }

  /** Copies a part of an envelope. It needs no lock, since referenced bytes never change. */
  void read(int reference, int sizeClass, int position, byte[] target, int offset, int length) {
    int start = getSlotOffset(reference, sizeClass) + COUNT_BYTES + position;
    getSlab(reference).get(start, target, offset, length);
  }

  private int allocateSlot(Stripe stripe, int sizeClass) {
    IntStack freeReferences = stripe.freeReferencesBySizeClass[sizeClass];
    if (freeReferences.isEmpty()) {
      int firstReference = memory.allocateChunk() << SLOT_BITS;
      int slotCount = Math.min(CHUNK_BYTES / getSlotBytes(sizeClass), (1 << SLOT_BITS) - 1);
      for (int slot = 0; slot < slotCount; slot++) {
        freeReferences.push(firstReference + slot);
      }
    }
    return freeReferences.pop();
  }

  private int addToCount(int reference, int sizeClass, int change) {
    ByteBuffer slab = getSlab(reference);
    int slotOffset = getSlotOffset(reference, sizeClass);
    int count = slab.getInt(slotOffset) + change;
    slab.putInt(slotOffset, count);
    return count;
  }

  private Stripe getStripe(long key) {
    return stripes[(int) (key >>> SIZE_CLASS_BITS) & (STRIPE_COUNT - 1)];
  }

  private ByteBuffer getSlab(int reference) {
    return memory.getSlab(reference >>> SLOT_BITS);
  }

  private static long getKey(long address, int sizeClass) {
    return address << SIZE_CLASS_BITS | sizeClass;
  }

  private static int getSlotOffset(int reference, int sizeClass) {
    int slot = reference & ((1 << SLOT_BITS) - 1);
    return MemoryChunks.getSlabOffset(reference >>> SLOT_BITS) + slot * getSlotBytes(sizeClass);
  }

  private static int getSlotBytes(int sizeClass) {
    return COUNT_BYTES + Envelope.getSizeClassBytes(sizeClass);
  }
}
