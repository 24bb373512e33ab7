package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;

/** Reads what {@link FieldWriter} wrote. Every error is a {@link MalformedDataException}. */
public final class FieldReader {
  private final String formatName;
  private final byte[] buffer;
  private int offset;

  public FieldReader(String formatName, byte[] buffer) {
    this.formatName = formatName;
    this.buffer = buffer;
  }

  public boolean hasRemaining() {
    return offset < buffer.length;
  }

  public void expectVersion(int expectedVersion) {
    long version = readLong();
    if (version != expectedVersion) {
      throw createError("version is " + version + ", expected " + expectedVersion);
    }
  }

  public long readLong() {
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

  public int readUnsigned(String fieldName, int maximum) {
    return checkRange(fieldName, readLong(), 0, maximum);
  }

  /** Returns {@code base} plus a zigzag difference; the sum's magnitude is at most the maximum. */
  public int readSigned(String fieldName, int base, int maximum) {
    long zigzag = readLong();
    return checkRange(fieldName, base + (zigzag >>> 1 ^ -(zigzag & 1)), -maximum, maximum);
  }

  /** Reads the length of a list whose items take at least one byte each. */
  public int readCount(String fieldName) {
    return readUnsigned(fieldName, buffer.length - offset);
  }

  public byte[] readBytes(int length) {
    requireBytes(length);
    offset += length;
    return Arrays.copyOfRange(buffer, offset - length, offset);
  }

  public byte[] readRemaining() {
    return readBytes(buffer.length - offset);
  }

  /** Reads items up to the end of the data. */
  public <T> List<T> readAll(Function<FieldReader, T> itemReader) {
    List<T> items = new ArrayList<>();
    while (hasRemaining()) {
      items.add(itemReader.apply(this));
    }
    return items;
  }

  public <E> E readEnum(String fieldName, E[] values) {
    return values[readUnsigned(fieldName, values.length - 1)];
  }

  public byte[] readLengthPrefixed() {
    return readBytes(readCount("field length"));
  }

  SortedMap<Integer, byte[]> readMap(String keyName) {
    SortedMap<Integer, byte[]> map = new TreeMap<>();
    for (int remaining = readCount(keyName + " count"); remaining > 0; remaining--) {
      map.put(readUnsigned(keyName, Integer.MAX_VALUE), readLengthPrefixed());
    }
    return map;
  }

  public Position readPosition() {
    return new Position(
        readSigned("x coordinate", 0, ZoneMap.MAX_COORDINATE_METRES),
        readSigned("y coordinate", 0, ZoneMap.MAX_COORDINATE_METRES));
  }

  public MalformedDataException createError(String cause) {
    return new MalformedDataException("invalid " + formatName + ": " + cause);
  }

  private int checkRange(String fieldName, long value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw createError(fieldName + " " + value + " is outside [" + minimum + ", " + maximum + "]");
    }
    return (int) value;
  }

  private void requireBytes(int length) {
    if (length > buffer.length - offset) {
      throw createError("the data is truncated");
    }
  }
}
