package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.device.Recovery;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.model.Durations;
import org.driftpost.core.policy.AddressingPolicy;

/**
 * Orders the outstanding addresses of all channels by the value of testing them.
 *
 * <p>Each window has two sequences of falling value: its known gaps, downward, and the indexes
 * after its known count, upward. The ranking merges all sequences. The value falls by a power law,
 * so that a node with few channels spends its spare budget on long runs of losses.
 *
 * <p>It is a counting sort by value, in three passes over the windows, so that it keeps nothing for
 * each of them: one counts the values, one the memory, and one derives the addresses.
 */
final class AddressRanking {

  /** How long an envelope may wait in the zone before an announcement shows it. */
  private static final int FETCH_SECONDS = 16 * Durations.HOUR_SECONDS;

  private static final double UNKNOWN_DELAY_WEIGHT = 0.4;
  private static final double MIN_WEIGHT = 0.05;

  /** How fast the value of a window's known gaps falls, per gap. */
  private static final double GAP_DECAY = 0.1;

  // With r envelopes per epoch, a window's next address is in use with probability
  // (r + ACTIVE_PRIOR) / (r + TOTAL_PRIOR). The decay of later ones is MIN_DECAY + IDLE_DECAY / (r
  // + DECAY_PRIOR).
  private static final double ACTIVE_PRIOR = 0.6;
  private static final double TOTAL_PRIOR = 3;
  private static final double MIN_DECAY = 0.18;
  private static final double IDLE_DECAY = 0.75;
  private static final double DECAY_PRIOR = 1.5;

  /** The factor for a chain that the contact has left, on which only late envelopes arrive. */
  private static final double ENDED_FACTOR = 0.1;

  private static final double UNEXPECTED_PROBABILITY = 1e-5;

  /** For each address of a pair chain, which an unblock or a lost channel needs. */
  private static final double PAIR_PROBABILITY = 1e-4;

  /** The factor for an index beyond the lookahead, to which a marker usually leads as well. */
  private static final float MARKED_FACTOR = 0.5f;

  /** A later marker is needed only if the earlier ones are lost. */
  private static final double MARKER_DECAY = 2;

  /** For each address of a recovery chain: about one restore a year, on which all traffic waits. */
  private static final double RESET_PROBABILITY = 2e-3;

  /** A burst arrives in order, so a run of this many gaps is also tested from its start. */
  private static final int MIN_RUN_COUNT = 32;

  private static final int BUCKET_SHIFT = 20;

  /** No value exceeds 1. */
  private static final int BUCKET_COUNT = (Float.floatToRawIntBits(1f) >>> BUCKET_SHIFT) + 1;

  /** A sequence of indexes in one window. */
  private static final class Cursor {
    final ReceiveWindow window;
    final boolean gaps;
    final float firstValue;
    final float decay;
    int endIndex = SendChain.MAX_INDEX_COUNT;

    /** Whether its indexes lie apart from the window's tested range. */
    boolean isSupplement;

    int count;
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
      count++;
      index = gaps ? window.findGapBelow(index) : index + 1;
      float distance = 1 + decay * count;
      value = firstValue / (distance * distance * distance);
      value *= !gaps && decay > 0 && count >= CountMarker.MIN_LOOKAHEAD_COUNT ? MARKED_FACTOR : 1;
      return index >= 0 && index < endIndex;
    }

