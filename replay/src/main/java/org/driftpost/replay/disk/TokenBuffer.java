package org.driftpost.replay.disk;

import java.nio.ByteBuffer;
import org.driftpost.core.envelope.Envelope;

/**
 * Writes and reads the tokens in which a file's content is kept. A token is a run of literal bytes,
 * and optionally a reference to the shared envelope that follows them in the file.
 *
 * <p>Its layout is a 2-byte header (the size class plus 1, or 0, above the literal length), the
 * 4-byte reference if there is one, and the literal bytes. Each thread reuses one instance.
 */
final class TokenBuffer {
  static final int MAX_LITERAL_BYTES = 1024;
  static final int NO_ENVELOPE = -1;

  private static final int LENGTH_BITS = 11;
  private static final int MAX_TOKEN_BYTES = Short.BYTES + Integer.BYTES + MAX_LITERAL_BYTES;
  private static final ThreadLocal<TokenBuffer> INSTANCES =
      ThreadLocal.withInitial(TokenBuffer::new);

  private byte[] bytes = new byte[8 * MAX_TOKEN_BYTES];
  private ByteBuffer view = ByteBuffer.wrap(bytes);
  int size;
  private int nextOffset;

  // The current token, after moveToNext.
  int literalLength;
  private int sizeClass;
  private int reference;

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
      buffer.view = ByteBuffer.wrap(buffer.bytes);
    }
    source.read(start, buffer.bytes, buffer.size);
    return buffer;
  }

  boolean isFull() {
    return size + MAX_TOKEN_BYTES > bytes.length;
  }

  void addToken(byte[] literal, int offset, int length, int newSizeClass, int newReference) {
    view.putShort(size, (short) ((newSizeClass + 1) << LENGTH_BITS | length));
    size += Short.BYTES;
    if (newSizeClass != NO_ENVELOPE) {
      view.putInt(size, newReference);
      size += Integer.BYTES;
    }
    System.arraycopy(literal, offset, bytes, size, length);
    size += length;
  }

  void flushTo(ChunkList target) {
    target.append(bytes, 0, size);
    size = 0;
  }

  /** Moves to the next token, and returns false after the last one. */
  boolean moveToNext() {
    if (nextOffset == size) {
      return false;
    }
    int header = Short.toUnsignedInt(view.getShort(nextOffset));
    nextOffset += Short.BYTES;
    literalLength = header & ((1 << LENGTH_BITS) - 1);
    sizeClass = (header >> LENGTH_BITS) - 1;
    if (sizeClass != NO_ENVELOPE) {
      reference = view.getInt(nextOffset);
      nextOffset += Integer.BYTES;
    }
    nextOffset += literalLength;
    return true;
  }

  /** Returns the number of file bytes that the current token stands for. */
  int getContentLength() {
    return literalLength + getEnvelopeLength(sizeClass);
  }

  /** Copies the bytes from {@code start} to {@code end} of the current token's content. */
  void copyContent(SharedEnvelopes envelopes, int start, int end, byte[] target, int offset) {
    int literalCount = Math.max(0, Math.min(end, literalLength) - start);
    if (literalCount > 0) {
      System.arraycopy(bytes, nextOffset - literalLength + start, target, offset, literalCount);
    }
    if (end > literalLength) {
      int position = start + literalCount - literalLength;
      int length = end - start - literalCount;
      envelopes.read(reference, sizeClass, position, target, offset + literalCount, length);
    }
  }

  void releaseEnvelope(SharedEnvelopes envelopes) {
    if (sizeClass != NO_ENVELOPE) {
      envelopes.release(reference, sizeClass);
    }
  }

  static int getEnvelopeLength(int sizeClass) {
    return sizeClass == NO_ENVELOPE ? 0 : Envelope.getSizeClassBytes(sizeClass);
  }
}
