package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.jspecify.annotations.Nullable;

/** What a worker's phone knows of its office, its team and its supervisor. It changes nothing. */
record OfficeRoles(DeviceRules rules, GroupStore groups, Devices devices) {
  /** The token hash of an office's unsigned Bind whose subject supervises the log's recipient. */
  static final long SUPERVISOR_MARK = 1;

  static boolean isSupervisor(Fact bind) {
    return bind.getProfile().tokenHash() == SUPERVISOR_MARK;
  }

  /**
   * Returns the unrevoked office whose card is the latest, or 0. Of those that {@code officeIds}
   * lacks, the one that was heard last counts as that.
   */
  long findLatestOfficeId(List<Long> officeIds) {
    for (long id : officeIds) {
      if (rules.contacts().listByDevice(id).stream().anyMatch(this::hasValidCard)) {
        return id;
      }
    }
    return listOfficeIds().stream().findFirst().orElse(0L);
  }

  /** Returns the unrevoked offices whose cards the owner has accepted, the last heard first. */
  List<Long> listOfficeIds() {
    return rules.contacts().getAll().stream()
        .filter(this::hasValidCard)
        .sorted(Comparator.comparingLong(this::getHeardSeconds).reversed())
        .map(office -> office.deviceId)
        .collect(Collectors.toList());
  }

  private boolean hasValidCard(ContactRecord contact) {
    return contact.hasAcceptedCard() && !rules.offices().isRevoked(contact.deviceId);
  }

  private long getHeardSeconds(ContactRecord contact) {
    Device device = devices.find(contact.deviceId);
    return device == null ? 0 : device.getZones().getPeerSeconds();
  }

  /**
   * Returns the office that the contact is, or that has bound it or the group's creator; or 0. A
   * colleague whom {@code preferredId} also binds belongs to that one.
   */
  long findOfficeId(ContactRecord contact, long preferredId) {
    ContactRecord person = findPerson(contact);
    if (person == null || person.officeDeviceId != 0) {
      return person == null ? 0 : person.officeDeviceId;
    }
    long issuerId = findBindingOfficeId(person);
    return issuerId != 0 && belongsTo(person, preferredId) ? preferredId : issuerId;
  }

  /** A person whom the owner knew before the office's Bind has no origin, or another one. */
  private long findBindingOfficeId(ContactRecord person) {
    if (person.origin != null && wasOffice(person.origin.getLog().issuerId())) {
      return person.origin.getLog().issuerId();
    }
    for (long deviceId : person.listDeviceIds()) {
      for (Member member : rules.facts().listMembers(deviceId)) {
        if (wasOffice(member.getLog().issuerId())) {
          return member.getLog().issuerId();
        }
      }
    }
    return 0;
  }

  /** Returns whether the contact or the group's creator is the office, or on its present staff. */
  boolean belongsTo(ContactRecord contact, long officeId) {
    ContactRecord person = findPerson(contact);
    return person != null
        && (person.officeDeviceId == officeId
            || rules.facts().listMembers(person.deviceId).stream()
                .anyMatch(
                    member ->
                        member.isActiveOn(person.deviceId)
                            && isUpdatedBy(member.getLog(), officeId)));
  }

  /** Returns the owner's offices with the contact or the group's creator among their workers. */
  List<Long> listEmployerIds(ContactRecord contact) {
    ContactRecord person = findPerson(contact);
    return person == null || person.officeDeviceId != 0
        ? List.of()
        : listOfficeIds().stream().filter(id -> belongsTo(person, id)).collect(Collectors.toList());
  }

  /** Returns whether an office has removed the person's row, even if that holds no contact. */
  boolean hasLeftOffice(ContactRecord contact) {
    return contact.officeDeviceId == 0
        && rules.facts().listHolds(contact.getBinding()).stream().anyMatch(rules::isDeparture);
  }

  /** A group's facts do not reach a former member. */
  private boolean isUpdatedBy(LogId log, long officeId) {
    GroupRecord group = groups.find(log);
    return log.issuerId() == officeId && (group == null || Roster.of(group, rules).isAccepted());
  }

  private @Nullable ContactRecord findPerson(ContactRecord contact) {
    GroupRecord group = groups.find(contact.id);
    return group == null ? contact : rules.findContact(group.logId.issuerId());
  }

  private boolean wasOffice(long deviceId) {
    return rules.contacts().listUsers(deviceId).stream()
        .anyMatch(contact -> contact.officeDeviceId == deviceId);
  }

  /** Returns the office's team that has added this node last and still has it, or null. */
  @Nullable ContactRecord findTeam(long officeId) {
    GroupRecord latest = null;
    long latestRank = -1;
    for (GroupRecord group : groups.listBySourceOrCreator(officeId)) {
      Roster roster = Roster.of(group, rules);
      Fact own = group.isManaged && !group.isList ? roster.findLatestOwnBind() : null;
      // A full team and its next part may have added this node within one second.
      long rank = own == null ? -1 : 2 * own.getProfile().seconds() + (group.isClosed ? 0 : 1);
      if (rank > latestRank && roster.getCreatorId() == officeId && roster.isAccepted()) {
        latest = group;
        latestRank = rank;
      }
    }
    return latest == null ? null : rules.contacts().find(latest.id);
  }

  /** Returns the accepted contact that the office has last marked as the supervisor, or null. */
  @Nullable ContactRecord findSupervisor(long officeId) {
    Fact latest = null;
    for (Member member : rules.facts().getLog(new LogId(officeId, rules.ownId())).getMembers()) {
      Fact bind = member.findBind();
      if (bind != null
          && isSupervisor(bind)
          && (latest == null || bind.getPosition() > latest.getPosition())) {
        latest = bind;
      }
    }
    ContactRecord contact =
        latest == null ? null : rules.findContact(rules.facts().getMember(latest));
    return contact != null && contact.isAccepted() ? contact : null;
  }

  /**
   * Returns the Bind facts of the contact's devices in the unsigned logs of the owner's offices.
   */
  List<Fact> listIntroductions(ContactRecord contact) {
    List<Fact> binds = new ArrayList<>(0);
    for (long deviceId : contact.listDeviceIds()) {
      for (Member member : rules.facts().listMembers(deviceId)) {
        Fact bind = member.findFirstBind(deviceId);
        if (groups.find(member.getLog()) == null
            && wasOffice(member.getLog().issuerId())
            && (bind == null || !rules.facts().isLinkedByMistake(contact.getBinding(), bind))) {
          binds.addAll(member.select(fact -> fact.getKind() == Fact.Kind.BIND));
        }
      }
    }
    return binds;
  }
}
