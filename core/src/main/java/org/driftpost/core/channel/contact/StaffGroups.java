package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an office's teams and lists equal to its rows. A team binds a worker once the card is used.
 * A list has the worker from the start, as a member that awaits a device.
 */
final class StaffGroups {
  /** A team or a list as the sheet names it. Each can have several parts. */
  private record SheetGroup(boolean isList, String name) {}

  private final ChannelStore store;
  private final Changes changes;

  private final RandomSource random;
  private final ContactStore contacts;
  private final GroupStore groups;
  private final FactStore facts;
  private final DeviceRules rules;
  private final GroupSigner signer;
  private final Map<SheetGroup, List<GroupRecord>> parts = new HashMap<>(0);

  /** The contacts to add, so that a list's log is merged once for many. A start marks them anew. */
  private final Map<SheetGroup, Set<Long>> joiningIds = new HashMap<>(0);

  StaffGroups(
      ChannelStore store,
      Changes changes,
      RandomSource random,
      GroupStore groups,
      FactStore facts,
      GroupSigner signer) {
    this.store = store;
    this.changes = changes;

    this.random = random;
    this.groups = groups;
    this.facts = facts;
    this.signer = signer;
    rules = signer.rules();
    contacts = rules.contacts();
    groups.getAll().stream()
        .filter(group -> !group.sheetName.isEmpty())
        .sorted(Comparator.comparingInt(group -> group.partNumber))
        .forEach(group -> getParts(getSheetGroup(group)).add(group));
  }

  /** Marks each group in which the contact's membership differs from its row. */
  void reconcileContact(ContactRecord contact) {
    Set<SheetGroup> missing = listSheetGroups(contact);
    for (Member member : rules.facts().listSubjects(rules.ownId(), contact.subjects)) {
      GroupRecord group = groups.find(member.getLog());
      if (group == null || !group.isManaged) {
        continue;
      }
      if (isExcess(group, member, contact)) {
        changes.markGroup(group.id);
      } else if (member.isPresent() || hasLeft(member, contact)) {
        missing.remove(getSheetGroup(group));
      }
      if (member.getStatus() == Member.Status.ACTIVE && !member.isActiveOn(contact.deviceId)) {
        // No index leads from the contact to a lost disk's Bind of a device that it has never had.
        changes.markGroup(group.id);
      }
    }
    for (SheetGroup sheetGroup : missing) {
      List<GroupRecord> existing = getParts(sheetGroup);
      GroupRecord last =
          existing.isEmpty() ? addPart(sheetGroup) : existing.get(existing.size() - 1);
      reopenIfRemoved(last);
      if (sheetGroup.isList() || canBind(contact)) {
        joiningIds.computeIfAbsent(sheetGroup, key -> new LinkedHashSet<>()).add(contact.id);
        changes.markGroup(last.id);
      }
    }
  }

  void removeExcessMembers(GroupRecord group) {
    FactIssuer issuer = signer.createIssuer(group);
    for (Member member : rules.facts().getLog(group.logId).getMembers()) {
      ContactRecord contact = contacts.findBySubject(member.getSubject());
      if (isExcess(group, member, contact)) {

        // This may end the offer of a lost disk's Bind, which has held the contact.
        changes.markContact(contact == null ? 0 : contact.id);
        issuer.remove(member.getSubject());
      } else if (contact != null && member.getStatus() == Member.Status.OUT) {
        // A fact of a lost disk may have ended a membership that the row has.
        enqueueIfMissing(group, contact);
      }
    }
    facts.add(issuer.getIssued());
  }

  /** Rule 8 waits for a missing parent, which after the catch-up is lost for good. */
  private void bindIncompleteMembers(GroupRecord group) {
    FactIssuer issuer = signer.createIssuer(group);
    for (Member member : rules.facts().getLog(group.logId).getMembers()) {
      ContactRecord contact =
          member.getStatus() == Member.Status.AWAITING_DEVICE
              ? contacts.findBySubject(member.getSubject())
              : null;
      if (contact != null && canBind(contact) && !member.isComplete()) {
        signer.bind(issuer, group, member.getSubject(), contact);
      }
    }
    facts.add(issuer.getIssued());
  }

