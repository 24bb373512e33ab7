package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;

/** Asks for entries of an announcement. An entry is its page index (high half) and its value. */
public record Request(long[] entries) {
  public static final int MAX_ENTRY_COUNT = 256;

  /** Follows the other requests for a whole announcement. */
  public static final Request LAST = new Request(new long[0]);

  private static final int ENTRY_BYTES = 1 + Integer.BYTES;

  public static long toEntry(int pageIndex, int value) {
    return (long) pageIndex << 32 | value;
  }

  public static int getPageIndex(long entry) {
    return (int) (entry >>> 32);
  }

  public static int getValue(long entry) {
    return (int) entry;
  }

  /** Returns the fewest requests that have {@code entries}, in their order. */
  public static List<Request> split(long[] entries) {
    List<Request> requests = new ArrayList<>();
    for (int start = 0; start < entries.length; start += MAX_ENTRY_COUNT) {
      int end = Math.min(entries.length, start + MAX_ENTRY_COUNT);
      requests.add(new Request(Arrays.copyOfRange(entries, start, end)));
    }
    return requests;
  }

  public byte[] encode() {
    ByteBuffer record =
        ByteBuffer.allocate(1 + entries.length * ENTRY_BYTES).put(RecordKind.REQUEST);
    for (long entry : entries) {
      record.put((byte) getPageIndex(entry)).putInt(getValue(entry));
    }
    return record.array();
  }

  /** Decodes what follows the kind byte. */
  public static Request decode(ByteBuffer body) {
    if (body.remaining() % ENTRY_BYTES != 0 || body.remaining() > MAX_ENTRY_COUNT * ENTRY_BYTES) {
      throw new MalformedDataException("invalid request length " + body.remaining());
    }
    long[] entries = new long[body.remaining() / ENTRY_BYTES];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = toEntry(body.get() & 0xff, body.getInt() & Integer.MAX_VALUE);
    }
    return new Request(entries);
  }
}
