package org.driftpost.core.channel.fact;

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

  /** Never resolves a conflict, and never binds a device whose retirement may be in transit. */
  public static RosterChange select(Member member, ContactState contact) {
    return switch (member.getStatus()) {
      case ACTIVE ->
          contact == ContactState.REPLACED
              ? RETIRE
              : contact == ContactState.DISPUTED ? SUSPEND : NONE;
      case AWAITING_DEVICE ->
          contact == ContactState.CONNECTED && member.isComplete() ? BIND : NONE;
      case LEFT, OUT -> NONE;
    };
  }
}
