package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Finds the copies of one index that pass a filter, again and again. It tests only the earlier
 * matches and the changed slots, so a copy that has failed must keep failing while it is stored.
 */
public final class MatchingSlots {
  private final CopyIndex index;
  private final IntPredicate filter;
  private IntArrayList matches = new IntArrayList(0);
  private int knownSize;
  private int knownRemovalCount;

  public MatchingSlots(CopyIndex index, IntPredicate filter) {
    this.index = index;
    this.filter = filter;
  }

  /** Returns the matching slots in ascending order. The caller must not change the list. */
  public IntArrayList findSlots() {
    IntArrayList changed =
        knownSize == 0 ? null : index.listChangedSlots(knownSize, knownRemovalCount);
    knownSize = index.getSize();
    knownRemovalCount = index.getRemovalCount();
    IntArrayList previous = matches;
    matches = new IntArrayList();
    if (changed == null) {
      for (int slot = 0; slot < knownSize; slot++) {
        addIfMatching(slot);
      }
    } else {
      changed.add(previous.buffer, 0, previous.size());
      Arrays.sort(changed.buffer, 0, changed.size());
      for (int i = 0; i < changed.size() && changed.buffer[i] < knownSize; i++) {
        if (i == 0 || changed.buffer[i] != changed.buffer[i - 1]) {
          addIfMatching(changed.buffer[i]);
        }
      }
    }
    return matches;
  }

  private void addIfMatching(int slot) {
    if (filter.test(slot)) {
      matches.add(slot);
    }
  }
}
