package org.driftpost.core.channel.contact;

import java.util.List;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;

/**
 * Repeats the blocks and replacements that a restore has lost, once a replica has returned them.
 */
record LostDecisions(
    ChannelStore store,
    Identity identity,
    ContactStore contacts,
    GroupStore groups,
    DeviceRules rules,
    ContactBinder binder,
    ContactCommands commands,
    DecisionLog decisions) {
  void reconcileContact(ContactRecord contact) {
    for (Decision decision : decisions.listPending()) {
      if (appliesTo(decision, contact)) {
        store.requireSpace(0);
        apply(decision, contact);
        if (decision.kind() != Decision.Kind.BLOCK || !hasCatchingUpGroup()) {
          decisions.markApplied(decision);
        }
      }
    }
  }

  /** A block stays pending for so long, which defers the Remove facts that nothing could undo. */
  private boolean hasCatchingUpGroup() {
    return groups.listBySourceOrCreator(rules.ownId()).stream().anyMatch(GroupRecord::isCatchingUp);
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
      case REPLACE -> {
        if (!contact.formerDeviceIds.contains(decision.deviceId())) {
          hold(decision.deviceId());
        }
      }
      case REBIND -> {
        if (contact.deviceId == decision.deviceId()) {
          releaseHolds(contact);
        }
      }
      case UNBLOCK -> {
        // The block has returned first, in an older page.
        if (rules.isBlockInForce(contact)
            && contact.blockIncarnation == identity.getIncarnation()) {
          commands.unblock(contact);
          // The lost disk's additions may follow its block, so they stay in force.
          contact.blockIncarnation = 0;
          contacts.save(contact);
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
    commands.markRemoved(contact);
  }

  /**
   * Holds the device as a report does. The owner's command would also sign a Retire in each group,
   * which conflicts with the lost disk's Bind of the next device.
   */
  private void hold(long deviceId) {
    store.requireSpace(FactStore.RECORD_BYTES);
    FactIssuer issuer = binder.signer().createIssuer(rules.ownId());
    binder.facts().add(List.of(issuer.retire(deviceId, deviceId).copyAsReceived()));
  }

  private void releaseHolds(ContactRecord contact) {
    List<Fact> holds = rules.listHolds(contact);
    holds.removeIf(hold -> !rules.isLostDecision(hold));
    contact.dismiss(holds);
    contacts.save(contact);
  }
}
