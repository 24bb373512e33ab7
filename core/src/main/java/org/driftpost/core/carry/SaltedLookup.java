package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * Finds copies and vaccines by the low bits of their addresses' hashes under one salt. The first
 * search hashes the whole store, and a later one only the slots that have changed.
 * journal/offer-matching.md explains why no index can avoid the first pass.
 *
 * <p>The hash table is borrowed from a cache of the thread, and rebuilt if another lookup has taken
 * it. So concurrent links take bounded memory, and no result depends on the cache.
 */
public final class SaltedLookup {
  /**
   * One value in 1,000 falsely matches a store of 67,000 entries. That withholds a copy for one
   * round, and costs less than longer offers would: journal/full-encounters.md.
   */
  public static final int VALUE_BITS = 26;

  /** The least width of a search. One value in 170 then falsely matches 100,000 entries. */
  public static final int MIN_VALUE_BITS = 24;

  private static final int MAX_TABLE_COUNT = 4;

  /** The least recently used comes first. */
  private static final ThreadLocal<List<SaltedTable>> TABLES =
      ThreadLocal.withInitial(ArrayList::new);

  private final List<CopyIndex> indexes;
  private final AddressPrf salt;
  private final int tableSeed;

  /** The size and the removal count of each index when the table was last updated. */
  private final int[] hashedSizes;

  private final int[] removalCounts;
  private @Nullable SaltedTable table;
  private long tableGeneration;

  public interface HashHandler {
    /** Gets the hashes of {@code count} slots from {@code firstSlot}. It must move no slot. */
    void handleHashes(CopyIndex index, int firstSlot, long[] hashes, int count);
  }

  /** The result of a search. */
  public static final class Matches {
    private final List<CopyIndex> indexes;
    private final int[][] slots;

    private Matches(List<CopyIndex> indexes, int valueCount) {
      this.indexes = indexes;
      slots = new int[indexes.size()][valueCount];
      for (int[] indexSlots : slots) {
        Arrays.fill(indexSlots, CopyIndex.ABSENT);
      }
    }

    /** Returns for each value the highest matching slot of {@code index}, or absent. */
    public int[] getSlots(CopyIndex index) {
      return slots[indexes.indexOf(index)];
    }

    /**
     * Returns the positions of the values that match {@code index}, and prefetches their copies.
     */
    public int[] listPositions(CopyIndex index) {
      int[] indexSlots = getSlots(index);
      int[] positions = new int[indexSlots.length];
      int count = 0;
      // A branch would be mispredicted for every fourth value.
      for (int position = 0; position < indexSlots.length; position++) {
        positions[count] = position;
        count += ~indexSlots[position] >>> (Integer.SIZE - 1);
      }
      for (int i = 0; i < count; i++) {
        index.prefetchAttributes(indexSlots[positions[i]]);
      }
      return Arrays.copyOf(positions, count);
    }
  }

  public SaltedLookup(CopyStore store, AddressPrf salt, RandomSource random) {
    this(store.indexes, salt, (int) random.nextLong());
  }

  SaltedLookup(List<CopyIndex> indexes, AddressPrf salt, int tableSeed) {
    this.tableSeed = tableSeed;
    this.indexes = indexes;
    this.salt = salt;
    hashedSizes = new int[indexes.size()];
    removalCounts = new int[indexes.size()];
  }

  public static int toValue(long hash) {
    return (int) hash & ((1 << VALUE_BITS) - 1);
  }

  /** Passes every hash to {@code handler}. The next search then needs no pass of its own. */
  public void scanStore(HashHandler handler) {
    rebuildTable(borrowTable(), handler);
  }

  /** Finds {@code values}, which are the low {@code valueBits} bits of hashes. */
  public Matches findMatches(int[] values, int valueBits) {
    Matches matches = new Matches(indexes, values.length);
    if (values.length > 0) {
      updateTable().findSlots(indexes, salt, values, valueBits, matches.slots);
    }
    return matches;
  }

  private SaltedTable updateTable() {
    SaltedTable current = borrowTable();
    if (current != table || current.getGeneration() != tableGeneration || !tryAddChanges(current)) {
      rebuildTable(current, (index, firstSlot, hashes, count) -> {});
    }
    recordSizes();
    return current;
  }

  private void rebuildTable(SaltedTable borrowed, HashHandler handler) {
    borrowed.rebuild(indexes, salt, tableSeed, handler);
    table = borrowed;
    tableGeneration = borrowed.getGeneration();
    recordSizes();
  }

  private void recordSizes() {
    for (int i = 0; i < indexes.size(); i++) {
      hashedSizes[i] = indexes.get(i).getSize();
      removalCounts[i] = indexes.get(i).getRemovalCount();
    }
  }

  /** The cache grows only once two lookups have competed for a table. */
  private SaltedTable borrowTable() {
    List<SaltedTable> tables = TABLES.get();
    SaltedTable own = table;
    boolean cached = own != null && tables.contains(own);
    SaltedTable borrowed;
    if (own != null && cached && own.getGeneration() == tableGeneration) {
      tables.remove(own);
      borrowed = own;
    } else if (tables.isEmpty() || (cached && tables.size() < MAX_TABLE_COUNT)) {
      borrowed = new SaltedTable();
    } else {
      borrowed = tables.remove(0);
    }
    tables.add(borrowed);
    return borrowed;
  }

  /** Returns false if there are too many changes, and the table must be rebuilt. */
  private boolean tryAddChanges(SaltedTable current) {
    for (int i = 0; i < indexes.size(); i++) {
      CopyIndex index = indexes.get(i);
      IntArrayList slots = index.listChangedSlots(hashedSizes[i], removalCounts[i]);
      if (slots == null || !current.tryAdd(i, index, slots, salt)) {
        return false;
      }
    }
    return true;
  }
}
