package org.driftpost.core.store;

import static org.driftpost.core.store.EntryFormat.COUNT_BYTES;
import static org.driftpost.core.store.EntryFormat.LENGTH_BYTES;
import static org.driftpost.core.store.EntryFormat.TAG_BYTES;
import static org.driftpost.core.store.EntryFormat.readInteger;

import java.util.BitSet;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the valid entries of one segment. It corrects a single flipped bit of an entry in
 * the buffer, unless the next digest disagrees, and skips other bytes that form no valid entry.
 */
final class EntryScanner {
  private final CRC32 crc = new CRC32();
  private final Segment segment;
  private final byte[] bytes;
  private final long maxId;
  private final long durableBytes;
  private int start;
  private int end;
  private int damageEnd;
  private int damagedRegionCount;
  private int correctedEntryCount;

  /** The end of the last marker, at which the bytes of the next digest start. */
  private int digestStart;

  /** Whether that digest allows corrections, or null until one needs it. */
  private @Nullable Boolean digestMatches;

  /**
   * Corrects only the first {@code durableBytes}: beyond them, an entry that lacks one bit is more
   * likely a torn write.
   */
  EntryScanner(Segment segment, byte[] bytes, long durableBytes) {
    this.durableBytes = durableBytes;
    this.segment = segment;
    this.bytes = bytes;
    maxId = segment.capacityBytes / EntryFormat.PUT_OVERHEAD_BYTES;
  }

  /** Returns the first offset from {@code start} without a valid entry, or at most {@code end}. */
  static int findDamage(Segment segment, byte[] bytes, int start, int end) {
    EntryScanner scanner = new EntryScanner(segment, bytes, 0);
    scanner.start = start;
    for (int length; scanner.start < end && (length = scanner.getValidLength()) > 0; ) {
      scanner.start += length;
    }
    return Math.min(scanner.start, end);
  }

  /** Returns the offsets of the bytes that are part of no valid entry. It corrects none. */
  static BitSet findDamagedBytes(Segment segment, byte[] bytes) {
    BitSet damage = new BitSet(0);
    EntryScanner scanner = new EntryScanner(segment, bytes, 0);
    int validEnd = 0;
    while (scanner.moveToNext()) {
      damage.set(validEnd, scanner.start);
      validEnd = scanner.end;
    }
    damage.set(validEnd, segment.sizeBytes);
    return damage;
  }

  /** Returns whether the region consists of valid entries. */
  static boolean isValid(RunDecoder.Region region) {
    int end = region.offset() + region.bytes().length;
    byte[] bytes = new byte[region.segment().sizeBytes];
    System.arraycopy(region.bytes(), 0, bytes, region.offset(), region.bytes().length);
    return findDamage(region.segment(), bytes, region.offset(), end) == end;
  }

  /** Moves to the next valid entry, and returns false at the end of the segment. */
  boolean moveToNext() {
    int length = 0;
    for (start = end; start < segment.sizeBytes; start++) {
      length = getValidLength();
      if (length > 0) {
        break;
      }
    }
    if (start > end && tryCorrectEntry(end, start)) {
      length = start - end;
      start = end;
      correctedEntryCount++;
    } else if (start > end) {
      damageEnd = start;
      damagedRegionCount++;
    }
    end = start + length;
    if (length > 0 && isMarker()) {
      digestStart = end;
      digestMatches = null;
    }
    return length > 0;
  }

  private boolean isMarker() {
    return getKind() == EntryFormat.COMMIT || getKind() == EntryFormat.END;
  }

  /**
   * Makes all corrections up to the next marker in a copy. True if those entries have no digest.
   */
  private boolean checkDigest() {
    EntryScanner trial = new EntryScanner(segment, bytes.clone(), durableBytes);
    trial.end = digestStart;
    trial.digestMatches = true;
    while (trial.moveToNext() && !trial.isMarker()) {
      if (trial.getKind() == EntryFormat.PADDING
          && trial.end - trial.start == EntryFormat.DIGEST_BYTES) {
        return (int) trial.readField(TAG_BYTES + LENGTH_BYTES, EntryFormat.CHECKSUM_BYTES)
            == EntryFormat.computeDigest(trial.bytes, digestStart, trial.start - digestStart);
      }
    }
    return true;
  }

