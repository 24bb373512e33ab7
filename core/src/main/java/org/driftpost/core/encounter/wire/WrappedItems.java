package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.model.MalformedDataException;

/** The body of an upload, of a part of a stream, or of a relay's reply: wrapped items. */
public final class WrappedItems {
  private WrappedItems() {}

  /** Passes the offset of each item in the array of {@code body}. */
  public static void forEach(ByteBuffer body, IntConsumer handler) {
    byte[] buffer = body.array();
    for (int offset = body.position(); offset < body.limit(); ) {
      int length = CacheItem.getLength(buffer[offset]);
      if (!CacheItem.isWrapped(buffer[offset]) || offset + length > body.limit()) {
        throw new MalformedDataException(
            "a record of " + body.remaining() + " bytes is not whole wrapped items");
      }
      handler.accept(offset);
      offset += length;
    }
  }
}
