package org.driftpost.core.carry;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * Copies by address, in dense columns, so that planning an encounter is a sequential scan. A
 * removal moves the last entry into the freed slot: keep addresses across calls, not slots.
 */
public final class CopyIndex {
  public static final int ABSENT = -1;

  /** The progress hint of a copy that is not known to have been anywhere. */
  public static final int NO_HINT = 0xff;

  /** The copy has a count, and is a record of the durable store. */
  public static final int COUNTED = 1;

  /** This node wrote the envelope, or released the vaccine. */
  public static final int AUTHORED = 2;

  /** An authored vaccine that no link may see yet. */
  public static final int DELAYED = 4;

  /** A relay of this zone is known to have had the envelope; any relay, if it is authored. */
  public static final int AT_RELAY = 8;

  /** An authored envelope whose loss costs little. It shares the bit of a flag of vaccines. */
  public static final int CONTROL = DELAYED;

  /** An authored envelope that no other device has taken. */
  public static final int UNSENT = 16;

  /** The envelope is flooded as well. */
  public static final int URGENT = 32;

  /** A cache copy from a peer without the zone key, which is in no offer, answer or upload yet. */
  public static final int QUARANTINED = 64;

  /** Leaves bits of an int for a rank beside the slot. */
  public static final int SLOT_BITS = 22;

  /** The bits of a location: a record ID, or a position in the {@link CacheLog}. */
  static final int LOCATION_BITS = 28;

  /** A payload is the size class above the location. */
  private static final int LOCATION_MASK = (1 << LOCATION_BITS) - 1;

  private static final int MAX_SHARED_PREFIX_COUNT = 4;

  /** Above what a relay's stream gives a copy, so few copies of a large store are this heavy. */
  private static final int HEAVY_WEIGHT_CODE = Weight.encode(0.6f);

  private static final int MAX_LIGHT_RECENT_COUNT = 512;

  private final EntryPages entries = new EntryPages();
  private final long tableSeed;
  private final boolean holdsVaccines;

  /** Null until the first search, and after {@link #releaseTable}. */
  private @Nullable SlotTable table;

  /** The slots that have changed since the state was saved, in more than weight or back-off. */
  final SlotBits unsavedSlots = new SlotBits();

  /** The slots whose weights have changed by half an octave since they were saved. */
  final SlotBits reweightedSlots = new SlotBits();

  /** See {@link #isAcknowledged}. Only a gateway sets any bit. */
  private final SlotBits acknowledgedSlots = new SlotBits();

  /** The slots that have lately been added, or are authored. */
  private final SlotBits recentSlots = new SlotBits();

  /** The {@link #UNSENT} slots. */
  private final SlotBits unsentSlots = new SlotBits();

  private final Set<Long> urgentAddresses = new LinkedHashSet<>();

  private final RemovalLog removals = new RemovalLog();

  private int size;
  private long urgentBytes;

  /** Never read: it keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  private long cacheBytes;
  private long countedBytes;
  private long authoredBytes;

  CopyIndex(long tableSeed, boolean holdsVaccines) {
    this.tableSeed = tableSeed;
    this.holdsVaccines = holdsVaccines;
  }

  public int getSize() {
    return size;
  }

  boolean holdsVaccines() {
    return holdsVaccines;
  }

  /** Returns the disk space of the cache copies. */
  public long getCacheBytes() {
    return cacheBytes;
  }

  /** Returns what the counted copies that others wrote take of the durable store. */
  public long getCountedBytes() {
    return countedBytes;
  }

  /** Returns the size of the records of the copies that this node wrote. */
  public long getAuthoredBytes() {
    return authoredBytes;
  }

  /** Returns the length of the {@link #URGENT} copies. */
  public long getUrgentBytes() {
    return urgentBytes;
  }

  public long getAddress(int slot) {
    return entries.getAddress(slot);
  }

  /** Returns the word that {@link Attributes} decodes. */
  public long getAttributes(int slot) {
    return entries.getAttributes(slot);
  }

  public int getWeightCode(int slot) {
    return Attributes.getWeightCode(getAttributes(slot));
  }

  public float getWeight(int slot) {
    return Weight.decode(getWeightCode(slot));
  }

