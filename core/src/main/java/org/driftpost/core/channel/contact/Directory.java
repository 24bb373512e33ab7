package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.contact.Directory.Admission.Verdict;
import org.driftpost.core.channel.contact.Directory.Recipient.Standing;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.SendStream;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.LogHead;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * What the mailbox needs to know about contacts and groups, which share the ID space of
 * conversations. Whatever changes an answer marks the affected conversations and devices.
 */
public record Directory(
    Identity identity,
    NodeClock clock,
    Devices devices,
    Invitations invitations,
    ContactStore contacts,
    GroupStore groups,
    DeviceRules rules,
    ContactBinder binder,
    InventoryReceiver inventories,
    Recipients recipients,
    OfficeState office) {
  /** The kinds of conversation. */
  public enum Kind {
    PRIVATE,
    TEAM,
    LIST
  }

  /** Whether this node's messages in a conversation can leave. */
  public enum Route {
    OPEN,
    /** They wait for the answer to an invitation. */
    NOT_CONNECTED,
    /** They wait for the owner's decision on the contact's problem. */
    HELD,
    /** They wait for the group's facts: this node's own membership, or those a restore has lost. */
    AWAITING_FACTS,
    /** They wait, because the contact writes to a restored copy of this node. */
    SUPERSEDED,
    /** They are refused: the invitation was used, or the creator has removed this node. */
    REFUSED,
    /** They are cancelled unless a copy has left: the contact or group was removed. */
    REMOVED
  }

  /**
   * What to do with a received message.
   *
   * @param conversationId 0 if it is not known
   */
  public record Admission(Verdict verdict, long conversationId) {
    /** The possible decisions. */
    public enum Verdict {
      ACCEPT,
      /** Store it unacknowledged, and ask again when its author's device is marked. */
      HOLD,
      /** No later fact or command can make it valid. */
      REFUSE
    }
  }

  /**
   * A member that a group's message is for.
   *
   * @param subject identifies the member across its devices and memberships
   * @param deviceId its latest device, or 0
   * @param contactId 0 if it has no contact
   * @param isReachable whether a copy may go to that device now
   */
  public record Recipient(
      long subject,
      long deviceId,
      long contactId,
      String name,
      Standing standing,
      boolean isReachable) {
    /** How the member's present state relates to the message's head. */
    public enum Standing {
      /** It has been a member ever since. */
      PRESENT,
      /** It has left, or was removed or blocked, or only an untrusted creator has added it. */
      GONE,
      /** It is a member, but was gone or untrusted in between. Only a resend reaches it. */
      MISSED
    }
  }

  /** Returns whether the conversation is known, also as a removed one or an alias. */
  public boolean contains(long conversationId) {
    return contacts.find(conversationId) != null;
  }

  /** Returns the contact that {@code conversationId} was merged into, or else the argument. */
  public long resolveAlias(long conversationId) {
    ContactRecord contact = contacts.find(conversationId);
    return contact == null ? conversationId : contact.id;
  }

  /** Returns the resolved ID, followed by those that were merged into it. */
  public List<Long> listAliases(long conversationId) {
    ContactRecord contact = contacts.find(conversationId);
    List<Long> ids = new ArrayList<>(List.of(resolveAlias(conversationId)));
    ids.addAll(contact == null ? List.of() : contact.aliasIds);
    return ids;
  }

  /** Returns the empty string for an unknown or erased name. */
  public String getName(long conversationId) {
    ContactRecord contact = contacts.find(conversationId);
    return contact == null ? "" : contact.name;
  }

  /** At an office, returns the ID in the contact's row, also after a departure; or null. */
  public @Nullable String findStaffId(long conversationId) {
    ContactRecord contact = contacts.find(conversationId);
    return contact == null || contact.staffEntry == null ? null : contact.staffEntry.id();
  }

  /** At an office, returns the row of the present worker that can be written to there, or null. */
  public @Nullable StaffEntry findStaff(long deviceId) {
    ContactRecord contact = rules.findUsableContact(deviceId);
    return contact == null ? null : contact.staffEntry;
  }

  /** At an office, returns whether the device is that of a worker whose row is deleted. */
  public boolean isDepartedWorker(long deviceId) {
    return contacts.listUsers(deviceId).stream()
        .anyMatch(contact -> contact.staffEntry != null && !contact.isListed());
  }

  /** Returns whether the owner has accepted the device's card, and the network file allows it. */
  public boolean isOffice(long deviceId) {
    return rules.isOffice(deviceId);
  }

  /** Stages how long the first receipt of a message took, if the device is a worker's. */
  public void recordReceipt(long deviceId, long writtenSeconds) {
    for (ContactRecord contact : contacts.listByDevice(deviceId)) {
      if (contact.staffEntry != null) {
        contacts.setState(
            contact,
            ReceiptDelays.add(contacts.getState(contact), clock.getNowSeconds() - writtenSeconds));
      }
    }
  }

  public Kind getKind(long conversationId) {
    GroupRecord group = groups.find(conversationId);
    return group == null ? Kind.PRIVATE : group.isList ? Kind.LIST : Kind.TEAM;
  }

  /** Returns whether the conversation is unknown, or only its history remains. */
  public boolean isRemoved(long conversationId) {
    ContactRecord contact = contacts.find(conversationId);
    return contact == null || !contact.isListed();
  }

  /** Returns the state of the messages that are already written. */
  public Route getRoute(long conversationId) {
    ContactRecord contact = contacts.find(conversationId);
    if (contact == null || !contact.isAccepted()) {
      return Route.REMOVED;
    }
    Roster roster = findRoster(conversationId);
    if (roster != null) {
      return getRoute(roster);
    }
    if (binder.findRejectedInvitation(contact) != null) {
      return Route.REFUSED;
    }
    if (rules.isHeld(contact) || contact.claimantId != 0) {
      return Route.HELD;
    }
    Device device = devices.find(contact.deviceId);
    if (device == null) {
      return Route.NOT_CONNECTED;
    }
    return device.getProblem() == Device.Problem.SUPERSEDED ? Route.SUPERSEDED : Route.OPEN;
  }

  /** What this node wrote before it left still goes out, unless a lost disk has left. */
  private Route getRoute(Roster roster) {
    GroupRecord group = roster.group();
    Fact own = roster.findLatestOwnBind();
    if (!roster.hasRevokedCreator()
        && (group.isCatchingUp() || office.isPaused(roster))
        && group.acceptedLeaveCount != GroupRecord.NOT_ACCEPTED) {
      // An addition may follow each end that has returned so far.
      return Route.AWAITING_FACTS;
    }
    if (roster.isExcluded()) {
      // A refusal is permanent, and a Bind of this same device may yet follow its Retire.
      Member ownMember = own == null || roster.isRevoked() ? null : rules.facts().getMember(own);
      return ownMember != null && ownMember.getStatus() == Member.Status.AWAITING_DEVICE
          ? Route.AWAITING_FACTS
          : Route.REFUSED;
    }
    if (group.acceptedLeaveCount == GroupRecord.NOT_ACCEPTED
        || roster.listOwnLeaves().stream()
            .anyMatch(
                leave ->
                    !leave.isLocal()
                        && rules.facts().getMember(leave).getHeads().stream()
                            .anyMatch(leave::hasParent))) {
      return Route.REMOVED;
    }
    // After a new addition, only its header tells which of the known members have gone.
    boolean awaitsHeader =
        own != null
            && group.summary != null
            && own.getPosition() > group.summary.position()
            && !roster.isCompleteUpTo(own.getPosition());
    return awaitsHeader || (own == null && !group.isList) ? Route.AWAITING_FACTS : Route.OPEN;
  }

  /**
   * Throws a {@code RefusedException} unless the owner can write a new message or a resend. A full
   * team still takes an alarm, since its next part may not have arrived.
   */
  public void checkWritable(long conversationId, boolean isAlarm) {
    ContactRecord contact = contacts.get(conversationId);
    Roster roster = findRoster(conversationId);
    if (roster == null) {
      checkPrivate(contact);
      return;
    }
    String reason = findObstacle(roster, isAlarm);
    if (reason != null) {
      throw Refusals.createNotWritable(contact, reason);
    }
  }

  /** Returns whether {@link #checkWritable} passes for an alarm. */
  boolean acceptsAlarm(long conversationId) {
    try {
      checkWritable(conversationId, true);
      return true;
    } catch (RefusedException refusal) {
      return false;
    }
  }

  /** Returns the member's device if a copy can leave for it while the route is open, or null. */
  public @Nullable Device findReachableDevice(Recipient member) {
    Device device = member.isReachable() ? devices.find(member.deviceId()) : null;
    return device != null && (device.hasKeys() || device.hasAcceptedInvitation()) ? device : null;
  }

  /** Returns the devices for which a new message could leave now. */
  List<Device> listReachableDevices(long conversationId) {
    List<Device> reachable = new ArrayList<>();
    if (getRoute(conversationId) != Route.OPEN) {
      return reachable;
    }
    for (Recipient member :
        groups.find(conversationId) == null
            ? List.of(
                new Recipient(
                    0, getDeviceId(conversationId), conversationId, "", Standing.PRESENT, true))
            : listRecipients(conversationId, getHead(conversationId))) {
      Device device = member.standing() == Standing.PRESENT ? findReachableDevice(member) : null;
      if (device != null) {
        reachable.add(device);
      }
    }
    return reachable;
  }

  private @Nullable String findObstacle(Roster roster, boolean isAlarm) {
    if (roster.isRevoked()) {
      return "the operator has revoked its office";
    }
    if (roster.isOwnStaffGroup() && !roster.group().isList) {
      return "an office is no member of its teams; write to a list";
    }
    Membership membership = roster.getMembership();
    if (membership != Membership.ACTIVE) {
      return membership == Membership.LEFT
          ? "this node has left it"
          : "its creator has removed this node";
    }
    if (roster.group().isClosed && !isAlarm) {
      return "its log is full; write to the team's next part, which has the same members";
    }
    if (!roster.isAccepted()) {
      return "accept its invitation first";
    }
    if (roster.group().isList && !roster.isOwned()) {
      return "only its creator writes to it";
    }
    GroupHead head = getHead(roster.group().id);
    return roster.isComplete()
            && !(roster.group().isCatchingUp() && roster.log().getMembers().isEmpty())
            && recipients.listRecipients(roster, head).stream()
                .noneMatch(member -> member.standing() == Standing.PRESENT)
        ? "it has no other members"
        : null;
  }

  /** Refuses unless it is a person to whom the owner can write. */
  void checkPrivate(ContactRecord contact) {
    if (groups.find(contact.id) != null) {
      throw Refusals.createNotWritable(contact, "it is a group");
    }
    if (contact.isPending()) {
      throw Refusals.createNotWritable(contact, "accept its introduction first");
    }
    if (rules.hasDeparted(contact)) {
      throw Refusals.createNotWritable(contact, "the office has removed it from the staff");
    }
    if (rules.offices().isRevoked(contact.deviceId)) {
      throw Refusals.createNotWritable(contact, "the operator has revoked this office");
    }
    Route route = getRoute(contact.id);
    if (route == Route.SUPERSEDED) {
      throw Refusals.createNotWritable(
          contact,
          "it now writes to a device that restored a backup of this one; confirm the contact to"
              + " take it back");
    }
    if (route == Route.REFUSED) {
      throw Refusals.createNotWritable(
          contact, "someone else used its invitation; remove the contact, and ask for a new one");
    }
    if (devices.find(contact.deviceId) == null && binder.listInvitations(contact).isEmpty()) {
      throw Refusals.createNotWritable(contact, "its keys were lost to damage; replace its phone");
    }
  }

  /** Returns the contact's device, the group's creator at a member, or 0. */
  public long getDeviceId(long conversationId) {
    Roster roster = findRoster(conversationId);
    ContactRecord contact = contacts.find(conversationId);
    if (roster != null) {
      return roster.isOwned() ? 0 : roster.getCreatorId();
    }
    return contact == null ? 0 : contact.deviceId;
  }

  /** Returns the stream of the contact's device or open invitation. The contact is writable. */
  public SendStream getStream(long contactId) {
    Device device = devices.find(getDeviceId(contactId));
    return device != null ? device.getSendStream() : getInvitation(contactId).getSendStream();
  }

  /** Stages the change that the caller has made to {@link #getStream}. */
  public void saveStream(long contactId) {
    Device device = devices.find(getDeviceId(contactId));
    if (device != null) {
      devices.saveStream(device);
    } else {
      invitations.saveStream(getInvitation(contactId));
    }
  }

  private PendingInvitation getInvitation(long contactId) {
    return binder.listInvitations(contacts.get(contactId)).get(0);
  }

  /** Returns the resolved contacts and the groups whose messages can be due to the device. */
  public List<Long> listConversations(long deviceId) {
    List<Long> ids = new ArrayList<>(1);
    contacts.listByDevice(deviceId).forEach(contact -> ids.add(contact.id));
    for (LogId id : rules.facts().listLogs(deviceId)) {
      GroupRecord group = groups.find(id);
      if (group != null) {
        ids.add(group.id);
      }
    }
    return ids;
  }

  public Admission admitPrivate(long authorDeviceId) {
    ContactRecord contact = rules.findUsableContact(authorDeviceId);
    return contact == null
        ? new Admission(Verdict.HOLD, 0)
        : new Admission(Verdict.ACCEPT, contact.id);
  }

  /** Returns what a group's message stores with each attempt. */
  public GroupHead getHead(long groupId) {
    Roster roster = Objects.requireNonNull(findRoster(groupId), "not a group");
    return new GroupHead(
        new LogHead(
            roster.getHeadPosition(identity.getIncarnation()),
            roster.log().getInventory().leaves()),
        contacts.getBlockSerial(),
        // A date that is ahead would give the message to the members that are added after it.
        clock.getConfirmedWallSeconds(),
        clock.getWallSeconds(),
        roster.group().isCatchingUp(),
        roster.listUntrustedSubjects(),
        null);
  }

  /**
   * Returns the members that were active at {@code head}, and those that were missed: each device
   * once. A resend is for those of its own head whose subjects the first head has too. The caller
   * does not change the list.
   */
  public List<Recipient> listRecipients(long groupId, GroupHead head) {
    Roster roster = findRoster(groupId);
    return roster == null ? List.of() : recipients.listRecipients(roster, head);
  }

  /** Returns everyone who has ever been a member and whose subject passes, as gone. */
  public List<Recipient> listFormerRecipients(long groupId, LongPredicate subjectFilter) {
    Roster roster = findRoster(groupId);
    return roster == null
        ? List.of()
        : roster.listMembers().stream()
            .filter(member -> subjectFilter.test(member.getSubject()))
            .map(member -> Recipients.createRecipient(roster, member, Standing.GONE))
            .collect(Collectors.toList());
  }

  /** Returns whether the device is a present and reachable one of {@link #listRecipients}. */
  public boolean isRecipient(long groupId, GroupHead head, long deviceId) {
    Roster roster = findRoster(groupId);
    return roster != null && Recipients.isRecipient(roster, head, deviceId);
  }

  /** Returns whether the conversation is a group whose traffic may go to the device now. */
  public boolean isReachableMember(long conversationId, long deviceId) {
    Roster roster = findRoster(conversationId);
    Member member = roster == null ? null : roster.findActiveMember(deviceId);
    return roster != null && member != null && roster.isAccepted() && roster.isReachable(member);
  }

  /** Returns the subject whose present or else latest former device that is, or 0. */
  public long getSubject(long groupId, long deviceId) {
    Roster roster = findRoster(groupId);
    Member member = roster == null ? null : roster.findMember(deviceId);
    return member == null ? 0 : member.getSubject();
  }

  /** Returns a number that grows with each new membership of the device's subject. */
  public long getMembershipPosition(long groupId, long deviceId) {
    Roster roster = findRoster(groupId);
    Member member = roster == null ? null : roster.findMember(deviceId);
    return member == null ? 0 : member.getPreviousEndPosition();
  }

  public long getOwnMembershipPosition(long groupId) {
    return getMembershipPosition(groupId, rules.ownId());
  }

  /** Returns false while facts are missing that can add a recipient. */
  public boolean isRosterComplete(long groupId, GroupHead head) {
    Roster roster = findRoster(groupId);
    return roster == null
        || (roster.isCompleteUpTo(head.log().position())
            && !(head.wasCatchingUp() && roster.group().isCatchingUp()));
  }

  /**
   * Returns a copy's {@code bindHash}: the group's short ID, above the low bits of this node's
   * Bind's hash, which are 0 in a list or if it is provisional.
   */
  public long getBindHash(long groupId) {
    Roster roster = Objects.requireNonNull(findRoster(groupId), "not a group");
    Fact own = roster.findLatestOwnBind();
    return (long) roster.group().getShortId() << Integer.SIZE
        | Integer.toUnsignedLong(own == null ? 0 : getShortHash(own));
  }

  private static int getShortHash(Fact bind) {
    return bind.isProvisional() ? 0 : (int) bind.getHash() | 1;
  }

  /** Returns the {@code digest} of a copy that is sealed now. */
  public int getDigest(long groupId) {
    Roster roster = findRoster(groupId);
    return roster == null || roster.group().isList ? 0 : roster.log().getInventory().digest();
  }

  /** Changes nothing. */
  public Admission admitGroup(long authorDeviceId, long bindHash) {
    Admission admission = new Admission(Verdict.HOLD, 0);
    for (GroupRecord group : groups.listByShortId(getShortId(bindHash))) {
      if (admission.verdict() == Verdict.HOLD) {
        Roster roster = Roster.of(group, rules);
        admission = new Admission(admit(roster, authorDeviceId, (int) bindHash), group.id);
      }
    }
    return admission;
  }

  private Verdict admit(Roster roster, long authorDeviceId, int shortHash) {
    if (!roster.receivesMessages()) {
      return Verdict.HOLD;
    }
    if (roster.group().isList) {
      return authorDeviceId == roster.getCreatorId()
              && rules.findUsableContact(authorDeviceId) != null
          ? Verdict.ACCEPT
          : Verdict.HOLD;
    }
    Verdict verdict = Verdict.HOLD;
    for (Member member : roster.log().listMembers(authorDeviceId)) {
      Fact present = member.findBind();
      for (Fact bind : member.getFacts()) {
        // An author's provisional Bind stands for its first one.
        if (bind.getKind() != Fact.Kind.BIND
            || bind.getDeviceId() != authorDeviceId
            || (shortHash != 0 && getShortHash(bind) != shortHash)) {
          continue;
        }
        if (member.isRemovedAfter(shortHash == 0 ? 0 : bind.getPosition())) {
          // While it is out, the author learns that by itself.
          verdict = member.isActiveOn(authorDeviceId) ? Verdict.REFUSE : verdict;
        } else if (present != null
            && present.getDeviceId() == authorDeviceId
            && (!member.isProvisional() || roster.isConfirmed(member))
            && rules.allowsTraffic(present)) {
          return Verdict.ACCEPT;
        }
      }
    }
    return verdict;
  }

  /** Stages an exchange of facts if a received copy shows a difference. Call it once for each. */
  public void compareFacts(long authorDeviceId, long bindHash, int digest) {
    Device author = devices.find(authorDeviceId);
    if (author != null) {
      inventories.compare(author, getShortId(bindHash), digest);
    }
  }

  private static int getShortId(long bindHash) {
    return (int) (bindHash >>> Integer.SIZE);
  }

  /** Returns the author of a message in the conversation; never the name of a held contact. */
  public String getAuthorName(long conversationId, long authorDeviceId) {
    Roster roster = findRoster(conversationId);
    if (roster == null) {
      return getName(conversationId);
    }
    Member member = roster.group().isList ? null : roster.findMember(authorDeviceId);
    ContactRecord contact =
        member == null ? rules.findContact(authorDeviceId) : rules.findContact(member);
    Fact bind = member == null ? null : member.findFirstBind(authorDeviceId);
    String rosterName =
        bind == null ? "" : HeaderReceiver.toValidName(bind.getProfile().name(), "");
    if (contact == null) {
      return rosterName;
    }
    return rosterName.isEmpty() || !rules.isHeld(contact) ? contact.name : rosterName;
  }

  private @Nullable Roster findRoster(long conversationId) {
    GroupRecord group = groups.find(conversationId);
    return group == null ? null : Roster.of(group, rules);
  }
}
