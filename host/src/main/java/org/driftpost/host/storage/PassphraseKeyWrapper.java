package org.driftpost.host.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Wraps keys under a passphrase, and derives the wrapping key once. */
final class PassphraseKeyWrapper implements KeyWrapper {
  private static final String DESCRIPTION = "the store's .encryption-key";

  private final SecretSource secretSource;
  private byte @Nullable [] secret;
  private @Nullable PassphraseCipher cipher;

  PassphraseKeyWrapper(SecretSource secretSource) {
    this.secretSource = secretSource;
  }

  @Override
  public byte[] wrap(byte[] keys) throws IOException {
    if (cipher == null) {
      cipher = PassphraseCipher.create(secretSource.getSecret());
    }
    return cipher.encrypt(keys);
  }

  @Override
  public byte[] unwrap(byte[] wrapped) throws IOException {
    if (cipher != null && cipher.hasSaltOf(wrapped)) {
      return cipher.decrypt(wrapped, DESCRIPTION);
    }
    // A second attempt, on the key file's mirror, must not prompt again.
    if (secret == null) {
      secret = secretSource.getSecret();
    }
    cipher = PassphraseCipher.createForSealed(secret, wrapped, DESCRIPTION);
    byte[] keys = cipher.decrypt(wrapped, DESCRIPTION);
    secret = null;
    return keys;
  }
}