  void addJoiningMembers(GroupRecord group) {
    if (signer.identity().getIncarnation() != 0 && !group.isCatchingUp()) {
      bindIncompleteMembers(group);
    }
    SheetGroup sheetGroup = getSheetGroup(group);
    Set<Long> contactIds = joiningIds.get(sheetGroup);
    if (contactIds != null) {
      Deque<ContactRecord> joining = selectJoining(sheetGroup, contactIds);
      addMembers(sheetGroup, joining);
      contactIds.clear();
      // A later batch of the same sync may free a full team's slots.
      joining.forEach(contact -> contactIds.add(contact.id));
    }
  }

  private void enqueueIfMissing(GroupRecord group, ContactRecord contact) {
    if (listSheetGroups(contact).contains(getSheetGroup(group))) {
      reconcileContact(contact);
    }
  }

  /** Omits the parts that have no member, and a list whose bare name is another contact's. */
  Map<String, List<String>> listSplitLists() {
    Map<String, List<String>> namesBySheetName = new TreeMap<>();
    for (List<GroupRecord> listParts : parts.values()) {
      for (GroupRecord part :
          listParts.size() > 1 && listParts.get(0).isList ? listParts : List.<GroupRecord>of()) {
        ContactRecord label = contacts.find(part.id);
        if (label != null
            && contacts.find(part.sheetName) == null
            && rules.facts().getLog(part.logId).getMembers().stream().anyMatch(Member::isPresent)) {
          namesBySheetName
              .computeIfAbsent(part.sheetName, name -> new ArrayList<>())
              .add(label.name);
        }
      }
    }
    return namesBySheetName;
  }

  /** Ends each membership that the worker has left, after which the row adds it anew. */
  void removeLeftMemberships(ContactRecord contact) {
    for (Member member : listLeftMemberships(contact)) {
      FactIssuer issuer = signer.createIssuer(Objects.requireNonNull(groups.find(member.getLog())));
      issuer.remove(member.getSubject());
      facts.add(issuer.getIssued());
    }
  }

  List<Member> listLeftMemberships(ContactRecord contact) {
    List<Member> members = rules.facts().listSubjects(rules.ownId(), contact.subjects);
    members.removeIf(
        member -> {
          GroupRecord group = hasLeft(member, contact) ? groups.find(member.getLog()) : null;
          return group == null || !group.isManaged;
        });
    return members;
  }

  /** A Leave of an earlier phone does not keep the present one out. */
  private static boolean hasLeft(Member member, ContactRecord contact) {
    return member.getStatus() == Member.Status.LEFT
        && member.getHeads().get(0).getDeviceId() == contact.deviceId;
  }

  private boolean isExcess(GroupRecord group, Member member, @Nullable ContactRecord contact) {
    return member.getStatus() != Member.Status.OUT
        && (contact == null
            || !listSheetGroups(contact).contains(getSheetGroup(group))
            || hasSuccessor(group));
  }

  private boolean hasSuccessor(GroupRecord group) {
    return !group.isList && group.partNumber < getParts(getSheetGroup(group)).size();
  }

  private boolean canBind(ContactRecord contact) {
    return signer.canName(contact) && !rules.isDisputed(contact);
  }

  private Deque<ContactRecord> selectJoining(SheetGroup sheetGroup, Set<Long> contactIds) {
    Deque<ContactRecord> joining = new ArrayDeque<>();
    for (long contactId : contactIds) {
      ContactRecord contact = contacts.find(contactId);
      if (contact != null
          && listSheetGroups(contact).contains(sheetGroup)
          && (sheetGroup.isList() || canBind(contact))
          && !isPresent(sheetGroup, contact)) {
        joining.add(contact);
      }
    }
    return joining;
  }

  /**
   * A full list gets another part. A team whose log is full gets a successor, to which all move.
   */
  private void addMembers(SheetGroup sheetGroup, Deque<ContactRecord> joining) {
    List<GroupRecord> existing = getParts(sheetGroup);
    for (int index = sheetGroup.isList() ? 0 : existing.size() - 1; !joining.isEmpty(); index++) {
      GroupRecord part = index < existing.size() ? existing.get(index) : addPart(sheetGroup);
      fillPart(part, joining);
      if (!part.isList) {
        if (rules.facts().getLog(part.logId).getFacts().size()
            < GroupCommands.getMaxFactCount(part)) {
          return;
        }
        changes.markGroup(joining.isEmpty() ? 0 : part.id);
      }
    }
  }

  private boolean isPresent(SheetGroup sheetGroup, ContactRecord contact) {
    return getParts(sheetGroup).stream()
        .map(part -> rules.facts().getLog(part.logId).findMember(contact.getSubject()))
        .anyMatch(member -> member != null && member.isPresent());
  }

