package org.driftpost.operator.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.storage.PassphraseCipher;
import org.driftpost.host.storage.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * Makes the node follow a change of operator.json's secret, which is the commit. Until it has, a
 * file holds the old secret, sealed under the new one, so that the new one alone opens everything.
 */
record SecretChange(Path directory, OperatorNode.Opener opener) {
  static final String FILE_NAME = ".previous-secret";

  /** Precedes the commit. */
  void startChange(byte[] oldSecret, byte[] newSecret) throws IOException {
    PrivateFiles.replaceFile(
        directory.resolve(FILE_NAME), PassphraseCipher.seal(newSecret, oldSecret));
  }

  /** Finishes a committed change, and discards any other. {@code secret} is operator.json's. */
  void finishChange(byte @Nullable [] secret) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (secret != null && Files.exists(file)) {
      byte[] oldSecret = tryOpen(secret, Files.readAllBytes(file));
      if (oldSecret != null) {
        opener.changeSecret(oldSecret, secret);
      }
      Files.delete(file);
    }
  }

  private static byte @Nullable [] tryOpen(byte[] secret, byte[] sealed) {
    try {
      return PassphraseCipher.open(secret, sealed, FILE_NAME);
    } catch (RefusedException | MalformedDataException e) {
      return null;
    }
  }
}
