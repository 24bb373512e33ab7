package org.driftpost.core.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.driftpost.core.store.ParityColumns.Layout;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint, and the journal that follows it. The checkpoint covers the log before {@code
 * endPosition}, without the segment {@code omittedSequence}.
 *
 * @param journal copies of later writes, up to the first damaged one
 * @param isIntact whether those reach the end of the file
 */
record ParityFile(
    String name,
    long endPosition,
    long omittedSequence,
    ParityColumns columns,
    List<Copy> journal,
    boolean isIntact) {
  /** The bytes of a checkpoint besides its columns: a position, a sequence and a checksum. */
  static final int CHECKPOINT_OVERHEAD_BYTES = 2 * Long.BYTES + EntryFormat.CHECKSUM_BYTES;

  /** The bytes of a copy besides its content: a position, a length and a checksum. */
  static final int COPY_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES + EntryFormat.CHECKSUM_BYTES;

  /** The {@code bytes} that were written at {@code position} of the log. */
  record Copy(long position, byte[] bytes) {
    long getEndPosition() {
      return position + bytes.length;
    }
  }

  static byte[] encodeCheckpoint(long endPosition, long omittedSequence, ParityColumns columns) {
    ByteBuffer output = ByteBuffer.allocate(columns.bytes.length + CHECKPOINT_OVERHEAD_BYTES);
    return addChecksum(output.putLong(endPosition).putLong(omittedSequence).put(columns.bytes));
  }

  static byte[] encodeCopy(long position, byte[] bytes) {
    ByteBuffer output = ByteBuffer.allocate(bytes.length + COPY_OVERHEAD_BYTES);
    return addChecksum(output.putLong(position).putInt(bytes.length).put(bytes));
  }

  private static byte[] addChecksum(ByteBuffer output) {
    EntryFormat.writeChecksum(new CRC32(), output.array(), 0, output.capacity(), 0);
    return output.array();
  }

  /** Returns null if the checkpoint is damaged. A higher capacity may have changed its width. */
  static @Nullable ParityFile decode(String name, Layout layout, byte[] file) {
    for (int blockBytes : new int[] {SpaceBudget.BLOCK_BYTES, SpaceBudget.SECTOR_BYTES}) {
      int width = layout.getWidth(blockBytes + SpaceBudget.SECTOR_BYTES);
      int end = width + CHECKPOINT_OVERHEAD_BYTES;
      if (end <= file.length && EntryFormat.hasValidChecksum(new CRC32(), file, 0, end, 0)) {
        ByteBuffer input = ByteBuffer.wrap(file);
        byte[] columns = Arrays.copyOfRange(file, 2 * Long.BYTES, 2 * Long.BYTES + width);
        List<Copy> journal = new ArrayList<>();
        boolean isIntact = decodeJournal(input, end, journal) == file.length;
        return new ParityFile(
            name,
            input.getLong(0),
            input.getLong(Long.BYTES),
            new ParityColumns(layout, columns),
            journal,
            isIntact);
      }
    }
    return null;
  }

  /** Returns the offset after the last valid copy. */
  private static int decodeJournal(ByteBuffer input, int offset, List<Copy> journal) {
    byte[] file = input.array();
    int start = offset;
    while (file.length - start > COPY_OVERHEAD_BYTES) {
      int length = input.getInt(start + Long.BYTES);
      if (length <= 0
          || length > file.length - start - COPY_OVERHEAD_BYTES
          || !EntryFormat.hasValidChecksum(
              new CRC32(), file, start, length + COPY_OVERHEAD_BYTES, 0)) {
        break;
      }
      int contentStart = start + Long.BYTES + Integer.BYTES;
      journal.add(
          new Copy(
              input.getLong(start), Arrays.copyOfRange(file, contentStart, contentStart + length)));
      start += length + COPY_OVERHEAD_BYTES;
    }
    return start;
  }

  int getCoveredBytes(Segment segment) {
    long precedingBytes = Math.max(0, endPosition - segment.toPosition(0));
    return segment.sequence == omittedSequence
        ? 0
        : (int) Math.min(segment.sizeBytes, precedingBytes);
  }

  boolean hasSameCoverage(ParityFile other) {
    return endPosition == other.endPosition && omittedSequence == other.omittedSequence;
  }

  /** Returns the position up to which it protects the records other than envelopes. */
  long getJournalEnd() {
    return journal.isEmpty() ? endPosition : journal.get(journal.size() - 1).getEndPosition();
  }
}
