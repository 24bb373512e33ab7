package org.driftpost.host.loop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.host.storage.PrivateFiles;

/** Small ASCII files beside the store, which a full disk must not turn into a failure. */
public final class StateFiles {
  private StateFiles() {}

  /** Returns "" if {@code file} is missing, or has a bad sector. */
  public static String readText(Path file) throws IOException {
    return new String(PrivateFiles.readIfIntact(file), ISO_8859_1);
  }

  /** Returns whether {@code file} now has {@code text}. */
  public static boolean tryWrite(Path file, String text, DaemonLog log) {
    try {
      if (!readText(file).equals(text)) {
        PrivateFiles.replaceFile(file, text.getBytes(ISO_8859_1));
      }
      return true;
    } catch (IOException e) {
      log.logWarning("cannot write " + file + ": " + e.getMessage());
      return false;
    }
  }
}
