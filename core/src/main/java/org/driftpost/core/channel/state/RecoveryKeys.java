package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Kdf;

/**
 * The keys that authenticate resets. Each key update adds one and retires the oldest, so a stolen
 * or forgotten copy of the store soon cannot recover the channel without the contact's consent.
 * Until the first update, the only key derives from the root key.
 */
public final class RecoveryKeys {
  /** The current key and two earlier ones, with which a backup of about two weeks recovers. */
  private static final int KEPT_COUNT = 3;

  private static final int MAX_COUNT = 6;

  /** Newest first. An empty array stands for the root key. */
  private static final byte[][] ONLY_ROOT = {new byte[0]};

  private byte[][] keys = ONLY_ROOT;

  /** The newest key that the contact is known to have. */
  private int currentIndex;

  public int getCount() {
    return keys.length;
  }

  public byte[] getKey(int index, byte[] rootKey) {
    return Kdf.derive(keys[index].length == 0 ? rootKey : keys[index], "driftpost recovery psk");
  }

  public byte[] getCurrentKey(byte[] rootKey) {
    return getKey(currentIndex, rootKey);
  }

  public boolean hasUpdated() {
    return keys[0].length > 0;
  }

  public boolean acceptsRoot() {
    return keys[keys.length - 1].length == 0;
  }

  /** Accepts a new key, which the contact may not have yet. */
  public void addNewest(byte[] key) {
    List<byte[]> list = new ArrayList<>(Arrays.asList(keys));
    list.add(0, key);
    currentIndex++;
    if (list.size() > MAX_COUNT) {
      // Of the updates that a restore interrupted, only the latest can still complete.
      list.remove(currentIndex > 1 ? 1 : list.size() - 1);
      currentIndex -= currentIndex > 1 ? 1 : 0;
    }
    keys = list.toArray(new byte[0][]);
  }

  /** Uses the newest key from now on, and erases the old ones. */
  public void confirmNewest() {
    currentIndex = 0;
    keys = Arrays.copyOf(keys, Math.min(keys.length, KEPT_COUNT));
  }

  /** Uses the key at {@code index}, which the contact has used, if it is an older one. */
  public void fallBackTo(int index) {
    currentIndex = Math.max(currentIndex, index);
  }

  /** Accepts the root key until the next update, and returns its index. */
  public int acceptRoot() {
    if (keys[keys.length - 1].length > 0) {
      keys = Arrays.copyOf(keys, keys.length + 1);
      keys[keys.length - 1] = ONLY_ROOT[0];
    }
    return keys.length - 1;
  }

  void encode(ByteBuffer output) {
    output.put((byte) keys.length).put((byte) currentIndex);
    for (byte[] key : keys) {
      Fields.putVariable(output, key);
    }
  }

  void decode(ByteBuffer input) {
    byte[][] decoded = new byte[Fields.getUnsignedByte(input)][];
    currentIndex = Fields.getUnsignedByte(input);
    Arrays.setAll(decoded, index -> Fields.getVariable(input));
    keys = decoded[0].length == 0 ? ONLY_ROOT : decoded;
  }
}
