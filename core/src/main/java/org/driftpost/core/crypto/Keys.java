package org.driftpost.core.crypto;

/** The argument check shared by the algorithms, which all take 32-byte keys. */
final class Keys {
  static final int KEY_BYTES = 32;

  private Keys() {}

  static void checkLength(String name, byte[] key) {
    if (key.length != KEY_BYTES) {
      throw new IllegalArgumentException(name + " has " + key.length + " bytes, expected 32");
    }
  }
}
