package org.driftpost.replay.disk;

import static org.driftpost.replay.disk.TokenBuffer.MAX_LITERAL_BYTES;
import static org.driftpost.replay.disk.TokenBuffer.NO_ENVELOPE;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.envelope.Envelope;

/**
 * One append-only file of a simulated disk, compressed without loss: what looks like a stored
 * envelope becomes a reference to {@link SharedEnvelopes}. Any other content only compresses less.
 * Not thread-safe.
 */
final class SimulatedFile {
  /** The interval of the seek points, in file bytes. It exceeds the content of any token. */
  private static final int SEEK_INTERVAL_BYTES = 2048;

  // In docs/protocol/store.md, a body follows its type (1 byte), length (3) and state (8).
  private static final int ENVELOPE_TYPE_CODE = 4;
  private static final int TYPE_TO_BODY_BYTES = 12;

  private final SharedEnvelopes envelopes;
  private final ChunkList tokens;
  private final boolean cacheFile;
  private final boolean opaque;

  /** The first token that starts in each interval: its file position above its token offset. */
  private final LongArrayList seekPoints = new LongArrayList();

  int size;
  int syncedSize;

  /** By its name, a file has cache items, or log entries, or no envelopes at all. */
  SimulatedFile(ChunkPool pool, String name) {
    cacheFile = name.startsWith(SharedStorage.CACHE_PREFIX) && name.endsWith(".log");
    opaque = name.startsWith(SharedStorage.CACHE_PREFIX) && !cacheFile;
    envelopes = pool.envelopes;
    tokens = new ChunkList(pool);
  }

  void sync() {
    syncedSize = size;
  }

  void append(byte[] source, int offset, int length) {
    TokenBuffer buffer = TokenBuffer.getEmpty();
    int end = offset + length;
    for (int start = offset; start < end; ) {
      start += appendToken(buffer, source, start, end);
      if (buffer.isFull() || start == end) {
        buffer.flushTo(tokens);
      }
    }
  }

  /** Adds the token that begins at {@code start}, and returns the length of its content. */
  private int appendToken(TokenBuffer buffer, byte[] source, int start, int end) {
    int literalEnd = Math.min(end, start + MAX_LITERAL_BYTES);
    int sizeClass = NO_ENVELOPE;
    int reference = SharedEnvelopes.NOT_SHARED;
    for (int body = cacheFile ? start : start + TYPE_TO_BODY_BYTES;
        !opaque && body < literalEnd; ) {
      int length = CacheItem.getLength(source[body]);
      if ((cacheFile || source[body - TYPE_TO_BODY_BYTES] == ENVELOPE_TYPE_CODE)
          && CacheItem.isEnvelope(source[body])
          && length <= end - body
          && (cacheFile || getLengthField(source, body) == length)) {
        reference = envelopes.acquire(Envelope.selectSizeClass(length), source, body);
        if (reference != SharedEnvelopes.NOT_SHARED) {
          sizeClass = Envelope.selectSizeClass(length);
          literalEnd = body;
        }
      }
      if (cacheFile && body > start && body + length > literalEnd && body < literalEnd) {
        // The next token must start at an item.
        literalEnd = body;
      }
      body += cacheFile ? Math.max(1, length) : 1;
    }
    if (size / SEEK_INTERVAL_BYTES == seekPoints.size()) {
      seekPoints.add((long) size << Integer.SIZE | (tokens.size + buffer.size));
    }
    buffer.addToken(source, start, literalEnd - start, sizeClass, reference);
    int contentLength = literalEnd - start + TokenBuffer.getEnvelopeLength(sizeClass);
    size = Math.addExact(size, contentLength);
    return contentLength;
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
    int first = findSeekPoint(start);
    TokenBuffer buffer =
        TokenBuffer.load(tokens, getTokenOffset(first), getTokenOffset(findSeekPoint(end - 1) + 1));
    for (int tokenStart = getPosition(first); tokenStart < end && buffer.moveToNext(); ) {
      int tokenEnd = tokenStart + buffer.getContentLength();
      if (tokenEnd > start) {
        int skipCount = Math.max(0, start - tokenStart);
        int copyEnd = Math.min(end, tokenEnd) - tokenStart;
        int targetOffset = offset + tokenStart + skipCount - start;
        buffer.copyContent(envelopes, skipCount, copyEnd, target, targetOffset);
      }
      tokenStart = tokenEnd;
    }
  }

  /** Adds the start and the end of each shared envelope, if the file starts at {@code offset}. */
  void addEnvelopeRanges(int offset, IntArrayList ranges) {
    TokenBuffer buffer = TokenBuffer.load(tokens, 0, tokens.size);
    for (int start = offset; buffer.moveToNext(); start += buffer.getContentLength()) {
      if (buffer.literalLength < buffer.getContentLength()) {
        ranges.add(start + buffer.literalLength, start + buffer.getContentLength());
      }
    }
  }

  /** Drops the tokens from the last seek point before {@code newSize}, and appends what stays. */
  void truncate(long newSize) {
    if (newSize >= size) {
      return;
    }
    int point = findSeekPoint((int) newSize);
    byte[] retained = new byte[(int) newSize - getPosition(point)];
    read(getPosition(point), retained, 0, retained.length);
    TokenBuffer buffer = TokenBuffer.load(tokens, getTokenOffset(point), tokens.size);
    while (buffer.moveToNext()) {
      buffer.releaseEnvelope(envelopes);
    }
    tokens.truncate(getTokenOffset(point));
    size = getPosition(point);
    seekPoints.resize(point);
    append(retained, 0, retained.length);
    syncedSize = Math.min(syncedSize, size);
  }

  /** Returns the last seek point at or before {@code position}, which is below the size. */
  private int findSeekPoint(int position) {
    int point = Math.min(position / SEEK_INTERVAL_BYTES, seekPoints.size() - 1);
    return getPosition(point) <= position ? point : point - 1;
  }

  private int getPosition(int point) {
    return (int) (seekPoints.get(point) >>> Integer.SIZE);
  }

  /** Returns the end of the tokens for the index after the last seek point. */
  private int getTokenOffset(int point) {
    return point == seekPoints.size() ? tokens.size : (int) seekPoints.get(point);
  }
}
