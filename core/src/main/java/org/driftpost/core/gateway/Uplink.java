package org.driftpost.core.gateway;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.bouncycastle.util.Pack;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.jspecify.annotations.Nullable;

/** A gateway's side of its hubs: sends each peer's queue, and stores what peers send. */
final class Uplink {
  /** A packet ends with the copy that reaches this size, and so takes 4 s at 2,400 bit/s. */
  private static final int PACKET_BYTES = 1000;

  /** The shortest time between two scans of the store, which also batches the copies. */
  private static final long MIN_SCAN_MILLIS = 100;

  /** Keeps the scans of a large store to about a tenth of the time. */
  private static final int SCANNED_COPIES_PER_MILLISECOND = 20_000;

  private static final int PENDING_COPIES_PER_MILLISECOND = 500;

  /** Finds the copies whose deferral has ended, and the peers that are off. */
  private static final long MAX_SCAN_MILLIS = 300_000;

  /**
   * A gateway with a cap may save up its sends for this long, so that single copies do not wait.
   */
  private static final long BURST_MILLIS = 30 * 60_000;

  private static final long SHARED_CODE_REPORT_MILLIS = 24 * 3_600_000;

  /** The body is built when it leaves, so that one sync covers all the copies that have arrived. */
  private record Reply(PeerQueue peer, byte kind, long number, Supplier<byte[]> body) {}

  private final Gateway gateway;
  private final PeerTable peers;
  private final long sendIntervalMillis;
  private final Map<Long, HubSession> sessionsByHub = new TreeMap<>();
  private final Map<Long, Long> instanceIdsByHub = new HashMap<>();

  /** The peers with queued copies. Among equal ranks, the first has the next turn. */
  private final Set<PeerQueue> waitingPeers = new LinkedHashSet<>();

  private final EpochLedger epochs;

  private final Map<Long, EpochAnnouncements> announcementsByHub = new HashMap<>();
  private final Map<Long, DeferredPackets> deferredPacketsByHub = new HashMap<>();
  private long epochStartMillis;
  private long savedUrgentBytes;
  private long sharedCodeMillis = Long.MIN_VALUE;
  private int scannedChangeCount;

  /** Set if copies may have to leave again, which does not wait for the send interval. */
  private boolean scanDue = true;

  private boolean pendingCountChanged;
  private long lastScanMillis = Long.MIN_VALUE / 2;
  private long chargedUntilMillis = Long.MIN_VALUE / 2;

  /** New copies leave at most once in {@code sendIntervalMillis}, on average. */
  Uplink(Gateway gateway, long sendIntervalMillis) {
    this.gateway = gateway;
    this.sendIntervalMillis = sendIntervalMillis;
    peers = new PeerTable(gateway);
    epochs = new EpochLedger(gateway);
    announceEpoch();
  }

  /** Call it after each reload of the node, and each change of the credentials. */
  void handleReload() {
    peers.applyCredentials().forEach(this::startPeer);
    announcementsByHub
        .values()
        .forEach(each -> each.retainPeers(peer -> peers.findPeer(peer.id) == peer));
    peers.getPeers().forEach(this::resumeRepeat);
    gateway.node.copies().getManifest().setMetadataFlusher(this::flushEpochs);
    if (gateway.credentials.isGateway() && gateway.node.policy().getGatewayCustody() != null) {
      // From its first sync, the cache gives up no copy to compact a full disk.
      gateway.node.copies().trySyncCache();
      epochs.handleReload();
      repeatForChangedExits();
      saveEpochs();
    }
    waitingPeers.clear();
    scanDue = true;
  }

  /** An acknowledgment holds only for the gateways that the copy's exit had at that time. */
  private void repeatForChangedExits() {
    Set<PeerQueue> changedPeers = new LinkedHashSet<>();
    if (!gateway.credentials.usesSharedKey()) {
      for (int zone : epochs.removeFormerPeers(gateway.credentials.getListedGateways())) {
        changedPeers.addAll(peers.findSuccessors(zone));
      }
    }
    for (PeerQueue peer : peers.getPeers()) {
      if (epochs.addPeer(peer.id, peer.member.zone())) {
        changedPeers.add(peer);
      }
    }
    changedPeers.forEach(this::requestRepeat);
  }

