package org.driftpost.core.encounter.wire;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;

/**
 * Converts between a record of copies and its form for {@link Revision#EXTENDED}. The seven bytes
 * of each item that routing reads vary little within a record, so each is a column with a minimum
 * and a width in bits. The addresses and ciphertexts follow unchanged.
 */
public final class CompactCopies {
  /**
   * With fewer items an observer could work out their lengths, and then see from the bytes saved
   * how much their headers differ.
   */
  private static final int MIN_ITEM_COUNT = 16;

  private static final int ADDRESS_OFFSET = 1;

  /** From an envelope's start: the share, the hint, the first byte, the expiry and the zone. */
  private static final int[] COLUMN_OFFSETS = {-2, -1, 0, 9, 10, 11, 12};

  private static final int COLUMN_COUNT = COLUMN_OFFSETS.length;
  private static final int WIDTH_BITS = 4;

  /** The number of items, the minimums and the widths. */
  private static final int PREFIX_BYTES = 1 + COLUMN_COUNT + Integer.BYTES;

  private CompactCopies() {}

  /**
   * Returns the shorter of {@code record}, whose kind is {@link RecordKind#COPIES}, and its form.
   */
  public static byte[] encode(byte[] record) {
    int[] offsets = Batch.decodeCopies(ByteBuffer.wrap(record, 1, record.length - 1)).offsets();
    if (offsets.length < MIN_ITEM_COUNT) {
      return record;
    }
    byte[] minimums = new byte[COLUMN_COUNT];
    long[] rows = new long[offsets.length];
    int widths = 0;
    int rowBits = 0;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      int columnOffset = COLUMN_OFFSETS[column];
      int minimum = 0xff;
      for (int offset : offsets) {
        minimum = Math.min(minimum, record[offset + columnOffset] & 0xff);
      }
      int usedBits = 0;
      for (int item = 0; item < offsets.length; item++) {
        int excess = (record[offsets[item] + columnOffset] & 0xff) - minimum;
        usedBits |= excess;
        rows[item] |= (long) excess << rowBits;
      }
      int width = Integer.SIZE - Integer.numberOfLeadingZeros(usedBits);
      minimums[column] = (byte) minimum;
      widths |= width << (WIDTH_BITS * column);
      rowBits += width;
    }
    int rowBytes = getRowBytes(rows.length, rowBits);
    int length = record.length + PREFIX_BYTES + rowBytes - COLUMN_COUNT * rows.length;
    if (length >= record.length) {
      return record;
    }
    ByteBuffer output = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    output.put(RecordKind.COMPACT_COPIES).put((byte) rows.length).put(minimums).putInt(widths);
    putRows(output, rows, rowBits);
    for (int offset : offsets) {
      output.put(record, offset + ADDRESS_OFFSET, Long.BYTES);
      output.put(
          record,
          offset + Envelope.HEADER_BYTES,
          Envelope.getLength(record[offset]) - Envelope.HEADER_BYTES);
    }
    return output.array();
  }

  /** The items follow, so there is space for 8 bytes at each row. */
  private static void putRows(ByteBuffer output, long[] rows, int rowBits) {
    int start = output.position();
    long pendingBits = 0;
    for (int item = 0; item < rows.length; item++) {
      int bitIndex = item * rowBits;
      pendingBits |= rows[item] << (bitIndex & 7);
      output.putLong(start + (bitIndex >>> 3), pendingBits);
      pendingBits >>>= ((bitIndex & 7) + rowBits) & ~7;
    }
    ((Buffer) output).position(start + getRowBytes(rows.length, rowBits));
  }

  /** Decodes what follows the kind byte, into an array of its own. */
  public static Batch decode(ByteBuffer body) {
    int itemCount = body.get() & 0xff;
    byte[] minimums = RecordKind.readBytes(body, COLUMN_COUNT);
    int widths = Integer.reverseBytes(body.getInt());
    int rowBits = 0;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      rowBits += getWidth(widths, column);
    }
    byte[] rowBytes = RecordKind.readBytes(body, getRowBytes(itemCount, rowBits));
    ByteBuffer rows = ByteBuffer.wrap(Arrays.copyOf(rowBytes, rowBytes.length + Long.BYTES));
    rows.order(ByteOrder.LITTLE_ENDIAN);
    byte[] items = new byte[body.remaining() + COLUMN_COUNT * itemCount];
    ByteBuffer output = ByteBuffer.wrap(items);
    int[] offsets = new int[itemCount];
    int offset = Batch.COPY_PREFIX_BYTES;
    for (int item = 0; item < itemCount; item++) {
      offsets[item] = offset;
      // This read fails unless the body has the address, and so the array has space for a header.
      output.putLong(offset + ADDRESS_OFFSET, body.getLong());
      long row = rows.getLong((item * rowBits) >>> 3) >>> ((item * rowBits) & 7);
      for (int column = 0; column < COLUMN_COUNT; column++) {
        int width = getWidth(widths, column);
        items[offset + COLUMN_OFFSETS[column]] =
            (byte) (minimums[column] + (row & ((1 << width) - 1)));
        row >>>= width;
      }
      int length = Envelope.getLength(items[offset]);
      if (length - Envelope.HEADER_BYTES > body.remaining()) {
        throw new MalformedDataException("copy " + item + " of " + length + " bytes is truncated");
      }
      body.get(items, offset + Envelope.HEADER_BYTES, length - Envelope.HEADER_BYTES);
      offset += length + Batch.COPY_PREFIX_BYTES;
    }
    if (body.hasRemaining()) {
      throw new MalformedDataException(body.remaining() + " bytes follow the last copy");
    }
    return new Batch(items, offsets);
  }

  private static int getWidth(int widths, int column) {
    int width = widths >>> (WIDTH_BITS * column) & ((1 << WIDTH_BITS) - 1);
    if (width > Byte.SIZE) {
      throw new MalformedDataException("column " + column + " has " + width + " bits, limit 8");
    }
    return width;
  }

  private static int getRowBytes(int rowCount, int rowBits) {
    return (rowCount * rowBits + Byte.SIZE - 1) / Byte.SIZE;
  }
}
