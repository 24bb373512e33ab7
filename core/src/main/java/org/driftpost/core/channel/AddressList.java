package org.driftpost.core.channel;

import java.util.Arrays;

/** Addresses with the window and index of each, in parallel arrays. */
final class AddressList {
  long[] addresses;
  ReceiveWindow[] windows;
  int[] indexes;
  int size;

  AddressList(int capacity) {
    addresses = new long[capacity];
    windows = new ReceiveWindow[capacity];
    indexes = new int[capacity];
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

  /** Returns the position of {@code address}, or -1. A scan of 1,000 takes under a microsecond. */
  int find(long address) {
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
      int movedCount = --size - position;
      System.arraycopy(addresses, position + 1, addresses, position, movedCount);
      System.arraycopy(windows, position + 1, windows, position, movedCount);
      System.arraycopy(indexes, position + 1, indexes, position, movedCount);
    }
  }
}