  public void setWeight(int slot, float weight) {
    long attributes = getAttributes(slot);
    int packed = Weight.pack(weight);
    reweightedSlots.setIf(
        slot, (packed ^ Attributes.getPackedWeight(attributes)) >>> Weight.HALF_OCTAVE_SHIFT != 0);
    entries.setAttributes(slot, Attributes.withPackedWeight(attributes, packed));
  }

  int getPackedWeight(int slot) {
    return Attributes.getPackedWeight(getAttributes(slot));
  }

  /** Returns the destination zone. */
  public int getZone(int slot) {
    return Attributes.getZone(getAttributes(slot));
  }

  /** Returns the expiry in hours since the Unix epoch. */
  public int getExpiryHour(int slot) {
    return Attributes.getExpiryHour(getAttributes(slot));
  }

  /** Returns how many offers of the copy in a row have found it held, up to 3. */
  public int getBackoff(int slot) {
    return Attributes.getBackoff(getAttributes(slot));
  }

  public void setBackoff(int slot, int backoff) {
    entries.setAttributes(slot, Attributes.withBackoff(getAttributes(slot), backoff));
  }

  /** Returns the lowest quantized route cost that the envelope is known to have had. */
  public int getHint(int slot) {
    return Attributes.getHint(getAttributes(slot));
  }

  public void setHint(int slot, int hint) {
    long attributes = getAttributes(slot);
    if (hint != Attributes.getHint(attributes)) {
      unsavedSlots.set(slot);
      entries.setAttributes(slot, Attributes.withHint(attributes, hint));
    }
  }

  public int getLength(int slot) {
    return holdsVaccines
        ? CacheItem.VACCINE_BYTES
        : Envelope.getSizeClassBytes(entries.getPayload(slot) >>> LOCATION_BITS);
  }

  /** Returns whether the copy has any flag of {@code mask}. */
  public boolean hasFlag(int slot, int mask) {
    return (getFlags(slot) & mask) != 0;
  }

  /** Sets or clears flags other than {@link #COUNTED} and {@link #AUTHORED}. */
  public void setFlag(int slot, int flag, boolean value) {
    if ((getFlags(slot) & flag) == (value ? flag : 0)) {
      return;
    }
    unsavedSlots.set(slot);
    chargeUrgency(slot, -1);
    entries.setAttributes(slot, Attributes.withFlag(getAttributes(slot), flag, value));
    chargeUrgency(slot, 1);
    unsentSlots.put(slot, hasFlag(slot, UNSENT) ? 1 : 0);
  }

  /** Returns whether a gateway at the end of the copy's route has confirmed that it stores it. */
  public boolean isAcknowledged(int slot) {
    return acknowledgedSlots.get(slot) == 1;
  }

  public void setAcknowledged(int slot, boolean value) {
    unsavedSlots.setIf(slot, isAcknowledged(slot) != value);
    acknowledgedSlots.put(slot, value ? 1 : 0);
  }

  /** Returns the bytes that the copy adds to {@link #getCacheBytes} or to the durable store. */
  public int getChargedBytes(int slot) {
    return hasFlag(slot, COUNTED)
        ? CountedRecords.getChargedBytes(getLength(slot))
        : getLength(slot) + CacheItem.ITEM_CHECKSUM_BYTES + CacheState.ENTRY_BYTES;
  }

  /** Returns the slot of {@code address}, or {@link #ABSENT}. */
  public int find(long address) {
    return size == 0 ? ABSENT : getTable().find(entries, address);
  }

  /** As {@link #find(long)}, but without a table lookup if the copy is still at {@code oldSlot}. */
  public int find(long address, int oldSlot) {
    return isAt(address, oldSlot) ? oldSlot : find(address);
  }

  /** Returns whether {@code slot}, which may be beyond the size, holds {@code address}. */
  public boolean isAt(long address, int slot) {
    return slot < size && getAddress(slot) == address;
  }

  /** Returns whether so many addresses share the prefix of this one that they must be forged. */
  public boolean isCrowded(long address) {
    return getTable().countSharedPrefixes(entries, address) >= MAX_SHARED_PREFIX_COUNT;
  }

  /** Frees the hash table. The next search builds it again. */
  void releaseTable() {
    if (table != null) {
      SlotTable.FREE_TABLES.release(table);
      table = null;
    }
  }

  private SlotTable getTable() {
    if (table == null) {
      table = SlotTable.FREE_TABLES.acquire();
      table.rebuild(entries, size, entries.getCapacity() + size / 8, tableSeed);
    }
    return table;
  }

