package org.driftpost.core.text;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An arithmetic coder with a window of 48 bits. A code decodes alike whatever follows it, and the
 * decoder finds its end, so it needs no length. See docs/protocol/text.md.
 */
abstract sealed class RangeCoder {
  private static final int WINDOW_BYTES = 6;
  private static final int TOP_BYTE_SHIFT = (WINDOW_BYTES - 1) * Byte.SIZE;
  private static final long MIN_RANGE = 1L << TOP_BYTE_SHIFT;
  private static final long WINDOW_SIZE = MIN_RANGE << Byte.SIZE;

  long range = WINDOW_SIZE;

  /** The bytes that have left the window. */
  int shiftedCount;

  /**
   * Writes {@code symbol}, or reads one in its place, and returns it. Each symbol's frequency is
   * {@code base} plus its entry of {@code excesses}; they sum to at most {@code total}.
   */
  final int codeSymbol(int symbol, int base, int[] excesses, int total) {
    long unit = range / total;
    int coded = selectInterval(symbol, base, excesses, unit);
    for (range = unit * (base + excesses[coded]); range < MIN_RANGE; range <<= Byte.SIZE) {
      shiftWindow();
    }
    return coded;
  }

  abstract int selectInterval(int symbol, int base, int[] excesses, long unit);

  abstract void shiftWindow();

  /** Returns the further bytes that select an interval within the range, wherever that starts. */
  final int getFinalByteCount() {
    return range >= 2 * MIN_RANGE ? 1 : 2;
  }

  static final class Encoder extends RangeCoder {
    private byte[] output = new byte[64];
    private long low;

    @Override
    int selectInterval(int symbol, int base, int[] excesses, long unit) {
      int start = symbol * base;
      for (int lower = 0; lower < symbol; lower++) {
        start += excesses[lower];
      }
      addToLow(start * unit);
      return symbol;
    }

    private void addToLow(long offset) {
      low += offset;
      if (low >= WINDOW_SIZE) {
        low -= WINDOW_SIZE;
        int index = shiftedCount;
        do {
          output[--index]++;
        } while (output[index] == 0);
      }
    }

    @Override
    void shiftWindow() {
      if (shiftedCount == output.length) {
        output = Arrays.copyOf(output, 2 * shiftedCount);
      }
      output[shiftedCount++] = (byte) (low >>> TOP_BYTE_SHIFT);
      low = (low << Byte.SIZE) % WINDOW_SIZE;
    }

    byte[] finishCode() {
      int finalByteCount = getFinalByteCount();
      addToLow((WINDOW_SIZE >>> (finalByteCount * Byte.SIZE)) - 1);
      for (int count = 0; count < finalByteCount; count++) {
        shiftWindow();
      }
      return Arrays.copyOf(output, shiftedCount);
    }
  }

  /** Throws {@link BufferUnderflowException} for a code that is truncated or selects no symbol. */
  static final class Decoder extends RangeCoder {
    private final ByteBuffer input;

    /** The code, less the start of the range. */
    private long offset;

    Decoder(ByteBuffer input) {
      this.input = input;
      for (int index = 0; index < WINDOW_BYTES; index++) {
        appendByte(index);
      }
    }

    private void appendByte(int index) {
      int value = index < input.remaining() ? input.get(input.position() + index) & 0xff : 0;
      offset = offset << Byte.SIZE | value;
    }

    @Override
    int selectInterval(int ignoredSymbol, int base, int[] excesses, long unit) {
      long remainder = offset / unit;
      for (int symbol = 0; symbol < excesses.length; symbol++) {
        if (remainder < base + excesses[symbol]) {
          offset = remainder * unit + offset % unit;
          return symbol;
        }
        remainder -= base + excesses[symbol];
      }
      throw new BufferUnderflowException();
    }

    @Override
    void shiftWindow() {
      appendByte(WINDOW_BYTES + shiftedCount++);
    }

    /** Moves the input past the code. */
    void finishCode() {
      input.get(new byte[shiftedCount + getFinalByteCount()]);
    }
  }
}
