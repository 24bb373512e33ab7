package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.carry.SaltedLookup;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.filter.RiceCode;
import org.driftpost.core.filter.RicePage;
import org.driftpost.core.model.MalformedDataException;

/**
 * The records of {@link OfferFormat#COMPACT}. An offer has a table of its distinct shares, the most
 * frequent first, and each entry's index in it. An answer lists only the entries that are not
 * {@link Offer#HELD}. journal/offer-encoding.md has the measurements.
 */
final class CompactOffer {
  static final int VALUE_BITS = SaltedLookup.MIN_VALUE_BITS;

  private static final int SHARE_CODE_COUNT = 1 << Byte.SIZE;
  private static final int WEIGHT_MASK = Weight.COARSE_CODE_LIMIT - 1;

  /** Holders spread a relay bit, so its answer has this many further bits of the hash. */
  private static final int CHECK_BITS = 4;

  /** The answers other than {@link Offer#HELD}, by their type on air. */
  private static final byte[] LISTED_ANSWERS = new byte[2 + (1 << CHECK_BITS)];

  private static final byte[] TYPES_BY_ANSWER = new byte[1 << (Offer.ANSWER_BITS + CHECK_BITS)];

  static {
    LISTED_ANSWERS[0] = Offer.WANTED;
    LISTED_ANSWERS[1] = Offer.VACCINATED;
    for (int check = 0; check < 1 << CHECK_BITS; check++) {
      LISTED_ANSWERS[2 + check] = createRelayAnswer((long) check << VALUE_BITS);
    }
    for (int type = 0; type < LISTED_ANSWERS.length; type++) {
      TYPES_BY_ANSWER[LISTED_ANSWERS[type]] = (byte) type;
    }
  }

  private CompactOffer() {}

  /**
   * Rounds the weight of {@code share} to a power of two. An odd code is the mean of its two
   * neighbours, and the low bit of {@code randomByte} had no part in choosing it.
   */
  static byte roundToOctave(byte share, byte randomByte) {
    boolean isLeast = (share & WEIGHT_MASK) == WEIGHT_MASK;
    return isLeast ? share : (byte) ((share + (randomByte & 1)) & ~1);
  }

  static byte createRelayAnswer(long hash) {
    int check = (int) (hash >>> VALUE_BITS) & ((1 << CHECK_BITS) - 1);
    return (byte) (check << Offer.ANSWER_BITS | Offer.HELD_AT_RELAY);
  }

  static Offer.Encoded encode(Offer offer) {
    char[] order = RicePage.sortIndexes(offer.values(), VALUE_BITS);
    byte[] page = RicePage.encode(offer.values(), order, VALUE_BITS);
    byte[] table = listByFrequency(offer.shares());
    int[] indexesByShare = new int[SHARE_CODE_COUNT];
    for (int index = 0; index < table.length; index++) {
      indexesByShare[table[index] & 0xff] = index;
    }
    int[] indexes = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      indexes[i] = indexesByShare[offer.shares()[order[i]] & 0xff];
    }
    byte[] code = RiceCode.encode(indexes);
    ByteBuffer record =
        ByteBuffer.allocate(2 + Short.BYTES + page.length + table.length + code.length);
    record.put(RecordKind.COMPACT_OFFER).putShort((short) page.length).put(page);
    record.put((byte) (table.length - 1)).put(table).put(code);
    return new Offer.Encoded(record.array(), order);
  }

  /** Returns the distinct {@code shares}, the most frequent first; for none, an unused one. */
  private static byte[] listByFrequency(byte[] shares) {
    int[] keys = new int[SHARE_CODE_COUNT];
    for (byte share : shares) {
      keys[share & 0xff]++;
    }
    int distinctCount = 0;
    for (int share = 0; share < SHARE_CODE_COUNT; share++) {
      int count = keys[share];
      keys[distinctCount] = -count << Byte.SIZE | share;
      distinctCount += Math.min(count, 1);
    }
    Arrays.sort(keys, 0, distinctCount);
    byte[] table = new byte[Math.max(1, distinctCount)];
    for (int index = 0; index < table.length; index++) {
      table[index] = (byte) keys[index];
    }
    return table;
  }

  static Offer decode(ByteBuffer body) {
    int[] values = Offer.decodeValues(body, VALUE_BITS);
    byte[] table = RecordKind.readBytes(body, (body.get() & 0xff) + 1);
    int[] indexes = RiceCode.decode(body);
    if (indexes.length != values.length) {
      throw new MalformedDataException(
          "an offer has " + values.length + " values and " + indexes.length + " shares");
    }
    byte[] shares = new byte[values.length];
    for (int i = 0; i < shares.length; i++) {
      if (indexes[i] >= table.length) {
        throw new MalformedDataException(
            "share index " + indexes[i] + " exceeds a table of " + table.length);
      }
      shares[i] = table[indexes[i]];
    }
    return new Offer(values, shares);
  }

  /** A number counts the held entries since the previous listed one, above the type. */
  static byte[] encodeAnswers(byte[] answers) {
    int[] numbers = new int[answers.length];
    int count = 0;
    int heldCount = 0;
    // A branch would be mispredicted for each listed entry.
    for (byte answer : answers) {
      int listed = Math.min(answer ^ Offer.HELD, 1);
      numbers[count] = LISTED_ANSWERS.length * heldCount + TYPES_BY_ANSWER[answer];
      count += listed;
      heldCount = (heldCount + 1) & (listed - 1);
    }
    return RecordKind.createRecord(
        RecordKind.COMPACT_ANSWER, RiceCode.encode(Arrays.copyOf(numbers, count)));
  }

  static byte[] decodeAnswers(Offer.Encoded offer, ByteBuffer body) {
    char[] order = offer.order();
    byte[] answers = new byte[order.length];
    Arrays.fill(answers, (byte) Offer.HELD);
    int position = -1;
    for (int number : RiceCode.decode(body)) {
      position += 1 + number / LISTED_ANSWERS.length;
      if (position >= order.length) {
        throw new MalformedDataException(
            "an answer names entry " + position + " of an offer of " + order.length);
      }
      answers[order[position]] = LISTED_ANSWERS[number % LISTED_ANSWERS.length];
    }
    return answers;
  }
}
