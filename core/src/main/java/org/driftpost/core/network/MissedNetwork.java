package org.driftpost.core.network;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * A file with revocations that the installed one lacks, or with its serial number, because a
 * restored copy of the operator's directory has missed it. Phones keep it and pass it on, so that
 * it returns to the operator. Each record holds a one-byte index and the next part.
 */
public final class MissedNetwork {
  private static final int PART_BYTES = 128 * 1024;

  private MissedNetwork() {}

  /**
   * Returns the candidate that {@code installed} has missed more of, or null if it has missed
   * neither. {@code kept} wins a tie, so that two files never replace each other in turn.
   */
  public static @Nullable NetworkFile selectFile(
      NetworkFile installed, @Nullable NetworkFile kept, NetworkFile offered) {
    int keptRank = kept == null ? 0 : computeRank(installed, kept);
    return computeRank(installed, offered) > keptRank ? offered : keptRank > 0 ? kept : null;
  }

  /** Neither of two files with one serial number replaces the other, so only a merge joins them. */
  private static int computeRank(NetworkFile installed, NetworkFile other) {
    boolean isConflict =
        other.getSerialNumber() == installed.getSerialNumber()
            && !other.isRelayEdition()
            && !other.equals(installed.getSignedFile());
    return 2 * installed.countLackingRevocations(other) + (isConflict ? 1 : 0);
  }

  /** Returns null without a file, or after damage, since other phones have it too. */
  public static @Nullable NetworkFile read(RecordStore records) {
    List<byte[]> parts = records.readAll(RecordType.MISSED_NETWORK, part -> part);
    parts.sort(Comparator.comparingInt(part -> part[0]));
    FieldWriter file = new FieldWriter();
    parts.forEach(part -> file.writeBytes(Arrays.copyOfRange(part, 1, part.length)));
    try {
      return parts.isEmpty() ? null : NetworkFile.decode(file.toByteArray());
    } catch (MalformedDataException damaged) {
      return null;
    }
  }

  /** Returns the free space that {@link #stage} needs. */
  public static int getRequiredBytes(RecordStore records, NetworkFile file) {
    int length = file.getEncodedLength();
    return length / PART_BYTES * records.getChargedBytes(RecordType.MISSED_NETWORK, 1 + PART_BYTES)
        + records.getChargedBytes(RecordType.MISSED_NETWORK, 1 + length % PART_BYTES);
  }

  /** Stages {@code file} in place of any stored one. */
  public static void stage(RecordStore records, @Nullable NetworkFile file) {
    records.removeAll(RecordType.MISSED_NETWORK);
    byte[] bytes = file == null ? new byte[0] : file.encode();
    for (int start = 0; start < bytes.length; start += PART_BYTES) {
      FieldWriter part = new FieldWriter().writeBytes(new byte[] {(byte) (start / PART_BYTES)});
      part.writeBytes(Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + PART_BYTES)));
      records.tryPut(-1, RecordType.MISSED_NETWORK, part.toByteArray());
    }
  }
}
