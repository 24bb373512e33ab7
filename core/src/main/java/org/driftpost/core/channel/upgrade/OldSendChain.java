package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;

/**
 * The keys of one direction, and its used addresses. Its layout has not changed.
 *
 * @param countWords by address space: the number of markers, above 24 bits of the count
 */
record OldSendChain(KeyChain keys, Map<Integer, Integer> countWords) {
  private static final int COUNT_MASK = (1 << 24) - 1;

  static OldSendChain decode(ByteBuffer input) {
    KeyChain keys = KeyChain.decode(input);
    Map<Integer, Integer> countWords = new LinkedHashMap<>();
    for (int remaining = Fields.getUnsignedByte(input); remaining > 0; remaining--) {
      countWords.put(input.getInt(), input.getInt());
    }
    return new OldSendChain(keys, countWords);
  }

  int getCount(int space) {
    return countWords.getOrDefault(space, 0) & COUNT_MASK;
  }

  OldSendChain withCount(int space, int count) {
    Map<Integer, Integer> changed = new LinkedHashMap<>(countWords);
    changed.put(space, (countWords.getOrDefault(space, 0) & ~COUNT_MASK) | count);
    return new OldSendChain(keys, changed);
  }

  void encode(ByteBuffer output) {
    keys.encode(output);
    output.put((byte) countWords.size());
    countWords.forEach((space, word) -> output.putInt(space).putInt(word));
  }
}
