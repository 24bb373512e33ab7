package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.contact.ChangedMembers.Selector;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.fact.RosterChange;
import org.driftpost.core.channel.fact.RosterChange.ContactState;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Stages what follows for one group from its facts, the owner's decisions and the time. */
record GroupReconciler(
    ChannelStore store,
    Changes changes,
    Identity identity,
    NodeClock clock,
    Devices devices,
    ContactStore contacts,
    GroupStore groups,
    FactStore facts,
    PeerLogStore peers,
    DeviceRules rules,
    GroupSigner signer,
    MemberContacts memberContacts,
    OfficeState office,
    DecisionLog decisions) {
  /** Leaves 64 members a Retire and a Remove each, within a team's 1,024 facts. */
  static final int MAX_TEAM_FACTS_FOR_BIND = 896;

  private static final int CATCH_UP_SECONDS = Epochs.EPOCH_SECONDS;
  private static final int UNANSWERED_CATCH_UP_SECONDS = 3 * Epochs.EPOCH_SECONDS;

  /** {@code selector} has the members whose facts or contacts may have changed. */
  void reconcile(GroupRecord group, Selector selector) {
    finishCatchUp(getRoster(group));
    if (getRoster(group).isOwned() && !office.isPaused(getRoster(group))) {
      signChanges(getRoster(group), selector);
    }
    leaveFirstBind(getRoster(group));
    issueLeaves(getRoster(group));
    Roster roster = getRoster(group);
    updateTrust(roster);
    updateTimers(roster);
    ContactRecord label = contacts.find(group.id);
    if ((label == null || !label.isListed())
        && !roster.listOwnBinds().isEmpty()
        && !group.isLeaving) {
      offerAgain(group, label);
    }
    if (!group.isList) {
      memberContacts.reconcileTeam(roster);
    }
  }

  /**
   * Starts the catch-up. A leave that the backup has deferred covers only the backup's Bind facts:
   * the lost disk may have sent it, and a later Bind is then a new addition. If the backup has no
   * Bind, it covers the first one.
   */
  void handleRestore(GroupRecord group) {
    group.catchUpSeconds = 0;
    if (!getRoster(group).isOwned()) {
      issueLeaves(getRoster(group));
      if (group.isLeaving && getRoster(group).findLatestOwnBind() == null) {
        group.isLeaving = false;
        group.isLeavingFirstBind = true;
        group.acceptedLeaveCount = GroupRecord.NOT_ACCEPTED;
      }
    }
    group.catchUpSeconds = clock.getNowSeconds();
    groups.save(group);
  }

  /** Returns whether the creator has yet to sign a member anew. */
  static boolean hasUnsignedMember(Roster roster) {
    return roster.group().importedPrivateKey.length == 0 && roster.log().hasProvisionalMember();
  }

  private Roster getRoster(GroupRecord group) {
    return Roster.of(group, rules);
  }

  /** A device without keys cannot answer. */
  private List<Device> listAwaitedDevices(Roster roster) {
    Set<Long> deviceIds =
        new LinkedHashSet<>(List.of(roster.getCreatorId(), roster.group().sourceDeviceId));
    roster.log().getMembers().forEach(member -> deviceIds.add(getActiveDeviceId(member)));
    List<Device> awaited = new ArrayList<>();
    for (long deviceId : deviceIds) {
      Device device = devices.find(deviceId);
      if (device != null && device.hasKeys()) {
        awaited.add(device);
      }
    }
    return awaited;
  }

  private void finishCatchUp(Roster roster) {
    GroupRecord group = roster.group();
    limitStartTimes(group);
    if (!group.isCatchingUp()) {
      return;
    }
    boolean hasAnswer = false;
    // A member that is still invited here may have connected to the lost disk.
    boolean awaitsAnswer =
        roster.isOwned() && roster.log().getMembers().stream().anyMatch(this::isInvitedInBackup);
    for (Device device : listAwaitedDevices(roster)) {
      boolean isAnswered = peers.hasAnswered(device, roster.log(), identity.getIncarnation());
      hasAnswer |= isAnswered;
      awaitsAnswer |= !isAnswered;
      if (isAnswered && device.getId() == roster.getCreatorId()) {
        break;
      }
    }
    long timeoutSeconds = hasAnswer ? CATCH_UP_SECONDS : UNANSWERED_CATCH_UP_SECONDS;
    if (awaitsAnswer && isTimerRunning(group, group.catchUpSeconds, timeoutSeconds)) {
      return;
    }
    if (hasAnswer || !awaitsAnswer || !roster.isOwned() || !hasUnsignedMember(roster)) {
      // Without any answer, signing the members anew would conflict with a lost disk's facts.
      group.catchUpSeconds = 0;
      groups.save(group);
      decisions.markPendingContacts();
    }
  }

  private boolean isInvitedInBackup(Member member) {
    return member.getStatus() == Member.Status.AWAITING_DEVICE
        && member.findLatestBind() == null
        && Position.getIncarnation(member.getHeads().get(0).getPosition())
            < identity.getIncarnation();
  }

  static long getActiveDeviceId(Member member) {
    Fact bind = member.findBind();
    return bind == null || member.getStatus() != Member.Status.ACTIVE ? 0 : bind.getDeviceId();
  }

  /** Rules 7 and 8. A creator that has left changes nothing, but still signs its members anew. */
  private void signChanges(Roster roster, Selector selector) {
    GroupRecord group = roster.group();
    FactIssuer issuer = signer.createIssuer(group);
    boolean isInCharge = !roster.listOwnBinds().isEmpty() || roster.listOwnMembers().isEmpty();
    // A lost disk may have signed them already, and changed them since.
    boolean signsAnew = hasUnsignedMember(roster) && !group.isCatchingUp();
    for (Member member : selector.apply(roster.log())) {
      ContactRecord contact =
          group.isManaged ? contacts.findBySubject(member.getSubject()) : findContact(member);
      if (contact != null && group.isCatchingUp() && decisions.hasPendingBlock(contact)) {
        continue;
      }
      if (isInCharge && member.isPresent() && isDropped(group, member, contact)) {
        issuer.remove(member.getSubject());
        continue;
      }
      boolean isSigned =
          isInCharge && contact != null && followContact(roster, issuer, member, contact);
      if (!isSigned && signsAnew && member.isProvisional()) {
        signAnew(group, issuer, member, contact);
      }
    }
    if (!group.isList
        && !group.isManaged
        && !group.isCatchingUp()
        && !roster.isOffered()
        && roster.listOwnMembers().isEmpty()) {
      // A restore has lost the team, and no member has returned the creator's own Bind.
      signer.bindSelf(issuer, group, rules.ownId());
    }
    facts.add(issuer.getIssued());
  }

  /** A contact takes over a subject that a restore has lost, so that it can follow its device. */
  private @Nullable ContactRecord findContact(Member member) {
    if (member.findFirstBind(rules.ownId()) != null) {
      return null;
    }
    ContactRecord contact = rules.findContact(member);
    if (contact != null
        && !contact.isPending()
        && !contact.subjects.contains(member.getSubject())) {
      store.requireSpace(0);
      contact.subjects.add(member.getSubject());
      contacts.save(contact);
    }
    return contact;
  }

  /**
   * Returns whether a command of the owner has ended the membership: a block, also one that has
   * ended since a restore lost the member; or, for whoever awaits a device, the owner's own leave.
   */
  private static boolean isDropped(
      GroupRecord group, Member member, @Nullable ContactRecord contact) {
    if (group.isLeaving && (group.isList || member.getStatus() == Member.Status.AWAITING_DEVICE)) {
      return true;
    }
    return contact != null
        && (contact.status == ContactRecord.Status.REMOVED
            || member.getHeads().stream()
                .allMatch(
                    head ->
                        Position.getIncarnation(head.getPosition()) < contact.blockIncarnation));
  }

  /** Returns whether it has signed anything. */
  private boolean followContact(
      Roster roster, FactIssuer issuer, Member member, ContactRecord contact) {
    GroupRecord group = roster.group();
    long subject = member.getSubject();
    RosterChange change =
        RosterChange.select(
            member, getContactState(group, member, contact), identity.getIncarnation());
    if (change == RosterChange.RETIRE) {
      signer.retire(issuer, subject, contact, getActiveDeviceId(member));
    } else if (!group.isManaged && !group.isList && lacksDeparture(member, contact)) {
      signer.suspend(issuer.setEndSeconds(clock.getNowSeconds()), subject, contact);
      issuer.setEndSeconds(0);
    } else if (change == RosterChange.SUSPEND) {
      signer.suspend(issuer, subject, contact);
    } else if (change == RosterChange.BIND
        && (group.isList || roster.log().getFacts().size() < MAX_TEAM_FACTS_FOR_BIND)) {
      signer.bind(issuer, group, subject, contact);
    } else {
      return false;
    }
    return true;
  }

  /** A Suspend with a time tells the members that an office has removed the worker. */
  private boolean lacksDeparture(Member member, ContactRecord contact) {
    return member.isPresent()
        && member.getHeads().stream()
            .allMatch(
                head ->
                    head.getDeviceId() == contact.deviceId
                        && head.getEndSeconds() == 0
                        && !head.isProvisional())
        && rules.listHolds(contact).stream().anyMatch(rules::isDeparture);
  }

  private ContactState getContactState(GroupRecord group, Member member, ContactRecord contact) {
    Fact bind = member.findBind();
    if (bind != null && bind.getDeviceId() != contact.deviceId) {
      // Only a device from a lost disk can be the later one.
      return bind.isLocal()
              || contact.formerDeviceIds.contains(bind.getDeviceId())
              || contact.getBinding().isDismissed(bind)
          ? ContactState.REPLACED
          : ContactState.OTHER;
    }
    if (contact.deviceId == 0 || !contact.isAccepted()) {
      return ContactState.OTHER;
    }
    if (rules.isDisputed(contact)) {
      return ContactState.DISPUTED;
    }
    return group.isList || signer.canName(contact) ? ContactState.CONNECTED : ContactState.OTHER;
  }

  private void signAnew(
      GroupRecord group, FactIssuer issuer, Member member, @Nullable ContactRecord contact) {
    Fact bind = member.findBind();
    long subject = member.getSubject();
    if (bind != null && bind.getDeviceId() == rules.ownId()) {
      signer.bindSelf(issuer, group, subject);
    } else if (!member.isPresent()) {
      issuer.remove(subject);
    } else if (bind == null) {
      issuer.retire(subject, member.getHeads().get(0).getDeviceId());
    } else if (contact != null && contact.deviceId == bind.getDeviceId()) {
      signer.bind(issuer, group, subject, contact);
    } else {
      signer.bind(issuer, group, subject, bind.getProfile());
    }
  }

  /**
   * The owner's leave covers each Bind until this node has caught up. It waits for that, unless the
   * group is removed, because nobody tells a former member whom its last messages must not reach.
   */
  private void issueLeaves(Roster roster) {
    GroupRecord group = roster.group();
    if (!group.isLeaving || (group.isCatchingUp() && !roster.isHidden())) {
      return;
    }
    List<Fact> leaves = new ArrayList<>();
    Fact latest = roster.findLatestOwnBind();
    Set<Fact> binds = new LinkedHashSet<>(roster.listOwnBinds());
    // A removal that has overtaken the leave must not spare a later addition the owner's consent.
    if (latest != null && !facts.getIndex().getMember(latest).hasLeave(latest)) {
      binds.add(latest);
    }
    binds.forEach(bind -> leaves.add(signer.createLeave(group, bind)));
    facts.add(leaves);
    if (!group.isCatchingUp() && (group.isDenied || (latest != null && !latest.isProvisional()))) {
      group.isLeaving = false;
      groups.save(group);
    }
  }

  /** An owner who has accepted the group again has withdrawn the backup's leave. */
  private void leaveFirstBind(Roster roster) {
    GroupRecord group = roster.group();
    Fact latest = group.isLeavingFirstBind ? roster.findLatestOwnBind() : null;
    if (latest == null) {
      return;
    }
    Member member = facts.getIndex().getMember(latest);
    Fact first = Objects.requireNonNull(member.findFirstBind(latest.getDeviceId()));
    if (group.acceptedLeaveCount == GroupRecord.NOT_ACCEPTED && !member.hasLeave(first)) {
      if (!member.isComplete()) {
        // An earlier Bind may be in transit.
        return;
      }
      facts.add(List.of(signer.createLeave(group, first)));
    }
    group.isLeavingFirstBind = false;
    groups.save(group);
  }

  /** The devices that a creator adds once it may be a thief wait for the owner's acceptance. */
  private void updateTrust(Roster roster) {
    GroupRecord group = roster.group();
    boolean isTrusted = roster.isCreatorTrusted();
    if (isTrusted && group.trustedDeviceIds != null) {
      group.trustedDeviceIds = null;
      groups.save(group);
    } else if (!isTrusted
        && group.trustedDeviceIds == null
        && (group.summary == null || group.summary.isCoveredBy(roster.log()))) {
      store.requireSpace(0);
      Set<Long> deviceIds = new LinkedHashSet<>();
      roster.log().getMembers().forEach(member -> deviceIds.add(getActiveDeviceId(member)));
      deviceIds.removeIf(deviceId -> !roster.isTrusted(deviceId));
      group.trustedDeviceIds = deviceIds;
      groups.save(group);
    }
  }

  private void updateTimers(Roster roster) {
    GroupRecord group = roster.group();
    long nowSeconds = clock.getNowSeconds();
    boolean isProvisional = !group.isList && !roster.isOwned() && group.summary == null;
    if (isProvisional == (group.provisionalSeconds == 0) || group.provisionalSeconds > nowSeconds) {
      group.provisionalSeconds = isProvisional ? nowSeconds : 0;
      groups.save(group);
    }
    if (isProvisional && nowSeconds < group.provisionalSeconds + Device.SILENCE_SECONDS) {
      changes.markGroupAt(group.id, group.provisionalSeconds + Device.SILENCE_SECONDS);
    }
    if (group.leaveSeconds != 0
        && !isTimerRunning(group, group.leaveSeconds, KeyRules.LEAVER_SECONDS)) {
      group.leaveSeconds = 0;
      groups.save(group);
    }
  }

  /** Starts the timers again that a clock ahead has started. */
  private void limitStartTimes(GroupRecord group) {
    long seconds = clock.getEstimatedSeconds();
    long latestSeconds = Math.max(group.catchUpSeconds, group.leaveSeconds);
    if (clock.isTrusted() && latestSeconds > seconds + NodeClock.BACKWARD_TOLERANCE_SECONDS) {
      group.catchUpSeconds = Math.min(group.catchUpSeconds, seconds);
      group.leaveSeconds = Math.min(group.leaveSeconds, seconds);
      groups.save(group);
    }
  }

  /** If so, it marks the group for the timer's end. A jump of the clock does not end the timer. */
  private boolean isTimerRunning(GroupRecord group, long startSeconds, long timeoutSeconds) {
    long remainingSeconds = startSeconds + timeoutSeconds - clock.getEstimatedSeconds();
    if (remainingSeconds > 0) {
      changes.markGroupAt(group.id, clock.getNowSeconds() + remainingSeconds);
    }
    return remainingSeconds > 0;
  }

  /** {@code label} is null if damage has lost it. */
  private void offerAgain(GroupRecord group, @Nullable ContactRecord label) {
    store.requireSpace(0);
    ContactRecord offered =
        label != null ? label : new ContactRecord(group.id, ContactRecord.Status.REMOVED, "");
    offered.name =
        contacts.selectUnusedName(
            offered.name.isEmpty() ? HeaderReceiver.getDefaultName(group) : offered.name);
    offered.status = ContactRecord.Status.ACCEPTED;
    contacts.save(offered);
    groups.save(group);
  }
}
