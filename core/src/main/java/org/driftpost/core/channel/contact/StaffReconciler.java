package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Member;

/** The part of the reconciliation that only an office runs. It precedes that of the groups. */
record StaffReconciler(
    OfficeState state,
    DeviceRules rules,
    GroupStore groups,
    ContactCommands commands,
    StaffGroups staffGroups,
    StaffIntroductions introductions) {

  void reconcileContact(ContactRecord contact) {
    if (contact.staffEntry != null && state.isActive()) {
      recoverDevice(contact);
      staffGroups.reconcileContact(contact);
      introductions.reconcileContact(contact);
    }
  }

  void reconcileGroup(GroupRecord group) {
    Roster roster = Roster.of(group, rules);
    if (roster.isOwnStaffGroup() && state.isActive()) {
      for (Member member : roster.log().getMembers()) {
        Fact bind = member.findBind();
        ContactRecord contact =
            bind == null || bind.isLocal()
                ? null
                : rules.contacts().findBySubject(member.getSubject());
        if (contact != null) {
          recoverDevice(contact);
        }
      }
      staffGroups.reconcileGroup(group);
    }
  }

  /** Accepts the device that a lost disk has bound, once no later fact of that disk is awaited. */
  private void recoverDevice(ContactRecord worker) {
    Fact offer = worker.findPresentEntry() == null ? null : rules.findOffer(worker);
    GroupRecord group = offer == null ? null : groups.find(offer.getLog());
    if (offer != null
        && group != null
        && offer.getLog().issuerId() == rules.ownId()
        && !group.isCatchingUp()
        && !rules.isOtherWorkersDevice(worker, offer.getDeviceId())) {
      commands.acceptIfConnectable(worker, offer);
    }
  }
}
