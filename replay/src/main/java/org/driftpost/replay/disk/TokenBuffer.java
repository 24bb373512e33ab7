package org.driftpost.replay.disk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Writes and reads the tokens in which a file's content is kept. A token is 4 bytes: a reference to
 * {@link SharedItems}, or the negated length of the literal bytes that follow it. Each thread
 * reuses one instance.
 */
final class TokenBuffer {
  static final int MAX_LITERAL_BYTES = 1024;

  private static final int MAX_TOKEN_BYTES = Integer.BYTES + MAX_LITERAL_BYTES;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final ThreadLocal<TokenBuffer> INSTANCES =
      ThreadLocal.withInitial(TokenBuffer::new);

  private byte[] bytes = new byte[8 * MAX_TOKEN_BYTES];
  int size;
  private int nextOffset;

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
    if (buffer.bytes.length < buffer.size) {
      buffer.bytes = new byte[buffer.size + buffer.size / 2];
    }
    source.read(start, buffer.bytes, buffer.size);
    return buffer;
  }

  boolean isFull() {
    return size + MAX_TOKEN_BYTES > bytes.length;
  }

  void addItem(int reference) {
    INTS.set(bytes, size, reference);
    size += Integer.BYTES;
  }

  void addLiteral(byte[] source, int offset, int length) {
    INTS.set(bytes, size, -length);
    System.arraycopy(source, offset, bytes, size + Integer.BYTES, length);
    size += Integer.BYTES + length;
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
    int token = (int) INTS.get(bytes, nextOffset);
    nextOffset += Integer.BYTES;
    if (token >= 0) {
      sink.putItem(token);
    } else {
      sink.putLiteral(bytes, nextOffset, -token);
      nextOffset -= token;
    }
  }

  void releaseItems(SharedItems items) {
    while (hasNext()) {
      int token = (int) INTS.get(bytes, nextOffset);
      nextOffset += Integer.BYTES + Math.max(0, -token);
      if (token >= 0) {
        items.release(token);
      }
    }
  }
}
