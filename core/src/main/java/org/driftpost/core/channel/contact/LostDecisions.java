package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;

/** Repeats the blocks and replacements that a restore has lost, once a replica has returned them. */
record LostDecisions(
    ChannelStore store,
    Identity identity,
    Invitations invitations,
    ContactStore contacts,
    DeviceRules rules,
    ContactBinder binder,
    ContactCommands commands,
    DecisionLog decisions) {
  void reconcileContact(ContactRecord contact) {
    for (Decision decision : decisions.listPending()) {
      if (appliesTo(decision, contact)) {
        store.requireSpace(0);
        apply(decision, contact);
        decisions.markApplied(decision);
      }
    }
  }

  /** Facts can give a device that the backup lacks a contact with another ID, at any time. */
  private boolean appliesTo(Decision decision, ContactRecord contact) {
    ContactRecord named = contacts.find(decision.contactId());
    return named != null
        ? named.equals(contact)
        : contact.origin != null
            && !contact.origin.hasEarlierUser()
            && contact.deviceId == decision.deviceId();
  }

  private void apply(Decision decision, ContactRecord contact) {
    switch (decision.kind()) {
      case BLOCK -> block(contact, decision.deviceId());
      case REPLACE -> replace(contact, decision.deviceId());
      case UNBLOCK -> {
        // The block has returned first, in an older page.
        if (rules.isBlockInForce(contact)
            && contact.blockIncarnation == identity.getIncarnation()) {
          commands.unblock(contact);
        }
      }
      default -> {}
    }
  }

  private void block(ContactRecord contact, long deviceId) {
    if (contact.status == ContactRecord.Status.REMOVED) {
      return;
    }
    if (contact.deviceId == 0 && contact.claimantId == 0) {
      contact.deviceId = deviceId;
    }
    commands.remove(contact);
  }

  private void replace(ContactRecord contact, long deviceId) {
    if (contact.status != ContactRecord.Status.REMOVED
        && (contact.deviceId == deviceId || contact.claimantId == deviceId)) {
      invitations.requireHandshake();
      contact.deviceId = deviceId;
      // Unlike the owner's command, this dismisses no offer: the lost disk's Bind names the next one.
      binder.retireDevice(contact);
      if (!contact.isListed()) {
        contact.name = contacts.selectUnusedName(contact.name);
      }
      contact.status = ContactRecord.Status.ACCEPTED;
      binder.invite(contact);
    }
  }
}
