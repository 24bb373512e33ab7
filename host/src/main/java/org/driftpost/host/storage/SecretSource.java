package org.driftpost.host.storage;

import java.io.IOException;

/** Supplies the owner's passphrase or the host's key. Called only when one is needed. */
public interface SecretSource {
  /** For hosts whose store is not encrypted. */
  SecretSource NONE =
      () -> {
        throw new IOException("the store is encrypted, and no passphrase or key was given");
      };

  byte[] getSecret() throws IOException;
}
