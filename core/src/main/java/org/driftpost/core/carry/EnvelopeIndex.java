package org.driftpost.core.carry;

import java.util.Arrays;

/**
 * The carried envelopes in arrival order, as parallel arrays, so that planning an encounter is a
 * sequential scan. A slot is valid until the next addition; a handle is valid while the node is
 * open, and is never reused.
 */
public final class EnvelopeIndex {
  public static final int ABSENT = -1;
  private static final int MIN_CAPACITY = 16;

  /** Secret and odd, so that a peer cannot choose envelopes that collide in the table. */
  private final long tableMultiplier;

  private int[] handles = new int[0];
  private int[] recordIds = new int[0];
  private int[] expiryHours = new int[0];
  private long[] addresses = new long[0];
  private long[] digests = new long[0];
  private long[] states = new long[0];

  /** Open addressing by digest; holds slot + 1. Removed slots stay until the next rebuild. */
  private int[] table = new int[1];

  private int slotCount;
  private int liveCount;
  private int nextHandle;

  EnvelopeIndex(long tableSeed) {
    tableMultiplier = tableSeed | 1;
  }

  /** Returns the number of slots, removed ones included. */
  public int getSlotCount() {
    return slotCount;
  }

  public int getLiveCount() {
    return liveCount;
  }

  public boolean isLive(int slot) {
    return recordIds[slot] != ABSENT;
  }

  public int getHandle(int slot) {
    return handles[slot];
  }

  public long getAddress(int slot) {
    return addresses[slot];
  }

  /** Returns the slot's {@link EnvelopeState}. */
  public long getState(int slot) {
    return states[slot];
  }

  public long getExpirySeconds(int slot) {
    return expiryHours[slot] * 3600L;
  }

  /** Returns the slot of {@code handle}, or {@link #ABSENT} if the envelope was removed. */
  public int findByHandle(int handle) {
    int slot = Arrays.binarySearch(handles, 0, slotCount, handle);
    return slot >= 0 && isLive(slot) ? slot : ABSENT;
  }

  long getDigest(int slot) {
    return digests[slot];
  }

  int findByDigest(long digest) {
    for (int i = getTableIndex(digest); table[i] != 0; i = (i + 1) & (table.length - 1)) {
      int slot = table[i] - 1;
      if (digests[slot] == digest && isLive(slot)) {
        return slot;
      }
    }
    return ABSENT;
  }

  int getRecordId(int slot) {
    return recordIds[slot];
  }

  void setState(int slot, long state) {
    states[slot] = state;
  }

  int add(int recordId, long address, long digest, long expirySeconds, long state) {
    if (slotCount == handles.length) {
      rebuild(liveCount + liveCount / 4);
    }
    int slot = slotCount++;
    liveCount++;
    handles[slot] = nextHandle++;
    recordIds[slot] = recordId;
    expiryHours[slot] = (int) (expirySeconds / 3600);
    addresses[slot] = address;
    digests[slot] = digest;
    states[slot] = state;
    insertIntoTable(slot);
    return slot;
  }

  void remove(int slot) {
    recordIds[slot] = ABSENT;
    liveCount--;
  }

  /** Drops the removed slots, and makes room for {@code expectedCount} envelopes. */
  void rebuild(int expectedCount) {
    int target = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      if (isLive(slot)) {
        handles[target] = handles[slot];
        recordIds[target] = recordIds[slot];
        expiryHours[target] = expiryHours[slot];
        addresses[target] = addresses[slot];
        digests[target] = digests[slot];
        states[target++] = states[slot];
      }
    }
    slotCount = target;
    int capacity = expectedCount + MIN_CAPACITY;
    // Keeping arrays of nearly the right size avoids garbage in a store of steady size.
    if (capacity > handles.length || capacity < handles.length / 2) {
      resize(capacity + capacity / 8);
    } else {
      Arrays.fill(table, 0);
    }
    for (int slot = 0; slot < slotCount; slot++) {
      insertIntoTable(slot);
    }
  }

  private void resize(int capacity) {
    handles = Arrays.copyOf(handles, capacity);
    recordIds = Arrays.copyOf(recordIds, capacity);
    expiryHours = Arrays.copyOf(expiryHours, capacity);
    addresses = Arrays.copyOf(addresses, capacity);
    digests = Arrays.copyOf(digests, capacity);
    states = Arrays.copyOf(states, capacity);
    table = new int[Integer.highestOneBit(capacity + capacity / 4) * 2];
  }

  private void insertIntoTable(int slot) {
    int i = getTableIndex(digests[slot]);
    while (table[i] != 0) {
      i = (i + 1) & (table.length - 1);
    }
    table[i] = slot + 1;
  }

  private int getTableIndex(long digest) {
    return (int) ((digest * tableMultiplier) >>> 40) & (table.length - 1);
  }
}
