package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.contact.ChangedMembers.Selector;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.Identity;

/** The part of the reconciliation that only an office runs. It surrounds that of a group. */
record StaffReconciler(
    OfficeState state,
    Identity identity,
    DeviceRules rules,
    GroupStore groups,
    ContactCommands commands,
    GroupReconciler groupReconciler,
    StaffGroups staffGroups,
    StaffIntroductions introductions,
    ChangedMembers changedMembers) {

  void reconcileContact(ContactRecord contact) {
    if (contact.staffEntry != null && state.isActive()) {
      recoverDevice(contact);
      staffGroups.reconcileContact(contact);
      introductions.reconcileContact(contact);
    }
  }

  void reconcileGroup(GroupRecord group) {
    if (group.isList && Roster.of(group, rules).isOwnStaffGroup() && state.isActive()) {
      changedMembers.drain(group.logId, selector -> reconcileGroup(group, selector));
    } else {
      reconcileGroup(group, Selector.ALL);
    }
  }

  /**
   * A worker joins after every end is signed, and so counts as no teammate of those who have gone.
   */
  private void reconcileGroup(GroupRecord group, Selector selector) {
    Roster roster = Roster.of(group, rules);
    boolean isManaging = roster.isOwnStaffGroup() && state.isActive();
    if (isManaging) {
      for (Member member : selector.apply(roster.log())) {
        Fact bind = member.findBind();
        ContactRecord contact =
            bind == null || bind.isLocal()
                ? null
                : rules.contacts().findBySubject(member.getSubject());
        if (contact != null) {
          recoverDevice(contact);
        }
      }
      staffGroups.removeExcessMembers(group, selector);
    }
    groupReconciler.reconcile(group, selector);
    if (isManaging) {
      if (!group.isList) {
        introductions.retireUnknownMembers(Roster.of(group, rules));
      }
      staffGroups.addJoiningMembers(group, selector);
    }
  }

  /** Accepts the device that a lost disk has bound, once no later fact of that disk is awaited. */
  private void recoverDevice(ContactRecord worker) {
    if (worker.replacementIncarnation == identity.getIncarnation()) {
      dismissLostFacts(worker);
      return;
    }
    Fact offer = worker.findPresentEntry() == null ? null : rules.findOffer(worker);
    if (offer == null
        || !rules.facts().listUserRetirements(offer.getDeviceId()).isEmpty()
        || rules.isOtherWorkersDevice(worker, offer.getDeviceId())) {
      return;
    }
    // Only a group's fact has this node's signature.
    for (Fact bind : rules.listSuccessors(worker)) {
      GroupRecord group = groups.find(bind.getLog());
      if (group != null
          && bind.getLog().issuerId() == rules.ownId()
          && bind.getDeviceId() == offer.getDeviceId()
          && !group.isCatchingUp()) {

        commands.acceptIfConnectable(worker, bind);
        return;
      }
    }
  }

  /** A replacement since the restore is later than anything that the lost disk has done. */
  private void dismissLostFacts(ContactRecord worker) {
    List<Fact> lost = new ArrayList<>(rules.listHolds(worker));
    lost.addAll(rules.listSuccessors(worker));
    lost.removeIf(fact -> fact.getLog().issuerId() != rules.ownId());
    if (!lost.isEmpty()) {
      worker.dismiss(lost);
      rules.contacts().save(worker);
    }
  }
}
