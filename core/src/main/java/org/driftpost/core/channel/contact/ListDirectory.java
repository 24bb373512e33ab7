package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.jspecify.annotations.Nullable;

/** What the keys and shared envelopes of announcement lists need to know. It changes nothing. */
public final class ListDirectory {
  /**
   * An announcement list.
   *
   * @param groupId the ID of its conversation
   * @param wireId what its owner and its members call it
   * @param ownerDeviceId 0 if this node owns it
   * @param isCatchingUp whether its owner has yet to learn of removals that a restore has lost
   * @param isJoined whether this node is its owner or a member, accepted or not
   * @param isAccepted whether a member may open its shared envelopes now
   */
  public record Info(
      long groupId,
      long wireId,
      long ownerDeviceId,
      byte[] signatureKey,
      boolean isCatchingUp,
      boolean isJoined,
      boolean isAccepted) {}

  private final GroupStore groups;
  private final GroupSigner signer;

  ListDirectory(GroupStore groups, GroupSigner signer) {
    this.groups = groups;
    this.signer = signer;
  }

  /** Returns null unless the conversation is a list. */
  public @Nullable Info find(long groupId) {
    return describe(groups.find(groupId));
  }

  /** Returns the list that the device owns and calls {@code wireId}, or null. */
  public @Nullable Info find(long ownerDeviceId, long wireId) {
    return describe(groups.find(new LogId(ownerDeviceId, wireId)));
  }

  /** Returns the Ed25519 key of a list that this node owns. */
  public byte[] getPrivateKey(long groupId) {
    return signer.getPrivateKey(getRoster(groupId).group());
  }

  /** Returns the devices that may have the key of a list that this node owns. */
  public List<Long> listMemberDevices(long groupId) {
    Roster roster = getRoster(groupId);
    List<Long> deviceIds = new ArrayList<>();
    for (Member member : roster.log().getMembers()) {
      Fact bind = member.findBind();
      if (bind != null
          && member.equals(roster.findActiveMember(bind.getDeviceId()))
          && roster.isReachable(member)) {
        deviceIds.add(bind.getDeviceId());
      }
    }
    return deviceIds;
  }

  /** Returns whether {@link #listMemberDevices} has the device. */
  public boolean isMemberDevice(long groupId, long deviceId) {
    Roster roster = getRoster(groupId);
    Member member = roster.findActiveMember(deviceId);
    return member != null && roster.isReachable(member);
  }

  /** Returns a value that differs for each addition of the device; 0 if it is no member. */
  public long getAdditionId(long groupId, long deviceId) {
    Member member = getRoster(groupId).findActiveMember(deviceId);
    Fact bind = member == null ? null : member.findBind();
    return bind == null ? 0 : bind.getHash();
  }

  private Roster getRoster(long groupId) {
    return Roster.of(Objects.requireNonNull(groups.find(groupId), "not a group"), signer.rules());
  }

  private @Nullable Info describe(@Nullable GroupRecord group) {
    if (group == null || !group.isList) {
      return null;
    }
    Roster roster = Roster.of(group, signer.rules());
    return new Info(
        group.id,
        group.logId.id(),
        roster.isOwned() ? 0 : roster.getCreatorId(),
        group.signatureKey,
        group.isCatchingUp(),
        !roster.isHidden() && roster.getMembership() != Membership.LEFT,
        group.acceptedLeaveCount != GroupRecord.NOT_ACCEPTED
            && roster.receivesMessages()
            && signer.rules().findUsableContact(roster.getCreatorId()) != null);
  }
}