  /**
   * Returns the slots of the copies that are heavier than their zone's entry of the array. Of a
   * larger index it examines only a cyclic window of {@code maxCount} slots, which {@code seed}
   * selects, and at most as many recent ones.
   */
  public IntArrayList findHeavier(int[] weightCodesByZone, int maxCount, long seed) {
    int count = Math.min(size, maxCount);
    int start = count == size ? 0 : (int) ((seed >>> 1) % size);
    SlotBits found = new SlotBits();
    found.resize(size);
    long[] heavier = found.words;
    long[] recentBits = recentSlots.words;
    markHeavier(weightCodesByZone, start, Math.min(size, start + count), heavier);
    markHeavier(weightCodesByZone, 0, start + count - size, heavier);
    int remainingCount = count < size ? count : 0;
    for (int word = heavier.length - 1; word >= 0 && remainingCount > 0; word--) {
      long bits = recentBits[word];
      remainingCount -= Long.bitCount(bits);
      for (; bits != 0; bits &= bits - 1) {
        int slot = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        heavier[word] |= getHeavierBit(weightCodesByZone, entries.getAttributes(slot)) << slot;
      }
    }
    return found.listSlots();
  }

  /** A bit for each slot costs neither a branch nor a store whose address depends on a load. */
  private void markHeavier(int[] weightCodesByZone, int start, int end, long[] heavier) {
    for (int slot = start; slot < end; ) {
      int word = slot / Long.SIZE;
      long[] page = entries.getPage(slot);
      int pageStart = EntryPages.ATTRIBUTES_START + EntryPages.getOffset(slot) - slot;
      long bits = 0;
      for (int wordEnd = Math.min(end, (word + 1) * Long.SIZE); slot < wordEnd; slot++) {
        bits |= getHeavierBit(weightCodesByZone, page[pageStart + slot]) << slot;
      }
      heavier[word] |= bits;
    }
  }

  private static long getHeavierBit(int[] weightCodesByZone, long attributes) {
    return ((long) weightCodesByZone[Attributes.getZone(attributes)]
            - Attributes.getWeightCode(attributes))
        >>> (Long.SIZE - 1);
  }

  /**
   * Starts loading the copy's attributes. A loop of these calls overlaps cache misses that a loop
   * with unpredictable branches would wait for one by one.
   */
  public void prefetchAttributes(int slot) {
    prefetchedSum += (int) entries.getAttributes(slot);
  }

  /** As {@link #prefetchAttributes}, for the length and the location of a slot that may be free. */
  public void prefetchPayload(int slot) {
    prefetchedSum += slot < size ? entries.getPayload(slot) : 0;
  }

  /** As {@link #prefetchAttributes}, for searches of {@code addresses}. */
  void prefetchChains(long[] addresses) {
    prefetchedSum += table == null ? 0 : table.prefetchChains(addresses);
  }

  /** As {@link #prefetchAttributes}, for the entries of those {@code addresses} that it holds. */
  public void prefetchEntries(long[] addresses) {
    for (int i = 0; i < addresses.length && size > 0; i++) {
      int slot = Math.max(0, getTable().findTagged(addresses[i]));
      prefetchedSum += (int) (getAddress(slot) + getAttributes(slot)) + entries.getPayload(slot);
    }
  }

  /** Returns the slots whose expiry hours are outside the inclusive range, ascending. */
  IntArrayList listExpiringOutside(int minHour, int maxHour) {
    IntArrayList slots = new IntArrayList();
    for (int start = 0; start < size; start += EntryPages.PAGE_SLOT_COUNT) {
      long[] page = entries.getPage(start);
      int count = Math.min(EntryPages.PAGE_SLOT_COUNT, size - start);
      for (int i = 0; i < count; i++) {
        int hour = Attributes.getExpiryHour(page[EntryPages.ATTRIBUTES_START + i]);
        if (hour < minHour || hour > maxHour) {
          slots.add(start + i);
        }
      }
    }
    return slots;
  }

  /** Passes the addresses by slot, in arrays that must not change, with the count in each. */
  public void forEachAddressBatch(ObjIntConsumer<long[]> action) {
    for (int start = 0; start < size; start += EntryPages.PAGE_SLOT_COUNT) {
      action.accept(entries.getPage(start), Math.min(EntryPages.PAGE_SLOT_COUNT, size - start));
    }
  }

