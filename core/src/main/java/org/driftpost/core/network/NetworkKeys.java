package org.driftpost.core.network;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The network key, which no update changes. Releases up to 0.2.0 could replace it in a network with
 * derived keys; the key that they replaced stays valid, so that its holders catch up.
 */
record NetworkKeys(byte[] key, byte @Nullable [] oldKey, long switchSeconds) {
  static final int KEY_BYTES = 32;

  NetworkKeys {
    if (key.length != KEY_BYTES) {
      throw new IllegalArgumentException(
          "networkKey has " + key.length + " bytes, expected " + KEY_BYTES);
    }
  }

  /** The first key starts handshakes. */
  List<byte[]> getValidKeys(long nowSeconds) {
    if (oldKey == null) {
      return Collections.singletonList(key);
    }
    return nowSeconds < switchSeconds ? Arrays.asList(oldKey, key) : Arrays.asList(key, oldKey);
  }

  byte[] encode() {
    FieldWriter writer = new FieldWriter().writeBytes(key);
    if (oldKey != null) {
      writer.writeBytes(oldKey).writeUnsigned(switchSeconds);
    }
    return writer.toByteArray();
  }

  static NetworkKeys decode(FieldReader reader) {
    byte[] key = reader.readBytes(KEY_BYTES);
    return reader.getRemainingBytes() == 0
        ? new NetworkKeys(key, null, 0)
        : new NetworkKeys(key, reader.readBytes(KEY_BYTES), reader.readLong());
  }
}
