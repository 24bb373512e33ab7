package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.jspecify.annotations.Nullable;

/**
 * Files of random bytes, each of which can become the log's last segment when a full disk must take
 * an alarm. See journal/alarm-reserve.md.
 */
record AlarmReserve(Path directory) {
  /** Exists while the owner has chosen alarm recipients. */
  static final String OUTGOING_NAME = "alarm-reserve";

  /** Exists on any node with a contact, since nothing tells it who has chosen it. */
  static final String INCOMING_NAME = "incoming-alarm-reserve";

  private static final int MIN_OUTGOING_BYTES = 4_000_000;
  private static final int MIN_INCOMING_BYTES = 2_000_000;

  /** What a file has beyond the largest segment: several hundred alarms. */
  private static final int SPARE_BYTES = 1_000_000;

  /** Creates, replaces or deletes the files, for a log whose segments have {@code segmentBytes}. */
  void update(long segmentBytes, boolean hasRecipients, BooleanSupplier hasContacts) {
    if (hasRecipients) {
      tryCreate(OUTGOING_NAME, MIN_OUTGOING_BYTES, segmentBytes, () -> true);
    } else {
      tryDelete(OUTGOING_NAME);
    }
    tryCreate(INCOMING_NAME, MIN_INCOMING_BYTES, segmentBytes, hasContacts);
  }

  /** Returns a file that the node may overwrite, or null. */
  @Nullable Path findFile(Access access) {
    if (access == Access.ALL && getOwnedBytes(directory.resolve(OUTGOING_NAME)) > 0) {
      return directory.resolve(OUTGOING_NAME);
    }
    return access != Access.NONE && getOwnedBytes(directory.resolve(INCOMING_NAME)) > 0
        ? directory.resolve(INCOMING_NAME)
        : null;
  }

  void deleteFiles() {
    tryDelete(OUTGOING_NAME);
    tryDelete(INCOMING_NAME);
  }

  /** Leaves as much free as it takes, so it does not fill a disk that has just been emptied. */
  private void tryCreate(String name, int minBytes, long segmentBytes, BooleanSupplier isNeeded) {
    Path file = directory.resolve(name);
    long sizeBytes = Math.max(minBytes, segmentBytes + SPARE_BYTES);
    if (getOwnedBytes(file) >= segmentBytes + SPARE_BYTES / 2
        || directory.toFile().getUsableSpace() < 2 * sizeBytes
        || !isNeeded.getAsBoolean()) {
      return;
    }
    try {
      // A file system may compress zeros.
      PrivateFiles.replaceFile(file, new SecureRandomSource().nextBytes((int) sizeBytes));
    } catch (IOException ignored) {
      // The next call tries again.
    }
  }

  /** Returns 0 if the file is missing, or a {@code cp -al} snapshot shares its blocks. */
  private static long getOwnedBytes(Path file) {
    try {
      return Files.exists(file) && !PrivateFiles.hasOtherLink(file) ? Files.size(file) : 0;
    } catch (IOException unusable) {
      return 0;
    }
  }

  private void tryDelete(String name) {
    try {
      if (Files.deleteIfExists(directory.resolve(name))) {
        PrivateFiles.syncDirectory(directory);
      }
    } catch (IOException ignored) {
      // It holds no data.
    }
  }
}
