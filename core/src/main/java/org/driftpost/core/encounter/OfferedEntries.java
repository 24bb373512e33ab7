package org.driftpost.core.encounter;

import com.carrotsearch.hppc.ByteArrayList;
import com.carrotsearch.hppc.LongIntHashMap;

/**
 * The addresses that a round has offered, and their answers. The offers of a round share one salt,
 * so P4 lets them list an address only once, although it can be a candidate several times: under
 * both labels, as an urgent copy, and in a sample and then the whole store.
 */
final class OfferedEntries {
  private final LongIntHashMap entriesByAddress = new LongIntHashMap(256);
  private final ByteArrayList answers = new ByteArrayList();

  /** Returns the number of entries, which is also the number that the next new one gets. */
  int getSize() {
    return entriesByAddress.size();
  }

  /** Returns the entry of {@code address}, which is added if the round has not offered it. */
  int findOrAdd(long address) {
    int index = entriesByAddress.indexOf(address);
    if (entriesByAddress.indexExists(index)) {
      return entriesByAddress.indexGet(index);
    }
    int entry = getSize();
    entriesByAddress.indexInsert(index, address, entry);
    return entry;
  }

  /** Records the answers of the unanswered entries. Further {@code codes} answer padding. */
  void addAnswers(byte[] codes) {
    answers.add(codes, 0, getSize() - answers.size());
  }

  int getAnsweredCount() {
    return answers.size();
  }

  byte getAnswer(int entry) {
    return answers.get(entry);
  }
}
