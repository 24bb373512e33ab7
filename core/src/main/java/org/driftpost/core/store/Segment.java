package org.driftpost.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.driftpost.core.model.StorageException;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log. Its name holds the format version, the capacity and the salt, so a file has
 * no header whose loss would make the rest unreadable.
 */
final class Segment {
  /** The true {@code bytes} at {@code offset}, which replace those of the file. */
  record Repair(int offset, byte[] bytes) {}

  private static final int FORMAT_VERSION = 1;
  private static final Pattern VERSIONED_NAME = Pattern.compile("v([0-9]{1,6})-(.*)\\.log");
  private static final Pattern NAME_FIELDS =
      Pattern.compile("([0-9]{1,15})-([0-9a-f]{8})-([0-9]{10,18})");
  private static final Pattern CAPACITY_FIELD = Pattern.compile("(v[0-9]+-)([0-9]{1,15})-");

  final String name;
  final long capacityBytes;
  final int salt;
  final long sequence;

  /** The index of this segment in the log's table, by which the record index refers to it. */
  int slot;

  int sizeBytes;

  /** Bytes of live records, which compaction copies. */
  int liveBytes;

  /** Bytes of state and removal entries, which compaction may have to carry forward. */
  int updateBytes;

  /** Of all its bytes. Two histories of a store use the same names, but differ in this. */
  final CRC32 checksum = new CRC32();

  int protectedEntryCount;
  boolean hasDeadSecrets;
  boolean damaged;

  /** The length of a seal at its end that no sync has followed. */
  int unsyncedBytes;

  final List<Repair> repairs = new ArrayList<>(0);

  private Segment(String name, long capacityBytes, int salt, long sequence) {
    this.name = name;
    this.capacityBytes = capacityBytes;
    this.salt = salt;
    this.sequence = sequence;
  }

  static Segment create(long capacityBytes, int salt, long sequence) {
    String name =
        String.format(
            Locale.ROOT, "v%d-%d-%08x-%010d.log", FORMAT_VERSION, capacityBytes, salt, sequence);
    return new Segment(name, capacityBytes, salt, sequence);
  }

  /** Raises the capacity in the name of a segment, or of a file that is named after one. */
  static String getResizedFileName(String fileName, long minCapacityBytes) {
    Matcher matcher = CAPACITY_FIELD.matcher(fileName);
    return matcher.lookingAt() && Long.parseLong(matcher.group(2)) < minCapacityBytes
        ? matcher.group(1) + minCapacityBytes + fileName.substring(matcher.end(2))
        : fileName;
  }

  /** Returns null if {@code name} is not the name of a segment. */
  static @Nullable Segment parseName(String name) {
    Matcher versioned = VERSIONED_NAME.matcher(name);
    if (!versioned.matches()) {
      return null;
    }
    if (Integer.parseInt(versioned.group(1)) != FORMAT_VERSION) {
      throw new StorageException(
          "Store file " + name + " has a format other than version " + FORMAT_VERSION, null);
    }
    Matcher fields = NAME_FIELDS.matcher(versioned.group(2));
    if (!fields.matches()) {
      return null;
    }
    return new Segment(
        name,
        Long.parseLong(fields.group(1)),
        (int) Long.parseLong(fields.group(2), 16),
        Long.parseLong(fields.group(3)));
  }

  /**
   * Returns the value that is XORed into the checksum of the entry at {@code position}. Without it,
   * recovery could take a stale block, or part of a peer's envelope, for an entry.
   */
  int getChecksumMask(int position) {
    return salt + (int) sequence * 0x9e3779b1 + position * 0x85ebca6b;
  }

  /** Returns the log position of a byte offset in this segment. */
  long toPosition(int offset) {
    return sequence << RecordIndex.OFFSET_BITS | offset;
  }

  /** Replaces the bad bytes in the file's {@code content}. */
  void applyRepairs(byte[] content) {
    for (Repair repair : repairs) {
      System.arraycopy(repair.bytes(), 0, content, repair.offset(), repair.bytes().length);
    }
  }

  /** Shortens the segment and its repairs, since other bytes will follow. */
  void truncate(int newSizeBytes) {
    sizeBytes = newSizeBytes;
    repairs.removeIf(repair -> repair.offset() >= newSizeBytes);
    repairs.replaceAll(
        repair -> {
          int length = Math.min(repair.bytes().length, newSizeBytes - repair.offset());
          return new Repair(repair.offset(), Arrays.copyOf(repair.bytes(), length));
        });
  }
}
