package org.driftpost.core.network;

import java.io.ByteArrayOutputStream;

/** Writes the LEB128 integers and byte strings of this package's formats. */
final class FieldWriter {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  FieldWriter writeUnsigned(long value) {
    long remaining = value;
    while ((remaining & ~0x7fL) != 0) {
      output.write((int) (remaining & 0x7f) | 0x80);
      remaining >>>= 7;
    }
    output.write((int) remaining);
    return this;
  }

  /** Writes {@code value} in zigzag encoding. */
  FieldWriter writeSigned(long value) {
    return writeUnsigned(value << 1 ^ value >> 63);
  }

  FieldWriter writeBytes(byte[] bytes) {
    output.write(bytes, 0, bytes.length);
    return this;
  }

  FieldWriter writeLengthPrefixed(byte[] bytes) {
    return writeUnsigned(bytes.length).writeBytes(bytes);
  }

  byte[] toByteArray() {
    return output.toByteArray();
  }
}
