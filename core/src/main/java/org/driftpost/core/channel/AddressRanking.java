package org.driftpost.core.channel;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Orders the outstanding addresses of all channels by the value of testing them.
 *
 * <p>Each window has two sequences of falling value: its known gaps, downward, and the indexes
 * after its known count, upward. The ranking merges all sequences. The value falls by a power law,
 * so that a node with few channels spends its spare budget on long runs of losses.
 */
final class AddressRanking {
  /** The baseline design tests this many addresses in each of a channel's four live epochs. */
  static final int BASELINE_WINDOW = 16;

  /** A sequence of indexes in one window. */
  private static final class Cursor implements Comparable<Cursor> {
    final ReceiveWindow window;
    final boolean gaps;
    final float firstValue;
    final float decay;
    final IntArrayList positions = new IntArrayList();
    int index;
    float value;

    Cursor(ReceiveWindow window, boolean gaps, int index, double firstValue, double decay) {
      this.window = window;
      this.gaps = gaps;
      this.index = index;
      this.firstValue = (float) firstValue;
      this.decay = (float) decay;
      value = this.firstValue;
    }

    /** Moves to the next index, and returns whether there is one. */
    boolean advance() {
      index = gaps ? window.findGapBelow(index) : index + 1;
      float distance = 1 + decay * positions.size();
      value = firstValue / (distance * distance * distance);
      return index >= 0 && index < SendChain.MAX_INDEX_COUNT;
    }

    @Override
    public int compareTo(Cursor other) {
      return Float.compare(other.value, value);
    }
  }

  private final List<Cursor> cursors = new ArrayList<>();
  private final long nowSeconds;
  private final boolean baseline;

  private AddressRanking(long nowSeconds, boolean baseline) {
    this.nowSeconds = nowSeconds;
    this.baseline = baseline;
  }

  /**
   * Returns the best {@code rankedCount} addresses, then the first ones of every sequence that has
   * none among them. The first {@code testedCount} become each window's tested range.
   */
  static AddressList rank(
      List<Channel> channels, long nowSeconds, boolean baseline, int testedCount, int rankedCount) {
    AddressRanking ranking = new AddressRanking(nowSeconds, baseline);
    int firstEpoch = Epochs.getOldestLiveEpoch(nowSeconds);
    int lastEpoch = Epochs.getEpoch(nowSeconds + Epochs.CLOCK_SKEW_SECONDS);
    for (Channel channel : channels) {
      for (ReceiveChain chain : channel.receiveChains) {
        for (int epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
          ReceiveWindow window = chain.getWindow(epoch);
          if (window != null) {
            ranking.addCursors(window);
          }
        }
      }
    }
    return ranking.merge(testedCount, rankedCount);
  }

  private void addCursors(ReceiveWindow window) {
    int knownCount = window.getKnownCount();
    window.testedStart = knownCount;
    window.testedEnd = knownCount;
    double weight = baseline ? 1 : getArrivalWeight(window);
    int gap = window.findGapBelow(knownCount);
    if (gap >= 0) {
      cursors.add(new Cursor(window, true, gap, weight, baseline ? 1 : 0.1));
    }
    if (knownCount == SendChain.MAX_INDEX_COUNT) {
      return;
    }
    ReceiveChain chain = window.chain;
    // Traffic comes in bursts, and an epoch that has begun shows that the contact is active.
    double rate = Math.max(chain.channel.envelopeRate, knownCount);
    double probability = (rate + 0.3) / (rate + 3);
    double decay = 0.12 + 0.5 / (rate + 1.5);
    if (chain.kind == ReceiveChain.Kind.RECOVERY || window.isComplete()) {
      probability = baseline && window.isComplete() ? 1 : 1e-5;
      decay = 1;
    } else if (baseline) {
      probability = 1;
      decay = 1;
    } else if (chain.hasEnded()) {
      probability *= 0.1;
    }
    cursors.add(new Cursor(window, false, knownCount, weight * probability, decay));
  }

  /** Returns how likely the window's envelopes are to arrive now, from 0 to 1. */
  private double getArrivalWeight(ReceiveWindow window) {
    double typicalSeconds = window.chain.channel.delaySeconds;
    long startSeconds = (long) window.epoch * Epochs.EPOCH_SECONDS;
    if (startSeconds > nowSeconds) {
      return 0.01;
    }
    if (typicalSeconds == 0) {
      return 0.5;
    }
    double oldestAge = (double) (nowSeconds - startSeconds);
    double youngestAge = oldestAge - Epochs.EPOCH_SECONDS;
    double distance =
        Math.max(0, Math.max(typicalSeconds - oldestAge, youngestAge - typicalSeconds));
    double ratio = distance / (typicalSeconds / 2 + 12 * Epochs.HOUR_SECONDS);
    return 1 / (1 + ratio * ratio);
  }

  private AddressList merge(int testedCount, int rankedCount) {
    AddressList list = new AddressList(cursors.isEmpty() ? 0 : rankedCount);
    PriorityQueue<Cursor> queue = new PriorityQueue<>(cursors);
    while (list.size < rankedCount && !queue.isEmpty()) {
      Cursor cursor = queue.remove();
      if (list.size < testedCount) {
        cursor.window.testedStart = Math.min(cursor.window.testedStart, cursor.index);
        cursor.window.testedEnd = Math.max(cursor.window.testedEnd, cursor.index + 1);
      }
      if (append(cursor, list)) {
        queue.add(cursor);
      }
    }
    long[] buffer = new long[Math.max(2, rankedCount)];
    for (Cursor cursor : cursors) {
      // A second address lets a rarely tested window survive the loss of its first envelope.
      if (cursor.positions.isEmpty()
          && append(cursor, list)
          && cursor.window.chain.kind != ReceiveChain.Kind.RECOVERY
          && !cursor.window.isComplete()) {
        append(cursor, list);
      }
      computeAddresses(cursor, list, buffer);
    }
    return list;
  }

  private static boolean append(Cursor cursor, AddressList list) {
    cursor.positions.add(list.size);
    list.add(0, cursor.window, cursor.index);
    return cursor.advance();
  }

  /** Fills in the addresses of one cursor in one batch, which needs one key schedule. */
  private static void computeAddresses(Cursor cursor, AddressList list, long[] buffer) {
    int count = cursor.positions.size();
    for (int i = 0; i < count; i++) {
      buffer[i] = list.indexes[cursor.positions.get(i)];
    }
    cursor.window.getAddressPrf().apply(buffer, 0, count, buffer, 0);
    for (int i = 0; i < count; i++) {
      list.addresses[cursor.positions.get(i)] = buffer[i];
    }
  }
}
