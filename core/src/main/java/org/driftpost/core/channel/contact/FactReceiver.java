package org.driftpost.core.channel.contact;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.contact.EarlyNotices.Notice;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.fact.RosterChange;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Validates and stores the notices about facts. An invalid one is acknowledged and ignored. */
record FactReceiver(
    ChannelStore store,
    Identity identity,
    NodeClock clock,
    Devices devices,
    GroupStore groups,
    FactStore facts,
    EarlyNotices early,
    DeviceRules rules,
    GroupSigner signer,
    HeaderReceiver headers,
    InventoryReceiver inventories) {
  /** The most facts that one device can add by introductions, reports and unaccepted groups. */
  static final int MAX_UNREQUESTED_FACTS = 2048;

  /** The same for the owner's office, which introduces each of a supervisor's workers. */
  static final int MAX_OFFICE_FACTS = 16_384;

  /** Twice what a creator signs, since a restore can add those of a lost disk, and each a Leave. */
  private static final int MAX_TEAM_FACTS = 3072;

  /** A fact or a header, and the contact, the device and the group that it can add. */
  private static final int MAX_ADDED_BYTES = 2048;

  Outcome handleNotice(Device device, byte[] body, Arrival arrival) {
    if (body.length <= Long.BYTES) {
      return Outcome.APPLIED;
    }
    if (body[0] >= NoticeCodes.INVENTORY_REQUEST
        && arrival.peerIncarnation() != device.getPeerIncarnation()) {
      // If this node has yet to switch to that incarnation, its sender repeats the notice then.
      return Outcome.UNANSWERED;
    }
    if (!store.reserveSpace(MAX_ADDED_BYTES)) {
      return Outcome.DEFERRED;
    }
    Notice notice = new Notice(device.getId(), arrival, body);
    if (!apply(notice)) {
      return early.add(notice) ? Outcome.APPLIED : Outcome.DEFERRED;
    }
    return Outcome.APPLIED;
  }

  /** Applies the early notices of the group that have become valid. */
  void releaseEarlyNotices(GroupRecord group) {
    early.release(notice -> getLogId(notice) == group.logId.id(), this::release);
  }

  /**
   * Applies the headers and the returned facts that waited for their sender to become a contact.
   */
  void releaseNoticesOf(long senderId) {
    early.release(
        notice ->
            notice.senderId() == senderId
                && (notice.body()[0] == NoticeCodes.HEADER
                    || notice.body()[0] == NoticeCodes.RETURNED_FACT),
        this::release);
  }

  /** The sender counts them as delivered, so after an unblock this node asks for them. */
  void discardEarlyNotices(long senderId) {
    Device sender = devices.find(senderId);
    early.release(
        notice -> notice.senderId() == senderId,
        notice -> {
          if (sender != null) {
            inventories.requestGroup(sender, getLogId(notice));
          }
          return true;
        });
  }

  private boolean release(Notice notice) {
    store.requireSpace(0);
    return apply(notice);
  }

  /** Returns false, with nothing changed, if a later notice can make it valid. */
  private boolean apply(Notice notice) {
    Device device = devices.find(notice.senderId());
    if (device == null) {
      return true;
    }
    ByteBuffer input = ByteBuffer.wrap(notice.body(), 1, notice.body().length - 1);
    int code = notice.body()[0];
    GroupRecord group = groups.findNamed(device.getId(), getLogId(notice), rules.ownId());
    try {
      if (code == NoticeCodes.HEADER) {
        return applyHeader(device, GroupHeader.decode(input), notice.arrival());
      } else if (code == NoticeCodes.HEADER_REQUEST) {
        inventories.handleHeaderRequest(device, (int) input.getLong());
      } else if (code == NoticeCodes.CONTACT_FACT) {
        applyContactFact(device, notice);
      } else if (code == NoticeCodes.RETURNED_FACT) {
        return applyReturnedFact(device, notice);
      } else if (group == null
          || (code == NoticeCodes.GROUP_FACT && group.signatureKey.length == 0)) {
        return false;
      } else if (code == NoticeCodes.GROUP_FACT) {
        return applyGroupFact(device, group, notice);
      } else {
        input.getLong();
        inventories.apply(
            device, group, code == NoticeCodes.INVENTORY_REQUEST, input, notice.arrival());
      }
    } catch (BufferUnderflowException malformed) {
      // Nothing has changed.
    }
    return true;
  }

  private boolean applyHeader(Device device, GroupHeader header, Arrival arrival) {
    if (!headers.apply(device, header, arrival)) {
      return false;
    }
    GroupRecord group = groups.findNamed(device.getId(), header.logId(), rules.ownId());
    if (group != null
        && !header.isFromCreator()
        && Roster.of(group, rules).findActiveMember(device.getId()) == null) {
      // It counts itself a member, by facts that this node lacks.
      inventories.request(device, group.logId);
    } else if (group != null && group.logId.issuerId() == rules.ownId() && group.isCatchingUp()) {
      // The catch-up stops asking once an end returns, which an addition may have followed.
      inventories.requestOnce(device, group.logId);
    }
    return true;
  }

  private void applyContactFact(Device device, Notice notice) {
    Fact fact = Fact.decode(device.getId(), getPayload(notice), false);
    if (fact == null
        || fact.isProvisional()
        || fact.getKind() == Fact.Kind.LEAVE
        || fact.getDeviceId() == device.getId()
        || groups.find(fact.getLog()) != null
        || facts.getIndex().getLog(fact.getLog()).contains(fact)) {
      return;
    }
    long count = countUnrequestedFacts(device.getId());
    boolean isFromOffice = rules.isOffice(device.getId());
    if (count < (isFromOffice ? MAX_OFFICE_FACTS : MAX_UNREQUESTED_FACTS)
        || (isFromOffice && count < 2 * Position.MAX_NUMBER && concernsKnownColleague(fact))
        || (fact.isRetire()
            && count < 2 * MAX_UNREQUESTED_FACTS
            && rules.findContact(fact.getDeviceId()) != null)) {
      facts.add(List.of(fact));
      if (isFromOffice && notice.arrival().peerIncarnation() == device.getPeerIncarnation()) {
        inventories.recordPossession(device, fact);
      }
    }
  }

  /** An office's limit must not keep it from retiring or replacing a phone. */
  private boolean concernsKnownColleague(Fact fact) {
    return !rules
        .facts()
        .listSubjects(fact.getLog().issuerId(), List.of(fact.getSubject()))
        .isEmpty();
  }

  /** Nothing proves it, so it is only taken for the sender's own log, and counts as its report. */
  private boolean applyReturnedFact(Device device, Notice notice) {
    Fact fact = Fact.decode(rules.ownId(), getPayload(notice), false);
    ContactRecord sender = rules.findContact(device.getId());
    if (sender == null || sender.staffEntry == null) {
      // The backup may lack the sender's phone, which the office has yet to accept.
      return false;
    }
    if (fact == null
        || !sender.listDeviceIds().contains(fact.getLog().id())
        || fact.isProvisional()
        || fact.getKind() == Fact.Kind.LEAVE
        || Position.getIncarnation(fact.getPosition()) >= identity.getIncarnation()) {
      return true;
    }
    FactLog log = rules.facts().getLog(fact.getLog());
    if (!log.contains(fact) && log.getFacts().size() < MAX_UNREQUESTED_FACTS) {
      facts.add(List.of(fact));
    }
    inventories.recordPossession(device, fact);
    return true;
  }

  private long countUnrequestedFacts(long deviceId) {
    Set<LogId> ids = new HashSet<>(rules.facts().listIssuedLogs(deviceId));
    groups.listBySourceOrCreator(deviceId).forEach(group -> ids.add(group.logId));
    ids.removeIf(id -> isRequested(groups.find(id)));
    return ids.stream().mapToLong(id -> rules.facts().getLog(id).getFacts().size()).sum();
  }

  private static boolean isRequested(@Nullable GroupRecord group) {
    return group != null && group.acceptedLeaveCount != GroupRecord.NOT_ACCEPTED;
  }

  private boolean applyGroupFact(Device device, GroupRecord group, Notice notice) {
    Roster roster = Roster.of(group, rules);
    FactLog log = roster.log();
    Fact fact = Fact.decode(roster.getCreatorId(), getPayload(notice), true);
    if (fact == null || (roster.hasRevokedCreator() && fact.getKind() != Fact.Kind.LEAVE)) {
      return true;
    }
    if (fact.getKind() == Fact.Kind.LEAVE && fact.isProvisional()) {
      applyProvisionalLeave(device, log);
      return true;
    }
    boolean isNew = !log.contains(fact);
    if (isNew) {
      Fact bind = fact.getKind() == Fact.Kind.LEAVE ? log.findLeftBind(fact) : null;
      if (fact.getKind() == Fact.Kind.LEAVE && bind == null) {
        return false;
      }
      boolean isAuthentic =
          bind == null
              ? !fact.isProvisional() && fact.isSignedBy(group.signatureKey)
              : fact.isAuthenticLeave(
                  // A list's owner returns a Leave to the member that has lost it.
                  bind, group.isList && !roster.isOwned() ? bind.getDeviceId() : device.getId());
      if (!isAuthentic
          || log.getFacts().size() >= (group.isList ? Position.MAX_NUMBER : MAX_TEAM_FACTS)) {
        return true;
      }
      if (!isRequested(group)
          && countUnrequestedFacts(group.sourceDeviceId) >= MAX_UNREQUESTED_FACTS) {
        return false;
      }
      if (group.isCatchingUp() && !group.isLeaving && isUnconfirmedAddition(roster, fact)) {
        return false;
      }
      addGroupFact(roster, fact);
    }
    if (notice.arrival().peerIncarnation() == device.getPeerIncarnation()) {
      inventories.recordPossession(device, fact);
    } else if (isNew) {
      // It is from a lost disk, so its sender may lack it now.
      inventories.request(device, group.logId);
    }
    return true;
  }

  /**
   * Returns whether {@code fact} adds a member to an own list by a lost disk, which may have
   * removed it again. Only the witnesses know that.
   */
  private boolean isUnconfirmedAddition(Roster roster, Fact fact) {
    GroupRecord group = roster.group();
    Member previous = roster.log().findMember(fact.getSubject());
    return group.isList
        && roster.isOwned()
        && !group.isManaged
        && fact.getKind() == Fact.Kind.BIND
        && (previous == null
            || !(previous.isPresent()
                || RosterChange.isAddedSinceRestore(previous, identity.getIncarnation())))
        && Roster.listWitnesses(roster.log(), Roster.WITNESS_COUNT).stream()
            .filter(witness -> witness.getHeads().get(0).getPosition() < fact.getPosition())
            .map(witness -> devices.find(GroupReconciler.getActiveDeviceId(witness)))
            .noneMatch(
                witness ->
                    witness != null
                        && inventories
                            .peers()
                            .hasAnswered(witness, roster.log(), identity.getIncarnation()));
  }

  private void addGroupFact(Roster roster, Fact fact) {
    GroupRecord group = roster.group();
    List<Fact> added = new ArrayList<>(List.of(fact));
    if (isUnconfirmedAddition(roster, fact)) {
      FactIssuer issuer = signer.createIssuer(group, roster.log().merge(added));
      issuer.remove(fact.getSubject());
      added.add(0, issuer.getIssued().get(0));
    }
    facts.add(added);
    if (fact.getKind() == Fact.Kind.LEAVE && !group.isList) {
      group.leaveSeconds = clock.getNowSeconds();
      groups.save(group);
    }
  }

  /** Two nodes' provisional facts differ, so only the channel can say whose Leave it is. */
  private void applyProvisionalLeave(Device device, FactLog log) {
    for (Member member : log.listMembers(device.getId())) {
      if (member.isProvisional() && member.isActiveOn(device.getId())) {
        facts.add(List.of(member.getHeads().get(0).createLeave(new byte[0]).copyAsReceived()));
      }
    }
  }

  private static long getLogId(Notice notice) {
    return Pack.bigEndianToLong(notice.body(), 1);
  }

  private static byte[] getPayload(Notice notice) {
    return Arrays.copyOfRange(notice.body(), 1, notice.body().length);
  }
}
