package org.driftpost.core.network;

import java.util.Arrays;
import org.driftpost.core.model.MalformedDataException;

/** Reads what {@link FieldWriter} wrote. Every error is a {@link MalformedDataException}. */
final class FieldReader {
  private final String formatName;
  private final byte[] buffer;
  private final int end;
  private int offset;

  FieldReader(String formatName, byte[] buffer) {
    this(formatName, buffer, 0, buffer.length);
  }

  FieldReader(String formatName, byte[] buffer, int offset, int length) {
    this.formatName = formatName;
    this.buffer = buffer;
    this.offset = offset;
    this.end = offset + length;
  }

  int getRemainingBytes() {
    return end - offset;
  }

  void expectVersion(int expectedVersion) {
    long version = readLong();
    if (version != expectedVersion) {
      throw createError("version is " + version + ", expected " + expectedVersion);
    }
  }

  long readLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      requireBytes(1);
      byte next = buffer[offset++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw createError("an integer is longer than 10 bytes");
  }

  int readUnsigned(String fieldName, int maximum) {
    return checkRange(fieldName, readLong(), 0, maximum);
  }

  /** Returns {@code base} plus a zigzag difference; the sum's magnitude is at most the maximum. */
  int readSigned(String fieldName, int base, int maximum) {
    long zigzag = readLong();
    return checkRange(fieldName, base + (zigzag >>> 1 ^ -(zigzag & 1)), -maximum, maximum);
  }

  /** Reads the length of a list whose items take at least one byte each. */
  int readCount(String fieldName) {
    return readUnsigned(fieldName, getRemainingBytes());
  }

  byte[] readBytes(int length) {
    requireBytes(length);
    offset += length;
    return Arrays.copyOfRange(buffer, offset - length, offset);
  }

  byte[] readLengthPrefixed() {
    return readBytes(readCount("field length"));
  }

  MalformedDataException createError(String cause) {
    return new MalformedDataException("invalid " + formatName + ": " + cause);
  }

  private int checkRange(String fieldName, long value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw createError(fieldName + " " + value + " is outside [" + minimum + ", " + maximum + "]");
    }
    return (int) value;
  }

  private void requireBytes(int length) {
    if (length > getRemainingBytes()) {
      throw createError("the data is truncated");
    }
  }
}