    /** The leading bits of a positive float are its logarithm, in steps of about 9%. */
    int getBucket() {
      return Float.floatToRawIntBits(value) >>> BUCKET_SHIFT;
    }
  }

  /** The cursors of the present window. */
  private final List<Cursor> cursors = new ArrayList<>();

  /** The middle of the time for which the ranking is used. */
  private final long middleSeconds;

  private final boolean byTraffic;
  private final int testedCount;
  private final int rankedCount;

  /** How many values each bucket has. Those below {@link #lowestBucket} are not ranked. */
  private final int[] bucketSizes = new int[BUCKET_COUNT];

  private int lowestBucket;
  private int valueCount;

  private final int[] nextRanks = new int[BUCKET_COUNT];
  private int nextUnrankedPosition;

  // Of the present window: the indexes in the result, their positions, and all its indexes.
  private final IntArrayList selectedIndexes = new IntArrayList();
  private final IntArrayList positions = new IntArrayList();
  private final IntArrayList indexes = new IntArrayList();

  private int addressCount;
  private int runCount;

  /** The first {@code testedCount} addresses become each window's tested range. */
  AddressRanking(long middleSeconds, AddressingPolicy policy, int testedCount, int rankedCount) {
    this.middleSeconds = middleSeconds;
    byTraffic = policy.ranksByTraffic();
    this.testedCount = testedCount;
    this.rankedCount = rankedCount;
  }

  /**
   * Returns the best {@code rankedCount} addresses, then the first ones of every sequence that has
   * none among them. Adds those and the local ones to {@code index}.
   *
   * @param windows passes the same windows to its argument at each call
   */
  LongArrayList rank(
      Consumer<Consumer<ReceiveWindow>> windows, LocalIndexes local, AddressIndex index) {
    windows.accept(this::countValues);

    LocalIndexes countedLocal = local.createCopy();
    resetPositions();
    windows.accept(
        window -> {
          selectIndexes(window, countedLocal);
          addressCount += indexes.size();
          runCount += AddressIndex.countRuns(indexes);
        });
    index.reserveCapacity(addressCount, runCount);
    // Without the spare capacity, the first new chain would enlarge the list by half.
    LongArrayList result = new LongArrayList(nextUnrankedPosition + nextUnrankedPosition / 32);
    result.resize(nextUnrankedPosition);

    resetPositions();
    windows.accept(
        window -> {
          selectIndexes(window, local);
          long[] addresses = index.add(window, indexes);
          for (int i = 0; i < positions.size(); i++) {
            int offset =
                Arrays.binarySearch(indexes.buffer, 0, indexes.size(), selectedIndexes.get(i));
            result.set(positions.get(i), addresses[offset]);
          }
        });
    return result;
  }

  private void createCursors(ReceiveWindow window) {
    cursors.clear();
    int knownCount = window.getKnownCount();
    window.setTestedRange(knownCount, knownCount);
    double weight = byTraffic ? getArrivalWeight(window) : 1;
    int gap = window.findGapBelow(knownCount);
    if (gap >= 0) {
      cursors.add(new Cursor(window, true, gap, weight, byTraffic ? GAP_DECAY : 1));
    }
    int runStart = window.findGapRun(MIN_RUN_COUNT);
    if (runStart >= 0) {
      Cursor cursor = new Cursor(window, false, runStart, weight, 1);
      cursor.endIndex = runStart + MIN_RUN_COUNT / 2;
      cursor.isSupplement = true;
      cursors.add(cursor);
    }
    if (knownCount == SendChain.MAX_INDEX_COUNT) {
      return;
    }
    ReceiveChain chain = window.chain;
    // Traffic comes in bursts, and an epoch that has begun shows that the contact is active.
    double rate = Math.max(chain.getChannel().getEnvelopeRate(), knownCount);
    double probability = (rate + ACTIVE_PRIOR) / (rate + TOTAL_PRIOR);
    double decay = MIN_DECAY + IDLE_DECAY / (rate + DECAY_PRIOR);
    if (window.isReusable()) {
      Device device = chain.getChannel().findDevice();
      boolean isPair = chain.kind == ReceiveChain.Kind.PAIR;
      Session session =
          (isPair && device != null ? device.getSendingChannel() : chain.getChannel()).getSession();
      boolean awaitsAnswer =
          session.findHandshake(chain.kind) != null
              || (isPair && session.findHandshake(ReceiveChain.Kind.INVITATION) != null);
      probability =
          awaitsAnswer
              ? 1.0 / SendChain.RECOVERY_INDEX_COUNT
              : isPair ? PAIR_PROBABILITY : RESET_PROBABILITY;
      addReusableCursor(window, 0, SendChain.RECOVERY_INDEX_COUNT, weight * probability);
      Recovery recovery = session.recovery;
      // A serial is a time. Resets that used up the contact's addresses caused one of this node's.
      int resetEpoch =
          Epochs.getEpoch(
              Math.max(
                  recovery.getOwnId().serial(),
                  device == null ? 0 : device.getRestoreNoticeSeconds()));
      if (!isPair && (awaitsAnswer || Math.abs(window.getEpoch() - resetEpoch) <= 1)) {
        addReusableCursor(
            window,
            SendChain.RECOVERY_INDEX_COUNT,
            SendChain.ANSWER_INDEX_COUNT,
            weight * RESET_PROBABILITY);
      }
      return;
    }
    if (isUnexpected(window)) {
      probability = !byTraffic && window.isComplete() ? 1 : UNEXPECTED_PROBABILITY;
      decay = 1;
    } else if (!byTraffic) {
      probability = 1;
      decay = 1;
    } else if (chain.hasEnded()) {
      probability *= ENDED_FACTOR;
    }
    cursors.add(new Cursor(window, false, knownCount, weight * probability, decay));
    if (byTraffic && !isUnexpected(window) && chain.kind != ReceiveChain.Kind.LIST) {
      // A marker exists once the first index beyond the lookahead is used.
      double distance = 1 + decay * Math.max(0, CountMarker.MIN_LOOKAHEAD_COUNT - knownCount);
      double value = weight * probability / (distance * distance * distance);
      Cursor cursor = new Cursor(window, false, CountMarker.FIRST_INDEX, value, MARKER_DECAY);
      cursor.endIndex = CountMarker.FIRST_INDEX + CountMarker.MAX_COUNT;
      cursor.isSupplement = true;
      cursors.add(cursor);
    }
  }

  private void addReusableCursor(ReceiveWindow window, int firstIndex, int count, double value) {
    Cursor cursor = new Cursor(window, false, firstIndex, value, 0);
    cursor.endIndex = firstIndex + count;
    cursors.add(cursor);
  }

  /** Returns whether only a wrong clock or a reused invitation can add an envelope. */
  private static boolean isUnexpected(ReceiveWindow window) {
    return window.isComplete() || isOfUsedInvitation(window);
  }

  static boolean isOfUsedInvitation(ReceiveWindow window) {
    return window.chain.kind == ReceiveChain.Kind.INVITATION
        && window.chain.getChannel().getSession().getInvitationSecret() == null;
  }

  /** Returns the share of the window's envelopes that reach this node's zone around now. */
  private double getArrivalWeight(ReceiveWindow window) {
    int delaySeconds = window.chain.getChannel().getDelaySeconds();
    long oldestAge = middleSeconds - (long) window.getEpoch() * Epochs.EPOCH_SECONDS;
    long youngestAge = oldestAge - Epochs.EPOCH_SECONDS - FETCH_SECONDS;
    double share =
        delaySeconds == 0
            ? (oldestAge > 0 ? UNKNOWN_DELAY_WEIGHT : 0)
            : getArrivedShare(oldestAge, delaySeconds) - getArrivedShare(youngestAge, delaySeconds);
    return Math.max(MIN_WEIGHT, share);
  }

  /** A log-logistic distribution of delays, with {@code medianSeconds} as its median. */
  private static double getArrivedShare(long ageSeconds, int medianSeconds) {
    double ratio = (double) Math.max(0, ageSeconds) / medianSeconds;
    return ratio * ratio / (1 + ratio * ratio);
  }

  /** Follows each sequence while its values can still be among the best. */
  private void countValues(ReceiveWindow window) {
    createCursors(window);
    for (Cursor cursor : cursors) {
      for (boolean hasNext = true; hasNext && cursor.getBucket() >= lowestBucket; ) {
        bucketSizes[cursor.getBucket()]++;
        valueCount++;
        while (valueCount - bucketSizes[lowestBucket] >= rankedCount) {
          valueCount -= bucketSizes[lowestBucket++];
        }
        hasNext = cursor.advance();
      }
    }
  }

  private void resetPositions() {
    int rank = 0;
    for (int bucket = BUCKET_COUNT - 1; bucket >= 0; bucket--) {
      nextRanks[bucket] = bucket < lowestBucket ? rankedCount : rank;
      rank += bucketSizes[bucket];
    }
    nextUnrankedPosition = Math.min(valueCount, rankedCount);
  }

  /** Fills the lists of the present window. The order within a bucket does not matter. */
  private void selectIndexes(ReceiveWindow window, LocalIndexes local) {
    createCursors(window);
    // Unlike clear(), these take no time for the elements.
    selectedIndexes.elementsCount = 0;
    positions.elementsCount = 0;
    indexes.elementsCount = 0;
    for (Cursor cursor : cursors) {
      boolean hasNext = true;
      while (hasNext && nextRanks[cursor.getBucket()] < rankedCount) {
        int rank = nextRanks[cursor.getBucket()]++;
        if (rank < testedCount && !cursor.isSupplement) {
          window.widenTestedRange(cursor.index, cursor.index + 1);
        }
        hasNext = select(cursor, rank);
      }
      for (int minCount = getMinCount(cursor); hasNext && cursor.count < minCount; ) {
        hasNext = select(cursor, nextUnrankedPosition++);
      }
    }
    local.collectAll(window, indexes);
    Arrays.sort(indexes.buffer, 0, indexes.size());
    int distinctCount = 0;
    for (int i = 0; i < indexes.size(); i++) {
      if (i == 0 || indexes.get(i) != indexes.get(distinctCount - 1)) {
        indexes.set(distinctCount++, indexes.get(i));
      }
    }
    indexes.elementsCount = distinctCount;
  }

  /** A second address lets a rarely tested window survive the loss of its first envelope. */
  private static int getMinCount(Cursor cursor) {
    return cursor.window.isReusable()
        ? cursor.endIndex
        : cursor.count > 0 || cursor.isSupplement || isUnexpected(cursor.window) ? 1 : 2;
  }

  private boolean select(Cursor cursor, int position) {
    selectedIndexes.add(cursor.index);
    indexes.add(cursor.index);
    positions.add(position);
    return cursor.advance();
  }
}
