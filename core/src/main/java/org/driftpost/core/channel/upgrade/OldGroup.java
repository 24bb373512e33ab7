package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.List;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * A {@code GROUP} record: version 1 of release 0.2.0, 2 of 0.3.0, or 3 of 0.4.0.
 *
 * @param channelId the channel that has the group's name and conversation
 * @param ownerId the contact who created a list or offered a team; 0 if this node is the creator
 * @param id equal on all members' nodes; it equals {@code tag} if release 0.2.0 created the group
 * @param signatureKey public, but private at a list's owner; empty while it is unknown
 * @param lastOrderKey that of this node's latest message to a team
 * @param creatorKey the static key of a team's creator; empty while it is unknown
 * @param members at a list's member, only the owner
 */
record OldGroup(
    long channelId,
    boolean isList,
    long ownerId,
    int tag,
    long id,
    byte[] signatureKey,
    long lastOrderKey,
    @Nullable OldSendChain sendChain,
    long catchUpSeconds,
    byte[] creatorKey,
    Membership membership,
    boolean isLeavePending,
    List<OldMember> members,
    String creatorName) {
  private static final int LAST_VERSION = 3;
  private static final int LEAVE_PENDING = 1;

  static OldGroup decode(ByteBuffer input) {
    boolean isFirstVersion = Fields.getVersion(input, LAST_VERSION) == 1;
    long channelId = input.getLong();
    boolean isList = input.get() != 0;
    long ownerId = input.getLong();
    int tag = input.getInt();
    long id = isFirstVersion ? tag : input.getLong();
    byte[] signatureKey = Fields.getVariable(input);
    // The ID of a list's key, and in version 1 its time.
    Fields.getBytes(input, isFirstVersion ? 8 : 4);
    long lastOrderKey = isFirstVersion ? 0 : input.getLong();
    OldSendChain sendChain = input.get() == 0 ? null : OldSendChain.decode(input);
    long catchUpSeconds = 0;
    byte[] creatorKey = new byte[0];
    Membership membership = Membership.ACTIVE;
    int flags = 0;
    if (!isFirstVersion) {
      input.getLong();
      catchUpSeconds = Fields.getSeconds(input);
      creatorKey = Fields.getVariable(input);
      input.getLong();
      Fields.getLongList(input);
      membership = Membership.values()[Fields.getVarint(input)];
      flags = Fields.getVarint(input);
      // The expected number of entries.
      OldFields.skipVarints(input, 1);
    }
    List<OldMember> members =
        OldFields.getList(
            Fields.getVarint(input),
            () -> isFirstVersion ? OldMember.decodeVersion1(input) : OldMember.decode(input));
    if (isFirstVersion && ownerId != 0 && members.stream().allMatch(OldMember::isEnded)) {
      membership = Membership.REMOVED;
    }
    return new OldGroup(
        channelId,
        isList,
        ownerId,
        tag,
        id,
        signatureKey,
        isList ? 0 : lastOrderKey,
        sendChain,
        catchUpSeconds,
        creatorKey,
        membership,
        (flags & LEAVE_PENDING) != 0,
        members,
        input.hasRemaining() ? Fields.getString(input) : "");
  }

  /** Returns the index of the contact's member, preferably a present one, or -1. */
  int findIndex(long contactId) {
    int found = -1;
    for (int index = 0; index < members.size(); index++) {
      OldMember member = members.get(index);
      found = member.contactId() == contactId && (found < 0 || !member.isEnded()) ? index : found;
    }
    return found;
  }
}
