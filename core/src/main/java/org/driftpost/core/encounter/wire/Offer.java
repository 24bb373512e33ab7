package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.model.MalformedDataException;

/**
 * Asks whether the peer lacks some envelopes. An entry is, from the high bits: a salted hash of the
 * address (25), whether a relay of this zone has had the envelope (1), and the coarse weight that
 * the peer gets (6).
 */
public record Offer(int[] entries) {
  public static final int MAX_ENTRY_COUNT = 2040;
  public static final int VALUE_BITS = 25;

  // The answers, 2 bits for each entry.
  public static final int WANTED = 0;
  public static final int HELD = 1;
  public static final int HELD_AT_RELAY = 2;

  /** The peer has a vaccine, which follows. */
  public static final int VACCINATED = 3;

  private static final int VALUE_SHIFT = Integer.SIZE - VALUE_BITS;
  private static final int AT_RELAY_BIT = 0x40;
  private static final int ANSWERS_PER_BYTE = 4;

  public static int createEntry(long hash, boolean atRelay, int coarseWeight) {
    return Page.getValue(hash, VALUE_BITS) << VALUE_SHIFT
        | (atRelay ? AT_RELAY_BIT : 0)
        | coarseWeight;
  }

  public static int getValue(int entry) {
    return entry >>> VALUE_SHIFT;
  }

  public static boolean isAtRelay(int entry) {
    return (entry & AT_RELAY_BIT) != 0;
  }

  public static float getShare(int entry) {
    return Weight.decodeCoarse(entry & (Weight.COARSE_CODE_LIMIT - 1));
  }

  public byte[] encode() {
    ByteBuffer record = ByteBuffer.allocate(1 + entries.length * Integer.BYTES);
    record.put(RecordKind.OFFER).asIntBuffer().put(entries);
    return record.array();
  }

  /** Decodes what follows the kind byte. */
  public static Offer decode(ByteBuffer body) {
    if (body.remaining() % Integer.BYTES != 0) {
      throw new MalformedDataException("offer of " + body.remaining() + " bytes has a part entry");
    }
    int[] entries = new int[body.remaining() / Integer.BYTES];
    body.asIntBuffer().get(entries);
    return new Offer(entries);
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
