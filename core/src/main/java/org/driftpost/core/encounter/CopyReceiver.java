package org.driftpost.core.encounter;

import org.driftpost.core.carry.CopyIndex;

/** What the node does with the items that its encounters bring. */
public interface CopyReceiver {
  /** Stages the delivery of the envelope if it is for this node. */
  void deliverIfOwn(byte[] buffer, int offset);

  /** Returns whether the envelope's expiry and zone are plausible. */
  boolean isAdmissible(byte[] buffer, int offset);

  /**
   * Stores a local cache copy that will have {@code weight}, and returns its slot. That is the slot
   * of an existing local copy, or {@link CopyIndex#ABSENT} if the node does not keep it.
   */
  int storeCached(byte[] buffer, int offset, float weight);

  /** Deletes the copies that a vaccine matches, and keeps it if there was one. */
  void applyVaccine(byte[] buffer, int offset);

  /** Stages that the copy has left the node, if it is an own envelope. */
  void markSent(CopyIndex index, int slot);

  /** Commits if one of the calls above has staged something that must not be lost. */
  void commitIfDue();

  /** Commits everything that is staged. */
  void commit();

  /** Records that the node has something new for its peers. */
  void handleChange();

  /** Returns a number that {@link #handleChange} changes. */
  int getChangeCount();
}
