package org.driftpost.replay.fault;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A team or a list, with the roster that its members' actions should lead to. */
final class GroupModel {
  /** The latest change of one worker's membership. */
  static final class Entry {
    final String owner;
    boolean member;

    /** The devices that know of the change. With none left, the roster may have either value. */
    final Set<Phone> witnesses = new HashSet<>();

    /** The author of the change, until the rosters have converged. */
    final Set<Phone> pendingAuthors = new HashSet<>();

    /** Whether an addition may still be on its way to a member that does not list the worker. */
    boolean additionPending;

    boolean wasRemoved;

    Entry(String owner) {
      this.owner = owner;
    }
  }

  final String name;
  final Phone creator;
  final boolean announceOnly;

  /** By owner. */
  final Map<String, Entry> entries = new TreeMap<>();

  GroupModel(String name, Phone creator, boolean announceOnly) {
    this.name = name;
    this.creator = creator;
    this.announceOnly = announceOnly;
  }

  void recordChange(Phone author, String owner, boolean member) {
    Entry entry = entries.computeIfAbsent(owner, Entry::new);
    entry.member = member;
    entry.additionPending |= member;
    entry.wasRemoved |= !member;
    entry.witnesses.clear();
    entry.pendingAuthors.add(author);
    // A leave and an addition that cross may take effect in either order.
    if (entry.pendingAuthors.size() == 1 || (author == creator && !member)) {
      entry.witnesses.add(author);
    }
    if (!member) {
      entries.values().stream()
          .filter(other -> other != entry)
          .forEach(other -> other.witnesses.removeIf(phone -> phone.owner.equals(owner)));
    }
  }

  /** Returns whether {@code owner} is certain to be a member, or certain not to be one. */
  boolean isKnownAs(String owner, boolean member) {
    Entry entry = entries.get(owner);
    return entry == null
        ? member == owner.equals(creator.owner)
        : entry.member == member && !entry.witnesses.isEmpty();
  }

  boolean mustReach(Phone author, String owner) {
    return isKnownAs(owner, true) && isKnownAs(author.owner, true);
  }

  /** An {@code author} that lists an earlier membership drops the worker on learning of its end. */
  boolean mayDrop(Phone author, String owner) {
    Entry entry = entries.get(owner);
    return entry != null && author != creator && entry.wasRemoved && entry.additionPending;
  }

  /** Returns whether {@code owner} is no member, and {@code phone} knows or lists it as none. */
  boolean isRemovedAt(Phone phone, String owner) {
    Entry entry = entries.get(owner);
    return isKnownAs(owner, false)
        && (entry == null
            || entry.witnesses.contains(phone)
            || !phone.getRoster(this).contains(owner));
  }

  /** A member that has neither an addition nor its removal may get the addition first. */
  boolean mayLearnOfAddition(Phone phone, String owner) {
    Entry entry = entries.get(owner);
    return entry != null
        && entry.additionPending
        && phone != creator
        && !entry.witnesses.contains(phone);
  }

  /**
   * Returns whether a member may return an addition that the creator's restore has lost, and that
   * no witnessed removal ends.
   */
  boolean mayRegain(String owner) {
    Entry entry = entries.get(owner);
    return entry != null
        && (entry.member || entry.witnesses.isEmpty())
        && creator.restoreMillis > 0;
  }

  boolean reachesCreator(Phone phone) {
    return phone == creator || phone.peers.contains(creator);
  }

  @Override
  public String toString() {
    return name;
  }
}
