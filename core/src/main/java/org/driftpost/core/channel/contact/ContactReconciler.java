package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;

/** The part of the reconciliation that concerns contacts and groups. */
record ContactReconciler(
    ChannelStore store,
    Changes changes,
    Identity identity,
    Invitations invitations,
    ContactStore contacts,
    GroupStore groups,
    DeviceRules rules,
    ContactBinder binder,
    CardChanges cardChanges,
    FactSender sender,
    FactReceiver receiver,
    MemberContacts memberContacts,
    GroupReconciler groupReconciler,
    TeamFreezes freezes,
    LostDecisions lostDecisions,
    Recipients recipients,
    LostContacts lostContacts,
    OfficeFollower follower,
    ColleagueReports colleagueReports,
    StateNotices stateNotices,
    StaffReconciler staff,
    ChangedMembers changedMembers,
    DueNoticeCache dueNotices)
    implements Reconcilable {
  @Override
  public void markAll() {
    recipients.discardResults();
    dueNotices.discardAll();
    changedMembers.markAll();
    contacts.getAll().forEach(contact -> changes.markContact(contact.id));
    groups.getAll().forEach(group -> changes.markGroup(group.id));
    for (PendingInvitation invitation : invitations.list()) {
      if (invitation.getState() != PendingInvitation.State.REVOKED
          && contacts.find(invitation.getContactId()) == null
          && !identity.isRestorePending()) {
        // Damage has lost its contact.
        invitations.remove(invitation);
      }
    }
  }

  @Override
  public void reconcileContact(long contactId) {
    ContactRecord marked = contacts.find(contactId);
    if (marked != null) {
      binder.mergeDepartedRow(marked);
      cardChanges.reconcileContact(marked);
      binder.reconcileInvitations(marked);
      binder.mergeConfirmedRow(contacts.getIncludingRemoved(contactId));
    }
    ContactRecord contact = contacts.find(contactId);
    if (contact == null) {
      return;
    }
    if (contact.id != contactId) {
      changes.markContact(contact.id);
    }
    rules.facts().listSubjects(rules.ownId(), contact.subjects).forEach(changedMembers::markMember);
    lostDecisions.reconcileContact(contact);
    binder.decisions().reconcileContact(contact);
    follower.reconcileContact(contact);
    colleagueReports.markOffices(contact);
    staff.reconcileContact(contact);
    for (PendingInvitation invitation : binder.listInvitations(contact)) {
      Device device = invitation.findDevice();
      changes.markDevice(device == null ? 0 : device.getId());
    }
    for (Member member : rules.facts().listSubjects(rules.ownId(), contact.subjects)) {
      GroupRecord group = groups.find(member.getLog());
      if (group != null && member.getStatus() == Member.Status.AWAITING_DEVICE) {
        changes.markGroup(group.id);
      }
    }
    if (contact.deviceId == 0) {
      return;
    }

    binder.stateAbandonedUse(contact);
    binder.applyStatedAcceptances(contact);
    memberContacts.reconcileDevice(contact.deviceId);
    memberContacts.reconcileIntroductions(contact.deviceId);
    if (rules.isBlockedItself(contact.deviceId)) {
      receiver.discardEarlyNotices(contact.deviceId);
    } else {
      receiver.releaseNoticesOf(contact.deviceId);
    }
  }

  @Override
  public void reconcileGroup(long groupId) {
    GroupRecord group = groups.find(groupId);
    if (group != null) {
      freezes.reconcileGroup(group);
      receiver.releaseEarlyNotices(group);
      follower.reconcileGroup(group);
      staff.reconcileGroup(group);
    }
  }

  @Override
  public void handleDeviceStatus(Device device) {
    for (ContactRecord contact : contacts.listByDevice(device.getId())) {
      changes.markContact(contact.id);
      changes.markConversation(contact.id);
    }
    follower.listColleagues(device.getId()).forEach(contact -> changes.markContact(contact.id));
    for (LogId id : sender.listLogs(device.getId())) {
      GroupRecord group = groups.find(id);
      if (group != null && group.isCatchingUp()) {
        changes.markGroup(group.id);
      }
    }
  }

  @Override
  public void runDueTasks() {
    stateNotices.repeatUnconfirmed();
  }

  @Override
  public void runDailyTasks() {
    invitations.removeRevoked();
  }

  @Override
  public void handleRestore() {
    lostContacts.recreateAll();
    for (GroupRecord group : new ArrayList<>(groups.getAll())) {
      store.prepareRewrite();
      groupReconciler.handleRestore(group);
    }
  }
}