  private void fillPart(GroupRecord part, Deque<ContactRecord> joining) {
    List<Member> members = rules.facts().getLog(part.logId).getMembers();
    long freeCount =
        (part.isList ? Office.MAX_LIST_MEMBERS : Office.MAX_TEAM_MEMBERS)
            - members.stream().filter(Member::isPresent).count();
    FactIssuer issuer = signer.createIssuer(part);
    while (freeCount-- > 0
        && !joining.isEmpty()
        && issuer.getFactCount() < GroupCommands.getMaxFactCount(part)) {
      ContactRecord contact = joining.remove();
      if (canBind(contact)) {
        signer.bind(issuer, part, contact.getSubject(), contact);
      } else {
        issuer.retire(contact.getSubject(), 0);
      }
    }
    if (!issuer.getIssued().isEmpty()) {
      reopenIfRemoved(part);
      store.requireSpace(issuer.getIssued().size() * FactStore.RECORD_BYTES);
      facts.add(issuer.getIssued());
    }
  }

  /**
   * The key derives from the name, so that a restored office continues the log of a group that its
   * backup lacks. A member may have returned that group already, without the sheet's name.
   */
  private GroupRecord addPart(SheetGroup sheetGroup) {
    store.commitIfStagingIsFull();
    store.requireSpace(FactStore.RECORD_BYTES);
    List<GroupRecord> existing = getParts(sheetGroup);
    int number = existing.isEmpty() ? 1 : existing.get(existing.size() - 1).partNumber + 1;
    String seed = sheetGroup.isList() + " " + number + " " + sheetGroup.name();
    int tag =
        (int)
            Fields.hash64(
                Kdf.derive(
                    signer.identity().getPrivateKey(),
                    "driftpost staff group",
                    seed.getBytes(UTF_8)));
    GroupRecord group = findOrCreate(tag, sheetGroup.isList());
    while (!group.isManaged || !group.sheetName.isEmpty() || group.isList != sheetGroup.isList()) {
      // Of 2,000 teams, two share a tag with a probability of 0.05%.
      group = findOrCreate(++tag, sheetGroup.isList());
    }
    group.sheetName = sheetGroup.name();
    group.partNumber = number;
    existing.add(group);
    open(group);
    if (number == 2) {
      // A message to the bare name must not reach only the first part.
      open(existing.get(0));
    }
    return group;
  }

  private GroupRecord findOrCreate(int tag, boolean isList) {
    GroupRecord group = signer.createGroup(random.nextLong() | 1, tag, isList);
    group.isManaged = true;

    GroupRecord known = groups.find(group.logId);
    return known != null ? known : group;
  }

  private void reopenIfRemoved(GroupRecord group) {
    if (Roster.of(group, rules).isHidden()) {
      store.requireSpace(0);
      open(group);
    }
  }

  private void open(GroupRecord group) {
    String name = group.sheetName;
    if (getParts(getSheetGroup(group)).size() > 1) {
      name += " (" + group.partNumber + ")";
    }
    ContactRecord known = contacts.find(group.id);
    ContactRecord label =
        known != null ? known : new ContactRecord(group.id, ContactRecord.Status.ACCEPTED, name);
    ContactRecord namesake = contacts.find(name);
    label.name =
        namesake == null || namesake.equals(label)
            ? name
            : contacts.selectUnusedName(name + (group.isList ? " (list)" : " (team)"));
    label.status = ContactRecord.Status.ACCEPTED;
    label.introducerId = 0;
    group.acceptedLeaveCount = 0;
    group.isLeaving = false;
    contacts.save(label);
    groups.save(group);
  }

  private List<GroupRecord> getParts(SheetGroup sheetGroup) {
    return parts.computeIfAbsent(sheetGroup, key -> new ArrayList<>(1));
  }

  private static SheetGroup getSheetGroup(GroupRecord group) {
    return new SheetGroup(group.isList, group.sheetName);
  }

  private static Set<SheetGroup> listSheetGroups(ContactRecord contact) {
    Set<SheetGroup> sheetGroups = new LinkedHashSet<>(4);
    StaffEntry entry = contact.findPresentEntry();
    if (entry != null) {
      if (!entry.team().isEmpty()) {
        sheetGroups.add(new SheetGroup(false, entry.team()));
      }
      entry.lists().forEach(name -> sheetGroups.add(new SheetGroup(true, name)));
    }
    return sheetGroups;
  }
}
