package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.contact.Directory.Admission.Verdict;
import org.driftpost.core.channel.contact.Directory.Recipient.Standing;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.SendStream;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.LogHead;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.fact.RosterChange;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Answers the mailbox from the records and the facts. */
record StoredDirectory(
    Identity identity,
    NodeClock clock,
    Devices devices,
    Invitations invitations,
    ContactStore contacts,
    GroupStore groups,
    DeviceRules rules,
    ContactBinder binder,
    InventoryReceiver inventories)
    implements Directory {
  @Override
  public boolean contains(long conversationId) {
    return findContact(conversationId) != null;
  }

  @Override
  public long resolveAlias(long conversationId) {
    ContactRecord contact = findContact(conversationId);
    return contact == null ? conversationId : contact.id;
  }

  @Override
  public List<Long> listAliases(long conversationId) {
    ContactRecord contact = findContact(conversationId);
    List<Long> ids = new ArrayList<>(List.of(resolveAlias(conversationId)));
    ids.addAll(contact == null ? List.of() : contact.aliasIds);
    return ids;
  }

  @Override
  public String getName(long conversationId) {
    ContactRecord contact = findContact(conversationId);
    return contact == null ? "" : contact.name;
  }

  @Override
  public Kind getKind(long conversationId) {
    GroupRecord group = groups.find(conversationId);
    return group == null ? Kind.PRIVATE : group.isList ? Kind.LIST : Kind.TEAM;
  }

  @Override
  public boolean isRemoved(long conversationId) {
    ContactRecord contact = findContact(conversationId);
    return contact == null || !contact.isListed();
  }

  @Override
  public Route getRoute(long conversationId) {
    ContactRecord contact = findContact(conversationId);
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
    if (group.isCatchingUp() && group.acceptedLeaveCount != GroupRecord.NOT_ACCEPTED) {
      // An addition may follow each end that has returned so far.
      return Route.AWAITING_FACTS;
    }
    if (roster.isExcluded()) {
      return Route.REFUSED;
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

  @Override
  public void checkWritable(long conversationId) {
    ContactRecord contact = contacts.get(conversationId);
    Roster roster = findRoster(conversationId);
    if (roster == null) {
      checkPrivate(contact);
      return;
    }
    String reason = findObstacle(roster);
    if (reason != null) {
      throw Refusals.createNotWritable(contact, reason);
    }
  }

  private @Nullable String findObstacle(Roster roster) {
    Membership membership = roster.getMembership();
    if (membership != Membership.ACTIVE) {
      return membership == Membership.LEFT
          ? "this node has left it"
          : "its creator has removed this node";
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
            && roster.log().getMembers().stream()
                .noneMatch(member -> getStanding(roster, head, member) == Standing.PRESENT)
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

  @Override
  public long getDeviceId(long conversationId) {
    Roster roster = findRoster(conversationId);
    ContactRecord contact = findContact(conversationId);
    if (roster != null) {
      return roster.isOwned() ? 0 : roster.getCreatorId();
    }
    return contact == null ? 0 : contact.deviceId;
  }

  @Override
  public SendStream getStream(long contactId) {
    Device device = devices.find(getDeviceId(contactId));
    return device != null ? device.getSendStream() : getInvitation(contactId).getSendStream();
  }

  @Override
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

  @Override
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

  @Override
  public Admission admitPrivate(long authorDeviceId) {
    ContactRecord contact = rules.findUsableContact(authorDeviceId);
    return contact == null
        ? new Admission(Verdict.HOLD, 0)
        : new Admission(Verdict.ACCEPT, contact.id);
  }

  @Override
  public GroupHead getHead(long groupId) {
    Roster roster = Objects.requireNonNull(findRoster(groupId), "not a group");
    return new GroupHead(
        new LogHead(
            roster.getHeadPosition(identity.getIncarnation()),
            roster.log().getInventory().leaves()),
        contacts.getBlockSerial(),
        clock.getWallSeconds(),
        roster.group().isCatchingUp(),
        roster.listUntrustedSubjects(),
        null);
  }

  @Override
  public List<Recipient> listRecipients(long groupId, GroupHead head) {
    List<Recipient> recipients = new ArrayList<>();
    Roster roster = findRoster(groupId);
    for (Member member : roster == null ? List.<Member>of() : roster.listMembers()) {
      Standing standing = getStanding(Objects.requireNonNull(roster), head, member);
      Fact bind = member.findLatestBind();
      if (standing != null) {
        ContactRecord contact = rules.findContact(member);
        recipients.add(
            new Recipient(
                member.getSubject(),
                bind == null ? 0 : bind.getDeviceId(),
                contact == null ? 0 : contact.id,
                contact != null ? contact.name : bind != null ? bind.getProfile().name() : "",
                standing,
                standing != Standing.GONE && isReachable(roster, member)));
      }
    }
    return recipients;
  }

  @Override
  public boolean isRecipient(long groupId, GroupHead head, long deviceId) {
    Roster roster = findRoster(groupId);
    return roster != null
        && roster.log().listMembers(deviceId).stream()
            .anyMatch(
                member ->
                    member.isActiveOn(deviceId)
                        && getStanding(roster, head, member) == Standing.PRESENT
                        && isReachable(roster, member));
  }

  private static boolean isReachable(Roster roster, Member member) {
    return member.getStatus() == Member.Status.ACTIVE && roster.isReachable(member);
  }

  /** Returns null if a message with {@code head} is not for the member. */
  private @Nullable Standing getStanding(Roster roster, GroupHead head, Member member) {
    Fact bind = member.findLatestBind();
    long deviceId = bind == null ? 0 : bind.getDeviceId();
    if (deviceId == rules.ownId()
        || (!roster.isConfirmed(member)
            && !(member.isProvisional() && head.log().position() == Position.PROVISIONAL))
        || isDuplicate(roster, head, member, deviceId)) {
      return null;
    }
    boolean wasUntrusted = head.untrustedSubjects().contains(member.getSubject());
    Standing standing = wasUntrusted ? Standing.MISSED : Standing.PRESENT;
    ContactRecord contact = rules.findContact(member);
    List<ContactRecord> users = bind == null ? new ArrayList<>() : rules.listUsers(bind);
    if (contact != null) {
      users.add(contact);
    }
    for (ContactRecord user : users) {
      if (user.unblockSerial > head.blockSerial()) {
        if (user.blockSerial <= head.blockSerial()) {
          return null;
        }
        standing = Standing.MISSED;
      }
    }
    boolean isPresent =
        roster.isPeer(member)
            && !(wasUntrusted && !roster.isTrusted(deviceId))
            && (bind == null || !rules.isBlocked(bind));
    if (!wasPresent(roster, head, member)) {
      return isPresent && wasAddedBefore(head, member) ? Standing.MISSED : null;
    }
    if (!isPresent) {
      return Standing.GONE;
    }
    return !head.wasCatchingUp() && member.isInterruptedAfter(head.log().position())
        ? Standing.MISSED
        : standing;
  }

  private static boolean wasPresent(Roster roster, GroupHead head, Member member) {
    if (head.importedMembers() != null) {
      Integer index = roster.group().importedIndexes.get(member.getSubject());
      return index != null && head.importedMembers().get(index);
    }
    Member past = member.restrictTo(head.log());
    // A lost disk's end has a position below the head, but the owner's addition overrides it.
    return past != null
        && (past.isPresent()
            || RosterChange.isAddedSinceRestore(
                past, Position.getIncarnation(head.log().position())));
  }

  /** Two clocks only suggest a resend here, and decide no delivery. */
  private static boolean wasAddedBefore(GroupHead head, Member member) {
    return member.getFacts().stream()
        .anyMatch(
            fact ->
                fact.getKind() == Fact.Kind.BIND
                    && fact.getPosition() > head.log().position()
                    && fact.getProfile().seconds() + ZoneState.MAX_LEAD_SECONDS <= head.seconds());
  }

  /** A merge of two contacts leaves two subjects with one device. */
  private static boolean isDuplicate(Roster roster, GroupHead head, Member member, long deviceId) {
    Member first = member.isActiveOn(deviceId) ? roster.findActiveMember(deviceId) : null;
    return first != null && !first.equals(member) && wasPresent(roster, head, first);
  }

  @Override
  public long getSubject(long groupId, long deviceId) {
    Roster roster = findRoster(groupId);
    Member member = roster == null ? null : roster.findMember(deviceId);
    return member == null ? 0 : member.getSubject();
  }

  @Override
  public boolean isRosterComplete(long groupId, GroupHead head) {
    Roster roster = findRoster(groupId);
    return roster == null
        || (roster.isCompleteUpTo(head.log().position())
            && !(head.wasCatchingUp() && roster.group().isCatchingUp()));
  }

  /**
   * The group's short ID, above the low bits of the Bind's hash: 0 in a list, or if provisional.
   */
  @Override
  public long getBindHash(long groupId, GroupHead head) {
    Roster roster = Objects.requireNonNull(findRoster(groupId), "not a group");
    Fact own = roster.findLatestOwnBind();
    return (long) roster.group().getShortId() << Integer.SIZE
        | Integer.toUnsignedLong(own == null ? 0 : getShortHash(own));
  }

  private static int getShortHash(Fact bind) {
    return bind.isProvisional() ? 0 : (int) bind.getHash() | 1;
  }

  @Override
  public int getDigest(long groupId) {
    Roster roster = findRoster(groupId);
    return roster == null || roster.group().isList ? 0 : roster.log().getInventory().digest();
  }

  @Override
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

  @Override
  public void compareFacts(long authorDeviceId, long bindHash, int digest) {
    Device author = devices.find(authorDeviceId);
    if (author != null) {
      inventories.compare(author, getShortId(bindHash), digest);
    }
  }

  private static int getShortId(long bindHash) {
    return (int) (bindHash >>> Integer.SIZE);
  }

  @Override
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

  private @Nullable ContactRecord findContact(long conversationId) {
    return contacts.find(conversationId);
  }

  private @Nullable Roster findRoster(long conversationId) {
    GroupRecord group = groups.find(conversationId);
    return group == null ? null : Roster.of(group, rules);
  }
}
