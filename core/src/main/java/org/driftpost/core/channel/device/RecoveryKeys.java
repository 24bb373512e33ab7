package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.model.MalformedDataException;

/**
 * The keys that authenticate resets. Each key update adds one and retires the oldest, so a stolen
 * or forgotten copy of the store soon cannot recover the channel without the contact's consent.
 * Until the first update, the only key derives from the root key.
 */
public final class RecoveryKeys {
  /** The current key and two earlier ones, with which a backup of about two weeks recovers. */
  private static final int KEPT_COUNT = 3;

  private static final int MAX_COUNT = 6;

  /** Stands for the root key. */
  private static final byte[] ROOT = new byte[0];

  /** Newest first. */
  private final List<byte[]> keys = new ArrayList<>(Collections.singleton(ROOT));

  /** The newest key that the contact is known to have. */
  private int currentIndex;

  public int getCount() {
    return keys.size();
  }

  public byte[] getKey(int index, byte[] rootKey) {
    byte[] key = keys.get(index);
    return Kdf.derive(key.length == 0 ? rootKey : key, "driftpost recovery psk");
  }

  public byte[] getCurrentKey(byte[] rootKey) {
    return getKey(currentIndex, rootKey);
  }

  public boolean hasUpdated() {
    return keys.get(0).length > 0;
  }

  public boolean acceptsRoot() {
    return keys.get(keys.size() - 1).length == 0;
  }

  /** Accepts a new key, which the contact may not have yet. */
  public void addNewest(byte[] key) {
    keys.add(0, key);
    currentIndex++;
    if (keys.size() > MAX_COUNT) {
      // Of the updates that a restore interrupted, only the latest can still complete.
      keys.remove(currentIndex > 1 ? 1 : keys.size() - 1);
      currentIndex -= currentIndex > 1 ? 1 : 0;
    }
  }

  /** Uses the newest key from now on, and erases the old ones. */
  public void confirmNewest() {
    currentIndex = 0;
    keys.subList(Math.min(keys.size(), KEPT_COUNT), keys.size()).clear();
  }

  /** Uses the key at {@code index}, which the contact has used, if it is an older one. */
  public void fallBackTo(int index) {
    currentIndex = Math.max(currentIndex, index);
  }

  /** Accepts the root key until the next update, and returns its index. */
  public int acceptRoot() {
    if (!acceptsRoot()) {
      keys.add(ROOT);
    }
    return keys.size() - 1;
  }

  void encode(ByteBuffer output) {
    output.put((byte) keys.size()).put((byte) currentIndex);
    keys.forEach(key -> Fields.putVariable(output, key));
  }

  void decode(ByteBuffer input) {
    int count = Fields.getUnsignedByte(input);
    currentIndex = Fields.getUnsignedByte(input);
    if (currentIndex >= count) {
      throw new MalformedDataException(
          "currentIndex " + currentIndex + " exceeds " + count + " recovery keys");
    }
    keys.clear();
    while (keys.size() < count) {
      keys.add(Fields.getVariable(input));
    }
  }
}
