package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.ChannelStore;

/**
 * Issues an office's facts to single workers. It introduces each worker and their supervisor, and
 * tells everyone who has ever had a worker from this office about a replaced phone or a departure.
 */
record StaffIntroductions(
    ChannelStore store,
    ContactStore contacts,
    GroupStore groups,
    FactStore facts,
    DeviceRules rules,
    GroupSigner signer) {

  void reconcileContact(ContactRecord worker) {
    Set<Long> recipientIds = new TreeSet<>();
    for (Member member : rules.facts().listSubjects(rules.ownId(), worker.subjects)) {
      GroupRecord group = groups.find(member.getLog());
      if (group == null) {
        recipientIds.add(member.getLog().id());
      } else if (!group.isList && worker.deviceId == 0) {
        // A team's log does not reach its former members.
        collectTeammates(member, recipientIds);
      }
    }
    if (canIntroduce(worker)) {
      for (ContactRecord colleague : listSupervisorAndSupervised(worker)) {
        if (canIntroduce(colleague)) {
          recipientIds.add(colleague.deviceId);
          updateLog(worker.deviceId, colleague);
        }
      }
    }
    recipientIds.forEach(recipientId -> updateLog(recipientId, worker));
  }

  private boolean canIntroduce(ContactRecord worker) {
    return worker.findPresentEntry() != null && signer.canName(worker) && !rules.isHeld(worker);
  }

  private List<ContactRecord> listSupervisorAndSupervised(ContactRecord worker) {
    StaffEntry entry = Objects.requireNonNull(worker.findPresentEntry());
    List<ContactRecord> colleagues = new ArrayList<>(contacts.listBySupervisor(entry.id()));
    ContactRecord supervisor =
        entry.supervisorId().isEmpty() ? null : contacts.findByStaffId(entry.supervisorId());
    if (supervisor != null) {
      colleagues.add(supervisor);
    }
    return colleagues;
  }

  /** Collects the latest device of each member whose membership has overlapped the worker's. */
  private void collectTeammates(Member worker, Set<Long> deviceIds) {
    for (Member other : rules.facts().getLog(worker.getLog()).getMembers()) {
      ContactRecord contact = contacts.findBySubject(other.getSubject());
      if (contact != null
          && !other.equals(worker)
          && startsBeforeEnd(other, worker)
          && startsBeforeEnd(worker, other)) {
        contact.listDeviceIds().stream().limit(1).forEach(deviceIds::add);
      }
    }
  }

  private static boolean startsBeforeEnd(Member first, Member second) {
    List<Fact> secondFacts = second.getFacts();
    return first.findLatestBind() != null
        && (second.findBind() != null
            || first.getFacts().get(0).getPosition()
                < secondFacts.get(secondFacts.size() - 1).getPosition());
  }

  /** Makes the recipient's log state the worker's present device, its retirement, or the end. */
  private void updateLog(long recipientId, ContactRecord worker) {
    FactIssuer issuer = signer.createIssuer(recipientId);
    long subject = worker.getSubject();
    Member member = issuer.findMember(subject);
    if (worker.listDeviceIds().contains(recipientId)
        || issuer.getFactCount() >= FactReceiver.MAX_OFFICE_FACTS) {
      return;
    }
    if (canIntroduce(worker)) {
      if (member == null || !member.isActiveOn(worker.deviceId)) {
        signer.bind(issuer, null, subject, worker);
      }
    } else if (worker.deviceId == 0) {
      for (long formerId : GroupSigner.listFormerDevices(worker)) {
        if (member == null || !member.isRetired(formerId)) {
          signer.retire(issuer, subject, worker, formerId);
        }
      }
      Member retired = issuer.findMember(subject);
      if (worker.findPresentEntry() == null && retired != null && retired.isPresent()) {
        issuer.remove(subject);
      }
    }
    store.commitIfStagingIsFull();
    facts.add(issuer.getIssued());
  }
}
