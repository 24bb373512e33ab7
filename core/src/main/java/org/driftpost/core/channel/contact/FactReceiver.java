package org.driftpost.core.channel.contact;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.contact.EarlyNotices.Notice;
import org.driftpost.core.channel.contact.PeerLog.DueInventory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.Inventory;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.Durations;

/** Validates and stores the notices about facts. An invalid one is acknowledged and ignored. */
record FactReceiver(
    ChannelStore store,
    Changes changes,
    FactStore facts,
    PeerLogStore peers,
    EarlyNotices early,
    HeaderReceiver headers,
    FactSender sender,
    GroupSigner signer) {
  /** The most facts that one issuer's introductions and reports can add to this node. */
  static final int MAX_CONTACT_FACTS = 4000;

  /** Twice what a creator signs, since a restore can add those of a lost disk, and each a Leave. */
  private static final int MAX_TEAM_FACTS = 3072;

  /** A fact or a header, and the contact, the device and the group that it can add. */
  private static final int MAX_ADDED_BYTES = 2048;

  /** While the creator's facts are in transit, every member would otherwise send them too. */
  private static final int PULL_INTERVAL_SECONDS = 6 * Durations.HOUR_SECONDS;

  Outcome handleNotice(Device device, byte[] body, Arrival arrival) {
    if (body.length <= Long.BYTES) {
      return Outcome.APPLIED;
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

  /** Applies the headers that waited for their sender to become a contact. */
  void releaseEarlyHeaders(long senderId) {
    early.release(
        notice -> notice.senderId() == senderId && notice.body()[0] == NoticeCodes.HEADER,
        this::release);
  }

  void discardEarlyNotices(long senderId) {
    early.release(notice -> notice.senderId() == senderId, notice -> true);
  }

  /** Asks the author of a message for the group's header or facts, if the two nodes differ. */
  void compare(Device author, List<GroupRecord> candidates, int shortId, int digest) {
    if (candidates.isEmpty()) {
      LogId unknown = new LogId(FactSender.UNKNOWN_ISSUER_ID, shortId);
      if (peers.listLogs(author.getId()).size() < MAX_TEAM_FACTS) {
        requestInventory(author, unknown);
      }
    }
    long nowSeconds = signer.clock().getNowSeconds();
    for (GroupRecord group : candidates) {
      Roster roster = Roster.of(group, signer.rules());
      if (group.isList || digest == roster.log().getInventory().digest()) {
        continue;
      }
      if (roster.findActiveMember(author.getId()) == null) {
        // A former member learns why at once.
        PeerLog peer = peers.get(author, group.logId);
        peer.isServed = sender.lacksFacts(roster, peer);
        save(peer);
      }
      if (roster.isComplete() || author.getId() == roster.getCreatorId()) {
        requestInventory(author, group.logId);
      } else if (Math.abs(nowSeconds - group.pullSeconds) >= PULL_INTERVAL_SECONDS
          && store.reserveSpace(0)) {
        group.pullSeconds = nowSeconds;
        headers.groups().save(group);
        requestInventory(author, group.logId);
      }
    }
  }

  private void requestInventory(Device device, LogId logId) {
    PeerLog peer = peers.get(device, logId);
    if (peer.dueInventory != DueInventory.REQUEST) {
      peer.dueInventory = DueInventory.REQUEST;
      save(peer);
    }
  }

  private boolean release(Notice notice) {
    store.requireSpace(0);
    return apply(notice);
  }

  /** Returns false, with nothing changed, if a later notice can make it valid. */
  private boolean apply(Notice notice) {
    Devices devices = signer.devices();
    Device device = devices.find(notice.senderId());
    if (device == null) {
      return true;
    }
    ByteBuffer input = ByteBuffer.wrap(notice.body(), 1, notice.body().length - 1);
    int code = notice.body()[0];
    GroupRecord group = headers.groups().findNamed(device.getId(), getLogId(notice));
    try {
      if (code == NoticeCodes.HEADER) {
        return applyHeader(device, GroupHeader.decode(input), notice.arrival());
      } else if (code == NoticeCodes.HEADER_REQUEST) {
        for (GroupRecord named : headers.groups().listByShortId((int) input.getLong())) {
          PeerLog peer = peers.get(device, named.logId);
          peer.headerPosition = PeerLog.REQUESTED;
          save(peer);
        }
      } else if (code == NoticeCodes.CONTACT_FACT) {
        applyContactFact(device, notice);
      } else if (group == null
          || (code == NoticeCodes.GROUP_FACT && group.signatureKey.length == 0)) {
        return false;
      } else if (code == NoticeCodes.GROUP_FACT) {
        return applyGroupFact(device, group, notice);
      } else {
        input.getLong();
        Inventory inventory = Inventory.decode(input);
        Fields.getLongVarint(input);
        facts.add(
            ImportedExclusions.createRemovals(
                Roster.of(group, signer.rules()), device.getId(), input));
        applyInventory(device, group, inventory, notice);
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
    GroupRecord group = headers.groups().findNamed(device.getId(), header.logId());
    if (group != null
        && !header.isFromCreator()
        && Roster.of(group, signer.rules()).findActiveMember(device.getId()) == null) {
      // It counts itself a member, by facts that this node lacks.
      requestInventory(device, group.logId);
    }
    return true;
  }

  private void applyContactFact(Device device, Notice notice) {
    Fact fact = Fact.decode(device.getId(), getPayload(notice), false);
    if (fact == null
        || fact.isProvisional()
        || fact.getKind() == Fact.Kind.LEAVE
        || fact.getDeviceId() == device.getId()
        || headers.groups().find(fact.getLog()) != null
        || facts.getIndex().getLog(fact.getLog()).contains(fact)) {
      return;
    }
    long count =
        facts.getIndex().listIssuedLogs(device.getId()).stream()
            .filter(id -> headers.groups().find(id) == null)
            .mapToLong(id -> facts.getIndex().getLog(id).getFacts().size())
            .sum();
    if (count < MAX_CONTACT_FACTS
        || (fact.isRetire()
            && count < 2 * MAX_CONTACT_FACTS
            && signer.rules().findContact(fact.getDeviceId()) != null)) {
      facts.add(List.of(fact));
    }
  }

  private boolean applyGroupFact(Device device, GroupRecord group, Notice notice) {
    Roster roster = Roster.of(group, signer.rules());
    FactLog log = roster.log();
    Fact fact = Fact.decode(roster.getCreatorId(), getPayload(notice), true);
    if (fact == null) {
      return true;
    }
    if (fact.getKind() == Fact.Kind.LEAVE && fact.isProvisional()) {
      applyProvisionalLeave(device, log);
      return true;
    }
    if (!log.contains(fact)) {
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
      addGroupFact(roster, fact);
    }
    if (notice.arrival().peerIncarnation() == device.getPeerIncarnation()) {
      PeerLog peer = peers.get(device, group.logId);
      peer.acknowledged = peer.acknowledged.add(fact);
      save(peer);
    }
    return true;
  }

  private void addGroupFact(Roster roster, Fact fact) {
    GroupRecord group = roster.group();
    Member previous = roster.log().findMember(fact.getSubject());
    List<Fact> added = new ArrayList<>(List.of(fact));
    if (group.isList
        && roster.isOwned()
        && fact.getKind() == Fact.Kind.BIND
        && (previous == null || !previous.isPresent())) {
      // A restore has lost the addition, and few members know whether a removal has followed it.
      FactIssuer issuer = signer.createIssuer(group, roster.log().merge(added));
      issuer.remove(fact.getSubject());
      added.add(0, issuer.getIssued().get(0));
    }
    facts.add(added);
    if (fact.getKind() == Fact.Kind.LEAVE && !group.isList) {
      group.leaveSeconds = signer.clock().getNowSeconds();
      headers.groups().save(group);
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

  private void applyInventory(
      Device device, GroupRecord group, Inventory inventory, Notice notice) {
    if (notice.arrival().peerIncarnation() != device.getPeerIncarnation()) {
      return;
    }
    Roster roster = Roster.of(group, signer.rules());
    PeerLog peer = peers.get(device, group.logId);
    boolean isContradicted = inventory.contradicts(sender.listVisibleFacts(roster, device.getId()));
    peer.acknowledged = isContradicted ? Inventory.EMPTY : inventory;
    peer.isServed = sender.lacksFacts(roster, peer);
    if (notice.body()[0] == NoticeCodes.INVENTORY_REQUEST
        && peer.dueInventory == DueInventory.NONE) {
      peer.dueInventory = DueInventory.REPLY;
    }
    if (!notice.arrival().opensWithKeyFromBackup()) {
      peer.answeredIncarnation = signer.identity().getIncarnation();
    }
    save(peer);
    if (group.isCatchingUp()) {
      changes.markGroup(group.id);
    }
  }

  private void save(PeerLog peer) {
    peers.save(peer);
    changes.markDevice(peer.deviceId);
  }

  private static long getLogId(Notice notice) {
    return Pack.bigEndianToLong(notice.body(), 1);
  }

  private static byte[] getPayload(Notice notice) {
    return Arrays.copyOfRange(notice.body(), 1, notice.body().length);
  }
}
