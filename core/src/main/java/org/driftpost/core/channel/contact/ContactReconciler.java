package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.state.Changes;

/** The part of the reconciliation that concerns contacts and groups. */
record ContactReconciler(
    Changes changes,
    ContactStore contacts,
    GroupStore groups,
    ContactBinder binder,
    FactReceiver receiver,
    GroupReconciler groupReconciler)
    implements Reconcilable {
  @Override
  public void markAll() {
    contacts.getAll().forEach(contact -> changes.markContact(contact.id));
    groups.getAll().forEach(group -> changes.markGroup(group.id));
    for (PendingInvitation invitation : binder.invitations().list()) {
      if (contacts.find(invitation.getContactId()) == null) {
        // Damage has lost its contact.
        binder.invitations().remove(invitation);
      }
    }
  }

  @Override
  public void reconcileContact(long contactId) {
    ContactRecord marked = contacts.find(contactId);
    if (marked != null) {
      binder.reconcileInvitations(marked, groupReconciler.signer().identity().getIncarnation());
    }
    ContactRecord contact = contacts.find(contactId);
    if (contact == null) {
      return;
    }
    if (contact.id != contactId) {
      changes.markContact(contact.id);
    }
    for (PendingInvitation invitation : binder.listInvitations(contact)) {
      Device device = invitation.findDevice();
      changes.markDevice(device == null ? 0 : device.getId());
    }
    for (GroupRecord group : groups.listBySourceOrCreator(binder.rules().ownId())) {
      if (Roster.of(group, binder.rules()).awaitsDeviceOf(contact)) {
        changes.markGroup(group.id);
      }
    }
    if (contact.deviceId == 0) {
      return;
    }
    MemberContacts memberContacts = groupReconciler.memberContacts();
    memberContacts.reconcileDevice(contact.deviceId);
    memberContacts.reconcileIntroductions(contact.deviceId);
    if (binder.rules().isBlockedItself(contact.deviceId)) {
      receiver.discardEarlyNotices(contact.deviceId);
    } else {
      receiver.releaseEarlyHeaders(contact.deviceId);
    }
  }

  @Override
  public void reconcileGroup(long groupId) {
    GroupRecord group = groups.find(groupId);
    if (group != null) {
      receiver.releaseEarlyNotices(group);
      groupReconciler.reconcile(group);
    }
  }

  @Override
  public void handleDeviceStatus(Device device) {
    for (ContactRecord contact : contacts.listByDevice(device.getId())) {
      changes.markContact(contact.id);
      changes.markConversation(contact.id);
    }
    for (GroupRecord group : groups.getAll()) {
      if (group.isCatchingUp()
          && FactSender.isAwaited(Roster.of(group, binder.rules()), device.getId())) {
        changes.markGroup(group.id);
      }
    }
  }

  @Override
  public void handleRestore() {
    long nowSeconds = groupReconciler.signer().clock().getNowSeconds();
    for (GroupRecord group : new ArrayList<>(groups.getAll())) {
      groupReconciler.store().prepareRewrite();
      group.catchUpSeconds = nowSeconds;
      groups.save(group);
    }
  }
}
