package org.driftpost.replay.disk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Writes and reads the tokens in which a file's content is kept. A token is a little-endian number
 * whose low bits give its kind and its length: a reference to {@link SharedItems} in 3 or 4 bytes,
 * or in 2 bytes the length of the literal bytes that follow it. Each thread reuses one instance.
 */
final class TokenBuffer {
  static final int MAX_LITERAL_BYTES = 1024;

  /** A short reference has the low bit 0, and the other tokens have a tag of 2 bits. */
  private static final int SHORT_REFERENCE_BYTES = 3;

  private static final int SHORT_REFERENCE_LIMIT = 1 << (SHORT_REFERENCE_BYTES * Byte.SIZE - 1);
  private static final int TAG_BITS = Integer.SIZE - SharedItems.REFERENCE_BITS;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int LITERAL_TAG = 1;
  private static final int LONG_REFERENCE_TAG = 3;

  /** Each token is read and written as an int, which may extend beyond it. */
  private static final int MAX_TOKEN_BYTES = Integer.BYTES + MAX_LITERAL_BYTES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final ThreadLocal<TokenBuffer> INSTANCES =
      ThreadLocal.withInitial(TokenBuffer::new);

  private byte[] bytes = new byte[8 * MAX_TOKEN_BYTES];
  int size;
  private int nextOffset;

  /** As many items as stay in the level 1 cache. A literal is {@link SharedItems#ABSENT}. */
  private final int[] references = new int[64];

  /** Never read: it keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  private TokenBuffer() {}

  /** Returns the calling thread's buffer, emptied. */
  static TokenBuffer getEmpty() {
    TokenBuffer buffer = INSTANCES.get();
    buffer.size = 0;
    buffer.nextOffset = 0;
    return buffer;
  }

  /** Returns the calling thread's buffer, before the first of the given range's tokens. */
  static TokenBuffer load(ChunkList source, int start, int end) {
    TokenBuffer buffer = getEmpty();
    buffer.size = end - start;
    if (buffer.bytes.length < buffer.size + Integer.BYTES) {
      buffer.bytes = new byte[buffer.size + buffer.size / 2];
    }
    source.read(start, buffer.bytes, buffer.size);
    return buffer;
  }

  boolean isFull() {
    return size + MAX_TOKEN_BYTES > bytes.length;
  }

  void addItem(int reference) {
    boolean isShort = reference < SHORT_REFERENCE_LIMIT;
    INTS.set(bytes, size, isShort ? reference << 1 : reference << TAG_BITS | LONG_REFERENCE_TAG);
    size += isShort ? SHORT_REFERENCE_BYTES : Integer.BYTES;
  }

  void addLiteral(byte[] source, int offset, int length) {
    INTS.set(bytes, size, length << TAG_BITS | LITERAL_TAG);
    System.arraycopy(source, offset, bytes, size + Short.BYTES, length);
    size += Short.BYTES + length;
  }

  void flushTo(ChunkList target) {
    target.append(bytes, 0, size);
    size = 0;
  }

  boolean hasNext() {
    return nextOffset < size;
  }

  /** Passes the next token to {@code sink}. */
  void decodeNext(ContentSink sink) {
    int token = readToken();
    if (token >= 0) {
      sink.putItem(token);
    } else {
      sink.putLiteral(bytes, nextOffset + token, -token);
    }
  }

  void releaseItems(SharedItems items) {
    while (hasNext()) {
      int count = readReferences();
      // An atomic update waits for its own cache miss.
      prefetchedSum += items.prefetchCounts(references, count);
      for (int i = 0; i < count; i++) {
        if (references[i] != SharedItems.ABSENT) {
          items.release(references[i]);
        }
      }
    }
  }

  /** Fills {@link #references} from the next tokens, and returns their number. */
  private int readReferences() {
    int count = 0;
    while (count < references.length && hasNext()) {
      references[count++] = Math.max(SharedItems.ABSENT, readToken());
    }
    return count;
  }

  /** Skips the next token with its literal, and returns its {@link #decodeToken}. */
  private int readToken() {
    int word = (int) INTS.get(bytes, nextOffset);
    nextOffset += getTokenBytes(word);
    return decodeToken(word);
  }

  /** Returns the reference, or the negated length, of the token that starts with {@code word}. */
  static int decodeToken(int word) {
    if ((word & 1) == 0) {
      return word >>> 1 & (SHORT_REFERENCE_LIMIT - 1);
    }
    return (word & TAG_MASK) == LONG_REFERENCE_TAG
        ? word >>> TAG_BITS
        : -((char) word >>> TAG_BITS);
  }

  /** Returns the size of the token that starts with {@code word}, with its literal. */
  static int getTokenBytes(int word) {
    if ((word & 1) == 0) {
      return SHORT_REFERENCE_BYTES;
    }
    return (word & TAG_MASK) == LONG_REFERENCE_TAG
        ? Integer.BYTES
        : Short.BYTES - decodeToken(word);
  }
}
