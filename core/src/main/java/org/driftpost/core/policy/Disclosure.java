package org.driftpost.core.policy;

import java.util.List;
import org.driftpost.core.carry.Label;

/**
 * The one table of what a link to a phone can observe. A {@link LinkClass#RELAY} link observes only
 * the blocks of a {@link RelayVisit}.
 *
 * @param carriedCopies whether the link sees the copies and vaccines. If not, they must not affect
 *     any answer, acknowledgment or timer of the link either
 * @param authoredCopies whether it sees this node's own envelopes, though no other copy
 * @param resident whether this node requests its own messages, and floods urgent envelopes
 * @param queries whether it may do so by a query, which a peer can keep
 */
public record Disclosure(
    boolean carriedCopies, boolean authoredCopies, boolean resident, boolean queries) {
  /** For a network whose every device has every key. */
  static final Disclosure UNRESTRICTED = new Disclosure(true, false, true, true);

  /**
   * Returns the row for a peer that has proved at least the worker key.
   *
   * @param withoutResidents whether the node has long had no resident link to take its envelopes
   */
  static Disclosure select(LinkClass peerClass, boolean withoutResidents, boolean privateTravel) {
    boolean resident = peerClass == LinkClass.RESIDENT;
    return new Disclosure(
        resident, !resident && withoutResidents, resident, resident && !privateTravel);
  }

  /**
   * Returns whether a peer may see this node's store, claim and clock. One enrollment code proves
   * the worker key in every zone, so that key is not sufficient.
   */
  public static boolean isTrusted(LinkClass peerClass) {
    return peerClass == LinkClass.RESIDENT;
  }

  /** Returns the labels whose copies and vaccines the link sees. */
  public List<Label> labels() {
    return carriedCopies ? Label.VALUES : List.of();
  }
}