  /** Passes the slot of each {@link #URGENT} copy to {@code action}, which must move none. */
  public void forEachUrgent(IntConsumer action) {
    // Changing any flag of an urgent copy inserts its address again.
    new ArrayList<>(urgentAddresses).forEach(address -> action.accept(find(address)));
  }

  /** Passes the slot of each {@link #AUTHORED} copy to {@code action}, which must move none. */
  public void forEachAuthored(IntConsumer action) {
    IntArrayList slots = recentSlots.listSlots();
    for (int i = 0; i < slots.size(); i++) {
      if (hasFlag(slots.buffer[i], AUTHORED)) {
        action.accept(slots.buffer[i]);
      }
    }
  }

  /**
   * Returns up to {@code maxCount} slots that a round must examine: the unsent copies, and then,
   * descending, the other authored ones and the recent ones that are heavy or among the newest. A
   * copy stays recent until its back-off is at the maximum, or it is light and {@code seed} selects
   * it, one time in two.
   */
  public IntArrayList pollRecent(int maxCount, long seed) {
    IntArrayList slots = new IntArrayList(Math.min(size, maxCount / 4));
    long[] unsentBits = unsentSlots.words;
    // A slot does not show a copy's age: a removal moves the newest copy into any slot.
    for (int word = (size - 1) >> 6; word >= 0 && slots.size() < maxCount; word--) {
      for (long bits = unsentBits[word]; bits != 0 && slots.size() < maxCount; ) {
        long bit = Long.highestOneBit(bits);
        bits ^= bit;
        slots.add(word * Long.SIZE + Long.numberOfTrailingZeros(bit));
      }
    }
    long[] recentBits = recentSlots.words;
    int lightCount = 0;
    for (int word = (size - 1) >> 6; word >= 0 && slots.size() < maxCount; word--) {
      long survivors = BitMixer.mix64(seed + word);
      long bits = recentBits[word] & ~unsentBits[word];
      while (bits != 0 && slots.size() < maxCount) {
        long bit = Long.highestOneBit(bits);
        bits ^= bit;
        int slot = word * Long.SIZE + Long.numberOfTrailingZeros(bit);
        long attributes = getAttributes(slot);
        if ((Attributes.getFlags(attributes) & AUTHORED) == 0) {
          boolean light = Attributes.getWeightCode(attributes) < HEAVY_WEIGHT_CODE;
          if (Attributes.getBackoff(attributes) == Attributes.MAX_BACKOFF
              || (light && ++lightCount > MAX_LIGHT_RECENT_COUNT)) {
            recentBits[word] ^= bit;
            continue;
          }
          recentBits[word] ^= light ? bit & ~survivors : 0;
        }
        slots.add(slot);
      }
    }
    return slots;
  }

  public boolean contains(long address) {
    return find(address) != ABSENT;
  }

  /** Writes the hashes of {@code count} addresses from {@code firstSlot}, all of one page. */
  void hashAddresses(AddressPrf salt, int firstSlot, int count, long[] hashes) {
    salt.apply(entries.getPage(firstSlot), EntryPages.getOffset(firstSlot), count, hashes, 0);
  }

  /** Returns the number of removals, modulo 2^32. */
  int getRemovalCount() {
    return removals.getCount();
  }

  /**
   * Returns the slots whose addresses may have changed since the index had {@code oldSize} and
   * {@code oldRemovalCount}, or null if that was too many removals ago.
   */
  @Nullable IntArrayList listChangedSlots(int oldSize, int oldRemovalCount) {
    return removals.listChangedSlots(oldSize, oldRemovalCount, size);
  }

  int getFlags(int slot) {
    return Attributes.getFlags(getAttributes(slot));
  }

  int getLocation(int slot) {
    return entries.getPayload(slot) & LOCATION_MASK;
  }

  void setLocation(int slot, int location) {
    unsavedSlots.set(slot);
    entries.setPayload(slot, (entries.getPayload(slot) & ~LOCATION_MASK) | location);
  }

  /** Adds a copy of an absent address, with the least weight and no hint, and returns its slot. */
  int add(long address, int location, int sizeClass, int zone, int expiryHour, int flags) {
    long attributes = Attributes.create(zone, expiryHour, flags);
    return addEntry(address, attributes, sizeClass << LOCATION_BITS | location);
  }

