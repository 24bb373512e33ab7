package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.driftpost.core.filter.RiceCode;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.Forwarding;
import org.jspecify.annotations.Nullable;

/**
 * For the entries of the offer or the answer that follows, how much nearer to its destination each
 * envelope has been: from level 0, no nearer than this zone, to {@link #MAX_LEVEL}, arrived. The
 * record lists only the levels above 0, and is omitted if there is none.
 *
 * <p>Holders pass a lower hint on, so one false match of an offer's value would mark an envelope in
 * its whole zone. An answered level therefore has further bits of the hash, and an offered one only
 * tells the receiver which levels to answer.
 */
public final class HintLevels {
  public static final HintLevels NONE = new HintLevels(new int[0]);

  private static final int MAX_LEVEL = Forwarding.MAX_HINT_LEVEL;

  private static final int CHECK_BITS = 12;
  private static final int CHECK_MASK = (1 << CHECK_BITS) - 1;

  /**
   * A number is {@link #MAX_LEVEL} times the entries skipped before it, plus its level less 1. In
   * an answer it is above the check bits.
   */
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
    return encode(RecordKind.OFFER_HINTS, sorted, 0, entry -> 0);
  }

  /**
   * Returns the record for the {@code levels} of a decoded offer's entries, or null.
   *
   * @param hashes returns for an entry the hash of the copy that has its level
   */
  public static byte @Nullable [] encodeAnswered(byte[] levels, IntToLongFunction hashes) {
    return encode(
        RecordKind.ANSWER_HINTS, levels, CHECK_BITS, entry -> toCheck(hashes.applyAsLong(entry)));
  }

  private static int toCheck(long hash) {
    return (int) (hash >>> CompactOffer.VALUE_BITS) & CHECK_MASK;
  }

  private static byte @Nullable [] encode(
      byte kind, byte[] levels, int checkBits, IntUnaryOperator checks) {
    int[] numbers = new int[levels.length];
    int count = 0;
    int previousEntry = -1;
    for (int entry = 0; entry < levels.length; entry++) {
      if (levels[entry] > 0) {
        int number = MAX_LEVEL * (entry - previousEntry - 1) + levels[entry] - 1;
        numbers[count++] = number << checkBits | checks.applyAsInt(entry);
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
   * That of another envelope is 0.
   *
   * @param hashes returns the hash of an entry's address
   */
  public byte[] expandAnswered(Offer.Encoded offer, IntToLongFunction hashes) {
    byte[] levels = new byte[offer.order().length];
    int position = -1;
    for (int number : numbers) {
      position = findNextEntry(position, number >>> CHECK_BITS, levels.length);
      int entry = offer.order()[position];
      if (toCheck(hashes.applyAsLong(entry)) == (number & CHECK_MASK)) {
        levels[entry] = toLevel(number >>> CHECK_BITS);
      }
    }
    return levels;
  }

  /** Returns the level of each of a decoded offer's {@code entryCount} entries. */
  public byte[] expandOffered(int entryCount) {
    byte[] levels = new byte[entryCount];
    int entry = -1;
    for (int number : numbers) {
      entry = findNextEntry(entry, number, entryCount);
      levels[entry] = toLevel(number);
    }
    return levels;
  }

  private static int findNextEntry(int previousEntry, int number, int entryCount) {
    int entry = previousEntry + 1 + number / MAX_LEVEL;
    if (entry >= entryCount) {
      throw new MalformedDataException(
          "a hint level names entry " + entry + " of an offer of " + entryCount);
    }
    return entry;
  }

  private static byte toLevel(int number) {
    return (byte) (1 + number % MAX_LEVEL);
  }
}