  /** Saves the ledger if it has changed. */
  void flushEpochs() {
    if (epochs.getSaveMillis() != Long.MAX_VALUE) {
      saveEpochs();
    }
  }

  private void saveEpochs() {
    if (epochs.save(id -> peers.findPeer(id) != null)) {
      announceEpoch();
    }
  }

  private void announceEpoch() {
    epochStartMillis = gateway.getNowMillis();
    announcementsByHub
        .values()
        .forEach(each -> each.startEpoch(epochStartMillis, peers.getPeers()));
  }

  private void startPeer(PeerQueue peer) {
    peer.restoreSilence(epochs.getSilenceMillis(peer.id));
    announcementsByHub.values().forEach(each -> each.addPeer(peer));
  }

  private void resumeRepeat(PeerQueue peer) {
    if (epochs.hasRepeat(peer.id)) {
      peer.requestReset();
    }
  }

  /** Sends the peer its acknowledged copies again, and returns whether the ledger must be saved. */
  private boolean requestRepeat(PeerQueue peer) {
    peer.requestReset();
    scanDue = true;
    // At once, so that the outcomes which follow stay valid.
    boolean needsRepeat = peers.applyResetIfDue(peer) || peer.isResetPending();
    return needsRepeat && epochs.addRepeat(peer.id);
  }

  /**
   * Commits the deliveries, which also stores their vaccines, and saves the marks of new urgent
   * copies, which a crash would make ordinary.
   */
  private void persistArrivals() {
    CopyStore copies = gateway.node.copies();
    long urgentBytes =
        copies.getCopies(Label.LOCAL).getUrgentBytes()
            + copies.getCopies(Label.PRIVATE).getUrgentBytes();
    if (urgentBytes > savedUrgentBytes) {
      copies.requestStateSync();
      // An urgent copy does not wait for the send interval.
      scanDue = true;
    }
    savedUrgentBytes = urgentBytes;
    if (copies.isStateSyncDue() || gateway.node.committer().isCommitDue()) {
      gateway.runNodeTasks();
    }
  }

  /** Returns null if a working connection leads to the same hub. */
  @Nullable Session startSession(GatewayConnection connection) {
    long hubId = connection.getMember().getId();
    HubSession previous = sessionsByHub.get(hubId);
    if (previous != null && !previous.connection.isStalled()) {
      return null;
    }
    if (previous != null) {
      previous.connection.fail(GatewayConnection.Failure.DUPLICATE);
    }
    HubSession session = new HubSession(connection, hubId);
    Long instanceId = connection.getPeerInstanceId();
    if (!instanceId.equals(instanceIdsByHub.put(hubId, instanceId))) {
      // The hub may have lost packets, and the probes behind them.
      peers.getPeers().forEach(PeerQueue::resetProbeTimer);
      peers.getPeers().forEach(session.announcements::addPeer);
    }
    sessionsByHub.put(hubId, session);
    scanDue = true;
    return session;
  }

  void addGauges(Map<String, Long> gauges) {
    gauges.put("gateway_pending_copies", (long) peers.getPendingCount());
    gauges.put("gateway_peers_off", (long) peers.getOffCount());
    boolean shared = sharedCodeMillis > gateway.getNowMillis() - SHARED_CODE_REPORT_MILLIS;
    gauges.put("gateway_code_shared", shared ? 1L : 0L);
  }

