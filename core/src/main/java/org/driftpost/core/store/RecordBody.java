package org.driftpost.core.store;

import java.nio.ByteBuffer;
import org.driftpost.core.model.MalformedDataException;

/** Opens the body of a stored record, whose first byte is its version. */
public final class RecordBody {
  private RecordBody() {}

  /** Returns the body, positioned after its version byte. */
  public static ByteBuffer open(byte[] buffer, int offset, int length, int expectedVersion) {
    ByteBuffer input = ByteBuffer.wrap(buffer, offset, length);
    int version = input.get() & 0xff;
    if (version != expectedVersion) {
      throw new MalformedDataException(
          "the record has version " + version + ", expected " + expectedVersion);
    }
    return input;
  }
}
