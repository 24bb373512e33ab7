package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/**
 * Some copies of one index, with a bit for each slot. It may forget a copy once others have been
 * removed, but never contains one that was not added. The caller calls {@link #update} whenever the
 * index may have changed since its last call of any method.
 */
public final class SlotSet {
  private final CopyIndex index;
  private long[] words = {};
  private int knownSize;
  private int knownRemovalCount;

  public SlotSet(CopyIndex index) {
    this.index = index;
    knownSize = index.getSize();
    knownRemovalCount = index.getRemovalCount();
  }

  /** Returns the set of all copies that {@code index} has now. */
  public static SlotSet createFull(CopyIndex index) {
    SlotSet set = new SlotSet(index);
    set.update();
    Arrays.fill(set.words, -1);
    return set;
  }

  /** Drops the slots that now have other copies. */
  public void update() {
    int wordCount = index.getSize() / Long.SIZE + 1;
    if (words.length < wordCount) {
      words = Arrays.copyOf(words, wordCount + wordCount / 8);
    }
    IntArrayList changedSlots = index.listChangedSlots(knownSize, knownRemovalCount);
    if (changedSlots == null) {
      Arrays.fill(words, 0);
    } else {
      for (int i = 0; i < changedSlots.size(); i++) {
        words[changedSlots.buffer[i] >>> 6] &= ~(1L << changedSlots.buffer[i]);
      }
    }
    knownSize = index.getSize();
    knownRemovalCount = index.getRemovalCount();
  }

  public void add(int slot) {
    words[slot >>> 6] |= 1L << slot;
  }

  public boolean contains(int slot) {
    return slot < knownSize && (words[slot >>> 6] >>> slot & 1) != 0;
  }
}
