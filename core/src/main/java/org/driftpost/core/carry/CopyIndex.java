package org.driftpost.core.carry;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import org.driftpost.core.crypto.AddressPrf;
import org.jspecify.annotations.Nullable;

/**
 * Copies by address, as dense parallel arrays, so that planning an encounter is a sequential scan.
 * A removal moves the last entry into the freed slot: keep addresses across calls, not slots.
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

  // The fields of an element of attributes, from the low bits.
  private static final int WEIGHT_MASK = Weight.CODE_LIMIT - 1;
  private static final int ZONE_SHIFT = 16;
  private static final int HINT_SHIFT = 32;
  private static final int EXPIRY_SHIFT = 40;
  private static final int EXPIRY_MASK = (1 << 21) - 1;
  private static final int BACKOFF_SHIFT = 61;

  // The fields of an element of payloads, below which is the location.
  private static final int CHECKSUM_SHIFT = 32;
  private static final int LENGTH_SHIFT = 48;

  private static final int MAX_BACKOFF = 7;
  private static final int MIN_SPARE_COUNT = 16;
  private static final int SMALL_SPARE_COUNT = 512;
  private static final int MAX_SHARED_PREFIX_COUNT = 4;
  private static final int LOGGED_REMOVAL_COUNT = 256;

  /** Above what a relay's stream gives a copy, so few copies of a large store are this heavy. */
  private static final int HEAVY_WEIGHT_CODE = Weight.encode(0.6f);

  private final SlotTable table;

  /** The slots that have changed since the state was saved, in more than weight or back-off. */
  final SlotBits unsavedSlots = new SlotBits();

  /** The slots whose weights have changed by half an octave since they were saved. */
  final SlotBits reweightedSlots = new SlotBits();

  /** See {@link #isAcknowledged}. Only a gateway sets any bit. */
  private final SlotBits acknowledgedSlots = new SlotBits();

  private long[] addresses = new long[0];

  /** The weight, zone, hint, expiry hour and back-off, which an offer reads together. */
  private long[] attributes = new long[0];

  private byte[] flags = new byte[0];

  /**
   * A record ID if the copy is counted, and otherwise a location in the {@link CacheLog}; the
   * checksum of a cache copy; the length.
   */
  private long[] payloads = new long[0];

  /** The slots that have lately been added, or are authored. */
  private final SlotBits recentSlots = new SlotBits();

  private final Set<Long> urgentAddresses = new LinkedHashSet<>();

  /** A ring of the slots that the latest removals have freed. */
  private final int[] removedSlots = new int[LOGGED_REMOVAL_COUNT];

  private int removalCount;
  private int size;
  private long urgentBytes;

  /** Never read: it keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  private long cacheBytes;
  private long countedBytes;

  CopyIndex(long tableSeed) {
    table = new SlotTable(tableSeed);
  }

  public int getSize() {
    return size;
  }

  /** Returns the disk space of the cache copies. */
  public long getCacheBytes() {
    return cacheBytes;
  }

  /** Returns what the counted copies that others wrote take of the durable store. */
  public long getCountedBytes() {
    return countedBytes;
  }

  /** Returns the length of the {@link #URGENT} copies. */
  public long getUrgentBytes() {
    return urgentBytes;
  }

  public long getAddress(int slot) {
    return addresses[slot];
  }

  public int getWeightCode(int slot) {
    return (int) attributes[slot] & WEIGHT_MASK;
  }

  public float getWeight(int slot) {
    return Weight.decode(getWeightCode(slot));
  }

  public void setWeight(int slot, float weight) {
    int code = Weight.encode(weight);
    reweightedSlots.setIf(slot, (code ^ getWeightCode(slot)) >>> Weight.HALF_OCTAVE_SHIFT != 0);
    setField(attributes, slot, 0, WEIGHT_MASK, code);
  }

  /** Returns the destination zone. */
  public int getZone(int slot) {
    return (int) attributes[slot] >>> ZONE_SHIFT;
  }

  /** Returns the expiry in hours since the Unix epoch. */
  public int getExpiryHour(int slot) {
    return (int) (attributes[slot] >>> EXPIRY_SHIFT) & EXPIRY_MASK;
  }

  /** Returns how many offers of the copy in a row have found it held, up to 7. */
  public int getBackoff(int slot) {
    return (int) (attributes[slot] >>> BACKOFF_SHIFT);
  }

  public void setBackoff(int slot, int backoff) {
    setField(attributes, slot, BACKOFF_SHIFT, MAX_BACKOFF, Math.min(MAX_BACKOFF, backoff));
  }

  /** Returns the lowest quantized route cost that the envelope is known to have had. */
  public int getHint(int slot) {
    return (int) (attributes[slot] >>> HINT_SHIFT) & NO_HINT;
  }

  public void setHint(int slot, int hint) {
    unsavedSlots.setIf(slot, hint != getHint(slot));
    setField(attributes, slot, HINT_SHIFT, NO_HINT, hint);
  }

  public int getLength(int slot) {
    return (int) (payloads[slot] >>> LENGTH_SHIFT);
  }

  /** Returns whether the copy has any flag of {@code mask}. */
  public boolean hasFlag(int slot, int mask) {
    return (flags[slot] & mask) != 0;
  }

  /** Returns 1 if the copy has {@code flag}, and otherwise 0, without a branch. */
  public int getFlagBit(int slot, int flag) {
    return -(flags[slot] & flag) >>> (Integer.SIZE - 1);
  }

  /** Sets or clears flags other than {@link #COUNTED} and {@link #AUTHORED}. */
  public void setFlag(int slot, int flag, boolean value) {
    if ((getFlags(slot) & flag) == (value ? flag : 0)) {
      return;
    }
    unsavedSlots.set(slot);
    chargeUrgency(slot, -1);
    flags[slot] = (byte) ((flags[slot] & ~flag) | (value ? flag : 0));
    chargeUrgency(slot, 1);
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
        : getLength(slot) + CacheState.ENTRY_BYTES;
  }

  /** Returns the slot of {@code address}, or {@link #ABSENT}. */
  public int find(long address) {
    return table.find(address);
  }

  /** As {@link #find(long)}, but without a table lookup if the copy is still at {@code oldSlot}. */
  public int find(long address, int oldSlot) {
    return oldSlot < size && addresses[oldSlot] == address ? oldSlot : find(address);
  }

  /** Returns whether so many addresses share the prefix of this one that they must be forged. */
  public boolean isCrowded(long address) {
    return table.countSharedPrefixes(address) >= MAX_SHARED_PREFIX_COUNT;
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
    found.resize(addresses.length);
    long[] heavier = found.words;
    long[] recentBits = recentSlots.words;
    markHeavier(weightCodesByZone, start, Math.min(size, start + count), heavier);
    markHeavier(weightCodesByZone, 0, start + count - size, heavier);
    int remainingCount = count < size ? count : 0;
    for (int word = recentBits.length - 1; word >= 0 && remainingCount > 0; word--) {
      long bits = recentBits[word];
      remainingCount -= Long.bitCount(bits);
      for (; bits != 0; bits &= bits - 1) {
        int slot = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        heavier[word] |= (long) getHeavierBit(weightCodesByZone, slot) << slot;
      }
    }
    return found.listSlots();
  }

  /** A bit for each slot costs neither a branch nor a store whose address depends on a load. */
  private void markHeavier(int[] weightCodesByZone, int start, int end, long[] heavier) {
    for (int slot = start; slot < end; ) {
      int word = slot / Long.SIZE;
      long bits = 0;
      for (int wordEnd = Math.min(end, (word + 1) * Long.SIZE); slot < wordEnd; slot++) {
        bits |= (long) getHeavierBit(weightCodesByZone, slot) << slot;
      }
      heavier[word] |= bits;
    }
  }

  private int getHeavierBit(int[] weightCodesByZone, int slot) {
    return (weightCodesByZone[getZone(slot)] - getWeightCode(slot)) >>> (Integer.SIZE - 1);
  }

  /**
   * Starts loading the copy's attributes. A loop of these calls overlaps cache misses that a loop
   * with unpredictable branches would wait for one by one.
   */
  public void prefetchAttributes(int slot) {
    prefetchedSum += (int) attributes[slot] + flags[slot];
  }

  /** As {@link #prefetchAttributes}, for the table entry at which a search will start. */
  void prefetchEntry(long address) {
    prefetchedSum += table.readHomeEntry(address);
  }

  /** Returns the slots whose expiry hours are outside the inclusive range, ascending. */
  IntArrayList listExpiringOutside(int minHour, int maxHour) {
    IntArrayList slots = new IntArrayList();
    for (int slot = 0; slot < size; slot++) {
      int hour = getExpiryHour(slot);
      if (hour < minHour || hour > maxHour) {
        slots.add(slot);
      }
    }
    return slots;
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

  /** Returns 1 if the copy has lately been added or is this node's own, and otherwise 0. */
  public int getRecentBit(int slot) {
    return recentSlots.get(slot);
  }

  /**
   * Forgets a random eighth of the recent copies of others. One that is still heavy stays, since
   * the rounds so far have not passed it on.
   */
  public void ageRecent(long seed) {
    long[] recentBits = recentSlots.words;
    for (int word = 0; word < recentBits.length; word++) {
      long hash = BitMixer.mix64(seed + word);
      long bits = recentBits[word] & hash & Long.rotateLeft(hash, 21) & Long.rotateLeft(hash, 42);
      for (; bits != 0; bits &= bits - 1) {
        int slot = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (!hasFlag(slot, AUTHORED) && getWeightCode(slot) < HEAVY_WEIGHT_CODE) {
          recentBits[word] ^= Long.lowestOneBit(bits);
        }
      }
    }
  }

  public boolean contains(long address) {
    return find(address) != ABSENT;
  }

  /** Writes the hashes of {@code count} addresses from {@code firstSlot} to {@code hashes}. */
  void hashAddresses(AddressPrf salt, int firstSlot, int count, long[] hashes) {
    salt.apply(addresses, firstSlot, count, hashes, 0);
  }

  /** Returns the number of removals, modulo 2^32. */
  int getRemovalCount() {
    return removalCount;
  }

  /**
   * Returns the slots whose addresses may have changed since the index had {@code oldSize} and
   * {@code oldRemovalCount}, or null if that was too many removals ago.
   */
  @Nullable IntArrayList listChangedSlots(int oldSize, int oldRemovalCount) {
    int removedCount = removalCount - oldRemovalCount;
    if (removedCount < 0 || removedCount > LOGGED_REMOVAL_COUNT) {
      return null;
    }
    int minSize = Math.max(0, oldSize - removedCount);
    IntArrayList slots = new IntArrayList(removedCount + size - minSize);
    for (int i = 0; i < removedCount; i++) {
      int slot = removedSlots[(oldRemovalCount + i) & (LOGGED_REMOVAL_COUNT - 1)];
      if (slot < minSize) {
        slots.add(slot);
      }
    }
    for (int slot = minSize; slot < size; slot++) {
      slots.add(slot);
    }
    return slots;
  }

  int getFlags(int slot) {
    return flags[slot];
  }

  int getLocation(int slot) {
    return (int) payloads[slot];
  }

  void setLocation(int slot, int location) {
    unsavedSlots.set(slot);
    setField(payloads, slot, 0, 0xffffffffL, location);
  }

  int getChecksum(int slot) {
    return (char) (payloads[slot] >>> CHECKSUM_SHIFT);
  }

  void setChecksum(int slot, int checksum) {
    setField(payloads, slot, CHECKSUM_SHIFT, 0xffff, checksum);
  }

  /** Adds a copy of an absent address, with the least weight and no hint, and returns its slot. */
  int add(long address, int location, int length, int zone, int expiryHour, int flagBits) {
    assert !contains(address) : "the address is already in the index";
    if (size == addresses.length) {
      resize(size + getSpareCount());
    }
    int slot = size++;
    unsavedSlots.set(slot);
    addresses[slot] = address;
    attributes[slot] =
        (long) Math.min(EXPIRY_MASK, expiryHour) << EXPIRY_SHIFT
            | (long) NO_HINT << HINT_SHIFT
            | (long) zone << ZONE_SHIFT
            | Weight.encode(0);
    flags[slot] = (byte) flagBits;
    payloads[slot] = (long) length << LENGTH_SHIFT | Integer.toUnsignedLong(location);
    table.insert(slot);
    recentSlots.set(slot);
    chargeBytes(slot, 1);
    return slot;
  }

  /** Moves a copy from the other label at the end of a stay. The caller clears {@code source}. */
  int addFrom(CopyIndex source, int slot) {
    int added =
        add(
            source.addresses[slot],
            source.getLocation(slot),
            source.getLength(slot),
            source.getZone(slot),
            source.getExpiryHour(slot),
            source.getFlags(slot));
    attributes[added] = source.attributes[slot];
    payloads[added] = source.payloads[slot];
    acknowledgedSlots.put(added, source.acknowledgedSlots.get(slot));
    unsavedSlots.put(added, source.unsavedSlots.get(slot));
    reweightedSlots.put(added, source.reweightedSlots.get(slot));
    return added;
  }

  /** Clears what held only in the stay that has ended. The saved state needs no entry for it. */
  void resetStayAttributes() {
    for (int slot = 0; slot < size; slot++) {
      setBackoff(slot, 0);
      if (!hasFlag(slot, AUTHORED)) {
        flags[slot] = (byte) (flags[slot] & ~AT_RELAY);
      }
    }
  }

  /** Makes space for {@code count} copies, and for the next few. */
  void ensureCapacity(int count) {
    if (count > addresses.length) {
      resize(count + count / 32);
    }
  }

  void remove(int slot) {
    removedSlots[removalCount++ & (LOGGED_REMOVAL_COUNT - 1)] = slot;
    chargeBytes(slot, -1);
    table.remove(slot);
    int last = --size;
    if (slot != last) {
      table.move(last, slot);
      addresses[slot] = addresses[last];
      attributes[slot] = attributes[last];
      flags[slot] = flags[last];
      payloads[slot] = payloads[last];
    }
    unsavedSlots.move(last, slot);
    reweightedSlots.move(last, slot);
    acknowledgedSlots.move(last, slot);
    recentSlots.move(last, slot);
  }

  void clear() {
    removalCount += LOGGED_REMOVAL_COUNT + 1;
    size = 0;
    cacheBytes = 0;
    countedBytes = 0;
    urgentBytes = 0;
    urgentAddresses.clear();
    resize(0);
  }

  /** Returns spare memory once it exceeds what one growth step leaves. */
  void trimToSize() {
    if (addresses.length > size + getSpareCount() * 5 / 4) {
      resize(size + getSpareCount() / 2);
    }
  }

  private int getSpareCount() {
    return MIN_SPARE_COUNT + Math.max(size / 8, Math.min(size / 2, SMALL_SPARE_COUNT));
  }

  private static void setField(long[] column, int slot, int shift, long mask, int value) {
    column[slot] = (column[slot] & ~(mask << shift)) | (value & mask) << shift;
  }

  private void chargeUrgency(int slot, int sign) {
    if (hasFlag(slot, URGENT)) {
      urgentBytes += (long) sign * getLength(slot);
      if (sign > 0) {
        urgentAddresses.add(addresses[slot]);
      } else {
        urgentAddresses.remove(addresses[slot]);
      }
    }
  }

  private void chargeBytes(int slot, int sign) {
    chargeUrgency(slot, sign);
    if (!hasFlag(slot, COUNTED)) {
      cacheBytes += (long) sign * getChargedBytes(slot);
    } else if (!hasFlag(slot, AUTHORED)) {
      countedBytes += (long) sign * getChargedBytes(slot);
    }
  }

  private void resize(int capacity) {
    addresses = Arrays.copyOf(addresses, capacity);
    attributes = Arrays.copyOf(attributes, capacity);
    flags = Arrays.copyOf(flags, capacity);
    payloads = Arrays.copyOf(payloads, capacity);
    unsavedSlots.resize(capacity);
    reweightedSlots.resize(capacity);
    acknowledgedSlots.resize(capacity);
    recentSlots.resize(capacity);
    table.rebuild(addresses, size);
  }
}
