package org.driftpost.replay.adversary;

import org.driftpost.core.envelope.Envelope;

/**
 * Counts one visit's uploads by what their outer headers repeat at every site. A cell is a size
 * class and an expiry; the eight half days in which an envelope can expire take a column each.
 */
final class HeaderHistogram {
  static final int COLUMN_HOURS = 12;
  static final int COLUMN_COUNT = 8;
  static final int SIZE_COUNT = Envelope.SIZE_CLASS_COUNT;
  static final int CELL_COUNT = COLUMN_COUNT * SIZE_COUNT;

  enum View {
    ALL,
    /** The uploads on a slow link, which has time for only the phone's most valuable copies. */
    MOST_VALUABLE,
    /** The uploads with a priority below 1, which have been nearer to their destination. */
    LOW_PRIORITY
  }

  private final short[][] counts = new short[View.values().length][CELL_COUNT];

  /** Returns a number for the size class and the expiry, rounded up as in an outer header. */
  static int toHeaderKey(int envelopeBytes, int expiryHour) {
    return (expiryHour + COLUMN_HOURS - 1) / COLUMN_HOURS * SIZE_COUNT
        + Envelope.selectSizeClass(envelopeBytes);
  }

  static int toCell(int headerKey) {
    return headerKey % CELL_COUNT;
  }

  static int getExpiryHour(int headerKey) {
    return headerKey / SIZE_COUNT * COLUMN_HOURS;
  }

  void addUpload(View view, int headerKey) {
    counts[view.ordinal()][toCell(headerKey)]++;
  }

  float[] getCounts(View view) {
    return toFloats(counts[view.ordinal()]);
  }

  static float[] toFloats(short[] counts) {
    float[] values = new float[counts.length];
    for (int cell = 0; cell < values.length; cell++) {
      values[cell] = counts[cell];
    }
    return values;
  }
}
