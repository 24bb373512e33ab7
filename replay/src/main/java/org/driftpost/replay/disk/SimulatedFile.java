package org.driftpost.replay.disk;

import static org.driftpost.replay.disk.TokenBuffer.MAX_LITERAL_BYTES;

import java.nio.ByteBuffer;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.SharedStorage;

/**
 * One append-only file of a simulated disk, compressed without loss: what looks like a stored
 * envelope or vaccine becomes a reference to {@link SharedItems}. Any other content only compresses
 * less. Not thread-safe.
 */
final class SimulatedFile {
  private static final int PREFETCHED_COUNT = 64;

  // In docs/protocol/store.md, a body follows its type (1 byte), length (3) and state (8).
  private static final int ENVELOPE_TYPE_CODE = 4;
  private static final int TYPE_TO_BODY_BYTES = 12;

  /** Whether a node reads the file only when it starts. */
  final boolean cold;

  /** Whether the file is a segment of the cache. */
  final boolean cacheFile;

  final ChunkList tokens;
  private final SharedItems items;

  private final boolean opaque;

  private final SeekPoints seekPoints = new SeekPoints();

  /** Never read: it keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  int size;
  int syncedSize;

  /** By its name, a file has cache items, or log entries, or no items at all. */
  SimulatedFile(ChunkPool pool, String name) {
    cacheFile = name.startsWith(SharedStorage.CACHE_PREFIX) && name.endsWith(".log");
    opaque = name.startsWith(SharedStorage.CACHE_PREFIX) && !cacheFile;
    items = pool.getItems();
    cold = name.startsWith(SharedStorage.CACHE_PREFIX + "state") || name.endsWith(".headers");
    tokens = new ChunkList(pool.memory, cold ? pool.coldSpill : pool.spill);
  }

  void sync() {
    syncedSize = size;
  }

  void append(byte[] source, int offset, int length) {
    TokenBuffer buffer = TokenBuffer.getEmpty();
    int end = offset + length;
    for (int start = offset, prefetchedEnd = offset; start < end; ) {
      if (cacheFile && start >= prefetchedEnd) {
        prefetchedEnd = prefetchItems(source, start, end);
      }
      start += appendToken(buffer, source, offset, start, end);
      if (buffer.isFull() || start == end) {
        buffer.flushTo(tokens);
      }
    }
  }

  /** Prefetches a run of a cache file's items from {@code start}, and returns its end. */
  private int prefetchItems(byte[] source, int start, int end) {
    int[] offsets = new int[PREFETCHED_COUNT + 1];
    offsets[0] = start;
    int count = 0;
    int length;
    while (count < PREFETCHED_COUNT
        && offsets[count] < end
        && (length = getItemLength(source, start, offsets[count], end)) > 0) {
      offsets[count + 1] = offsets[count] + length;
      count++;
    }
    prefetchedSum += items.prefetchItems(source, offsets, count);
    return offsets[count];
  }

  /**
   * Adds the token at {@code start} of a write from {@code offset}, and returns its content's
   * length.
   */
  private int appendToken(TokenBuffer buffer, byte[] source, int offset, int start, int end) {
    seekPoints.addIfFirst(size, tokens.size + buffer.size);
    int length = getItemLength(source, offset, start, end);
    if (length > 0) {
      buffer.addItem(items.acquire(source, start, length));
    } else {
      length = getLiteralLength(source, offset, start, end);
      buffer.addLiteral(source, start, length);
    }
    size = Math.addExact(size, length);
    return length;
  }

  /** Returns the length of the item at {@code start} if it is worth sharing, or else 0. */
  private int getItemLength(byte[] source, int offset, int start, int end) {
    int length =
        cacheFile ? CacheItem.getStoredLength(source[start]) : CacheItem.getLength(source[start]);
    if (opaque || length < CacheItem.VACCINE_BYTES || length > end - start) {
      return 0;
    }
    boolean stored =
        cacheFile
            || (start - offset >= TYPE_TO_BODY_BYTES
                && source[start - TYPE_TO_BODY_BYTES] == ENVELOPE_TYPE_CODE
                && getLengthField(source, start) == length);
    return stored ? length : 0;
  }

