package org.driftpost.core.channel.fact;

import java.util.List;
import org.driftpost.core.channel.wire.Generations;

/** What a group's creator signs about a member without its owner's command: merge rule 8. */
public enum RosterChange {
  NONE,
  RETIRE,
  SUSPEND,
  BIND;

  /** The state of the creator's own contact for the member. */
  public enum ContactState {
    /** The owner has replaced the member's active device. */
    REPLACED,
    /** A firsthand report, an offer or a fact from the creator's lost disk holds its device. */
    DISPUTED,
    /** It has a device that can join. Another issuer's Suspend does not prevent that. */
    CONNECTED,
    OTHER
  }

  /**
   * Never binds a device whose retirement may be in transit, unless this incarnation has made the
   * member await one: a restore can lose a parent for good. Of conflicts, it resolves only that of
   * the owner's addition in the present {@code incarnation} with an end from before that restore.
   */
  public static RosterChange select(Member member, ContactState contact, long incarnation) {
    if (member.getStatus() == Member.Status.ACTIVE) {
      return contact == ContactState.REPLACED
          ? RETIRE
          : contact == ContactState.DISPUTED ? SUSPEND : NONE;
    }
    // A repeated addition binds the device that the owner has just bound, so it needs no parent.
    boolean binds =
        contact == ContactState.CONNECTED
            && (isAddedSinceRestore(member, incarnation)
                || (member.getStatus() == Member.Status.AWAITING_DEVICE
                    && (member.isComplete()
                        || member.getHeads().stream()
                            .allMatch(head -> isSignedSinceRestore(head, incarnation)))));
    return binds ? BIND : NONE;
  }

  /**
   * Returns whether an addition by the owner since its restore is the last that this disk has
   * signed.
   */
  public static boolean isAddedSinceRestore(Member member, long incarnation) {
    List<Fact> own = member.select(fact -> isSignedSinceRestore(fact, incarnation));
    Fact last = own.isEmpty() ? null : own.get(own.size() - 1);
    return last != null
        && last.getKind() == Fact.Kind.BIND
        && member.getHeads().contains(last)
        && !member.hasLeave(last)
        && !member.isRetired(last.getDeviceId())
        && own.stream().anyMatch(fact -> startsMembership(member, fact));
  }

  /** An issuer may count on from a higher incarnation, but keeps the random bits of its own. */
  private static boolean isSignedSinceRestore(Fact fact, long incarnation) {
    return incarnation != 0
        && fact.isLocal()
        && Generations.getRandomBits(Position.getIncarnation(fact.getPosition()))
            == Generations.getRandomBits(incarnation);
  }

  /**
   * The reconciler's facts continue a present member, so only a command signs any other. A Bind
   * that follows a Retire, or Bind facts of several devices, is the reconciler's.
   */
  private static boolean startsMembership(Member member, Fact fact) {
    if (fact.getKind() == Fact.Kind.REMOVE) {
      return false;
    }
    List<Fact> parents = member.select(fact::hasParent);
    if (parents.isEmpty()) {
      return !member.getFacts().get(0).isProvisional();
    }
    return containsKind(parents, Fact.Kind.REMOVE)
        || (fact.getKind() == Fact.Kind.BIND
            && parents.stream().noneMatch(Fact::isRetire)
            && parents.stream().mapToLong(Fact::getDeviceId).distinct().count() == 1);
  }

  private static boolean containsKind(List<Fact> facts, Fact.Kind kind) {
    return facts.stream().anyMatch(fact -> fact.getKind() == kind);
  }
}
