package org.driftpost.host.storage;

import java.io.IOException;

/** Protects the keys of an encrypted store, with a passphrase or the platform's key store. */
public interface KeyWrapper {
  /** Returns a wrapper that asks {@code secretSource} only when it first needs the secret. */
  static KeyWrapper fromSecret(SecretSource secretSource) {
    return new PassphraseKeyWrapper(secretSource);
  }

  byte[] wrap(byte[] keys) throws IOException;

  /** Throws if {@code wrapped} is not authentic. */
  byte[] unwrap(byte[] wrapped) throws IOException;

  /** Called once {@code wrapped} is durable. A key store may destroy its other wrapping keys. */
  default void handleStored(byte[] wrapped) throws IOException {}
}
