package org.driftpost.core.channel.contact;

import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.StaffKeys;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.ChannelStore;
import org.jspecify.annotations.Nullable;

/** Gives the answers that the owner has delegated to an office by accepting its card. */
record OfficeFollower(
    ChannelStore store,
    ContactStore contacts,
    DeviceRules rules,
    GroupStore groups,
    ContactCommands commands,
    DepartureWaivers waivers) {

  void reconcileContact(ContactRecord contact) {
    Fact origin = contact.origin;
    if (origin == null || !contact.isAccepted()) {
      return;
    }
    if (commands.binder().markMisboundDevices(contact)) {
      contacts.save(contact);
    }
    waivers.reconcileContact(contact);
    Fact offer = findOfficeOffer(contact);
    if (offer != null && isSameWorker(contact, origin, offer) && !isOtherWorkersDevice(offer)) {
      commands.acceptIfConnectable(contact, offer);
      removeNameSuffix(contact, offer.getProfile().name());
    } else if (rules.offices().isRevoked(origin.getLog().issuerId())
        && !rules.facts().isMisbound(origin)) {
      transferToOtherOffice(contact);
    }
  }

  /**
   * An office that has never introduced the contact knows only its device, which may have used
   * another worker's card by mistake. The two workers may be namesakes, so the owner decides.
   */
  private boolean isSameWorker(ContactRecord contact, Fact origin, Fact offer) {
    long officeId = offer.getLog().issuerId();
    return origin.getLog().issuerId() == officeId || hasIntroduced(officeId, contact.deviceId);
  }

  /**
   * Accepting {@code offer} would merge two workers' contacts for good. One of the two Bind facts
   * may be misbound, with its Retire in transit, so the offer waits for that or for the owner.
   */
  private boolean isOtherWorkersDevice(Fact offer) {
    ContactRecord holder = rules.findUsableContact(offer.getDeviceId());
    if (holder == null || offer.hasSameSubject(holder.origin)) {
      return false;
    }
    String name = holder.origin == null ? holder.name : holder.origin.getProfile().name();
    return !StaffKeys.getNameKey(name).equals(StaffKeys.getNameKey(offer.getProfile().name()));
  }

  private boolean hasIntroduced(long officeId, long deviceId) {
    return rules.facts().listMembers(deviceId).stream()
        .anyMatch(
            member ->
                member.getLog().issuerId() == officeId
                    && (member.findFirstBind(deviceId) != null
                        || groups.find(member.getLog()) != null));
  }

  /** Returns the contacts whose waivers can depend on the answers of {@code officeId}. */
  List<ContactRecord> listColleagues(long officeId) {
    return rules.isOffice(officeId)
        ? rules.facts().listIssuedLogs(officeId).stream()
            .flatMap(id -> rules.facts().getLog(id).getFacts().stream())
            .flatMap(fact -> contacts.listByDevice(fact.getDeviceId()).stream())
            .collect(Collectors.toList())
        : List.of();
  }

  /** The switch may have merged the namesake that caused the suffix, which was the same worker. */
  private void removeNameSuffix(ContactRecord contact, String name) {
    if (contact.formerNames.contains(name) && StaffGroupLabels.isDerived(contact.name, name)) {
      contact.formerNames.add(contact.name);
      contact.name = name;
      contacts.save(contact);
    }
  }

  /** A colleague may offer the same device. */
  private @Nullable Fact findOfficeOffer(ContactRecord contact) {
    Fact offer = rules.findOffer(contact);
    if (offer == null) {
      return null;
    }
    for (Fact bind : rules.listSuccessors(contact)) {
      if (bind.getDeviceId() == offer.getDeviceId() && rules.isOffice(bind.getLog().issuerId())) {
        return bind;
      }
    }
    return null;
  }

  /** An office that binds the same device takes over a revoked one's contact, with its history. */
  private void transferToOtherOffice(ContactRecord contact) {
    for (Member member : rules.facts().listMembers(contact.deviceId)) {
      long officeId = member.getLog().issuerId();
      ContactRecord office = rules.findContact(officeId);
      if (office != null && rules.isOffice(officeId) && member.isActiveOn(contact.deviceId)) {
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
        && !group.isLeavingFirstBind
        && !roster.isHidden()
        && roster.listOwnLeaves().isEmpty()) {
      store.requireSpace(0);
      group.acceptedLeaveCount = 0;
      groups.save(group);
    }
  }
}
