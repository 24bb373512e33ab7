package org.driftpost.core.policy;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.carry.Label;

/**
 * The one table of what a link to a phone can observe. A {@link LinkClass#RELAY} link observes only
 * the blocks of a {@link RelayVisit}.
 *
 * @param labels the copies and vaccines that the link sees, and that decide the answers to offers
 * @param authoredCopies whether it sees this node's own envelopes, though not the private label
 * @param resident whether this node requests its own messages, and floods urgent envelopes
 * @param queries whether it may do so by a query, which names its zones and which a peer can keep
 */
public record Disclosure(
    List<Label> labels, boolean authoredCopies, boolean resident, boolean queries) {
  /** For a network whose every device has every key. */
  static final Disclosure UNRESTRICTED = new Disclosure(Label.VALUES, false, true, true);

  /**
   * Returns the row for a peer that has proved at least the worker key.
   *
   * @param gateway whether the host has authenticated the peer as a gateway. It is the only route
   *     to other areas, so it sees every copy
   * @param staying whether a fix confirms the zone. Otherwise a local copy may be from elsewhere
   * @param withoutResidents whether the node has long had no resident link to take its envelopes
   */
  static Disclosure select(
      LinkClass peerClass,
      boolean gateway,
      boolean staying,
      boolean withoutResidents,
      boolean privateTravel) {
    boolean resident = peerClass == LinkClass.RESIDENT;
    List<Label> labels = new ArrayList<>(2);
    if (staying || gateway) {
      labels.add(Label.LOCAL);
    }
    if (resident || gateway) {
      labels.add(Label.PRIVATE);
    }
    return new Disclosure(
        labels, !resident && withoutResidents, resident, resident && !privateTravel);
  }
}
