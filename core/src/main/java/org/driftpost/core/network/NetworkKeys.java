package org.driftpost.core.network;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The network key and, during a rotation, the key that it replaces. Immutable. */
final class NetworkKeys {
  static final int KEY_BYTES = 32;

  /** How long the old key is still accepted after the switch, for nodes whose clock is behind. */
  static final int GRACE_SECONDS = 24 * 3600;

  private final byte[] key;
  private final byte @Nullable [] oldKey;
  private final long switchSeconds;

  NetworkKeys(byte[] key) {
    this(key, null, 0);
  }

  private NetworkKeys(byte[] key, byte @Nullable [] oldKey, long switchSeconds) {
    if (key.length != KEY_BYTES) {
      throw new IllegalArgumentException(
          "networkKey has " + key.length + " bytes, expected " + KEY_BYTES);
    }
    this.key = key.clone();
    this.oldKey = oldKey;
    this.switchSeconds = switchSeconds;
  }

  NetworkKeys rotateTo(byte[] newKey, long newSwitchSeconds) {
    return new NetworkKeys(newKey, key, newSwitchSeconds);
  }

  long getSwitchSeconds() {
    return switchSeconds;
  }

  /** The old key starts handshakes until the switch, because every node still accepts it. */
  List<byte[]> getValidKeys(long nowSeconds) {
    if (oldKey == null || nowSeconds - GRACE_SECONDS >= switchSeconds) {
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
        ? new NetworkKeys(key)
        : new NetworkKeys(key, reader.readBytes(KEY_BYTES), reader.readLong());
  }
}
