package org.driftpost.core.channel.address;

import java.util.Arrays;
import org.driftpost.core.channel.device.ReceiveWindow;

/** Addresses with the window and index of each, in parallel arrays. */
public final class AddressList {
  private static final int ADDRESSES_PER_FILTER_WORD = 4;

  /** Beyond this size a scan costs so much that the filter gets a word for each address. */
  private static final int MAX_SMALL_SIZE = 4096;

  long[] addresses;
  ReceiveWindow[] windows;
  int[] indexes;
  int size;

  /**
   * A blocked Bloom filter of the first {@link #filteredCount} addresses. Every received envelope
   * is looked up, and about 1 miss in 200 passes the filter and needs the linear scan.
   */
  private long[] filter = new long[1];

  private int filteredCount;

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
    if (size == addresses.length) {
      int capacity = size + size / 4 + 16;
      addresses = Arrays.copyOf(addresses, capacity);
      windows = Arrays.copyOf(windows, capacity);
      indexes = Arrays.copyOf(indexes, capacity);
    }
    addresses[size] = address;
    windows[size] = window;
    indexes[size++] = index;
  }

  /** Returns the position of {@code address}, or -1. No address may change after the first call. */
  int find(long address) {
    updateFilter();
    if ((~filter[getFilterIndex(address)] & getFilterBits(address)) != 0) {
      return -1;
    }
    for (int position = 0; position < size; position++) {
      if (addresses[position] == address) {
        return position;
      }
    }
    return -1;
  }

  /** Removes {@code address} if it is present, and keeps the order of the others. */
  void remove(long address) {
    int position = find(address);
    if (position >= 0) {
      filteredCount--;
      int movedCount = --size - position;
      System.arraycopy(addresses, position + 1, addresses, position, movedCount);
      System.arraycopy(windows, position + 1, windows, position, movedCount);
      System.arraycopy(indexes, position + 1, indexes, position, movedCount);
    }
  }

  private void updateFilter() {
    if (size > filter.length * getAddressesPerWord()) {
      filter = new long[addresses.length / getAddressesPerWord() + 1];
      filteredCount = 0;
    }
    for (; filteredCount < size; filteredCount++) {
      long address = addresses[filteredCount];
      filter[getFilterIndex(address)] |= getFilterBits(address);
    }
  }

  private int getAddressesPerWord() {
    return size <= MAX_SMALL_SIZE ? ADDRESSES_PER_FILTER_WORD : 1;
  }

  /** Addresses are pseudorandom, so their bits serve as the filter's hashes. */
  private int getFilterIndex(long address) {
    return (int) (((address >>> Integer.SIZE) * filter.length) >>> Integer.SIZE);
  }

  private static long getFilterBits(long address) {
    return 1L << address | 1L << (address >>> 6) | 1L << (address >>> 12) | 1L << (address >>> 18);
  }
}
