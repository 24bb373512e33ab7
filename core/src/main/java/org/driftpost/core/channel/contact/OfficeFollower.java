package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.ChannelStore;

/** Gives the answers that the owner has delegated to an office by accepting its card. */
record OfficeFollower(
    ChannelStore store,
    ContactStore contacts,
    DeviceRules rules,
    GroupStore groups,
    ContactCommands commands) {

  void reconcileContact(ContactRecord contact) {
    Fact origin = contact.origin;
    if (origin == null || !contact.isAccepted()) {
      return;
    }
    long issuerId = origin.getLog().issuerId();
    Fact offer = rules.isOffice(issuerId) ? rules.findOffer(contact) : null;
    if (offer != null && offer.getLog().issuerId() == issuerId) {
      commands.acceptIfConnectable(contact, offer);
    } else if (rules.offices().isRevoked(issuerId) || rules.hasDeparted(contact)) {
      transferToOtherOffice(contact, issuerId);
    }
  }

  /** Another office that binds the same device takes the contact over, with its history. */
  private void transferToOtherOffice(ContactRecord contact, long formerOfficeId) {
    for (Member member : rules.facts().listMembers(contact.deviceId)) {
      long officeId = member.getLog().issuerId();
      ContactRecord office = rules.findContact(officeId);
      if (office != null
          && officeId != formerOfficeId
          && rules.isOffice(officeId)
          && member.isActiveOn(contact.deviceId)) {
        store.requireSpace(0);

        contact.origin = member.findBind();
        contact.introducerId = office.id;
        contacts.save(contact);
        return;
      }
    }
  }

  /** A group that the owner has left or removed is offered as any other. */
  void reconcileGroup(GroupRecord group) {
    Roster roster = Roster.of(group, rules);
    if (group.acceptedLeaveCount == GroupRecord.NOT_ACCEPTED
        && rules.isOffice(roster.getCreatorId())
        && !group.isLeaving
        && !roster.isHidden()
        && roster.listOwnLeaves().isEmpty()) {
      store.requireSpace(0);
      group.acceptedLeaveCount = 0;
      groups.save(group);
    }
  }
}