  /** Scans the store and starts probes if that is due, and returns the next deadline. */
  long runTimers(long nowMillis) {
    gateway.getCustody().recordUplink(!sessionsByHub.isEmpty());
    persistArrivals();
    long timeoutMillis = 0;
    long caughtUpMillis = Long.MIN_VALUE;
    for (HubSession session : sessionsByHub.values()) {
      timeoutMillis = Math.max(timeoutMillis, session.connection.getTimeoutMillis());
      caughtUpMillis = Math.max(caughtUpMillis, session.caughtUpMillis);
    }
    // Until then, the outcomes that a silence seems to lack may be waiting at a hub.
    boolean caughtUp = !sessionsByHub.isEmpty() && nowMillis >= caughtUpMillis;
    if (nowMillis >= getScanMillis()) {
      scanStore(nowMillis, caughtUp);
    }
    if (nowMillis >= epochs.getSaveMillis()) {
      saveEpochs();
    }
    long deadlineMillis = Math.min(getScanMillis(), epochs.getSaveMillis());
    for (HubSession session : sessionsByHub.values()) {
      if (session.announcements.getDeadlineMillis() > nowMillis) {
        deadlineMillis = Math.min(deadlineMillis, session.announcements.getDeadlineMillis());
      }
    }
    if (!caughtUp) {
      return sessionsByHub.isEmpty() ? deadlineMillis : Math.min(deadlineMillis, caughtUpMillis);
    }
    for (PeerQueue peer : peers.getPeers()) {
      if (nowMillis >= peer.getProbeMillis(timeoutMillis)) {
        long number = peer.startProbe();
        sessionsByHub.values().forEach(session -> session.dueProbeNumbers.put(peer, number));
      }
      deadlineMillis = Math.min(deadlineMillis, peer.getProbeMillis(timeoutMillis));
      deadlineMillis = Math.min(deadlineMillis, peer.getPauseEndMillis());
    }
    return deadlineMillis;
  }

  /** Returns whether a scan is waiting for its turn. */
  boolean isScanPending() {
    return scanDue
        || pendingCountChanged
        || scannedChangeCount != gateway.node.receiver().getChangeCount();
  }

  private long getScanMillis() {
    if (!isScanPending()) {
      return lastScanMillis + MAX_SCAN_MILLIS;
    }
    CopyStore copies = gateway.node.copies();
    int copyCount =
        copies.getCopies(Label.LOCAL).getSize() + copies.getCopies(Label.PRIVATE).getSize();
    long millis =
        lastScanMillis
            + MIN_SCAN_MILLIS
            + copyCount / SCANNED_COPIES_PER_MILLISECOND
            + peers.getPendingCount() / PENDING_COPIES_PER_MILLISECOND;
    return scanDue ? millis : Math.max(millis, chargedUntilMillis);
  }

  private void scanStore(long nowMillis, boolean caughtUp) {
    gateway.runNodeTasks();
    scanDue = false;
    pendingCountChanged = false;
    scannedChangeCount = gateway.node.receiver().getChangeCount();
    lastScanMillis = nowMillis;
    if (caughtUp) {
      peers.updateOffPeers();
    }
    peers.scanStore();
    for (PeerQueue peer : peers.getPeers()) {
      // While this gateway is offline, the peer's answers may be waiting at a hub.
      if (caughtUp) {
        epochs.recordSilence(peer.id, peer.getSilenceMillis());
      }
      if (peer.isIdle()) {
        peer.setRepeatingAll(false);
        epochs.removeRepeat(peer.id);
      }
    }
    boolean wasIdle = waitingPeers.isEmpty();
    peers.getPeers().stream().filter(PeerQueue::hasQueuedCopies).forEach(waitingPeers::add);
    waitingPeers.removeIf(peer -> !peer.hasQueuedCopies());
    if (wasIdle && !waitingPeers.isEmpty()) {
      chargedUntilMillis =
          Math.min(nowMillis, Math.max(chargedUntilMillis, nowMillis - BURST_MILLIS))
              + sendIntervalMillis;
    }
  }

