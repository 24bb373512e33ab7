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
 * @param requests whether this node requests its own messages
 */
public record Disclosure(List<Label> labels, boolean authoredCopies, boolean requests) {
  /** For a network whose every device has every key. */
  static Disclosure createUnrestricted(boolean requests) {
    return new Disclosure(Label.VALUES, false, requests);
  }

  /**
   * Returns the row for a peer that has proved at least the worker key.
   *
   * @param staying whether a fix confirms the zone. Otherwise a local copy may be from elsewhere
   * @param receiving whether contacts address envelopes to this zone
   * @param withoutResidents whether the node has long had no resident link to take its envelopes
   */
  static Disclosure select(
      LinkClass peerClass, boolean staying, boolean receiving, boolean withoutResidents) {
    boolean resident = peerClass == LinkClass.RESIDENT;
    List<Label> labels = new ArrayList<>(2);
    if (staying) {
      labels.add(Label.LOCAL);
    }
    if (resident) {
      labels.add(Label.PRIVATE);
    }
    return new Disclosure(labels, !resident && withoutResidents, resident && receiving);
  }
}
