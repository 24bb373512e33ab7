package org.driftpost.core.channel.address;

import java.util.List;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;

/**
 * Every address that a sender may rely on: a window's gaps, its lookahead and its markers. They are
 * tested only against the envelopes that reach this node, so they need no share of the test budget.
 */
final class LocalAddresses {
  /** More envelopes than a default outbox holds. Earlier gaps are left to the ranking. */
  private static final int MAX_WINDOW_COUNT = 1 << 15;

  /** Bounds the memory that contacts can occupy by stating high counts. */
  private static final int MAX_EXTRA_COUNT = 1 << 19;

  /**
   * Beyond 8,192 channels, a window without a known envelope has only its first markers. A later
   * one is needed only if those and the whole lookahead are lost.
   */
  private static final int MAX_IDLE_MARKERS_PER_EPOCH = 1 << 17;

  private static final int MIN_IDLE_MARKER_COUNT = 2;
  private static final int BATCH_COUNT = 64;

  final AddressList list = new AddressList(0);
  private final long[] buffer = new long[BATCH_COUNT];
  private final int idleMarkerCount;
  private int extraCount;

  LocalAddresses(int channelCount) {
    idleMarkerCount =
        Math.max(
            MIN_IDLE_MARKER_COUNT,
            Math.min(
                CountMarker.MAX_COUNT, MAX_IDLE_MARKERS_PER_EPOCH / Math.max(1, channelCount)));
  }

  /** Follows the ranking of {@code windows}, whose addresses it omits as far as that is simple. */
  void addWindows(List<ReceiveWindow> windows) {
    int count = 0;
    for (ReceiveWindow window : windows) {
      if (!window.isReusable() && !window.isComplete()) {
        count +=
            idleMarkerCount + Math.max(0, CountMarker.MIN_LOOKAHEAD_COUNT - window.getLocalEnd());
      }
    }
    list.reserveCapacity(count);
    windows.forEach(this::addWindow);
  }

  void addWindow(ReceiveWindow window) {
    if (window.isReusable()) {
      if (window.isCrowded() && extraCount < MAX_EXTRA_COUNT) {
        extraCount += SendChain.OVERFLOW_INDEX_COUNT;
        addRange(
            window,
            SendChain.RECOVERY_INDEX_COUNT,
            SendChain.FIRST_OVERFLOW_INDEX + SendChain.OVERFLOW_INDEX_COUNT);
      }
      return;
    }
    extendWindow(window);
    addMarkers(window, 0, window.getKnownCount() == 0 ? idleMarkerCount : CountMarker.MAX_COUNT);
  }

  /** Adds the indexes that the window's known count has brought within the lookahead. */
  void extendWindow(ReceiveWindow window) {
    int knownCount = window.getKnownCount();
    int end = window.isComplete() ? knownCount : CountMarker.getLookaheadEnd(knownCount);

    int start = Math.max(window.getLocalEnd(), end - MAX_WINDOW_COUNT);
    if (extraCount >= MAX_EXTRA_COUNT) {
      start = Math.max(start, knownCount - CountMarker.MIN_LOOKAHEAD_COUNT);
      end = Math.min(end, knownCount + CountMarker.MIN_LOOKAHEAD_COUNT);
    }
    int previousSize = list.size;
    addRange(window, start, end);
    extraCount += Math.max(0, list.size - previousSize - CountMarker.MIN_LOOKAHEAD_COUNT);
    window.setLocalEnd(Math.max(window.getLocalEnd(), end));
  }

  /** Adds the markers that the window has lacked. Call it before each change of its known count. */
  void activateWindow(ReceiveWindow window) {
    if (window.getKnownCount() == 0 && !window.isReusable()) {
      addMarkers(window, idleMarkerCount, CountMarker.MAX_COUNT);
    }
  }

  private void addMarkers(ReceiveWindow window, int start, int end) {
    if (!window.isComplete()) {
      addRange(window, CountMarker.FIRST_INDEX + start, CountMarker.FIRST_INDEX + end);
    }
  }

  /** Adds the outstanding indexes in [{@code start}, {@code end}). */
  void addRange(ReceiveWindow window, int start, int end) {
    for (int first = start; first < end; first += BATCH_COUNT) {
      int count = Math.min(BATCH_COUNT, end - first);
      for (int i = 0; i < count; i++) {
        buffer[i] = AddressSpace.getPrfInput(window.space, first + i);
      }
      window.getAddressPrf().apply(buffer, 0, count, buffer, 0);
      for (int i = 0; i < count; i++) {
        if (!window.isRetired(first + i)) {
          list.add(window.toAddress(buffer[i]), window, first + i);
        }
      }
    }
  }
}
