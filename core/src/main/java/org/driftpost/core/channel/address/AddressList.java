package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.wire.Packet;

/** Addresses with the window and index of each, in parallel arrays. */
public final class AddressList {
  long[] addresses;
  ReceiveWindow[] windows;
  int[] indexes;
  int size;
  int removedCount;

  /** The addresses before this position were looked up among the node's copies. */
  int scannedCount;

  /**
   * A hash table of the first {@link #hashedCount} positions, built at the first lookup. An entry
   * is a position plus 1 below some bits of its address, so that a miss reads no address.
   */
  private int[] table = Packet.NO_IDS;

  private int hashedCount;

  AddressList(int capacity) {
    addresses = new long[capacity];
    windows = new ReceiveWindow[capacity];
    indexes = new int[capacity];
  }

  public ReceiveWindow[] getWindows() {
    return windows;
  }

  public int getSize() {
    return size;
  }

  public long[] getAddresses() {
    return addresses;
  }

  void add(long address, ReceiveWindow window, int index) {
    reserveCapacity(1);
    addresses[size] = address;
    windows[size] = window;
    indexes[size++] = index;
  }

  /** Makes space for {@code addedCount} further addresses, and for some after those. */
  void reserveCapacity(int addedCount) {
    if (size + addedCount > addresses.length) {
      int capacity = size + size / 4 + addedCount + addedCount / 16 + 16;
      table = Packet.NO_IDS;
      hashedCount = 0;
      addresses = Arrays.copyOf(addresses, capacity);
      windows = Arrays.copyOf(windows, capacity);
      indexes = Arrays.copyOf(indexes, capacity);
    }
  }

  /** Returns the position of {@code address}, or -1. No address may change after the first call. */
  int find(long address) {
    if (size == 0) {
      return -1;
    }
    int positionMask = 2 * Integer.highestOneBit(addresses.length) - 1;
    updateTable(positionMask);
    for (int slot = getSlot(address); table[slot] != 0; slot = getNextSlot(slot)) {
      int position = (table[slot] & positionMask) - 1;
      if (((table[slot] ^ (int) address) & ~positionMask) == 0 && addresses[position] == address) {
        return position;
      }
    }
    return -1;
  }

  /** Replaces {@code address}, if it is present, by one that no envelope has. No other moves. */
  void remove(long address) {
    int position = find(address);
    if (position >= 0) {
      addresses[position] = ~address;
      removedCount++;
    }
  }

  /** Appends the addresses that pass {@code filter} and that no earlier call has tested. */
  void scanAddresses(LongPredicate filter, LongArrayList result) {
    for (; scannedCount < size; scannedCount++) {
      if (filter.test(addresses[scannedCount])) {
        result.add(addresses[scannedCount]);
      }
    }
  }

  private void updateTable(int positionMask) {
    if (table.length == 0) {
      table = new int[addresses.length + addresses.length / 3 + 1];
    }
    for (; hashedCount < size; hashedCount++) {
      int slot = getSlot(addresses[hashedCount]);
      while (table[slot] != 0) {
        slot = getNextSlot(slot);
      }
      table[slot] = ((int) addresses[hashedCount] & ~positionMask) | (hashedCount + 1);
    }
  }

  /** Addresses are pseudorandom, so their bits serve as hashes. */
  private int getSlot(long address) {
    return (int) (((address >>> Integer.SIZE) * table.length) >>> Integer.SIZE);
  }

  private int getNextSlot(int slot) {
    return slot + 1 == table.length ? 0 : slot + 1;
  }
}
