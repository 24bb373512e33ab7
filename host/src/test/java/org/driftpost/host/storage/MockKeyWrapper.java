package org.driftpost.host.storage;

import java.io.IOException;
import java.util.Arrays;

/** Appends a hash in place of authenticated encryption, and fails the chosen call to wrap. */
final class MockKeyWrapper implements KeyWrapper {
  int wrapCountUntilFailure = -1;

  @Override
  public byte[] wrap(byte[] keys) throws IOException {
    if (wrapCountUntilFailure-- == 0) {
      throw new IOException("injected failure");
    }
    byte[] wrapped = Arrays.copyOf(keys, keys.length + 1);
    wrapped[keys.length] = computeCheck(keys);
    return wrapped;
  }

  @Override
  public byte[] unwrap(byte[] wrapped) throws IOException {
    byte[] keys = Arrays.copyOf(wrapped, wrapped.length - 1);
    if (wrapped[keys.length] != computeCheck(keys)) {
      throw new IOException("not authentic");
    }
    return keys;
  }

  /** Never 0, so that a zeroed file is not authentic. */
  private static byte computeCheck(byte[] keys) {
    return (byte) (1 + Math.floorMod(Arrays.hashCode(keys), 251));
  }
}
