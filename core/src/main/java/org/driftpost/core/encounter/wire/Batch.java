package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;

/**
 * Step 1 of up to {@link #MAX_ITEM_COUNT} handoffs. Each item is the number of copies given (1
 * byte; 0 for a deposit), then the envelope, which starts at {@code offsets[i]} of {@code buffer}.
 */
public record Batch(byte[] buffer, int[] offsets) {
  public static final int MAX_ITEM_COUNT = 24;

  /** The most batches that a giver may have sent and not yet confirmed. */
  public static final int MAX_OPEN_COUNT = 4;

  public int getGivenCount(int item) {
    return buffer[offsets[item] - 1] & 0xff;
  }

  public static byte[] encode(List<byte[]> items) {
    int length = 1;
    for (byte[] item : items) {
      length += item.length;
    }
    ByteBuffer record = ByteBuffer.allocate(length).put(RecordKind.BATCH);
    for (byte[] item : items) {
      record.put(item);
    }
    return record.array();
  }

  /** Decodes what follows the kind byte. The result shares the array of {@code body}. */
  public static Batch decode(ByteBuffer body) {
    int[] offsets = new int[MAX_ITEM_COUNT];
    int itemCount = 0;
    int position = body.position();
    while (position + 1 < body.limit() && itemCount < MAX_ITEM_COUNT) {
      offsets[itemCount++] = position + 1;
      position += 1 + Envelope.getLength(body.get(position + 1));
    }
    if (position != body.limit()) {
      throw new MalformedDataException(
          "batch of " + body.remaining() + " bytes is not whole items");
    }
    return new Batch(body.array(), Arrays.copyOf(offsets, itemCount));
  }
}
