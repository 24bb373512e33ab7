package org.driftpost.core.store;

import java.util.Locale;

/** The XOR of bytes of the log, by a column that follows from their position. */
final class ParityColumns {
  /**
   * Two runs of bad bytes that share columns in one layout are shifted against each other in the
   * other, so each restored byte reveals the next. See journal/log-parity.md.
   */
  enum Layout {
    PARITY,
    DIAGONAL;

    /** {@code rowBytes} is {@link SpaceBudget#parityWidthBytes}. The two widths are coprime. */
    int getWidth(int rowBytes) {
      return this == PARITY ? rowBytes : rowBytes * 3 / 2 + 1;
    }

    /** Checkpoints alternate between two files, so that a crash leaves one. */
    String getFileName(int salt, int generation) {
      return String.format(
          Locale.ROOT, "%s-%08x-%d", name().toLowerCase(Locale.ROOT), salt, generation);
    }
  }

  /** The share of its width by which each segment is shifted in a diagonal, in thousandths. */
  private static final int SEGMENT_SHIFT_PER_MILLE = 618;

  /** For each thread, one row of the widest layout. */
  private static final ThreadLocal<byte[]> ROWS =
      ThreadLocal.withInitial(
          () ->
              new byte
                  [Layout.DIAGONAL.getWidth(SpaceBudget.BLOCK_BYTES + SpaceBudget.SECTOR_BYTES)]);

  final Layout layout;
  final byte[] bytes;

  ParityColumns(Layout layout, byte[] bytes) {
    this.layout = layout;
    this.bytes = bytes;
  }

  ParityColumns copy() {
    return new ParityColumns(layout, bytes.clone());
  }

  int getColumn(Segment segment, int offset) {
    int shift = layout == Layout.PARITY ? 0 : bytes.length * SEGMENT_SHIFT_PER_MILLE / 1000;
    return (int) ((segment.sequence * shift + offset) % bytes.length);
  }

  /** Adds or removes the first {@code length} of {@code source}, which are at {@code offset}. */
  void addBytes(Segment segment, int offset, byte[] source, int length) {
    byte[] row = ROWS.get();
    int column = getColumn(segment, offset);
    for (int done = 0; done < length; column = 0) {
      int count = Math.min(length - done, bytes.length - column);
      // A compiler vectorizes the loop only if both arrays have the same index.
      System.arraycopy(source, done, row, column, count);
      for (int i = column; i < column + count; i++) {
        bytes[i] ^= row[i];
      }
      done += count;
    }
  }
}
