package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.wire.CountMarker;

/**
 * Selects every index that a sender may rely on: a window's gaps, its lookahead and its markers.
 * They are tested only against the envelopes that reach this node, so they need no share of the
 * test budget. Each method appends ascending indexes.
 */
final class LocalIndexes {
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

  /** The indexes that count against {@link #MAX_EXTRA_COUNT}, in all shards. */
  private static final class ExtraTotal {
    int count;
  }

  private final ExtraTotal total;
  private int idleMarkerCount = CountMarker.MAX_COUNT;

  /** This shard's part of {@link #total}. */
  private int extraCount;

  LocalIndexes() {
    this(new ExtraTotal());
  }

  private LocalIndexes(ExtraTotal total) {
    this.total = total;
  }

  /** Returns an instance for another shard, which shares the limit. */
  LocalIndexes createSibling() {
    return new LocalIndexes(total);
  }

  /** Returns an instance that selects the same indexes, and changes no count of this one. */
  LocalIndexes createCopy() {
    LocalIndexes copy = new LocalIndexes();
    copy.idleMarkerCount = idleMarkerCount;
    copy.total.count = total.count;
    return copy;
  }

  /** Starts a ranking of the shard. {@code channelCount} is that of the whole node. */
  void reset(int channelCount) {
    addExtraCount(-extraCount);
    idleMarkerCount =
        Math.max(
            MIN_IDLE_MARKER_COUNT,
            Math.min(
                CountMarker.MAX_COUNT, MAX_IDLE_MARKERS_PER_EPOCH / Math.max(1, channelCount)));
  }

  private void addExtraCount(int count) {
    extraCount += count;
    total.count += count;
  }

  void collectAll(ReceiveWindow window, IntArrayList indexes) {
    if (!window.isReusable()) {
      window.setLocalEnd(0);
      if (idleMarkerCount < CountMarker.MAX_COUNT && AddressRanking.isOfUsedInvitation(window)) {
        // A further holder starts each day at index 0, which the ranking has.
        return;
      }
      collectLookahead(window, indexes);
      int markerCount = window.getKnownCount() == 0 ? idleMarkerCount : CountMarker.MAX_COUNT;
      collectMarkers(window, 0, markerCount, indexes);
    } else if (window.isCrowded() && total.count < MAX_EXTRA_COUNT) {
      addExtraCount(SendChain.OVERFLOW_INDEX_COUNT);
      int end = SendChain.FIRST_OVERFLOW_INDEX + SendChain.OVERFLOW_INDEX_COUNT;
      collectRange(window, SendChain.RECOVERY_INDEX_COUNT, end, indexes);
    }
  }

  /** Appends the indexes that the window's known count has brought within the lookahead. */
  void collectLookahead(ReceiveWindow window, IntArrayList indexes) {
    int knownCount = window.getKnownCount();
    int end = window.isComplete() ? knownCount : CountMarker.getLookaheadEnd(knownCount);
    int start = Math.max(window.getLocalEnd(), end - MAX_WINDOW_COUNT);
    if (total.count >= MAX_EXTRA_COUNT) {
      start = Math.max(start, knownCount - CountMarker.MIN_LOOKAHEAD_COUNT);
      end = Math.min(end, knownCount + CountMarker.MIN_LOOKAHEAD_COUNT);
    }
    int previousSize = indexes.size();
    collectRange(window, start, end, indexes);
    addExtraCount(Math.max(0, indexes.size() - previousSize - CountMarker.MIN_LOOKAHEAD_COUNT));
    window.setLocalEnd(Math.max(window.getLocalEnd(), end));
  }

  /** Appends the markers that an idle window lacks. Call it before each change of a known count. */
  void collectLaterMarkers(ReceiveWindow window, IntArrayList indexes) {
    if (window.getKnownCount() == 0 && !window.isReusable()) {
      collectMarkers(window, idleMarkerCount, CountMarker.MAX_COUNT, indexes);
    }
  }

  private static void collectMarkers(
      ReceiveWindow window, int start, int end, IntArrayList indexes) {
    if (!window.isComplete()) {
      collectRange(window, CountMarker.FIRST_INDEX + start, CountMarker.FIRST_INDEX + end, indexes);
    }
  }

  /** Appends the outstanding indexes in [{@code start}, {@code end}). */
  static void collectRange(ReceiveWindow window, int start, int end, IntArrayList indexes) {
    for (int index = start; index < end; index++) {
      if (!window.isRetired(index)) {
        indexes.add(index);
      }
    }
  }
}
