package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.carry.CopyIndex;

/** The routing decisions of one round with a phone. The encounter carries them out. */
public interface Forwarding {
  Disclosure getDisclosure();

  /** Returns the envelopes to announce, for their recipients and for the peer's vaccines. */
  Selection selectAnnounced();

  /** Returns n such that one test in 2^n matches the announcement by chance. */
  int getAnnouncementMarginBits();

  /** Returns the slots whose zones an announcement of this link covers. */
  IntArrayList findAnnounced(CopyIndex index);

  /** Returns the envelopes to offer. */
  Selection selectOffered();

  /** Returns the bytes of envelopes and vaccines that this node may send in the round. */
  long getPayloadBudgetBytes();

  /** Returns the part of {@code availableCount} that the peer gets; 0 for a cache copy. */
  int getGivenCount(int availableCount);

  /** Returns the weight that the peer gets with the copy. */
  default float getShare(CopyIndex index, int slot) {
    return 0;
  }

  /** Returns whether to tell the peer that a relay of this zone has had the envelope. */
  default boolean isAtRelay(CopyIndex index, int slot) {
    return false;
  }

  /** Applies that the copy's payload has left with {@code share} of its weight. */
  default void handleSent(CopyIndex index, int slot, float share) {}

  /** Applies the peer's answer that it already holds the copy, offered with {@code share}. */
  default void handlePeerHolds(CopyIndex index, int slot, float share, boolean atRelay) {}

  /** Applies the peer's offer of a held copy. It moves no slot. */
  default void mergeOffer(CopyIndex index, int slot, float share, boolean atRelay) {}

  /** Sets the weight and the hint of a copy that has just arrived. */
  default void handleReceived(CopyIndex index, int slot, float share, int hint, boolean atRelay) {}
}
