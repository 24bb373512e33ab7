package org.driftpost.replay.checkpoint;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes snapshots as the consecutive records of one archive, which has each envelope once. Not
 * thread-safe.
 *
 * <p>A record is a CRC-32C of its rest, its length, the node, the snapshot's length, and tokens. A
 * token is a 4-byte position in the archive and a 2-byte length; or a negated 4-byte length and
 * that many bytes.
 */
final class ArchiveEncoder {
  private static final int LENGTH_OFFSET = 4;
  private static final int NODE_OFFSET = 8;
  private static final int SNAPSHOT_LENGTH_OFFSET = 12;
  private static final int HEADER_BYTES = 16;

  private final LongIntHashMap positionByHash = new LongIntHashMap();
  private int size;

  /** Returns the length of the records so far, which is the position of the next. */
  int getSize() {
    return size;
  }

  byte[] encodeRecord(int node, Snapshot snapshot) {
    byte[] source = snapshot.bytes();
    IntArrayList ranges = snapshot.envelopeRanges();
    // A reference and the header of the next literal are shorter than any envelope.
    byte[] record = new byte[HEADER_BYTES + Integer.BYTES + source.length];
    ByteBuffer target = ByteBuffer.wrap(record).position(HEADER_BYTES);
    int literalStart = 0;
    for (int index = 0; index < ranges.size(); index += 2) {
      int start = ranges.get(index);
      int end = ranges.get(index + 1);
      long hash = computeHash(ByteBuffer.wrap(source), start, end);
      int literalPosition = size + target.position() + Integer.BYTES + start - literalStart;
      if (!positionByHash.putIfAbsent(hash, literalPosition)) {
        putLiteral(target, source, literalStart, start);
        target.putInt(positionByHash.get(hash)).putShort((short) (end - start));
        literalStart = end;
      }
    }
    putLiteral(target, source, literalStart, source.length);
    int length = target.position();
    target.position(LENGTH_OFFSET).putInt(length).putInt(node).putInt(source.length);
    target.putInt(0, computeChecksum(target, 0, length));
    size = Math.addExact(size, length);
    return Arrays.copyOf(record, length);
  }

  /** Returns the record at {@code position}, or null if it is absent or damaged. */
  static @Nullable Entry findEntry(ByteBuffer archive, int position) {
    int remaining = archive.limit() - position;
    int length = remaining < HEADER_BYTES ? 0 : archive.getInt(position + LENGTH_OFFSET);
    boolean valid =
        length >= HEADER_BYTES
            && length <= remaining
            && archive.getInt(position) == computeChecksum(archive, position, length);
    return valid
        ? new Entry(archive, position, position + length, archive.getInt(position + NODE_OFFSET))
        : null;
  }

  /** A record, which is usable if all records before it are valid too. */
  record Entry(ByteBuffer archive, int start, int end, int node) {
    byte[] decodeSnapshot() {
      byte[] snapshot = new byte[archive.getInt(start + SNAPSHOT_LENGTH_OFFSET)];
      ByteBuffer tokens = archive.slice(start, end - start).position(HEADER_BYTES);
      for (int offset = 0; tokens.hasRemaining(); ) {
        int token = tokens.getInt();
        int length = token < 0 ? -token : tokens.getShort();
        if (token < 0) {
          tokens.get(snapshot, offset, length);
        } else {
          archive.get(token, snapshot, offset, length);
        }
        offset += length;
      }
      return snapshot;
    }
  }

  private static void putLiteral(ByteBuffer target, byte[] source, int start, int end) {
    if (end > start) {
      target.putInt(start - end).put(source, start, end - start);
    }
  }

  /** Two of a million envelopes have the same hash with a probability of 3e-8. */
  private static long computeHash(ByteBuffer source, int start, int end) {
    long hash = (long) end - start;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      hash = BitMixer.mix64(hash ^ source.getLong(Math.min(offset, end - Long.BYTES)));
    }
    return hash;
  }

  private static int computeChecksum(ByteBuffer archive, int position, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(archive.slice(position + LENGTH_OFFSET, length - LENGTH_OFFSET));
    return (int) checksum.getValue();
  }
}
