package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Erases a node's data directory. Each step may be interrupted, and the wipe repeated. */
public final class DirectoryWiper {
  static final String DETACHED_STORE_NAME = "store.wiped";

  /** The files that a node creates beside its store. Any other file belongs to the user. */
  private static final String OWN_FILES =
      "{alarm-reserve,incoming-alarm-reserve,api-token,api-address,api-port-index,metrics-token,"
          + "clock-override,radio-airtime,gateway-usage,gateway-identity,invite-export-"
          + String.join("", Collections.nCopies(16, "[0-9a-f]"))
          + "}{,.new}";

  /** The files by which a store differs from a directory of the user with the same name. */
  private static final String STORE_FILES = "{v[0-9]*-*-*-*.log,.encryption-key*,.watermark*}";

  private static final int CHUNK_BYTES = 1 << 20;

  private DirectoryWiper() {}

  /** Returns whether {@code path} holds a store, or the remains of one. */
  public static boolean hasNodeFiles(Path path) throws IOException {
    return !listStorePaths(path).isEmpty();
  }

  /** Returns whether another directory has a hard link to a file of the store, and so keeps it. */
  public static boolean sharesFiles(Path path) throws IOException {
    Path store = path.resolve(DataDirectory.STORE_NAME);
    if (Files.isDirectory(store)) {
      for (Path file : PrivateFiles.listFiles(store, STORE_FILES)) {
        if (PrivateFiles.hasOtherLink(file)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Takes the store out of use and destroys its keys, which ends an encrypted node at once. It
   * needs neither the lock nor the passphrase.
   */
  public static void detachStore(Path path) throws IOException {
    Path store = path.resolve(DataDirectory.STORE_NAME);
    Path detached = path.resolve(DETACHED_STORE_NAME);
    if (isStore(store)) {
      eraseStore(detached);
      Files.move(store, detached, StandardCopyOption.ATOMIC_MOVE);
      PrivateFiles.syncDirectory(path);
    }
    eraseKeys(detached);
  }

  /**
   * Overwrites and deletes the node's files. Close the node first: a running one stays in memory.
   */
  public static void wipe(Path path) throws IOException {
    detachStore(path);
    for (Path store : listStorePaths(path)) {
      eraseStore(store);
    }
    eraseStore(path.resolve(DataDirectory.HUB_QUEUE_NAME));
    eraseStore(path.resolve(DataDirectory.RELEASE_NAME));
    for (Path file : PrivateFiles.listFiles(path, OWN_FILES)) {
      eraseFile(file);
    }
    Files.deleteIfExists(path.resolve(DirectoryLock.FILE_NAME));
    PrivateFiles.syncDirectory(path);
  }

  private static List<Path> listStorePaths(Path path) throws IOException {
    List<Path> stores = new ArrayList<>();
    for (String name : List.of(DataDirectory.STORE_NAME, DataDirectory.STAGING_NAME)) {
      if (isStore(path.resolve(name))) {
        stores.add(path.resolve(name));
      }
    }
    if (Files.exists(path.resolve(DETACHED_STORE_NAME))) {
      stores.add(path.resolve(DETACHED_STORE_NAME));
    }
    return stores;
  }

  /** An empty directory counts, since it would block the creation of a node. */
  private static boolean isStore(Path directory) throws IOException {
    return Files.isDirectory(directory)
        && (!PrivateFiles.listFiles(directory, STORE_FILES).isEmpty()
            || PrivateFiles.listFiles(directory, "*").isEmpty());
  }

  private static void eraseKeys(Path store) throws IOException {
    for (Path keyFile : KeyFile.getPaths(store)) {
      eraseFile(keyFile);
    }
  }

  private static void eraseStore(Path store) throws IOException {
    if (Files.isDirectory(store)) {
      eraseKeys(store);
      for (Path file : PrivateFiles.listFiles(store, "*")) {
        eraseFile(file);
      }
      PrivateFiles.deleteTree(store);
    }
  }

  private static void eraseFile(Path file) throws IOException {
    if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      // The content of a shared file also belongs to another directory.
      if (!PrivateFiles.hasOtherLink(file)) {
        tryOverwrite(file);
      }
      Files.delete(file);
    }
  }

  private static void tryOverwrite(Path file) {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long sizeBytes = channel.size();
      for (long position = 0; position < sizeBytes; position += CHUNK_BYTES) {
        int length = (int) Math.min(CHUNK_BYTES, sizeBytes - position);
        PrivateFiles.writeFully(channel, ByteBuffer.allocate(length), position);
      }
      channel.force(false);
    } catch (IOException ignored) {
      // A full copy-on-write file system refuses the overwrite, and the file must still go.
    }
  }
}