  private boolean tryCorrectEntry(int entryStart, int entryEnd) {
    int length = entryEnd - entryStart;
    if (entryEnd > durableBytes || length < EntryFormat.REMOVE_BYTES) {
      return false;
    }
    int mask = segment.getChecksumMask(entryStart);
    int bit = EntryFormat.findFlippedBit(crc, bytes, entryStart, length, mask);
    if (bit < 0) {
      return false;
    }
    // Other damage can have the checksum of one flipped bit.
    if (digestMatches == null) {
      digestMatches = checkDigest();
    }
    if (!digestMatches) {
      return false;
    }
    EntryFormat.flipBit(bytes, entryStart, bit);
    start = entryStart;
    boolean valid = getValidLength() == length;
    start = entryEnd;
    if (!valid) {
      EntryFormat.flipBit(bytes, entryStart, bit);
    }
    return valid;
  }

  int getCorrectedEntryCount() {
    return correctedEntryCount;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  /** Returns the offset after the last skipped byte, or 0 if none was skipped. */
  int getDamageEnd() {
    return damageEnd;
  }

  int getDamagedRegionCount() {
    return damagedRegionCount;
  }

  int getKind() {
    return bytes[start] & (EntryFormat.FLAG - 1);
  }

  boolean isFlagged() {
    return (bytes[start] & EntryFormat.FLAG) != 0;
  }

  int getId() {
    return (int) readField(TAG_BYTES, EntryFormat.ID_BYTES);
  }

  int getTypeCode() {
    return (int) readField(EntryFormat.TYPE_OFFSET, 1);
  }

  int getBodyLength() {
    return (int) readField(EntryFormat.LENGTH_OFFSET, LENGTH_BYTES);
  }

  long getPutState() {
    return readField(EntryFormat.BODY_OFFSET - Long.BYTES, Long.BYTES);
  }

  long getUpdatedState() {
    return readField(TAG_BYTES + EntryFormat.ID_BYTES, Long.BYTES);
  }

  boolean isFingerprint() {
    return getKind() == EntryFormat.PADDING && end - start == EntryFormat.FINGERPRINT_BYTES;
  }

  int getFingerprint() {
    return (int) readField(TAG_BYTES + LENGTH_BYTES + 1, EntryFormat.CHECKSUM_BYTES);
  }

  RetiredRange getRetiredRange() {
    return RetiredRange.decode(readField(TAG_BYTES, Long.BYTES), isFlagged());
  }

  /** Returns how much of the segment was durable when this marker was written, in bytes. */
  int getSyncedBytes() {
    return (int) readField(TAG_BYTES, LENGTH_BYTES);
  }

  int getProtectedEntryCount() {
    return (int) readField(TAG_BYTES + LENGTH_BYTES, COUNT_BYTES);
  }

  int getSegmentCount() {
    return (int) readField(TAG_BYTES + LENGTH_BYTES + COUNT_BYTES, COUNT_BYTES);
  }

  private long readField(int offset, int byteCount) {
    return readInteger(bytes, start + offset, byteCount);
  }

  private int getValidLength() {
    int remainingBytes = segment.sizeBytes - start;
    int length = remainingBytes < EntryFormat.REMOVE_BYTES ? 0 : getDeclaredLength(remainingBytes);
    boolean valid =
        length > 0
            && length <= remainingBytes
            && EntryFormat.hasValidChecksum(
                crc, bytes, start, length, segment.getChecksumMask(start));
    return valid ? length : 0;
  }

  /** Returns 0 if a field is out of range. */
  private int getDeclaredLength(int remainingBytes) {
    return switch (getKind()) {
      case EntryFormat.PUT, EntryFormat.MIRROR ->
          remainingBytes >= EntryFormat.PUT_OVERHEAD_BYTES && hasValidPutFields()
              ? EntryFormat.PUT_OVERHEAD_BYTES + getBodyLength()
              : 0;
      case EntryFormat.STATE -> getId() <= maxId ? EntryFormat.STATE_BYTES : 0;
      case EntryFormat.REMOVE -> getId() <= maxId ? EntryFormat.REMOVE_BYTES : 0;
      case EntryFormat.PADDING -> {
        int length = (int) readField(TAG_BYTES, LENGTH_BYTES);
        yield length >= EntryFormat.PADDING_OVERHEAD_BYTES && length <= EntryFormat.MAX_BODY_BYTES
            ? length
            : 0;
      }
      case EntryFormat.RETIRE -> EntryFormat.RETIRE_BYTES;
      case EntryFormat.COMMIT, EntryFormat.END ->
          getSyncedBytes() <= start ? EntryFormat.MARKER_BYTES : 0;
      default -> 0;
    };
  }

  private boolean hasValidPutFields() {
    return getId() <= maxId
        && getTypeCode() > 0
        && getTypeCode() <= EntryFormat.MAX_TYPE_CODE
        && getBodyLength() <= EntryFormat.MAX_BODY_BYTES;
  }
}
