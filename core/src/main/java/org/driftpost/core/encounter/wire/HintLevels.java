package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.filter.RiceCode;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.Forwarding;
import org.jspecify.annotations.Nullable;

/**
 * For the entries of the offer or the answer that follows, how much nearer to its destination each
 * envelope has been: from level 0, no nearer than this zone, to {@link #MAX_LEVEL}, arrived. The
 * record lists only the levels above 0, and is omitted if there is none.
 */
public final class HintLevels {
  public static final HintLevels NONE = new HintLevels(new int[0]);

  private static final int MAX_LEVEL = Forwarding.MAX_HINT_LEVEL;

  /** A number is {@link #MAX_LEVEL} times the entries skipped before it, plus its level less 1. */
  private final int[] numbers;

  private HintLevels(int[] numbers) {
    this.numbers = numbers;
  }

  /** Returns the record for the {@code levels} of the entries of {@code offer}, or null. */
  public static byte @Nullable [] encodeOffered(Offer.Encoded offer, byte[] levels) {
    byte[] sorted = new byte[offer.order().length];
    for (int i = 0; i < sorted.length; i++) {
      sorted[i] = levels[offer.order()[i]];
    }
    return encode(RecordKind.OFFER_HINTS, sorted);
  }

  /** Returns the record for the {@code levels} of a decoded offer's entries, or null. */
  public static byte @Nullable [] encodeAnswered(byte[] levels) {
    return encode(RecordKind.ANSWER_HINTS, levels);
  }

  private static byte @Nullable [] encode(byte kind, byte[] levels) {
    int[] numbers = new int[levels.length];
    int count = 0;
    int previousEntry = -1;
    for (int entry = 0; entry < levels.length; entry++) {
      if (levels[entry] > 0) {
        numbers[count++] = MAX_LEVEL * (entry - previousEntry - 1) + levels[entry] - 1;
        previousEntry = entry;
      }
    }
    return count == 0
        ? null
        : RecordKind.createRecord(kind, RiceCode.encode(Arrays.copyOf(numbers, count)));
  }

  /** Decodes what follows the kind byte. */
  public static HintLevels decode(ByteBuffer body) {
    return new HintLevels(RiceCode.decode(body));
  }

  /**
   * Returns the levels that the peer has answered, in the order of the entries of {@code offer}.
   */
  public byte[] expandAnswered(Offer.Encoded offer) {
    byte[] sorted = expandOffered(offer.order().length);
    byte[] levels = new byte[sorted.length];
    for (int i = 0; i < sorted.length; i++) {
      levels[offer.order()[i]] = sorted[i];
    }
    return levels;
  }

  /** Returns the level of each of a decoded offer's {@code entryCount} entries. */
  public byte[] expandOffered(int entryCount) {
    byte[] levels = new byte[entryCount];
    int entry = -1;
    for (int number : numbers) {
      entry += 1 + number / MAX_LEVEL;
      if (entry >= entryCount) {
        throw new MalformedDataException(
            "a hint level names entry " + entry + " of an offer of " + entryCount);
      }
      levels[entry] = (byte) (1 + number % MAX_LEVEL);
    }
    return levels;
  }
}
