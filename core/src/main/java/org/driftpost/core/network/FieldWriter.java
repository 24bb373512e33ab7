package org.driftpost.core.network;

import java.io.ByteArrayOutputStream;
import java.util.SortedMap;
import org.driftpost.core.model.Position;

/** Writes the LEB128 integers and byte strings of the network file and of enrollment codes. */
public final class FieldWriter {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  public FieldWriter writeUnsigned(long value) {
    long remaining = value;
    while ((remaining & ~0x7fL) != 0) {
      output.write((int) (remaining & 0x7f) | 0x80);
      remaining >>>= 7;
    }
    output.write((int) remaining);
    return this;
  }

  /** Writes {@code value} in zigzag encoding. */
  public FieldWriter writeSigned(long value) {
    return writeUnsigned(value << 1 ^ value >> 63);
  }

  public FieldWriter writeBytes(byte[] bytes) {
    output.write(bytes, 0, bytes.length);
    return this;
  }

  public FieldWriter writeLengthPrefixed(byte[] bytes) {
    return writeUnsigned(bytes.length).writeBytes(bytes);
  }

  FieldWriter writeMap(SortedMap<Integer, byte[]> map) {
    writeUnsigned(map.size());
    map.forEach((key, value) -> writeUnsigned(key).writeLengthPrefixed(value));
    return this;
  }

  public FieldWriter writePosition(Position position) {
    return writeSigned(position.xMetres()).writeSigned(position.yMetres());
  }

  public int getSize() {
    return output.size();
  }

  public byte[] toByteArray() {
    return output.toByteArray();
  }
}
