package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.carry.SaltedLookup;
import org.driftpost.core.carry.Share;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.filter.RicePage;

/**
 * Asks whether the peer lacks some envelopes: the salted value of each address, and its {@link
 * Share}.
 */
public record Offer(int[] values, byte[] shares) {
  public static final int MAX_ENTRY_COUNT = RicePage.MAX_VALUES;
  public static final int VALUE_BITS = SaltedLookup.VALUE_BITS;

  /** Bounds the memory and the work of a round. */
  public static final int MAX_COUNT_PER_ROUND = 128;

  /** An answer has its code in these low bits, and see {@link OfferFormat#createRelayAnswer}. */
  public static final int ANSWER_BITS = 2;

  public static final int ANSWER_MASK = (1 << ANSWER_BITS) - 1;

  // The codes of the answers.
  public static final int WANTED = 0;
  public static final int HELD = 1;
  public static final int HELD_AT_RELAY = 2;

  /** The peer has a vaccine, which follows. */
  public static final int VACCINATED = 3;

  private static final int ANSWERS_PER_BYTE = 4;

  /** A record, which lists the entries by value, and the index of each entry in its offer. */
  public record Encoded(byte[] record, char[] order) {
    /** Decodes what follows the kind byte of the answer, into the order of the offer's entries. */
    public byte[] decodeAnswers(ByteBuffer body) {
      byte[] answers = new byte[order.length];
      int packed = 0;
      for (int i = 0; i < order.length; i++) {
        packed = i % ANSWERS_PER_BYTE == 0 ? body.get() : packed >> 2;
        answers[order[i]] = (byte) (packed & 3);
      }
      return answers;
    }
  }

  /**
   * Returns the value by which an offer names each of {@code addresses}: the low bits of its hash,
   * which are independent of the top bits that a query or an announcement with this salt has.
   */
  public static int[] computeValues(AddressPrf salt, long[] addresses) {
    long[] hashes = new long[addresses.length];
    salt.apply(addresses, 0, addresses.length, hashes, 0);
    int[] values = new int[hashes.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = SaltedLookup.toValue(hashes[i]);
    }
    return values;
  }

  /** The record's length depends only on the number of entries. */
  public Encoded encode() {
    char[] order = RicePage.sortIndexes(values, VALUE_BITS);
    byte[] page = RicePage.encode(values, order, VALUE_BITS);
    int maxPageBytes = RicePage.getMaxEncodedBytes(values.length, VALUE_BITS);
    ByteBuffer record = ByteBuffer.allocate(1 + Short.BYTES + maxPageBytes + shares.length);
    record.put(RecordKind.OFFER).putShort((short) page.length).put(page);
    for (char index : order) {
      record.put(shares[index]);
    }
    return new Encoded(record.array(), order);
  }

  /** Decodes what follows the kind byte. */
  public static Offer decode(ByteBuffer body) {
    int[] values = decodeValues(body, VALUE_BITS);
    return new Offer(values, RecordKind.readBytes(body, values.length));
  }

  /** Decodes a page behind its length. */
  static int[] decodeValues(ByteBuffer body, int valueBits) {
    byte[] page = RecordKind.readBytes(body, body.getShort() & 0xffff);
    return RicePage.decode(ByteBuffer.wrap(page), valueBits);
  }

  public static byte[] encodeAnswers(byte[] answers) {
    byte[] record = new byte[1 + (answers.length + ANSWERS_PER_BYTE - 1) / ANSWERS_PER_BYTE];
    record[0] = RecordKind.OFFER_ANSWER;
    for (int i = 0; i < answers.length; i++) {
      record[1 + i / ANSWERS_PER_BYTE] |= (byte) (answers[i] << (2 * (i % ANSWERS_PER_BYTE)));
    }
    return record;
  }
}
