package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Contact.MemberChange;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.api.Contact.Problem;
import org.driftpost.core.channel.api.Contact.State;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Describes contacts and groups as the owner sees them. It changes nothing. */
public record ContactViews(
    NodeClock clock,
    Devices devices,
    ContactStore contacts,
    GroupStore groups,
    FactStore facts,
    DeviceRules rules,
    ContactBinder binder,
    MemberContacts memberContacts,
    LongUnaryOperator missingCounter) {
  /** Stands for the name of an introducer whose conversation is deleted. */
  private static final String ERASED_NAME = "?";

  public List<Contact> listContacts() {
    return describeAll(contacts.getAll(), ContactRecord::isListed);
  }

  public List<Contact> listBlockedContacts() {
    return describeAll(contacts.listRemoved(), rules::isBlockInForce);
  }

  /** Returns the contacts that {@code introducerId} introduced, directly or through others. */
  public List<Contact> listIntroducedContacts(long introducerId) {
    Set<ContactRecord> introduced = new HashSet<>();
    ContactRecord introducer = contacts.find(introducerId);
    for (int previousCount = -1; previousCount < introduced.size(); ) {
      previousCount = introduced.size();
      for (ContactRecord contact : contacts.getAll()) {
        ContactRecord source = contacts.find(contact.introducerId);
        if (source != null
            && contact.isListed()
            && !contact.equals(introducer)
            && (source.equals(introducer) || introduced.contains(source))) {
          introduced.add(contact);
        }
      }
    }
    return describeAll(introduced, contact -> true);
  }

  /** A member that has never had a contact was gone before this node could write to it. */
  public List<MemberChange> listMemberChanges(long groupId) {
    List<MemberChange> changes = new ArrayList<>();
    GroupRecord group = groups.find(groupId);
    Roster roster = group == null || group.isList ? null : Roster.of(group, rules);
    Member ownMember = roster == null ? null : roster.findMember(rules.ownId());
    Fact own = ownMember == null ? null : ownMember.findFirstBind(rules.ownId());
    if (roster == null || own == null) {
      return changes;
    }
    for (Member member : roster.listMembers()) {
      ContactRecord contact = rules.findContact(member);
      if (contact == null || contact.isPending() || member.findFirstBind(rules.ownId()) != null) {
        continue;
      }
      int firstIndex = changes.size();
      Membership previous = Membership.REMOVED;
      for (Fact fact : member.getFacts()) {
        Membership next =
            switch (fact.getKind()) {
              case BIND -> Membership.ACTIVE;
              case LEAVE -> Membership.LEFT;
              case REMOVE -> Membership.REMOVED;
              default -> previous;
            };
        if (!followsAddition(fact, own)) {
          // A Leave has no time, but this fact follows it and precedes this node's addition.
          changes.subList(firstIndex, changes.size()).clear();
        } else if ((next == Membership.ACTIVE) != (previous == Membership.ACTIVE)) {
          changes.add(
              new MemberChange(contact.id, getName(contact), next, facts.getArrivalSeconds(fact)));
        }
        previous = next;
      }
    }
    changes.removeIf(change -> change.seconds() == 0);
    changes.sort(Comparator.comparingLong(MemberChange::seconds));
    return changes;
  }

  /** Members that one command adds have one time. A Leave has only its Bind's position. */
  private static boolean followsAddition(Fact fact, Fact ownBind) {
    return switch (fact.getKind()) {
      case BIND -> fact.getProfile().seconds() > ownBind.getProfile().seconds();
      case REMOVE -> fact.getPosition() > ownBind.getPosition();
      default -> true;
    };
  }

  public @Nullable Contact findContact(String name) {
    ContactRecord contact = contacts.find(name);
    return contact == null ? null : describe(contact);
  }

  /** Also finds a removed contact, and a member of a team that is not yet accepted. */
  public @Nullable Contact findContact(long contactId) {
    ContactRecord contact = contacts.find(contactId);
    return contact == null ? null : describe(contact);
  }

  /**
   * Describes a contact whose record or name is erased as a removed one with a placeholder name.
   */
  public Contact describeIncludingErased(long contactId) {
    ContactRecord contact = contacts.find(contactId);
    return describe(
        contact != null && !contact.name.isEmpty()
            ? contact
            : new ContactRecord(contactId, ContactRecord.Status.REMOVED, ERASED_NAME));
  }

  public @Nullable String findInvitation(long contactId) {
    return binder.findUri(contacts.get(contactId));
  }

  /** Refuses an unknown name. */
  public long getId(String name) {
    return contacts.get(name).id;
  }

  /** Resolves an alias, and refuses an unknown or removed contact. */
  public long getId(long contactId) {
    return contacts.get(contactId).id;
  }

  /** Resolves an alias, and refuses an unknown contact. */
  public long getIdIncludingRemoved(long contactId) {
    return contacts.getIncludingRemoved(contactId).id;
  }

  /** Matches the IDs of the contact with that name, or else of the removed ones; all for null. */
  public LongPredicate createNameFilter(@Nullable String name) {
    if (name == null) {
      return id -> true;
    }
    ContactRecord listed = contacts.find(name);
    List<ContactRecord> matches = listed != null ? List.of(listed) : contacts.listRemoved();
    Set<Long> ids = new HashSet<>();
    for (ContactRecord contact : matches) {
      if (listed != null || ContactNames.getKey(contact.name).equals(ContactNames.getKey(name))) {
        ids.add(contact.id);
        ids.addAll(contact.aliasIds);
      }
    }
    return ids::contains;
  }

  /** Returns the IDs of the listed and the removed contacts and groups. */
  public List<Long> listConversationIds() {
    List<Long> ids = new ArrayList<>();
    for (ContactRecord contact : contacts.getAll()) {
      if (contact.status != ContactRecord.Status.UNLISTED) {
        ids.add(contact.id);
      }
    }
    return ids;
  }

  /** Returns the other conversations whose names the contact's description has. */
  public List<Long> listDependencies(long contactId) {
    ContactRecord contact = contacts.find(contactId);
    List<Long> ids = new ArrayList<>(0);
    if (contact != null) {
      ContactRecord reporter = findReporter(contact);
      ids.addAll(reporter == null ? List.of() : List.of(reporter.id));
      ids.addAll(contact.introducerId == 0 ? List.of() : List.of(contact.introducerId));
    }
    return ids;
  }

  private List<Contact> describeAll(
      Collection<ContactRecord> all, Predicate<ContactRecord> filter) {
    List<Contact> described = new ArrayList<>();
    all.stream().filter(filter).forEach(contact -> described.add(describe(contact)));
    described.sort(Comparator.comparing(Contact::name).thenComparingLong(Contact::id));
    return described;
  }

  private Contact describe(ContactRecord contact) {
    GroupRecord group = groups.find(contact.id);
    Roster roster = group == null ? null : Roster.of(group, rules);
    boolean isRemoved = contact.status == ContactRecord.Status.REMOVED;
    long claimantId = rules.getClaimantId(contact);
    Device device =
        isRemoved ? null : devices.find(claimantId != 0 ? claimantId : contact.deviceId);
    // The owner compares the number of an offered device before accepting it.
    Fact offer = rules.findOffer(contact);
    String safetyNumber =
        offer != null
            ? devices.formatSafetyNumber(offer.getProfile().key())
            : device != null ? devices.formatSafetyNumber(device) : null;
    ContactRecord introducer = contacts.find(contact.introducerId);
    ContactRecord reporter = findReporter(contact);
    return new Contact(
        contact.id,
        contact.name,
        isRemoved ? State.REMOVED : getState(contact, roster, device),
        safetyNumber,
        contact.introducerId == 0 ? null : getName(introducer),
        introducer == null ? contact.introducerId : introducer.id,
        isRemoved ? null : roster != null ? findProblem(roster) : findProblem(contact, device),
        reporter == null ? null : getName(reporter),
        device == null ? 0 : device.getRestoreNoticeSeconds(),
        isRemoved ? 0 : missingCounter.applyAsLong(contact.id),
        contact.deviceId == 0 && claimantId == 0 && !contact.namesByInvitationId.isEmpty(),
        !isRemoved && !contact.formerDeviceIds.isEmpty(),
        roster == null ? null : describeGroup(roster),
        contact.staffEntry == null ? null : contact.staffEntry.id(),
        contact.hasAcceptedCard());
  }

  private static String getName(@Nullable ContactRecord contact) {
    return contact == null || contact.name.isEmpty() ? ERASED_NAME : contact.name;
  }

  private State getState(ContactRecord contact, @Nullable Roster roster, @Nullable Device device) {
    if (roster != null) {
      return roster.isOffered() ? State.INTRODUCED : State.ESTABLISHED;
    }
    if (contact.isPending() || isIntroducedAgain(contact)) {
      return State.INTRODUCED;
    }
    return device == null
        ? State.INVITED
        : device.isConnected() ? State.ESTABLISHED : State.CONNECTING;
  }

  private boolean isIntroducedAgain(ContactRecord contact) {
    return binder.findRejectedInvitation(contact) != null
        && memberContacts.findIntroduction(contact) != null;
  }

  private @Nullable Problem findProblem(ContactRecord contact, @Nullable Device device) {
    if (rules.getClaimantId(contact) != 0) {
      return Problem.RECONNECT_REQUESTED;
    }
    if (rules.isHeld(contact)) {
      return getHoldProblem(contact);
    }
    if (device == null || contact.isPending() || isIntroducedAgain(contact)) {
      return null;
    }
    if (binder.findRejectedInvitation(contact) != null) {
      return Problem.INVITATION_USED;
    }
    Device.Problem problem = device.getProblem();
    if (problem != null) {
      return Problem.valueOf(problem.name());
    }
    return device.isSilent(clock.getEstimatedSeconds()) ? Problem.UNANSWERED : null;
  }

  private Problem getHoldProblem(ContactRecord contact) {
    if (rules.offices().isRevoked(contact.deviceId)) {
      return Problem.OFFICE_REVOKED;
    }
    if (rules.findOffer(contact) != null) {
      return Problem.REPLACEMENT_OFFERED;
    }
    if (rules.hasDeparted(contact)) {
      return Problem.DEPARTED;
    }
    return rules.listHolds(contact).stream().anyMatch(Fact::isRetire)
        ? Problem.REPLACEMENT_REPORTED
        : Problem.INTRODUCER_REVOKED;
  }

  private @Nullable Problem findProblem(Roster roster) {
    if (roster.isRevoked()) {
      return Problem.OFFICE_REVOKED;
    }
    if (roster.group().freezeEffect.senderId() != 0 && roster.isAccepted()) {
      return Problem.ROSTER_FROZEN;
    }
    long sinceSeconds = roster.group().provisionalSeconds;
    return sinceSeconds != 0
            && roster.getMembership() == Membership.ACTIVE
            && clock.getEstimatedSeconds() >= sinceSeconds + Device.SILENCE_SECONDS
        ? Problem.UNANSWERED
        : null;
  }

  /** Returns the contact of the issuer behind a hold; the group, if that issuer has none. */
  private @Nullable ContactRecord findReporter(ContactRecord contact) {
    GroupRecord team = groups.find(contact.id);
    if (team != null) {
      return rules.findContact(team.freezeEffect.senderId());
    }
    Fact offer = rules.findOffer(contact);
    List<Fact> causes = offer != null ? List.of(offer) : rules.listHolds(contact);
    if (causes.isEmpty()
        || contact.listDeviceIds().isEmpty()
        || contact.status == ContactRecord.Status.REMOVED) {
      return null;
    }
    LogId log = causes.get(0).getLog();
    GroupRecord group = groups.find(log);
    boolean isReturned = group == null && log.issuerId() == rules.ownId();
    ContactRecord issuer = rules.findContact(isReturned ? log.id() : log.issuerId());
    return issuer != null || group == null ? issuer : contacts.find(group.id);
  }

  private Contact.Group describeGroup(Roster roster) {
    Membership membership = roster.getMembership();
    List<ContactRecord> members = new ArrayList<>();
    long creatorId = roster.getCreatorId();
    if (!roster.isOwned()
        && (roster.group().isList
            || (!roster.group().isManaged && roster.findMember(creatorId) == null))) {
      members.add(rules.findContact(creatorId));
    }
    if (roster.isOwned() || !roster.group().isList) {
      for (Member member : roster.listMembers()) {
        if (roster.isPeer(member)) {
          members.add(rules.findContact(member));
        }
      }
    }
    Set<Long> memberIds = new LinkedHashSet<>();
    for (ContactRecord member :
        membership == Membership.ACTIVE ? members : List.<ContactRecord>of()) {
      if (member != null && member.status != ContactRecord.Status.REMOVED) {
        memberIds.add(member.id);
      }
    }
    return new Contact.Group(
        roster.group().isList,
        roster.isOwned(),
        roster.group().isManaged,
        new ArrayList<>(memberIds),
        membership);
  }
}
