package org.driftpost.core.encounter.relay;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import org.driftpost.core.policy.RelayVisit.Listing;

/** What the indexes that a phone has read on one link say about each envelope. */
final class IndexTable {
  /** The position of a block that is dropped. */
  static final int DROPPED = -1;

  /** The position of a block that this phone uploaded, or that an earlier round listed. */
  static final int UPLOADED = -2;

  /** Bounds the memory that a relay can claim. Beyond it, entries match by chance too often. */
  private static final int MAX_ENTRY_COUNT = 1 << 17;

  private static final int UNLISTED = -3;

  private final IntIntHashMap positions = new IntIntHashMap();

  /** Apart from this round's entries, so that a listing of a dropped block overrides them. */
  private final IntIntHashMap earlierPositions = new IntIntHashMap();

  /** Forgets the positions, which hold for one round. */
  void startRound() {
    if (earlierPositions.size() + positions.size() > MAX_ENTRY_COUNT) {
      earlierPositions.clear();
    }
    for (IntIntCursor cursor : positions) {
      earlierPositions.put(cursor.key, cursor.value == DROPPED ? DROPPED : UPLOADED);
    }
    positions.release();
  }

  /** Adds an entry of the block at {@code position} of the round's pages. */
  void add(int entry, int position) {
    if (positions.size() == MAX_ENTRY_COUNT) {
      positions.clear();
    }
    if (position == DROPPED) {
      positions.putIfAbsent(entry, position);
    } else {
      positions.put(entry, position);
    }
  }

  /** Returns the position of a block that lists {@code address}; negative if none does. */
  int findPosition(long address) {
    int entry = BlockFormat.toEntry(address);
    int position = findEntry(entry);
    if (position != UNLISTED && position != DROPPED) {
      return position;
    }
    int narrowPosition = findEntry(BlockFormat.narrowEntry(entry));
    return narrowPosition == UNLISTED ? position : narrowPosition;
  }

  private int findEntry(int entry) {
    return positions.getOrDefault(entry, earlierPositions.getOrDefault(entry, UNLISTED));
  }

  Listing getListing(long address) {
    int position = findPosition(address);
    return position == UNLISTED
        ? Listing.ABSENT
        : position == DROPPED ? Listing.DROPPED : Listing.HELD;
  }
}