  /** Returns the distance to the next item, or less. */
  private int getLiteralLength(byte[] source, int offset, int start, int end) {
    int limit = Math.min(end, start + MAX_LITERAL_BYTES);
    int next =
        opaque
            ? limit
            : start + (cacheFile ? Math.max(1, CacheItem.getStoredLength(source[start])) : 1);
    if (!cacheFile) {
      next = Math.max(next, offset + TYPE_TO_BODY_BYTES);
    }
    // The type's test comes first, since it rejects nearly every byte of a log.
    while (next < limit
        && ((!cacheFile && source[next - TYPE_TO_BODY_BYTES] != ENVELOPE_TYPE_CODE)
            || getItemLength(source, offset, next, end) == 0)) {
      next++;
    }
    return Math.min(next, limit) - start;
  }

  /** Returns the length that a log entry states for the body at {@code body}. */
  private static int getLengthField(byte[] source, int body) {
    int field = body - TYPE_TO_BODY_BYTES + 1;
    return source[field] << 16 | (source[field + 1] & 0xff) << 8 | (source[field + 2] & 0xff);
  }

  /** The range lies within the file. */
  void read(long position, byte[] target, int offset, int length) {
    if (length == 0) {
      return;
    }
    int start = (int) position;
    int end = start + length;
    int first = seekPoints.findPoint(start);
    TokenBuffer buffer =
        TokenBuffer.load(
            tokens, getTokenOffset(first), getTokenOffset(seekPoints.findPoint(end - 1) + 1));
    ArraySink sink =
        new ArraySink(items, start - seekPoints.getPosition(first), target, offset, length);
    while (!sink.isFull()) {
      buffer.decodeNext(sink);
    }
  }

  /** Returns the offset of the tokens from which a read at {@code position} would start. */
  int prefetchSeekPoint(int position) {
    return position < size ? seekPoints.getTokenOffset(seekPoints.findPoint(position)) : 0;
  }

  /** Returns the item that is exactly this range of the file, or {@link SharedItems#ABSENT}. */
  int findItem(int position, int length) {
    if (length == 0) {
      return SharedItems.ABSENT;
    }
    int point = seekPoints.findPoint(position);
    int offset = seekPoints.getTokenOffset(point);
    int skippedBytes = position - seekPoints.getPosition(point);
    // The tokens are decoded where they are, since copying so few bytes takes longer.
    ByteBuffer slab;
    while (offset < tokens.size && (slab = tokens.findSlab(offset)) != null) {
      int slabStart = tokens.getSlabOffset(offset) - offset;
      int chunkEnd = (offset | (ChunkPool.CHUNK_BYTES - 1)) + 1;
      while (offset < chunkEnd) {
        int word =
            offset + Integer.BYTES <= chunkEnd
                ? slab.getInt(slabStart + offset)
                : tokens.readInt(offset);
        int token = TokenBuffer.decodeToken(word);
        int contentBytes = token >= 0 ? items.getLength(token) : -token;
        if (skippedBytes < contentBytes) {
          return skippedBytes == 0 && token >= 0 && contentBytes == length
              ? token
              : SharedItems.ABSENT;
        }
        skippedBytes -= contentBytes;
        offset += TokenBuffer.getTokenBytes(word);
      }
    }
    return SharedItems.ABSENT;
  }

  void writeContent(ContentSink sink) {
    TokenBuffer buffer = TokenBuffer.load(tokens, 0, tokens.size);
    while (buffer.hasNext()) {
      buffer.decodeNext(sink);
    }
  }

  /** Drops the tokens from the last seek point before {@code newSize}, and appends what stays. */
  void truncate(long newSize) {
    if (newSize >= size) {
      return;
    }
    int point = seekPoints.findPoint((int) newSize);
    byte[] retained = new byte[(int) newSize - seekPoints.getPosition(point)];
    read(seekPoints.getPosition(point), retained, 0, retained.length);
    if (!opaque) {
      TokenBuffer.load(tokens, getTokenOffset(point), tokens.size).releaseItems(items);
    }
    tokens.truncate(getTokenOffset(point));
    size = seekPoints.getPosition(point);
    seekPoints.truncate(point);
    append(retained, 0, retained.length);
    syncedSize = Math.min(syncedSize, size);
  }

  /** Returns the end of the tokens for the index after the last seek point. */
  private int getTokenOffset(int point) {
    return point == seekPoints.getSize() ? tokens.size : seekPoints.getTokenOffset(point);
  }
}