  private int addEntry(long address, long attributes, int payload) {
    assert !contains(address) : "the address is already in the index";
    if (size == entries.getCapacity()) {
      resize(size + 1);
    }
    if (table != null) {
      if (size == table.getCapacity()) {
        table.rebuild(entries, size, size + size / 2, tableSeed);
      }
      table.insert(address, size);
    }
    int slot = size++;
    entries.setEntry(slot, address, attributes, payload);
    unsavedSlots.set(slot);
    recentSlots.set(slot);
    unsentSlots.setIf(slot, hasFlag(slot, UNSENT));
    chargeBytes(slot, 1);
    return slot;
  }

  /** Moves a copy from the other label at the end of a stay. The caller clears {@code source}. */
  int addFrom(CopyIndex source, int slot) {
    int added =
        addEntry(
            source.getAddress(slot),
            source.entries.getAttributes(slot),
            source.entries.getPayload(slot));
    acknowledgedSlots.put(added, source.acknowledgedSlots.get(slot));
    unsavedSlots.put(added, source.unsavedSlots.get(slot));
    reweightedSlots.put(added, source.reweightedSlots.get(slot));
    return added;
  }

  /** Clears what held only in the stay that has ended. The saved state needs no entry for it. */
  void resetStayAttributes() {
    recentSlots.setBelow(size);
    for (int slot = 0; slot < size; slot++) {
      long attributes = Attributes.withBackoff(getAttributes(slot), 0);
      entries.setAttributes(
          slot,
          hasFlag(slot, AUTHORED) ? attributes : Attributes.withFlag(attributes, AT_RELAY, false));
    }
  }

  /** Makes space for {@code count} copies. */
  void ensureCapacity(int count) {
    if (count > entries.getCapacity()) {
      resize(count);
    }
    if (table != null && count > table.getCapacity()) {
      releaseTable();
    }
  }

  void remove(int slot) {
    removals.add(slot);
    chargeBytes(slot, -1);
    int last = --size;
    if (table != null) {
      table.remove(getAddress(slot), slot);
      if (slot != last) {
        table.remove(getAddress(last), last);
        table.insert(getAddress(last), slot);
      }
    }
    entries.setEntry(slot, getAddress(last), entries.getAttributes(last), entries.getPayload(last));
    unsavedSlots.move(last, slot);
    reweightedSlots.move(last, slot);
    acknowledgedSlots.move(last, slot);
    recentSlots.move(last, slot);
    unsentSlots.move(last, slot);
  }

  void clear() {
    removals.invalidate();
    size = 0;
    cacheBytes = 0;
    countedBytes = 0;
    authoredBytes = 0;
    urgentBytes = 0;
    urgentAddresses.clear();
    releaseTable();
    resize(0);
  }

  /** Frees the pages that the next few copies do not need. */
  void trimToSize() {
    int keptCount = size == 0 ? 0 : size + EntryPages.PAGE_SLOT_COUNT / 4;
    if (entries.getCapacity() - keptCount >= EntryPages.PAGE_SLOT_COUNT) {
      resize(keptCount);
    }
  }

  private void chargeUrgency(int slot, int sign) {
    if (hasFlag(slot, URGENT)) {
      urgentBytes += (long) sign * getLength(slot);
      if (sign > 0) {
        urgentAddresses.add(getAddress(slot));
      } else {
        urgentAddresses.remove(getAddress(slot));
      }
    }
  }

  private void chargeBytes(int slot, int sign) {
    chargeUrgency(slot, sign);
    if (!hasFlag(slot, COUNTED)) {
      cacheBytes += (long) sign * getChargedBytes(slot);
    } else if (!hasFlag(slot, AUTHORED)) {
      countedBytes += (long) sign * getChargedBytes(slot);
    } else {
      authoredBytes += (long) sign * RecordStore.getRecordBytes(getLength(slot));
    }
  }

  private void resize(int slotCount) {
    entries.resize(slotCount);
    int capacity = entries.getCapacity();
    removals.resize(capacity);
    // The bits grow by copying, so they take larger steps than the pages.
    int bitCount = recentSlots.words.length * Long.SIZE;
    if (bitCount < capacity || bitCount > capacity + capacity / 2) {
      for (SlotBits bits :
          List.of(unsavedSlots, reweightedSlots, acknowledgedSlots, recentSlots, unsentSlots)) {
        bits.resize(capacity + capacity / 4);
      }
    }
  }
}
