package org.driftpost.core.channel.contact;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.contact.ChangedMembers.Selector;
import org.driftpost.core.channel.contact.SheetGroups.SheetGroup;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an office's teams and lists equal to its rows. A team binds a worker once the card is used.
 * A list has the worker from the start, as a member that awaits a device.
 */
final class StaffGroups {
  private final ChannelStore store;
  private final Changes changes;
  private final ContactStore contacts;
  private final GroupStore groups;
  private final FactStore facts;
  private final DeviceRules rules;
  private final GroupSigner signer;
  private final SheetGroups sheet;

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
    this.groups = groups;
    this.facts = facts;
    this.signer = signer;
    rules = signer.rules();
    contacts = rules.contacts();
    sheet = new SheetGroups(store, changes, random, groups, signer);
  }

  SheetGroups getSheetGroups() {
    return sheet;
  }

  /** Marks each group in which the contact's membership differs from its row. */
  void reconcileContact(ContactRecord contact) {
    Set<SheetGroup> missing = sheet.listSheetGroups(contact);
    for (Member member : rules.facts().listSubjects(rules.ownId(), contact.subjects)) {
      GroupRecord group = groups.find(member.getLog());
      if (group == null || !group.isManaged) {
        continue;
      }
      if (isExcess(group, member, contact)) {
        changes.markGroup(group.id);
      } else if (!hasSuccessor(group) && (member.isPresent() || hasLeft(member, contact))) {
        missing.remove(SheetGroup.of(group));
      }
      if (member.getStatus() == Member.Status.ACTIVE && !member.isActiveOn(contact.deviceId)) {
        // No index leads from the contact to a lost disk's Bind of a device that it has never had.
        changes.markGroup(group.id);
      }
    }
    for (SheetGroup sheetGroup : missing) {
      List<GroupRecord> existing = sheet.listParts(sheetGroup);
      GroupRecord last =
          existing.isEmpty() ? sheet.addPart(sheetGroup) : existing.get(existing.size() - 1);
      sheet.reopenIfRemoved(last);
      if (sheetGroup.isList() || canBind(contact)) {
        joiningIds.computeIfAbsent(sheetGroup, key -> new LinkedHashSet<>()).add(contact.id);
        changes.markGroup(last.id);
      }
    }
  }

  void removeExcessMembers(GroupRecord group, Selector selector) {
    FactIssuer issuer = signer.createIssuer(group);
    for (Member member : selector.apply(rules.facts().getLog(group.logId))) {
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
    if (mayHavePendingMessages(group)) {
      changes.markGroupAt(group.id, group.getNameSeconds() + Messenger.MAX_TTL_SECONDS);
    }
  }

  /** Rule 8 waits for a missing parent, which after the catch-up is lost for good. */
  private void bindIncompleteMembers(GroupRecord group, Selector selector) {
    FactIssuer issuer = signer.createIssuer(group);
    for (Member member : selector.apply(rules.facts().getLog(group.logId))) {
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

  void addJoiningMembers(GroupRecord group, Selector selector) {
    if (signer.identity().getIncarnation() != 0 && !group.isCatchingUp()) {
      bindIncompleteMembers(group, selector);
    }
    SheetGroup sheetGroup = SheetGroup.of(group);
    if (blocksReplacement(group)) {
      sheet.addPart(sheetGroup);
    }
    Set<Long> contactIds = joiningIds.get(sheetGroup);
    if (contactIds != null) {
      Deque<ContactRecord> joining = selectJoining(sheetGroup, contactIds);
      addMembers(sheetGroup, joining);
      contactIds.clear();
      // A later batch of the same sync may free a full team's slots.
      joining.forEach(contact -> contactIds.add(contact.id));
    }
  }

  /** Returns whether replacements alone have filled the team's log, so that a new phone waits. */
  private boolean blocksReplacement(GroupRecord group) {
    FactLog log = rules.facts().getLog(group.logId);
    return !group.isList
        && !group.sheetName.isEmpty()
        && !hasSuccessor(group)
        && log.getFacts().size() >= GroupReconciler.MAX_TEAM_FACTS_FOR_BIND
        && log.getMembers().stream()
            .anyMatch(member -> member.getStatus() == Member.Status.AWAITING_DEVICE);
  }

  private void enqueueIfMissing(GroupRecord group, ContactRecord contact) {
    if (sheet.listSheetGroups(contact).contains(SheetGroup.of(group))) {
      reconcileContact(contact);
    }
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
            || !sheet.listSheetGroups(contact).contains(SheetGroup.of(group))
            || (hasSuccessor(group) && !mayHavePendingMessages(group)));
  }

  private boolean mayHavePendingMessages(GroupRecord team) {
    return team.isClosed
        && Math.abs(signer.clock().getNowSeconds() - team.getNameSeconds())
            < Messenger.MAX_TTL_SECONDS;
  }

  private boolean hasSuccessor(GroupRecord group) {
    return !group.isList && group.partNumber < sheet.listParts(SheetGroup.of(group)).size();
  }

  private boolean canBind(ContactRecord contact) {
    return signer.canName(contact) && !rules.isDisputed(contact);
  }

  private Deque<ContactRecord> selectJoining(SheetGroup sheetGroup, Set<Long> contactIds) {
    Deque<ContactRecord> joining = new ArrayDeque<>();
    for (long contactId : contactIds) {
      ContactRecord contact = contacts.find(contactId);
      if (contact != null
          && sheet.listSheetGroups(contact).contains(sheetGroup)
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
    // The caller has marked an existing part, so this is the list that further parts join.
    List<GroupRecord> existing = sheet.listParts(sheetGroup);
    for (int index = sheetGroup.isList() ? 0 : existing.size() - 1; !joining.isEmpty(); index++) {
      GroupRecord part = index < existing.size() ? existing.get(index) : sheet.addPart(sheetGroup);
      if (!part.isList && index > 0) {
        addToFullTeam(existing.get(index - 1), joining);
      }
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

  /**
   * Release 0.5.0 writes to a full team until it is removed from it, so newcomers join that too, in
   * the space that its log has for replacements.
   */
  private void addToFullTeam(GroupRecord team, Deque<ContactRecord> joining) {
    if (!mayHavePendingMessages(team)) {
      return;
    }
    long freeCount = countFreeSlots(team);
    FactIssuer issuer = signer.createIssuer(team);
    for (ContactRecord contact : joining) {
      Member member = issuer.findMember(contact.getSubject());
      if ((member == null || member.getStatus() == Member.Status.OUT)
          && issuer.getFactCount() < GroupReconciler.MAX_TEAM_FACTS_FOR_BIND
          && freeCount-- > 0) {
        signer.bind(issuer, team, contact.getSubject(), contact);
      }
    }
    if (!issuer.getIssued().isEmpty()) {
      store.requireSpace(issuer.getIssued().size() * FactStore.RECORD_BYTES);
      facts.add(issuer.getIssued());
    }
  }

  private long countFreeSlots(GroupRecord part) {
    return (part.isList ? Office.MAX_LIST_MEMBERS : Office.MAX_TEAM_MEMBERS)
        - rules.facts().getLog(part.logId).getMembers().stream().filter(Member::isPresent).count();
  }

  private boolean isPresent(SheetGroup sheetGroup, ContactRecord contact) {
    return sheet.listParts(sheetGroup).stream()
        .filter(part -> !hasSuccessor(part))
        .map(part -> rules.facts().getLog(part.logId).findMember(contact.getSubject()))
        .anyMatch(member -> member != null && member.isPresent());
  }

  private void fillPart(GroupRecord part, Deque<ContactRecord> joining) {
    long freeCount = countFreeSlots(part);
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
      sheet.reopenIfRemoved(part);
      store.requireSpace(issuer.getIssued().size() * FactStore.RECORD_BYTES);
      facts.add(issuer.getIssued());
    }
  }
}
