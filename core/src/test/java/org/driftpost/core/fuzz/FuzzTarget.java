package org.driftpost.core.fuzz;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A decoder under test. It is deterministic, and throws only for a bug. */
public interface FuzzTarget {
  /** Returns valid inputs, from which mutation starts. */
  List<byte[]> createSeeds() throws IOException;

  void runInput(byte[] input) throws IOException;

  /** Reads an input as a list: each chunk follows its 16-bit length, and the last may be cut. */
  static List<byte[]> splitChunks(byte[] input) {
    List<byte[]> chunks = new ArrayList<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(input); buffer.remaining() >= Character.BYTES; ) {
      int length = buffer.getChar();
      byte[] chunk = new byte[Math.min(length, buffer.remaining())];
      buffer.get(chunk);
      chunks.add(chunk);
    }
    return chunks;
  }

  static byte[] joinChunks(List<byte[]> chunks) {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            chunks.stream().mapToInt(chunk -> Character.BYTES + chunk.length).sum());
    chunks.forEach(chunk -> buffer.putChar((char) chunk.length).put(chunk));
    return buffer.array();
  }
}
