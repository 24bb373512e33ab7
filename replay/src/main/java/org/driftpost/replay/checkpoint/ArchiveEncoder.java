package org.driftpost.replay.checkpoint;

import com.carrotsearch.hppc.IntArrayList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.bouncycastle.util.Pack;
import org.driftpost.replay.disk.ContentSink;
import org.driftpost.replay.disk.SharedItems;
import org.jspecify.annotations.Nullable;

/**
 * Encodes snapshots as the consecutive records of one archive, which has each shared item once. The
 * items are never expanded, so the work follows the size of the record. Thread-safe.
 *
 * <p>A record is a CRC-32C of its rest, its length, the node, the snapshot's length, the offset of
 * its tokens, the items that no earlier record has, each after its 2-byte length, and the tokens. A
 * token is the 4-byte position of an item in the archive; or a negated 4-byte length and that many
 * bytes.
 */
final class ArchiveEncoder {
  private static final int LENGTH_OFFSET = 4;
  private static final int NODE_OFFSET = 8;
  private static final int SNAPSHOT_LENGTH_OFFSET = 12;
  private static final int TOKENS_OFFSET = 16;
  private static final int HEADER_BYTES = 20;
  private static final int SLOT_COUNT = 1 << SharedItems.SLOT_BITS;
  private static final int[] EMPTY_PAGE = new int[SLOT_COUNT];

  /** A record, and its position in the archive. */
  record Encoded(int position, byte[] bytes) {}

  private final SharedItems items;

  /** These are retained, so that their references cannot come to mean other bytes. */
  private final IntArrayList writtenReferences = new IntArrayList();

  /** By page and slot, an item's position, or 0. Read without the lock, so 0 may be stale. */
  private volatile int[][] positions = {};

  private int size;

  ArchiveEncoder(SharedItems items) {
    this.items = items;
  }

  /** Returns the length of the records so far. */
  synchronized int getSize() {
    return size;
  }

  Encoded encodeRecord(int node, Consumer<ContentSink> snapshot) {
    RecordBuilder builder = new RecordBuilder();
    snapshot.accept(builder);
    IntArrayList addedReferences = new IntArrayList();
    Encoded encoded = reserveRecord(builder, addedReferences);
    int offset = HEADER_BYTES;
    for (int reference : addedReferences.toArray()) {
      int length = items.getLength(reference);
      Pack.shortToBigEndian((short) length, encoded.bytes, offset);
      items.read(reference, 0, encoded.bytes, offset + Short.BYTES, length);
      offset += Short.BYTES + length;
    }
    ByteBuffer record = ByteBuffer.wrap(encoded.bytes).position(LENGTH_OFFSET);
    record.putInt(record.limit()).putInt(node).putInt(builder.snapshotBytes).putInt(offset);
    builder.tokens.readBytes(record.position(offset));
    record.putInt(0, computeChecksum(record, 0, record.limit()));
    return encoded;
  }

  /** The only serial step: completes the tokens, and returns the record without content. */
  private synchronized Encoded reserveRecord(RecordBuilder builder, IntArrayList addedReferences) {
    int position = size;
    size += HEADER_BYTES;
    for (int tokenOffset : builder.unresolvedOffsets.toArray()) {
      int reference = builder.tokens.getInt(tokenOffset);
      if (findPosition(reference) == 0) {
        items.tryRetain(reference);
        addedReferences.add(reference);
        setPosition(reference, size);
        size = Math.addExact(size, Short.BYTES + items.getLength(reference));
      }
      builder.tokens.setInt(tokenOffset, findPosition(reference));
    }
    writtenReferences.addAll(addedReferences);
    size = Math.addExact(size, builder.tokens.readableBytes());
    return new Encoded(position, new byte[size - position]);
  }

  /** Ends the archive, once no call of {@link #encodeRecord} is running. */
  synchronized void releaseItems() {
    Arrays.stream(writtenReferences.toArray()).forEach(items::release);
    writtenReferences.release();
  }

  private int findPosition(int reference) {
    int[][] pages = positions;
    int page = reference / SLOT_COUNT;
    return page < pages.length ? pages[page][reference % SLOT_COUNT] : 0;
  }

  private void setPosition(int reference, int position) {
    int[][] pages = positions;
    int page = reference / SLOT_COUNT;
    if (page >= pages.length) {
      int[][] grown = Arrays.copyOf(pages, 2 * page + 1);
      Arrays.fill(grown, pages.length, grown.length, EMPTY_PAGE);
      positions = pages = grown;
    }
    if (pages[page] == EMPTY_PAGE) {
      pages[page] = new int[SLOT_COUNT];
    }
    pages[page][reference % SLOT_COUNT] = position;
  }

  private final class RecordBuilder implements ContentSink {
    final ByteBuf tokens = Unpooled.buffer(1 << 16);

    /** The tokens that still hold a reference in place of a position. */
    final IntArrayList unresolvedOffsets = new IntArrayList();

    int snapshotBytes;

    @Override
    public void putLiteral(byte[] source, int offset, int length) {
      if (length > 0) {
        tokens.writeInt(-length).writeBytes(source, offset, length);
        snapshotBytes += length;
      }
    }

    @Override
    public void putItem(int reference) {
      int position = findPosition(reference);
      if (position == 0) {
        unresolvedOffsets.add(tokens.writerIndex());
      }
      tokens.writeInt(position == 0 ? reference : position);
      snapshotBytes += items.getLength(reference);
    }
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
      ByteBuffer tokens =
          archive.slice(start, end - start).position(archive.getInt(start + TOKENS_OFFSET));
      for (int offset = 0; tokens.hasRemaining(); ) {
        int token = tokens.getInt();
        int length = token < 0 ? -token : archive.getShort(token);
        if (token < 0) {
          tokens.get(snapshot, offset, length);
        } else {
          archive.get(token + Short.BYTES, snapshot, offset, length);
        }
        offset += length;
      }
      return snapshot;
    }
  }

  private static int computeChecksum(ByteBuffer archive, int position, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(archive.slice(position + LENGTH_OFFSET, length - LENGTH_OFFSET));
    return (int) checksum.getValue();
  }
}
