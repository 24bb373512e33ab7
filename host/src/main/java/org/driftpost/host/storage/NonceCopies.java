package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of each log file's nonce, without which one bad sector would cost the whole file. A
 * copy is the name of an empty file, so it needs no data block. Not thread-safe.
 */
final class NonceCopies {
  private static final String PREFIX = ".nonce-";
  private static final Pattern NAME =
      Pattern.compile("\\.nonce-(.+)-([0-9a-f]{" + 2 * FileCipher.NONCE_BYTES + "})");

  private final Path directory;
  private final boolean writable;
  private final Map<String, String> hexNoncesByName = new HashMap<>();

  /** Lists the copies. Unless {@code writable} is set, no call changes {@code directory}. */
  NonceCopies(Path directory, boolean writable) throws IOException {
    this.directory = directory;
    this.writable = writable;
    for (Path copy : PrivateFiles.listFiles(directory, PREFIX + "*")) {
      Matcher matcher = NAME.matcher(String.valueOf(copy.getFileName()));
      if (matcher.matches()) {
        String name = matcher.group(1);
        if (hexNoncesByName.putIfAbsent(name, matcher.group(2)) != null) {
          // A tool has merged two directories. The next read of the file corrects the other copy.
          tryDelete(copy);
        } else if (!Files.exists(directory.resolve(name))) {
          deleteNonce(name);
        }
      }
    }
  }

  void deleteAll() {
    List.copyOf(hexNoncesByName.keySet()).forEach(this::deleteNonce);
  }

  byte @Nullable [] findNonce(String name) {
    String hexNonce = hexNoncesByName.get(name);
    return hexNonce == null ? null : Hex.decode(hexNonce);
  }

  /** Stores the nonce of file {@code name}, unless it is a cache file. */
  void saveNonce(String name, byte[] nonce) {
    String hexNonce = Hex.toHexString(nonce);
    String previous = hexNoncesByName.get(name);
    if (!writable || !StoreSnapshot.isLogFile(name) || hexNonce.equals(previous)) {
      return;
    }
    try {
      if (previous == null) {
        PrivateFiles.openOrCreate(getPath(name, hexNonce)).close();
      } else {
        Files.move(getPath(name, previous), getPath(name, hexNonce));
      }
      hexNoncesByName.put(name, hexNonce);
      PrivateFiles.syncDirectory(directory);
    } catch (IOException ignored) {
      // A full disk must not block the store. The next opening tries again.
    }
  }

  void deleteNonce(String name) {
    String hexNonce = hexNoncesByName.remove(name);
    if (hexNonce != null) {
      tryDelete(getPath(name, hexNonce));
    }
  }

  private void tryDelete(Path copy) {
    try {
      if (writable) {
        Files.delete(copy);
      }
    } catch (IOException ignored) {
      // The next opening tries again.
    }
  }

  private Path getPath(String name, String hexNonce) {
    return directory.resolve(PREFIX + name + "-" + hexNonce);
  }
}