  /**
   * Returns the hub for the peer's next packet: the one that last worked, or the peer itself, or
   * one that spreads the load. This node's own hub comes last, since the peer may not dial it.
   */
  private @Nullable HubSession selectSession(PeerQueue peer) {
    HubSession preferred = sessionsByHub.get(peer.hubId != null ? peer.hubId : peer.id);
    if (preferred != null && !preferred.connection.isStalled()) {
      return preferred;
    }
    HubSession best = null;
    long bestScore = Long.MIN_VALUE;
    for (HubSession session : sessionsByHub.values()) {
      long score =
          session.hubId == gateway.credentials.id
              ? -1
              : ((session.hubId ^ gateway.credentials.id) * 0x9e3779b97f4a7c15L) >>> 1;
      if (score > bestScore && !session.connection.isStalled()) {
        best = session;
        bestScore = score;
      }
    }
    return best;
  }

  private final class HubSession implements Session {
    final GatewayConnection connection;
    final long hubId;
    final Map<PeerQueue, Long> dueProbeNumbers = new LinkedHashMap<>();

    /** When the hub has delivered what waited for this gateway, or has had a timeout for that. */
    long caughtUpMillis;

    private final ArrayDeque<Reply> replies = new ArrayDeque<>();
    private final EpochAnnouncements announcements;
    private final DeferredPackets deferredPackets;

    /** Those under which the deferred packets were last tried. */
    private @Nullable Credentials triedCredentials;

    private long lastPacketMillis = Long.MIN_VALUE;

    HubSession(GatewayConnection connection, long hubId) {
      this.connection = connection;
      this.hubId = hubId;
      announcements =
          announcementsByHub.computeIfAbsent(
              hubId, id -> new EpochAnnouncements(gateway.clock, epochStartMillis));
      deferredPackets = deferredPacketsByHub.computeIfAbsent(hubId, id -> new DeferredPackets());
      caughtUpMillis = gateway.getNowMillis() + connection.getTimeoutMillis();
    }

    @Override
    public void handleFrame(byte kind, FieldReader body) {
      if (kind == Frame.DRAINED) {
        caughtUpMillis = Long.MIN_VALUE;
        scanDue = true;
      } else if (kind == Frame.CODE_SHARED) {
        // The other device may have acknowledged copies that this one lacks.
        epochs.recordLoss();
        sharedCodeMillis = gateway.getNowMillis();
      } else if (kind == Frame.MEMBER && gateway.credentials.usesSharedKey()) {
        handleMember(gateway.credentials.readZone(body), body.readBytes(X25519.KEY_BYTES));
      } else if (kind == Frame.PACKET) {
        retryDeferredPackets();
        handleSealedPacket(Frame.readFixedLong(body), body.readRemaining());
      } else if (kind == Frame.DROPPED || kind == Frame.RESUME) {
        PeerQueue peer = peers.findPeer(Frame.readFixedLong(body));
        if (peer != null && kind == Frame.DROPPED) {
          peer.handleDroppedAtHub(hubId);
          announcements.handleDrop(peer);
        } else if (peer != null) {
          peer.handleReturn();
          announcements.repeatIfDropped(peer);
        }
      }
    }

    private void retryDeferredPackets() {
      if (triedCredentials != gateway.credentials) {
        triedCredentials = gateway.credentials;
        deferredPackets.drainPackets(this::handleSealedPacket);
      }
    }

    private void handleMember(int zone, byte[] publicKey) {
      PeerQueue added =
          peers.getPeers().size() < Hub.MAX_UNLISTED_COUNT
              ? peers.addMember(new Credentials.Member(publicKey, zone))
              : null;
      if (added != null) {
        startPeer(added);
        resumeRepeat(added);
        if (epochs.addPeer(added.id, zone)) {
          requestRepeat(added);
        }
        // The peer may replace one whose zone has changed.
        waitingPeers.clear();
        scanDue = true;
      }
    }

