package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.KeyPolicy;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.Identity;

/** Computes which devices need keys. */
record KeyRules(
    Identity identity,
    Devices devices,
    GroupStore groups,
    DeviceRules rules,
    ContactBinder binder) {
  /** How long after a leave the leaver and the members stay connected for its last messages. */
  static final int LEAVER_SECONDS = Messenger.DEFAULT_TTL_SECONDS;

  /** A pending restore may yet give the device a contact, if damage has lost its record. */
  KeyPolicy getPolicy(long deviceId) {
    KeyPolicy policy = getNeededPolicy(deviceId);
    return policy == KeyPolicy.ERASE
            && identity.isRestorePending()
            && rules.contacts().listUsers(deviceId).isEmpty()
        ? KeyPolicy.PAUSE
        : policy;
  }

  KeyPolicy getNeededPolicy(long deviceId) {
    KeyPolicy policy = KeyPolicy.ERASE;
    for (ContactRecord contact : rules.contacts().listByDevice(deviceId)) {
      if (contact.isAccepted()
          && (binder.findRejectedInvitation(contact) == null || hasRepeatedCard(deviceId))) {
        if (!rules.isHeld(contact)) {
          return KeyPolicy.CONNECT;
        }
        policy = KeyPolicy.PAUSE;
      }
    }
    for (Member member : rules.facts().listMembers(deviceId)) {
      GroupRecord group = groups.find(member.getLog());
      Fact bind = member.findBind();
      if (group != null
          && bind != null
          && bind.getDeviceId() == deviceId
          && needsKeys(Roster.of(group, rules), member)) {
        return KeyPolicy.CONNECT;
      }
    }
    Device device = policy == KeyPolicy.ERASE ? devices.find(deviceId) : null;
    return device != null && (device.hasAcceptedInvitation() || isClaimant(deviceId))
        ? KeyPolicy.CONNECT
        : policy;
  }

  /** Returns whether the team's traffic needs a channel to the member, whatever its contact. */
  static boolean needsKeys(Roster team, Member member) {
    GroupRecord group = team.group();
    if (group.isList || group.acceptedLeaveCount == GroupRecord.NOT_ACCEPTED) {
      return false;
    }
    boolean isMember = member.getStatus() == Member.Status.ACTIVE;
    boolean hasRecentLeave = group.leaveSeconds != 0;
    return (team.isAccepted()
            ? isMember || hasRecentLeave
            : isMember && hasRecentLeave && team.getMembership() == Membership.LEFT)
        && team.isReachable(member);
  }

  /** This node may itself have used the rejected card, and a pair handshake then connects it. */
  private boolean hasRepeatedCard(long officeId) {
    Device office = devices.find(officeId);
    Device.CardChange change = office == null ? null : office.getCardChange();
    return change != null && change.firstTag() == change.requiredTag();
  }

  /** Only the private messages of a device that has used an invitation from a backup wait. */
  private boolean isClaimant(long deviceId) {
    return !rules.isBlockedItself(deviceId) && !rules.contacts().listByClaimant(deviceId).isEmpty();
  }
}
