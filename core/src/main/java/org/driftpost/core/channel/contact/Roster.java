package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.LogSummary;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.Member.Status;
import org.driftpost.core.channel.fact.Position;
import org.jspecify.annotations.Nullable;

/** A group as its log shows it at one moment. Every method is a pure function of the two. */
record Roster(GroupRecord group, FactLog log, DeviceRules rules) {
  /** How many of a list's members keep its Remove facts for an owner that restores a backup. */
  static final int WITNESS_COUNT = 8;

  /** Returns the first active members. */
  static List<Member> listWitnesses(FactLog log, int maxCount) {
    return log.getMembers().stream()
        .filter(member -> member.getStatus() == Status.ACTIVE)
        .limit(maxCount)
        .collect(Collectors.toList());
  }

  static Roster of(GroupRecord group, DeviceRules rules) {
    return new Roster(group, rules.facts().getLog(group.logId), rules);
  }

  boolean isOwned() {
    return getCreatorId() == rules.ownId();
  }

  /** Returns whether this node is the office whose sheet decides the members. */
  boolean isOwnStaffGroup() {
    return group.isManaged && isOwned();
  }

  long getCreatorId() {
    return group.logId.issuerId();
  }

  boolean hasRevokedCreator() {
    return rules.offices().isRevoked(getCreatorId());
  }

  /** Returns whether a revocation has ended the group. A team from before the theft goes on. */
  boolean isRevoked() {
    if (!hasRevokedCreator()) {
      return false;
    }
    Fact own = group.isList ? null : findLatestOwnBind();
    return own == null || rules.offices().isSuspect(own);
  }

  /** Returns whether the owner has removed the group, and it has not been offered again. */
  boolean isHidden() {
    ContactRecord label = rules.contacts().find(group.id);
    return label == null || !label.isListed();
  }

  /** Returns every subject in the order of display, in which the imported ones keep theirs. */
  List<Member> listMembers() {
    List<Member> members = new ArrayList<>(log.getMembers());
    members.sort(
        Comparator.comparingInt(
            member -> group.importedIndexes.getOrDefault(member.getSubject(), Integer.MAX_VALUE)));
    return members;
  }

  /** Returns the subjects that this node is or was. A list tells a member of no other's device. */
  List<Member> listOwnMembers() {
    List<Member> members =
        new ArrayList<>(
            !group.isList
                ? log.listMembers(rules.ownId())
                : isOwned() ? List.of() : log.getMembers());
    members.removeIf(
        member ->
            (group.isList ? member.findLatestBind() : member.findFirstBind(rules.ownId())) == null);
    if (members.stream().anyMatch(member -> !member.isProvisional())) {
      members.removeIf(Member::isProvisional);
    }
    return members;
  }

  /** Returns the Bind facts that make this node a member, and have no Leave. */
  List<Fact> listOwnBinds() {
    List<Fact> binds = new ArrayList<>(1);
    for (Member member : listOwnMembers()) {
      if (member.getStatus() == Status.ACTIVE
          && !isRevoked()
          && (group.isList || member.isActiveOn(rules.ownId()))
          && !(member.isProvisional() && group.isDenied)) {
        binds.addAll(member.getHeads());
      }
    }
    return binds;
  }

  /** Returns the latest Bind of this node, whatever follows it, or null. */
  @Nullable Fact findLatestOwnBind() {
    Fact latest = null;
    for (Member member : listOwnMembers()) {
      for (Fact fact : member.getFacts()) {
        if (fact.getKind() == Fact.Kind.BIND
            && (group.isList || fact.getDeviceId() == rules.ownId())
            && (latest == null || fact.getPosition() > latest.getPosition())) {
          latest = fact;
        }
      }
    }
    return latest;
  }

  List<Fact> listOwnLeaves() {
    List<Fact> leaves = new ArrayList<>(0);
    for (Member member : group.isList && !isOwned() ? log.getMembers() : listOwnMembers()) {
      for (Fact leave : member.select(fact -> fact.getKind() == Fact.Kind.LEAVE)) {
        Fact bind = log.findLeftBind(leave);
        if (group.isList || (bind != null && bind.getDeviceId() == rules.ownId())) {
          leaves.add(leave);
        }
      }
    }
    return leaves;
  }

  Membership getMembership() {
    if (group.isLeaving) {
      return Membership.LEFT;
    }
    Fact latest = findLatestOwnBind();
    if (latest == null) {
      return group.isDenied || isRevoked() ? Membership.REMOVED : Membership.ACTIVE;
    }
    if (!listOwnBinds().isEmpty()) {
      return Membership.ACTIVE;
    }
    Member member = rules.facts().getMember(latest);
    return member.hasLeave(latest) || (member.getStatus() == Status.LEFT && !isExcluded())
        ? Membership.LEFT
        : Membership.REMOVED;
  }

  /** Returns whether the creator has ended this node's membership, also after it has left. */
  boolean isExcluded() {
    if (isRevoked()) {
      return true;
    }
    Fact latest = findLatestOwnBind();
    if (latest == null || (latest.isProvisional() && group.isDenied)) {
      return group.isDenied;
    }
    Fact bind = rules.facts().getMember(latest).findBind();
    return listOwnBinds().isEmpty() && (bind == null || bind.getDeviceId() != latest.getDeviceId());
  }

  /** Returns whether this node is a member, and has not left since its owner accepted the group. */
  boolean isAccepted() {
    return group.acceptedLeaveCount == listOwnLeaves().size()
        && getMembership() == Membership.ACTIVE;
  }

