package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.contact.ContactRecord.Status;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Fact.Profile;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * The owner's changes to groups, which only stage. A method that starts with {@code try} returns
 * false if its contact is no group.
 */
public record GroupCommands(
    ChannelStore store,
    Identity identity,
    NodeClock clock,
    RandomSource random,
    Invitations invitations,
    ContactStore contacts,
    GroupStore groups,
    FactStore facts,
    DeviceRules rules,
    GroupSigner signer,
    GroupReconciler groupReconciler,
    Directory directory) {

  /** Beyond these numbers of facts, a group takes no further member. */
  private static final int MAX_TEAM_FACTS = 768;

  private static final int MAX_LIST_FACTS = 12_000;

  /** Removals of contacts that may never have been members leave the other half to members. */
  private static final int MAX_PRECAUTIONARY_FACTS = MAX_TEAM_FACTS / 2;

  /** The bytes of a member's name that fit in any usual Bind. */
  private static final int DISTINCT_NAME_BYTES = 72;

  /**
   * Returns a contact that exists once it is saved. Refuses an invalid or used name, and a full
   * heap.
   */
  ContactRecord createContact(String name) {
    store.requireHeap(contacts.getAll().size() + 1);
    return new ContactRecord(
        random.nextLong() | 1, Status.ACCEPTED, contacts.checkName(name, null));
  }

  boolean isGroup(ContactRecord contact) {
    return groups.find(contact.id) != null;
  }

  public long createGroup(String name, List<String> memberNames, boolean isList) {
    ContactRecord label = createContact(name);
    checkName(name);
    GroupRecord group = signer.createGroup(label.id, random.nextInt(Integer.MAX_VALUE), isList);
    FactIssuer issuer = signer.createIssuer(group);
    if (!isList) {
      invitations.requireHandshake();

      signer.bindSelf(issuer, group, rules.ownId());
    }
    signDifference(group, issuer, memberNames);
    add(label, group, issuer);
    return group.id;
  }

  /**
   * Adds a list whose keys derive from {@code secret}; {@code ownerName} is null on the owner's
   * node.
   */
  public long importList(
      String name, @Nullable String ownerName, List<String> memberNames, byte[] secret) {
    ContactRecord owner = ownerName == null ? null : contacts.get(ownerName);
    ContactRecord label = createContact(name);
    long id = Fields.hash64(Kdf.derive(secret, "driftpost import list tag")) | 1;
    LogId logId = new LogId(owner == null ? rules.ownId() : owner.deviceId, id);
    if (groups.find(logId) != null) {
      throw new RefusedException("a list with this secret was imported before");
    }
    GroupRecord list = new GroupRecord(label.id, logId, true);
    byte[] privateKey = Kdf.derive(secret, "driftpost import list signature");
    list.signatureKey = Ed25519.generatePublicKey(privateKey);
    FactIssuer issuer = FactIssuer.createProvisional(rules.facts().getLog(logId));
    if (owner == null) {
      list.importedPrivateKey = privateKey;
      signDifference(list, issuer, memberNames);
    } else {
      Profile own = new Profile(identity.getPublicKey(), Zones.NONE, 0, 0, "");
      issuer.bind(rules.ownId(), rules.ownId(), position -> own);
    }
    add(label, list, issuer);
    return list.id;
  }

  private void add(ContactRecord label, GroupRecord group, FactIssuer issuer) {
    store.requireSpace(issuer.getIssued().size() * FactStore.RECORD_BYTES);
    group.acceptedLeaveCount = 0;
    contacts.save(label);
    groups.save(group);
    facts.add(issuer.getIssued());
  }

  public void setMembers(long groupId, List<String> memberNames) {
    ContactRecord label = contacts.get(groupId);
    GroupRecord group = groups.find(label.id);
    Roster roster = group == null ? null : Roster.of(group, rules);
    if (roster == null || !roster.isOwned() || roster.getMembership() != Membership.ACTIVE) {
      throw new RefusedException(
          "contact_blocked",
          "'" + label.name + "' is not a group that this node created and is in");
    }
    if (roster.isOwnStaffGroup()) {
      throw createManagedRefusal(label);
    }
    FactIssuer issuer = signer.createIssuer(roster.group());
    signDifference(roster.group(), issuer, memberNames);
    // A removal must be possible in a full store, because its subject reads on until then.
    if (issuer.getIssued().stream().anyMatch(fact -> fact.getKind() != Fact.Kind.REMOVE)) {
      store.requireSpace(issuer.getIssued().size() * FactStore.RECORD_BYTES);
    }
    facts.add(issuer.getIssued());
  }

  /** Signs the removals first, or refuses. */
  private void signDifference(GroupRecord group, FactIssuer issuer, List<String> memberNames) {
    Set<ContactRecord> named = new LinkedHashSet<>();
    memberNames.forEach(name -> named.add(contacts.get(name)));
    Set<ContactRecord> added = new LinkedHashSet<>(named);
    Map<ContactRecord, Long> formerSubjects = new HashMap<>();
    for (Member member : rules.facts().getLog(group.logId).getMembers()) {
      ContactRecord contact = rules.findContact(member);
      if (!member.isPresent()) {
        formerSubjects.put(contact, member.getSubject());
      } else if (named.contains(contact)) {
        added.remove(contact);
      } else if (!member.isActiveOn(rules.ownId())) {
        issuer.remove(member.getSubject());
      }
    }
    checkMembers(group, named, added);
    for (ContactRecord contact : added) {
      long subject = formerSubjects.getOrDefault(contact, contact.getSubject());
      if (contact.deviceId == 0 || rules.isDisputed(contact)) {
        issuer.retire(subject, 0);
      } else {
        signer.bind(issuer, group, subject, contact);
      }
    }
    int maxFactCount = getMaxFactCount(group);
    if (!added.isEmpty() && issuer.getFactCount() > maxFactCount) {
      throw new RefusedException(
          "a group of this kind takes no member after "
              + maxFactCount
              + " additions, removals and replacements; create a new one");
    }
  }

  static int getMaxFactCount(GroupRecord group) {
    return group.isList ? MAX_LIST_FACTS : MAX_TEAM_FACTS;
  }

  private void checkMembers(GroupRecord group, Set<ContactRecord> named, Set<ContactRecord> added) {
    Map<String, ContactRecord> byCutName = new HashMap<>();
    for (ContactRecord contact : named) {
      directory.checkPrivate(contact);
      if (group.isList) {
        continue;
      }
      if (added.contains(contact) && (!signer.canName(contact) || rules.isHeld(contact))) {
        throw Refusals.create(
            "contact_blocked", contact, "cannot join a team before it has connected");
      }
      ContactRecord other =
          byCutName.put(ContactNames.truncate(contact.name, DISTINCT_NAME_BYTES), contact);
      if (other != null && (added.contains(contact) || added.contains(other))) {
        throw Refusals.create(
            "name_invalid",
            contact,
            "and '"
                + other.name
                + "' do not differ in their first "
                + DISTINCT_NAME_BYTES
                + " bytes, which may be all that a team's members see; rename the new member");
      }
    }
    int limit = group.isList ? Office.MAX_LIST_MEMBERS : Office.MAX_TEAM_MEMBERS;
    if (named.isEmpty() || named.size() > limit) {
      throw new RefusedException(
          "a group of this kind has 1 to " + limit + " members, not " + named.size());
    }
  }

  /**
   * Signs the removal of a removed contact. After a restore it may also be a member by a Bind that
   * this node has lost, with which a Remove then conflicts.
   */
  void removeFromOwnGroups(ContactRecord contact) {
    Set<GroupRecord> affected = new LinkedHashSet<>();
    for (Member member : rules.facts().listSubjects(rules.ownId(), contact.subjects)) {
      affected.add(groups.find(member.getLog()));
    }
    long restorePosition = Position.pack(identity.getIncarnation(), 0);
    boolean takesPrecaution = restorePosition != 0 && contact.isBlocked();
    if (takesPrecaution) {
      groups.listBySourceOrCreator(rules.ownId()).stream()
          .filter(GroupRecord::isCatchingUp)
          .forEach(affected::add);
    }
    affected.removeIf(group -> group == null || group.isManaged);
    try {
      for (GroupRecord group : affected) {
        store.commitIfStagingIsFull();
        groupReconciler.reconcile(group, ChangedMembers.Selector.ALL);
        Roster roster = Roster.of(group, rules);
        Member member = roster.log().findMember(contact.getSubject());
        if (takesPrecaution
            && !group.isList
            && roster.getMembership() == Membership.ACTIVE
            && roster.log().getFacts().size() < MAX_PRECAUTIONARY_FACTS
            && (member == null || !member.isRemovedAfter(restorePosition))) {
          FactIssuer issuer = signer.createIssuer(group);
          issuer.remove(contact.getSubject());
          facts.add(issuer.getIssued());
        }
      }
    } catch (RefusedException storeIsFull) {
      // The block stands, and the reconciler signs each member's removal once there is space.
    }
  }

  public void leaveGroup(long groupId) {
    ContactRecord label = contacts.get(groupId);
    GroupRecord group = groups.find(label.id);
    if (group == null || ((group.isList || group.isManaged) && Roster.of(group, rules).isOwned())) {
      throw new RefusedException(
          "contact_blocked", "'" + label.name + "' is not a team, or a list of another node");
    }
    store.requireSpace(0);
    endMembership(group);
  }

  private void endMembership(GroupRecord group) {
    if (Roster.of(group, rules).getMembership() == Membership.ACTIVE) {
      group.isLeaving = true;
      group.leaveSeconds = clock.getNowSeconds();
    }
    groups.save(group);
  }

  /** Leaves and hides the group. Its facts stay, and those that are due are still sent. */
  boolean tryRemove(ContactRecord label) {
    GroupRecord group = groups.find(label.id);
    if (group != null) {
      Roster roster = Roster.of(group, rules);
      if (roster.isOwnStaffGroup()
          && roster.log().getMembers().stream().anyMatch(Member::isPresent)) {
        throw createManagedRefusal(label);
      }
      store.reserveSpaceForDeletion();
      group.acceptedLeaveCount = GroupRecord.NOT_ACCEPTED;
      endMembership(group);
      label.status = Status.REMOVED;
      label.formerNames.clear();
      contacts.save(label);
    }
    return group != null;
  }

  boolean tryAccept(ContactRecord label) {
    GroupRecord group = findOfferedGroup(label);
    if (group != null) {
      store.requireSpace(0);
      group.acceptedLeaveCount = Roster.of(group, rules).listOwnLeaves().size();
      group.leaveSeconds = group.leaveSeconds == 0 ? 0 : clock.getNowSeconds();
      groups.save(group);
    }
    return group != null;
  }

  /** A group that the owner has accepted before keeps its history. */
  boolean tryDecline(ContactRecord label) {
    GroupRecord group = findOfferedGroup(label);
    if (group != null && group.acceptedLeaveCount != GroupRecord.NOT_ACCEPTED) {
      leaveGroup(label.id);
      return true;
    }
    return tryRemove(label);
  }

  private @Nullable GroupRecord findOfferedGroup(ContactRecord label) {
    GroupRecord group = groups.find(label.id);
    if (group != null && !Roster.of(group, rules).isOffered()) {
      throw Refusals.createNothingPending(label);
    }
    return group;
  }

  /** Lets the teams of untrusted creators reach a device that the owner has accepted. */
  void trustDevice(long deviceId) {
    for (LogId id : rules.facts().listLogs(deviceId)) {
      GroupRecord group = groups.find(id);
      if (group != null && group.trustedDeviceIds != null && group.trustedDeviceIds.add(deviceId)) {
        groups.save(group);
      }
    }
  }

  void checkRename(ContactRecord label, String newName) {
    GroupRecord group = groups.find(label.id);
    if (group != null && Roster.of(group, rules).isOwned() && !newName.equals(label.name)) {
      checkName(newName);
    }
  }

  /** Refuses a name of an own group that its members would see cut. */
  private static void checkName(String name) {
    int length = ContactNames.normalize(name).getBytes(UTF_8).length;
    if (length > GroupHeader.MAX_NAME_BYTES) {
      throw new RefusedException(
          "name_invalid",
          "the group's name has "
              + length
              + " bytes in UTF-8; the limit is "
              + GroupHeader.MAX_NAME_BYTES
              + ", which is about "
              + GroupHeader.MAX_NAME_BYTES / 3
              + " letters of an Indic script");
    }
  }

  private static RefusedException createManagedRefusal(ContactRecord label) {
    return Refusals.create(
        "contact_blocked",
        label,
        "has the members that the staff sheet gives it; change the sheet, and sync it");
  }
}
