package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.carry.Share;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.model.MalformedDataException;

/**
 * Asks whether the peer lacks some envelopes: the salted value of each address, and its {@link
 * Share}.
 */
public record Offer(int[] values, byte[] shares) {
  public static final int MAX_ENTRY_COUNT = 1024;
  public static final int VALUE_BITS = Integer.SIZE;

  /** Bounds the memory and the work of a round. */
  public static final int MAX_COUNT_PER_ROUND = 128;

  public static final int ENTRY_BYTES = Integer.BYTES + 1;

  // The answers, 2 bits for each entry.
  public static final int WANTED = 0;
  public static final int HELD = 1;
  public static final int HELD_AT_RELAY = 2;

  /** The peer has a vaccine, which follows. */
  public static final int VACCINATED = 3;

  private static final int ANSWERS_PER_BYTE = 4;

  /**
   * Returns the value by which an offer names each of {@code addresses}: the low bits of its hash,
   * which are independent of the top bits that a query or an announcement with this salt has.
   */
  public static int[] computeValues(AddressPrf salt, long[] addresses) {
    long[] hashes = new long[addresses.length];
    salt.apply(addresses, 0, addresses.length, hashes, 0);
    int[] values = new int[hashes.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = (int) hashes[i];
    }
    return values;
  }

  public byte[] encode() {
    ByteBuffer record = ByteBuffer.allocate(1 + values.length * ENTRY_BYTES);
    record.put(RecordKind.OFFER).put(shares).asIntBuffer().put(values);
    return record.array();
  }

  /** Decodes what follows the kind byte. */
  public static Offer decode(ByteBuffer body) {
    if (body.remaining() % ENTRY_BYTES != 0) {
      throw new MalformedDataException("offer of " + body.remaining() + " bytes has a part entry");
    }
    int[] values = new int[body.remaining() / ENTRY_BYTES];
    byte[] shares = RecordKind.readBytes(body, values.length);
    body.asIntBuffer().get(values);
    return new Offer(values, shares);
  }

  public static byte[] encodeAnswers(byte[] answers) {
    byte[] record = new byte[1 + (answers.length + ANSWERS_PER_BYTE - 1) / ANSWERS_PER_BYTE];
    record[0] = RecordKind.OFFER_ANSWER;
    for (int i = 0; i < answers.length; i++) {
      record[1 + i / ANSWERS_PER_BYTE] |= (byte) (answers[i] << (2 * (i % ANSWERS_PER_BYTE)));
    }
    return record;
  }

  /** Decodes the answers to an offer of {@code entryCount} entries, after the kind byte. */
  public static byte[] decodeAnswers(ByteBuffer body, int entryCount) {
    byte[] answers = new byte[entryCount];
    int packed = 0;
    for (int i = 0; i < entryCount; i++) {
      packed = i % ANSWERS_PER_BYTE == 0 ? body.get() : packed >> 2;
      answers[i] = (byte) (packed & 3);
    }
    return answers;
  }
}
