package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntIntHashMap;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/**
 * The durable records of counted copies, by record ID. A record's state is, from the high bits: the
 * arrival in minutes since the Unix epoch (28), unused (16), flags (6), the count (14).
 */
public final class CountedRecords {
  private static final int COUNT_LIMIT = (1 << 14) - 1;
  private static final long AUTHORED = 1 << 14;

  /** An authored envelope that no other device has taken yet. */
  private static final long UNSENT = 1 << 15;

  private static final int ARRIVAL_SHIFT = 36;

  private final RecordStore records;

  /** The copies that open handoffs have reserved or added provisionally. */
  private final IntIntHashMap lockedCounts = new IntIntHashMap();

  CountedRecords(RecordStore records) {
    this.records = records;
  }

  /** Returns the count in the stored {@code state} of an envelope record. */
  public static int decodeCount(long state) {
    return (int) state & COUNT_LIMIT;
  }

  /** Returns whether {@code state} is that of an own envelope that no other device has taken. */
  public static boolean decodeUnsent(long state) {
    return (state & UNSENT) != 0;
  }

  /** Returns what a counted envelope of {@code length} bytes takes of the durable store. */
  public static int getChargedBytes(int length) {
    return RecordStore.getRecordBytes(length);
  }

  int insert(byte[] buffer, int offset, int count, boolean authored, long nowSeconds) {
    long state = (nowSeconds / 60) << ARRIVAL_SHIFT | (authored ? AUTHORED | UNSENT : 0) | count;
    return records.insert(
        RecordType.ENVELOPE, buffer, offset, Envelope.getLength(buffer[offset]), state);
  }

  int getCount(int id) {
    return decodeCount(records.getState(id));
  }

  void changeCount(int id, int change) {
    long state = records.getState(id);
    int count = Math.min(COUNT_LIMIT, decodeCount(state) + change);
    assert count >= 0 : "count " + count + " is negative";
    records.setState(id, (state & ~COUNT_LIMIT) | count);
  }

  long getArrivalMinutes(int id) {
    return records.getState(id) >>> ARRIVAL_SHIFT;
  }

  /** Returns the {@link CopyIndex} flags that the record stores. */
  int getFlags(int id) {
    long state = records.getState(id);
    int authoredFlags = CopyIndex.AUTHORED | (decodeUnsent(state) ? CopyIndex.UNSENT : 0);
    return CopyIndex.COUNTED | ((state & AUTHORED) == 0 ? 0 : authoredFlags);
  }

  void markSent(int id) {
    records.setState(id, records.getState(id) & ~UNSENT);
  }

  int getLockedCount(int id) {
    return lockedCounts.get(id);
  }

  /** Locks copies, or unlocks them if {@code change} is negative. */
  void changeLockedCount(int id, int change) {
    if (lockedCounts.addTo(id, change) == 0) {
      lockedCounts.remove(id);
    }
  }
}
