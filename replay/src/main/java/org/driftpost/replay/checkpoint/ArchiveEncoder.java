package org.driftpost.replay.checkpoint;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes snapshots as the consecutive records of one archive, which has each envelope once.
 * Thread-safe.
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
  private static final int REFERENCE_BYTES = Integer.BYTES + Short.BYTES;
  private static final int LITERAL = -1;

  private final LongIntHashMap positionByHash = new LongIntHashMap();
  private int size;

  /** A record, and its position in the archive. */
  record Encoded(int position, byte[] bytes) {}

  /** Returns the length of the records so far. */
  synchronized int getSize() {
    return size;
  }

  Encoded encodeRecord(int node, Snapshot snapshot) {
    ByteBuffer source = ByteBuffer.wrap(snapshot.bytes());
    IntArrayList ranges = snapshot.envelopeRanges();
    long[] hashes = new long[ranges.size() / 2];
    Arrays.setAll(hashes, i -> computeHash(source, ranges.get(2 * i), ranges.get(2 * i + 1)));
    int[] references = new int[hashes.length];
    Encoded encoded = reserveRecord(snapshot, hashes, references);
    ByteBuffer target = ByteBuffer.wrap(encoded.bytes).position(HEADER_BYTES);
    int literalStart = 0;
    for (int index = 0; index < references.length; index++) {
      if (references[index] != LITERAL) {
        int start = ranges.get(2 * index);
        putLiteral(target, snapshot.bytes(), literalStart, start);
        literalStart = ranges.get(2 * index + 1);
        target.putInt(references[index]).putShort((short) (literalStart - start));
      }
    }
    putLiteral(target, snapshot.bytes(), literalStart, source.limit());
    int length = target.position();
    target.position(LENGTH_OFFSET).putInt(length).putInt(node).putInt(source.limit());
    target.putInt(0, computeChecksum(target, 0, length));
    return encoded;
  }

  /** The only serial step: fills {@code references}, and returns the record without content. */
  private synchronized Encoded reserveRecord(Snapshot snapshot, long[] hashes, int[] references) {
    IntArrayList ranges = snapshot.envelopeRanges();
    int position = size;
    int end = position + HEADER_BYTES;
    int literalStart = 0;
    for (int index = 0; index < hashes.length; index++) {
      int literalBytes = ranges.get(2 * index) - literalStart;
      int slot = positionByHash.indexOf(hashes[index]);
      if (positionByHash.indexExists(slot)) {
        references[index] = positionByHash.indexGet(slot);
        end += getLiteralTokenBytes(literalBytes) + REFERENCE_BYTES;
        literalStart = ranges.get(2 * index + 1);
      } else {
        references[index] = LITERAL;
        positionByHash.indexInsert(slot, hashes[index], end + Integer.BYTES + literalBytes);
      }
    }
    size = Math.addExact(end, getLiteralTokenBytes(snapshot.bytes().length - literalStart));
    return new Encoded(position, new byte[size - position]);
  }

  private static int getLiteralTokenBytes(int literalBytes) {
    return literalBytes == 0 ? 0 : Integer.BYTES + literalBytes;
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
