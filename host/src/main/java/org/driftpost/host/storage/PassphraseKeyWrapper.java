package org.driftpost.host.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Wraps keys under a passphrase, and derives the wrapping key once. */
final class PassphraseKeyWrapper implements KeyWrapper {
  private final SecretSource secretSource;
  private final String description;
  private byte @Nullable [] secret;
  private @Nullable PassphraseCipher cipher;

  /** {@code description} names the wrapped bytes in errors. */
  PassphraseKeyWrapper(SecretSource secretSource, String description) {
    this.secretSource = secretSource;
    this.description = description;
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
      return cipher.decrypt(wrapped, description);
    }
    // A second attempt, on the key file's mirror, must not prompt again.
    if (secret == null) {
      secret = secretSource.getSecret();
    }
    cipher = PassphraseCipher.createForSealed(secret, wrapped, description);
    byte[] keys = cipher.decrypt(wrapped, description);
    secret = null;
    return keys;
  }
}
