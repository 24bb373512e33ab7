package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Share;

/** The routing decisions of one round with a phone. The encounter carries them out. */
public interface Forwarding {
  /** The hint level of an envelope that has been in its destination zone. */
  int MAX_HINT_LEVEL = 8;

  /**
   * The lists of a round, whose sizes follow from the link.
   *
   * @param queryCount the most values of a query. At 0 there is none, both sides announce, and no
   *     list is padded
   * @param announcedCount the entries of a padded announcement
   * @param marginBits n such that one test in 2^n matches an announcement by chance
   */
  record Listing(int queryCount, int announcedCount, int marginBits, int firstOfferCount) {
    public boolean isPadded() {
      return queryCount > 0;
    }
  }

  Disclosure disclosure();

  Listing getListing();

  /**
   * Returns the envelopes to announce, for their recipients and for the peer's vaccines. Unless
   * {@code whole}, the link's budget limits them.
   */
  Selection selectAnnounced(boolean whole);

  /** Returns the slots to test against an announcement. */
  default IntArrayList findTested(CopyIndex index) {
    return new IntArrayList();
  }

  /** Returns the envelopes to offer. Of a large store, the peer's answers decide which. */
  OfferQueue selectOffered();

  /** Returns the bytes of envelopes and vaccines that this node may send in the round. */
  long getPayloadBudgetBytes();

  /** Returns what the peer gets with the copy. */
  default Share getShare(CopyIndex index, int slot) {
    return Share.NONE;
  }

  /** Applies that the copy's payload has left with {@code share}. */
  default void handleSent(CopyIndex index, int slot, Share share) {}

  /** Applies that the peer has not stored the copy that was sent with {@code weight}. */
  default void handleDeclined(CopyIndex index, int slot, float weight) {}

  /** Returns whether the peer may learn which of its copies this node has not stored. */
  default boolean reportsDeclined() {
    return false;
  }

  /** Applies the peer's answer that it already holds the copy, offered with {@code weight}. */
  default void handlePeerHolds(CopyIndex index, int slot, float weight, boolean atRelay) {}

  /** Returns whether to answer "wanted" to an offer of {@code share} that matches a held copy. */
  default boolean needsOfferedCopy(CopyIndex index, int slot, Share share) {
    return false;
  }

  /** Applies the peer's offer of a held copy, except its urgent bit. It moves no slot. */
  default void mergeOffer(CopyIndex index, int slot, Share share) {}

  /** Returns how much nearer to its destination the envelope has been; 0 for no nearer. */
  default int getHintLevel(CopyIndex index, int slot) {
    return 0;
  }

  /** Applies the positive hint {@code level} of the peer's copy. It moves no slot. */
  default void mergeHintLevel(CopyIndex index, int slot, int level) {}

  /** Sets the weight and the hint of a copy that has just arrived. */
  default void handleReceived(CopyIndex index, int slot, Share share, int hint) {}
}