    /** A bad packet must not end the connection, or the hub would deliver it again for ever. */
    private void handleSealedPacket(long senderId, byte[] sealed) {
      PeerQueue peer = peers.findPeer(senderId);
      if (peer == null) {
        if (connection.isPeerNewer()) {
          deferredPackets.addPacket(senderId, sealed);
        }
        return;
      }
      lastPacketMillis = gateway.getNowMillis();
      try {
        FieldReader packet = peer.getCipher().openPacket(sealed);
        if (packet == null) {
          throw new MalformedDataException("a gateway's packet is not authentic");
        }
        byte kind = packet.readBytes(1)[0];
        scanDue |= peers.markOn(peer);
        announcements.repeatIfDropped(peer);
        handlePacket(peer, kind, Frame.readFixedLong(packet), packet);
        peer.handlePacket(hubId, kind == PacketCipher.OUTCOMES || kind == PacketCipher.PROBE_REPLY);
      } catch (MalformedDataException e) {
        gateway.node.counters().add(Counter.PROTOCOL_ERRORS, 1);
      }
    }

    private void handlePacket(PeerQueue peer, byte kind, long number, FieldReader body) {
      switch (kind) {
        case PacketCipher.COPIES -> handleCopies(peer, number, body.readRemaining());
        case PacketCipher.OUTCOMES -> handleOutcomes(peer, number, body);
        case PacketCipher.EPOCH -> handleEpoch(peer, number, body);
        case PacketCipher.EPOCH_CONFIRMATION -> {
          if (number == epochs.getEpochId()) {
            announcements.handleConfirmation(peer);
          }
        }
        case PacketCipher.PROBE ->
            replies.add(
                new Reply(
                    peer, PacketCipher.PROBE_REPLY, number, Uplink.this::encodeDeliveringHubs));
        case PacketCipher.PROBE_REPLY -> {
          List<Long> deliveringIds = body.readAll(Frame::readFixedLong);
          scanDue |=
              peer.handleProbeReply(
                  number,
                  hubId,
                  id -> deliveringIds.contains(id) && isHubUsable(id),
                  connection.getTimeoutMillis());
        }
        default -> {}
      }
    }

    private void handleOutcomes(PeerQueue peer, long number, FieldReader body) {
      epochs.handleAcknowledgment(peer.id, hubId, body.readLong());
      Map<Long, Outcome> outcomes = CopyPackets.readOutcomes(gateway.node, body);
      // A hub that has restarted delivers outcomes again, which may precede the peer's loss.
      if (peer.isInFlight(number) || !epochs.hasRepeat(peer.id)) {
        peer.handleOutcomes(number, outcomes);
        outcomes.keySet().forEach(peers::releaseIfAcknowledged);
      }
      scanDue |= outcomes.containsValue(Outcome.FULL);
      pendingCountChanged = true;
    }

    private void handleEpoch(PeerQueue peer, long epochId, FieldReader history) {
      // Before the confirmation, after which the peer no longer states its loss.
      if (epochs.handleEpoch(peer.id, hubId, epochId, history) && requestRepeat(peer)) {
        saveEpochs();
      }
      replies.add(new Reply(peer, PacketCipher.EPOCH_CONFIRMATION, epochId, () -> new byte[0]));
    }

    private void handleCopies(PeerQueue peer, long number, byte[] body) {
      Map<Long, Outcome> outcomes =
          CopyPackets.storeCopies(gateway.node, gateway.getCustody(), peer.id, body);
      if (peer.member.zone() == gateway.credentials.zone) {
        // A gateway of this zone would otherwise get its own copies back.
        outcomes.keySet().forEach(peer::markAcknowledged);
      }
      replies.add(
          new Reply(
              peer,
              PacketCipher.OUTCOMES,
              number,
              () -> {
                persistArrivals();
                return CopyPackets.encodeOutcomes(
                    gateway.node, gateway.getCustody(), epochs, outcomes);
              }));
    }

    @Override
    public @Nullable Frame pollReply() {
      retryDeferredPackets();
      Reply reply = replies.peek();
      if (reply == null) {
        return null;
      }
      // The peer attributes an outcome to the last epoch that preceded it through the same hub.
      if (announcements.isDue(reply.peer())) {
        return createEpochFrame(reply.peer());
      }
      replies.remove();
      return new Frame(
          reply.peer().getCipher().sealPacket(reply.kind(), reply.number(), reply.body().get()));
    }

