package org.driftpost.core.encounter.wire;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import org.driftpost.core.carry.Share;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;

/**
 * The envelopes of a record, which start at {@code offsets} of {@code buffer}. Each follows its
 * share and its progress hint, and in a handoff those follow the number of copies given.
 */
public record Batch(byte[] buffer, int[] offsets) {
  /** The most handoffs in one record. */
  public static final int MAX_ITEM_COUNT = 24;

  /** The most batches that a giver may have sent and not yet confirmed. */
  public static final int MAX_OPEN_COUNT = 4;

  public static final int COPY_PREFIX_BYTES = 2;
  public static final int HANDOFF_PREFIX_BYTES = 1 + COPY_PREFIX_BYTES;

  public int getGivenCount(int item) {
    return buffer[offsets[item] - 3] & 0xff;
  }

  public Share getShare(int item) {
    return Share.decode(buffer[offsets[item] - 2]);
  }

  /** Writes the two bytes before the envelope at {@code offset}. */
  public static void writeAttributes(byte[] target, int offset, byte share, int hint) {
    target[offset - 2] = share;
    target[offset - 1] = (byte) hint;
  }

  public int getHint(int item) {
    return buffer[offsets[item] - 1] & 0xff;
  }

  /** Decodes what follows the kind byte of a handoff. The result shares the array of the body. */
  public static Batch decodeHandoffs(ByteBuffer body) {
    Batch batch = decode(body, HANDOFF_PREFIX_BYTES);
    if (batch.offsets.length > MAX_ITEM_COUNT) {
      throw new MalformedDataException(
          "batch has " + batch.offsets.length + " items, limit " + MAX_ITEM_COUNT);
    }
    return batch;
  }

  /** As {@link #decodeHandoffs}, for cache copies. */
  public static Batch decodeCopies(ByteBuffer body) {
    return decode(body, COPY_PREFIX_BYTES);
  }

  private static Batch decode(ByteBuffer body, int prefixBytes) {
    IntArrayList offsets = new IntArrayList();
    int position = body.position();
    while (position + prefixBytes < body.limit()) {
      offsets.add(position + prefixBytes);
      position += prefixBytes + Envelope.getLength(body.get(position + prefixBytes));
    }
    if (position != body.limit()) {
      throw new MalformedDataException(
          "batch of " + body.remaining() + " bytes is not whole items");
    }
    return new Batch(body.array(), offsets.toArray());
  }
}
