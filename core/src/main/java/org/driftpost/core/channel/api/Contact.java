package org.driftpost.core.channel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A contact.
 *
 * @param safetyNumber null until the peer's static key is known
 * @param introducedBy the name of the contact who vouched for this one's key, or null
 * @param introducerId that contact's ID, or 0
 * @param problem what needs the owner's attention, or null
 * @param replacementReportedBy the name of the contact behind a replacement problem, or null
 * @param restoredSeconds when this node last learned that the contact restored a backup, or 0
 * @param missingCount how many of the contact's messages are known to exist and have not arrived
 * @param hasInvitation whether its invitation is unanswered, and can be shown again
 * @param hasReplacedDevice whether there is a replacement to report to other contacts
 * @param group null unless it is a group
 * @param staffId at an office, the ID in the worker's row; otherwise null
 * @param isOffice whether the owner has accepted a card of it
 */
public record Contact(
    long id,
    String name,
    State state,
    @Nullable String safetyNumber,
    @Nullable String introducedBy,
    long introducerId,
    @Nullable Problem problem,
    @Nullable String replacementReportedBy,
    long restoredSeconds,
    long missingCount,
    boolean hasInvitation,
    boolean hasReplacedDevice,
    @Nullable Group group,
    @Nullable String staffId,
    boolean isOffice) {
  /**
   * Marks a contact as a team or an announcement list.
   *
   * @param owned whether this node created it
   * @param managed whether an office's staff sheet decides its members
   * @param memberIds the contacts that a message goes to; at a list's member, only the creator
   */
  public record Group(
      boolean announceOnly,
      boolean owned,
      boolean managed,
      List<Long> memberIds,
      Membership membership) {}

  /**
   * Another member's addition to a team, or its end.
   *
   * @param membership that member's, after the change
   * @param seconds when this node learned of it
   */
  public record MemberChange(long contactId, String name, Membership membership, long seconds) {}

  /** Whether this node is in a group. Unless it is, sends are refused. The ordinal is stored. */
  public enum Membership {
    ACTIVE,
    LEFT,
    /** By the group's creator. */
    REMOVED
  }

  /** The progress of the channel's handshake. */
  public enum State {
    /** Introduced by another contact, and neither accepted nor declined. Sends are refused. */
    INTRODUCED,
    INVITED,
    CONNECTING,
    ESTABLISHED,
    /** Only its history remains. */
    REMOVED
  }

  /** Why messages to or from a contact may not arrive. */
  public enum Problem {
    /** Another contact says that this device is replaced. Messages wait in both directions. */
    REPLACEMENT_REPORTED,
    /** The same, and it has introduced the new device. Confirming switches to that device. */
    REPLACEMENT_OFFERED,
    /**
     * A device has restored a backup of the contact that is too old to prove that it is not stolen.
     * Confirming switches to that device.
     */
    RESTORE_UNCONFIRMED,
    /**
     * The contact now writes to a device that restored a backup of this node. Sends are refused.
     * Confirming takes the channel back, and stops the other device.
     */
    SUPERSEDED,
    /**
     * Someone else used the invitation first, or the office rejects the card. Sends are refused; a
     * new invitation is needed.
     */
    INVITATION_USED,
    /**
     * The contact's device has lost the channel, and asks for a new one with no proof that it is
     * not an old, stolen copy. Confirming connects to it.
     */
    RECONNECT_REQUESTED,

    /** The contact has not answered for a week. */
    UNANSWERED,
    /** The office that introduced it has removed it from the staff. Declining keeps the contact. */
    DEPARTED,
    /** It is a revoked office, or a group of one. Nothing passes any more. */
    OFFICE_REVOKED,
    /**
     * A revoked office has introduced it. Messages wait for a confirmation, or for another office.
     */
    INTRODUCER_REVOKED,
    /**
     * The team's creator has changed the members since its device was reported as replaced. Those
     * changes have no effect, and messages still pass. Declining applies them.
     */
    ROSTER_FROZEN;

    /** Returns false if it only informs the owner. */
    public boolean needsDecision() {
      return this != UNANSWERED && this != DEPARTED && this != OFFICE_REVOKED;
    }
  }
}
