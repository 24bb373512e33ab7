package org.driftpost.core.encounter.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.driftpost.core.encounter.relay.BlockLog.Entry;
import org.jspecify.annotations.Nullable;

/** The blocks that the earlier rounds of one link have not sent, in the order of the stream. */
final class Backlog {
  private List<Entry> entries = List.of();

  /** The index of the next entry in this round. */
  private int headIndex;

  /** The index at which {@link #takeRotating} continues. It outlasts a round. */
  private int rotatingIndex;

  /** Starts a round. The previous one has sent {@code sentEntries}, and left {@code remainder}. */
  void startRound(@Nullable BlockOrder remainder, Set<Entry> sentEntries) {
    List<Entry> merged = new ArrayList<>();
    for (Entry entry; remainder != null && (entry = remainder.poll()) != null; ) {
      merged.add(entry);
    }
    merged.addAll(entries);
    int previousSize = entries.size();
    merged.removeIf(entry -> entry.isDropped() || sentEntries.contains(entry));
    // A removed entry may have preceded the index, which must not skip one.
    rotatingIndex -= Math.max(0, previousSize - merged.size());
    entries = merged;
    headIndex = 0;
  }

  /** Returns up to {@code maxCount} entries from the head that this round has not taken. */
  List<Entry> takeNext(int maxCount) {
    int startIndex = headIndex;
    headIndex = Math.min(entries.size(), startIndex + maxCount);
    return entries.subList(startIndex, headIndex);
  }

  /** Returns up to {@code maxCount} entries behind the head. Successive calls cycle through all. */
  List<Entry> takeRotating(int maxCount) {
    int startIndex =
        rotatingIndex < entries.size() ? Math.max(headIndex, rotatingIndex) : headIndex;
    rotatingIndex = Math.min(entries.size(), startIndex + maxCount);
    return entries.subList(startIndex, rotatingIndex);
  }
}