    @Override
    public @Nullable Frame pollFrame() {
      if (!dueProbeNumbers.isEmpty()) {
        PeerQueue peer = dueProbeNumbers.keySet().iterator().next();
        long number = Objects.requireNonNull(dueProbeNumbers.remove(peer));
        return new Frame(peer.getCipher().sealPacket(PacketCipher.PROBE, number, new byte[0]));
      }
      Frame frame = null;
      for (PeerQueue peer = selectPeer();
          peer != null;
          peer = frame == null ? selectPeer() : null) {
        frame = createCopyFrame(peer);
        waitingPeers.remove(peer);
        if (peer.hasQueuedCopies()) {
          waitingPeers.add(peer);
        }
      }
      PeerQueue uninformed = frame == null ? announcements.pollPeer() : null;
      return uninformed == null ? frame : createEpochFrame(uninformed);
    }

    private Frame createEpochFrame(PeerQueue peer) {
      announcements.handleSent(peer);
      return new Frame(
          peer.getCipher()
              .sealPacket(PacketCipher.EPOCH, epochs.getEpochId(), epochs.encodeHistory()),
          confirmed -> {
            if (!confirmed) {
              announcements.repeatIfUnconfirmed(peer);
            }
          });
    }

    /** Returns the peer on this hub whose first copy has the lowest rank, or null. */
    private @Nullable PeerQueue selectPeer() {
      PeerQueue best = null;
      int bestRank = Integer.MAX_VALUE;
      for (PeerQueue peer : waitingPeers) {
        CopyQueue queue = peer.selectQueue();
        if (queue != null && queue.getFirstRank() < bestRank && selectSession(peer) == this) {
          best = peer;
          bestRank = queue.getFirstRank();
        }
      }
      return best;
    }

    /** Returns null if every queued copy has left the store since the scan. */
    private @Nullable Frame createCopyFrame(PeerQueue peer) {
      FieldWriter body = new FieldWriter();
      LongArrayList addresses = new LongArrayList();
      CopyQueue queue = Objects.requireNonNull(peer.selectQueue());
      boolean urgent = queue.startsWithUrgentCopy();
      while (!queue.isEmpty()
          && queue.startsWithUrgentCopy() == urgent
          && body.getSize() < PACKET_BYTES) {
        long address = queue.removeFirstAddress();
        if (peer.needsCopy(address) && CopyPackets.tryWriteCopy(gateway.node, address, body)) {
          peer.markInFlight(address);
          addresses.add(address);
        }
      }
      if (addresses.isEmpty()) {
        return null;
      }
      long number = peer.addPacket(hubId, queue, addresses.toArray(), body.getSize());
      // An own envelope must be durable, and marked as sent, before it leaves.
      gateway.node.committer().commitIfDue();
      byte frameKind =
          urgent && connection.supportsUrgentPackets() ? Frame.URGENT_PACKET : Frame.PACKET;
      return new Frame(
          peer.getCipher().sealPacket(frameKind, PacketCipher.COPIES, number, body.toByteArray()),
          confirmed -> {
            if (confirmed) {
              peer.handleStoredAtHub();
            } else {
              peer.handleUnconfirmedPacket(number);
              scanDue = true;
            }
          });
    }

    @Override
    public void handleClose() {
      sessionsByHub.remove(hubId, this);
    }
  }

  private boolean isHubUsable(long hubId) {
    HubSession session = sessionsByHub.get(hubId);
    return session != null && !session.connection.isStalled();
  }

  /** Lists the hubs at which a packet for this gateway may only be waiting for its turn. */
  private byte[] encodeDeliveringHubs() {
    FieldWriter ids = new FieldWriter();
    for (HubSession session : sessionsByHub.values()) {
      long nowMillis = gateway.getNowMillis();
      if (nowMillis < session.caughtUpMillis
          || session.lastPacketMillis > nowMillis - session.connection.getTimeoutMillis()) {
        ids.writeBytes(Pack.longToBigEndian(session.hubId));
      }
    }
    return ids.toByteArray();
  }
}
