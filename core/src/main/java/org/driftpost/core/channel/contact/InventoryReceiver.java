package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.List;
import org.driftpost.core.channel.contact.PeerLog.DueInventory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.Inventory;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.Durations;
import org.driftpost.core.time.NodeClock;

/** Records what other devices have of each log, and which of them this node must ask. */
record InventoryReceiver(
    ChannelStore store,
    Changes changes,
    Identity identity,
    NodeClock clock,
    GroupStore groups,
    FactStore facts,
    PeerLogStore peers,
    DeviceRules rules,
    FactSender sender,
    DueNoticeCache dueNotices) {
  /** While the creator's facts are in transit, every member would otherwise send them too. */
  private static final int PULL_INTERVAL_SECONDS = 6 * Durations.HOUR_SECONDS;

  /** Bounds the requests that a device's messages for unknown groups can add. */
  private static final int MAX_LOGS_PER_DEVICE = 1000;

  void handleHeaderRequest(Device device, int shortId) {
    for (GroupRecord group : groups.listByShortId(shortId)) {
      PeerLog peer = peers.get(device, group.logId);
      peer.headerPosition = PeerLog.REQUESTED;
      save(peer);
    }
  }

  void recordPossession(Device device, Fact fact) {
    PeerLog peer = peers.get(device, fact.getLog());
    peer.acknowledged = peer.acknowledged.add(fact);
    save(peer);
  }

  void handleReceipt(Device device, FactSender.DueNotice notice) {
    PeerLog peer = notice.peer();
    notice.receiptHandler().accept(peer);
    if (dueNotices.tryRemove(device, notice)) {
      peers.save(peer);
      changes.markItem(peer.deviceId, notice.item().id());
      return;
    }
    GroupRecord group = groups.find(peer.logId);
    peer.isServed =
        peer.isServed && group != null && sender.lacksFacts(Roster.of(group, rules), peer);
    save(peer);
    if (peer.logId.issuerId() == FactSender.UNKNOWN_ISSUER_ID && rules.isOffice(peer.deviceId)) {
      // It may be a probe of DepartureWaivers.
      changes.markDeviceStatus(peer.deviceId);
    }
  }

  /** Asks the author of a message for the group's header or facts, if the two nodes differ. */
  void compare(Device author, int shortId, int digest) {
    List<GroupRecord> candidates = groups.listByShortId(shortId);
    if (candidates.isEmpty()) {
      requestUnknown(author, new LogId(FactSender.UNKNOWN_ISSUER_ID, shortId));
    }
    long nowSeconds = clock.getNowSeconds();
    for (GroupRecord group : candidates) {
      Roster roster = Roster.of(group, rules);
      // Nobody takes further facts of a revoked office, so its logs can differ for good.
      if (group.isList
          || roster.hasRevokedCreator()
          || digest == roster.log().getInventory().digest()) {
        continue;
      }
      if (roster.findActiveMember(author.getId()) == null) {
        // A former member learns why at once.
        PeerLog peer = peers.get(author, group.logId);
        peer.isServed = sender.lacksFacts(roster, peer);
        save(peer);
      }
      if (roster.isComplete() || author.getId() == roster.getCreatorId()) {
        request(author, group.logId);
      } else if (Math.abs(nowSeconds - group.pullSeconds) >= PULL_INTERVAL_SECONDS
          && store.reserveSpace(0)) {
        group.pullSeconds = nowSeconds;
        groups.save(group);
        request(author, group.logId);
      }
    }
  }

  /** Asks for the header and the facts of a group that {@code creator} may have. */
  void requestGroup(Device creator, long id) {
    requestUnknown(creator, new LogId(FactSender.UNKNOWN_ISSUER_ID, (int) id));
    requestUnknown(creator, new LogId(creator.getId(), id));
  }

  private void requestUnknown(Device device, LogId logId) {
    if (peers.listLogs(device.getId()).size() < MAX_LOGS_PER_DEVICE) {
      request(device, logId);
    }
  }

  /** Asks unless the device has acknowledged a request of this incarnation. */
  void requestOnce(Device device, LogId logId) {
    if (peers.get(device, logId).askedIncarnation != identity.getIncarnation()) {
      request(device, logId);
    }
  }

  void request(Device device, LogId logId) {
    PeerLog peer = peers.get(device, logId);
    if (peer.dueInventory != DueInventory.REQUEST) {
      peer.dueInventory = DueInventory.REQUEST;
      save(peer);
    }
  }

  void apply(
      Device device, GroupRecord group, boolean isRequest, ByteBuffer input, Arrival arrival) {
    Inventory inventory = Inventory.decode(input);
    long statedIncarnation = Fields.getLongVarint(input);
    long recipientIncarnation = Fields.getLongVarint(input);
    facts.add(StatedEnds.createRemovals(Roster.of(group, rules), device.getId(), input));
    if (arrival.peerIncarnation() != device.getPeerIncarnation()) {
      return;
    }
    Roster roster = Roster.of(group, rules);
    PeerLog peer = peers.get(device, group.logId);
    boolean isContradicted = inventory.contradicts(sender.listVisibleFacts(roster, device.getId()));
    peer.acknowledged = isContradicted ? Inventory.EMPTY : inventory;
    peer.isServed = sender.lacksFacts(roster, peer);
    if (isRequest && peer.dueInventory == DueInventory.NONE) {
      peer.dueInventory = DueInventory.REPLY;
    }
    peer.statedIncarnation = statedIncarnation;
    if (recipientIncarnation == identity.getIncarnation() || !arrival.opensWithKeyFromBackup()) {
      peer.answeredIncarnation = identity.getIncarnation();
    }
    save(peer);
    if (group.isCatchingUp()) {
      changes.markGroup(group.id);
    }
  }

  private void save(PeerLog peer) {
    peers.save(peer);
    dueNotices.discardDevice(peer.deviceId);
    changes.markDevice(peer.deviceId);
  }
}