  /** Returns whether the owner has yet to answer an invitation. */
  boolean isOffered() {
    return group.acceptedLeaveCount == GroupRecord.NOT_ACCEPTED
        ? getMembership() != Membership.LEFT && !isRevoked()
        : getMembership() == Membership.ACTIVE && !isAccepted();
  }

  /**
   * Returns whether the group's messages are shown. A first invitation's are, unless the group's ID
   * is its tag: the owner may have removed such a group before a removal left a record.
   */
  boolean receivesMessages() {
    Membership membership = getMembership();
    return !isHidden()
        && (group.acceptedLeaveCount != GroupRecord.NOT_ACCEPTED || group.logId.id() != group.tag)
        && (membership == Membership.ACTIVE || (group.isList && membership == Membership.REMOVED))
        && (listOwnLeaves().isEmpty() || group.acceptedLeaveCount == listOwnLeaves().size());
  }

  /** Returns the position of the latest fact that is known to exist. */
  long getHeadPosition(long ownIncarnation) {
    LogSummary summary = group.summary;
    return Math.max(
        log.getLastPosition(),
        isOwned() ? Position.pack(ownIncarnation, 0) : summary == null ? 0 : summary.position());
  }

  /** Returns whether no fact up to {@code position} is known to be missing. */
  boolean isCompleteUpTo(long position) {
    LogSummary summary = group.summary;
    if (summary == null) {
      return isOwned() || log.hasNumbersUpTo(position);
    }
    boolean isCovered = summary.isCoveredBy(log);
    // The creator's restore may have lost a number of an earlier incarnation for good.
    return (isCovered
            && Position.getIncarnation(position) < Position.getIncarnation(summary.position()))
        || (log.hasNumbersUpTo(position) && (isCovered || position < summary.position()));
  }

  boolean isComplete() {
    return isCompleteUpTo(getHeadPosition(0));
  }

  /** Returns whether a missing parent may be in transit. A restore can lose one for good. */
  boolean awaitsParent(Member member) {
    return !member.isComplete() && (group.isCatchingUp() || !isComplete());
  }

  /**
   * Returns false for a member whose end may be in transit, and for a provisional one that the
   * creator's complete log lacks.
   */
  boolean isConfirmed(Member member) {
    LogSummary summary = group.summary;
    if (summary == null) {
      return true;
    }
    if (summary.isCoveredBy(log)) {
      return !member.isProvisional();
    }
    Fact bind = member.findBind();
    return member.getStatus() != Status.ACTIVE || (bind != null && summary.confirms(bind));
  }

  /** Returns whether it is a present member other than this node. */
  boolean isPeer(Member member) {
    return member.isPresent() && !member.isActiveOn(rules.ownId()) && isConfirmed(member);
  }

  /**
   * Returns whether the creator's device is neither blocked nor retired, so that no thief signs.
   */
  boolean isCreatorTrusted() {
    return group.isList
        || !(rules.isRetired(getCreatorId()) || rules.isBlockedItself(getCreatorId()));
  }

  /** Returns false for a device that only a creator has added who may be a thief. */
  boolean isTrusted(long deviceId) {
    if (group.freezeEffect.heldDeviceIds().contains(deviceId) || hasSuspectBind(deviceId)) {
      return false;
    }
    return group.trustedDeviceIds != null
        ? group.trustedDeviceIds.contains(deviceId)
        : isCreatorTrusted()
            || rules.contacts().listByDevice(deviceId).stream().anyMatch(ContactRecord::isAccepted);
  }

  private boolean hasSuspectBind(long deviceId) {
    Member member = hasRevokedCreator() ? findActiveMember(deviceId) : null;
    return member != null && member.getHeads().stream().anyMatch(rules.offices()::isSuspect);
  }

  List<Long> listUntrustedSubjects() {
    List<Long> subjects = new ArrayList<>(0);
    boolean trustsAll =
        group.trustedDeviceIds == null
            && group.freezeEffect.senderId() == 0
            && !hasRevokedCreator();
    for (Member member : trustsAll ? List.<Member>of() : log.getMembers()) {
      if (member.getStatus() == Status.ACTIVE
          && !isTrusted(member.getHeads().get(0).getDeviceId())) {
        subjects.add(member.getSubject());
      }
    }
    return subjects;
  }

  /** Returns whether the group's traffic may go to the member's device. */
  boolean isReachable(Member member) {
    Fact bind = member.findBind();
    if (bind == null || isRevoked() || !isTrusted(bind.getDeviceId()) || !isConfirmed(member)) {
      return false;
    }
    ContactRecord contact = isOwned() ? rules.findContact(member) : null;
    return (contact == null || !group.isList)
        ? rules.allowsTraffic(bind)
        : contact.equals(rules.findUsableContact(bind.getDeviceId()));
  }

  /** Returns the member that the creator has bound to the device the longest, or null. */
  @Nullable Member findActiveMember(long deviceId) {
    Member first = null;
    long firstPosition = Long.MAX_VALUE;
    for (Member member : log.listMembers(deviceId)) {
      Fact bind = member.findFirstBind(deviceId);
      if (bind != null && member.isActiveOn(deviceId)) {
        // A restored creator may give a provisional member's device another subject.
        long position = member.isProvisional() ? Long.MAX_VALUE : bind.getPosition();
        if (first == null || position < firstPosition) {
          first = member;
          firstPosition = position;
        }
      }
    }
    return first;
  }

  /** Returns the member that is active on the device, or else the last that was; or null. */
  @Nullable Member findMember(long deviceId) {
    Member found = findActiveMember(deviceId);
    List<Member> members = log.listMembers(deviceId);
    for (int index = members.size() - 1; index >= 0 && found == null; index--) {
      found = members.get(index).findFirstBind(deviceId) == null ? null : members.get(index);
    }
    return found;
  }
}
