package org.driftpost.daemon.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.driftpost.core.model.RefusedException;

/** Refuses a file system on which a node would take each remount for a restore. */
final class FileSystemCheck {
  /** They number an inode anew whenever they load it, and have no file modes. */
  private static final Set<String> FAT_TYPES = Set.of("vfat", "msdos", "exfat");

  private FileSystemCheck() {}

  /** Checks the file system of {@code path}, which need not exist yet. */
  static void checkDirectory(Path path) {
    Path existing = path.toAbsolutePath();
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    try {
      checkType(path, Files.getFileStore(existing).type());
    } catch (IOException ignored) {
      // A chroot may have no mount table.
    }
  }

  static void checkType(Path path, String type) {
    if (FAT_TYPES.contains(type)) {
      throw new RefusedException(
          "data directory "
              + path
              + " is on a file system of type "
              + type
              + ", where the node cannot tell itself from a copy; use one such as ext4");
    }
  }
}
