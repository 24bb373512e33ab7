package org.driftpost.core.channel.api;

import org.jspecify.annotations.Nullable;

/**
 * A contact or a group to which the owner's alarms go now.
 *
 * @param problem why an alarm may not reach it, or null
 */
public record AlarmRecipient(Contact contact, @Nullable Problem problem) {
  /** Each except {@link #REFUSED} still lets the alarm be stored and sent. */
  public enum Problem {
    /** It is removed or has departed, or this node is no member, or the only one. */
    REFUSED,
    /** The alarm waits for a decision, for keys or for a group's facts. */
    WAITING,
    /** It belongs to an office that the owner's later card may have replaced. */
    FORMER_OFFICE,
    /** It belongs to an office that has deleted the owner's row. */
    ROW_DELETED,
    /** It has left its office since it was chosen, but stays a contact by an invitation. */
    DEPARTED,
    /** It has been silent for a week, or it or its office has not answered a handshake. */
    UNANSWERED
  }

  public boolean isReachable() {
    return problem == null;
  }
}
