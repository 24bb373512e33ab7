package org.driftpost.core.store;

import java.nio.ByteBuffer;
import org.driftpost.core.model.MalformedDataException;

/** Opens the body of a stored record, whose first byte is its version. */
public final class RecordBody {
  /** The version of the NODE record. A release refuses a store with a later one. */
  public static final byte NODE_VERSION = 3;

  private static final String LATER_VERSION_CODE = "later_version";

  private RecordBody() {}

  /** Returns the body, positioned after its version byte. */
  public static ByteBuffer open(byte[] buffer, int offset, int length, int expectedVersion) {
    ByteBuffer input = ByteBuffer.wrap(buffer, offset, length);
    int version = input.get() & 0xff;
    checkVersion(version, expectedVersion, expectedVersion);
    return input;
  }

  public static void checkVersion(int version, int firstVersion, int latestVersion) {
    if (version < firstVersion || version > latestVersion) {
      throw new MalformedDataException(
          version > latestVersion ? LATER_VERSION_CODE : "malformed",
          "the record has version "
              + version
              + ", expected "
              + firstVersion
              + " to "
              + latestVersion);
    }
  }

  /** Returns whether {@code failure} means that a later release wrote the record. */
  static boolean isLaterVersion(RuntimeException failure) {
    return failure instanceof MalformedDataException malformed
        && malformed.getCode().equals(LATER_VERSION_CODE);
  }
}
