package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.driftpost.core.channel.DirectExchange;
import org.driftpost.core.encounter.wire.Claim;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.encounter.wire.Salt;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Setting;
import org.driftpost.core.routing.HandoffPolicy;
import org.jspecify.annotations.Nullable;

/**
 * One pass over everything that two nodes have for each other: claims, direct delivery,
 * announcements with their requests, and the plan of handoffs.
 */
final class Round {
  /** A box gives transit envelopes to any phone that makes no claim, for phones route them best. */
  private static final class UnclaimedPolicy implements HandoffPolicy {
    private final int currentZone;

    UnclaimedPolicy(int currentZone) {
      this.currentZone = currentZone;
    }

    @Override
    public int getCopiesToGive(int destinationZone, int count, long remainingSeconds) {
      return destinationZone == currentZone || count > 1 ? count / 2 : count;
    }
  }

  private final NodeContext node;
  private final Peer peer;
  private final int number;
  private final ArrayDeque<byte[]> urgentRecords;
  private final ClaimMemory claims;
  private final Claim ownClaim;
  private final boolean isolated;
  private final DirectExchange direct;
  private final @Nullable PeerAnnouncement peerAnnouncement;
  private @Nullable Requester requester;
  private @Nullable Announcer announcer;
  private @Nullable HandoffPlan plan;

  /** Announcement bytes minus batch bytes; the kind that is behind goes next. */
  private long announcementLeadBytes;

  /** Starts the round by adding the claim to {@code urgentRecords}. */
  Round(
      NodeContext node,
      Peer peer,
      int number,
      ClaimMemory claims,
      ArrayDeque<byte[]> urgentRecords) {
    this.claims = claims;
    this.node = node;
    this.peer = peer;
    this.number = number;
    this.urgentRecords = urgentRecords;
    isolated = node.history.isIsolated();
    ownClaim =
        new Claim(
            selectAgeBand(),
            peer.phoneToRelay() && !isolated
                ? new byte[0]
                : claims.resolveOwnClaim(node.router.createClaim(peer.role())));
    urgentRecords.add(ownClaim.encode());
    node.counters.add(Counter.CONTROL_BYTES, 2 + ownClaim.routing().length);
    boolean initiator = peer.localInitiator();
    direct =
        node.endpoint.startDirectExchange(
            Salt.deriveDirectSalt(peer.handshakeHash(), initiator, number),
            Salt.deriveDirectSalt(peer.handshakeHash(), !initiator, number),
            peer.link().bytesPerSecond());
    peerAnnouncement =
        isAnnouncedTo(node.role)
            ? new PeerAnnouncement(
                node.baseline,
                Salt.deriveAnnouncementSalt(peer.handshakeHash(), !initiator, number))
            : null;
  }

  private int selectAgeBand() {
    if (!peer.phoneToRelay()) {
      return 0;
    }
    if (node.isInReceivingZone()) {
      return node.history.getAgeBand();
    }
    return node.random.nextDouble() < node.network.get(Setting.DECOY_AGE_BAND_SHARE) ? 1 : 0;
  }

  private boolean isAnnouncedTo(Role role) {
    return node.baseline || role == Role.PHONE;
  }

  /** Returns whether the peer has sent all that it must send in this round. */
  boolean isPeerFinished() {
    return plan != null && (peerAnnouncement == null || peerAnnouncement.isComplete());
  }

  void handleClaim(Claim claim) {
    if (plan != null) {
      throw new MalformedDataException("second claim in round " + number);
    }
    HandoffPlan newPlan = new HandoffPlan(node, new HandoffRules(node, peer, createPolicy(claim)));
    if (peerAnnouncement == null) {
      newPlan.releaseLocalQueue(null);
    }
    plan = newPlan;
    if (isAnnouncedTo(peer.role())) {
      byte[] salt =
          Salt.deriveAnnouncementSalt(peer.handshakeHash(), peer.localInitiator(), number);
      announcer =
          new Announcer(node, AnnouncementPlan.create(node, peer.link(), claim.ageBand()), salt);
    }
  }

  /** Returns null for a connected phone at a box, which only deposits. */
  private @Nullable HandoffPolicy createPolicy(Claim claim) {
    if (peer.phoneToRelay() && !isolated) {
      return null;
    }
    boolean relayToPhone = !node.baseline && node.role == Role.RELAY && peer.role() == Role.PHONE;
    return relayToPhone && claim.routing().length == 0
        ? new UnclaimedPolicy(node.router.getCurrentZone())
        : node.router.createPolicy(
            ownClaim.routing(), peer.role(), claims.resolvePeerClaim(claim.routing()));
  }

  void handlePage(Page page) {
    if (peerAnnouncement == null || plan == null) {
      throw new MalformedDataException("unexpected announcement page in round " + number);
    }
    peerAnnouncement.addPage(page);
    if (requester == null) {
      requester = new Requester(node, peerAnnouncement, peer.role());
    }
    byte[] request = requester.createRequest();
    if (request != null) {
      urgentRecords.add(request);
      node.counters.add(Counter.REQUEST_BYTES, request.length);
    }
    if (page.last()) {
      plan.releaseLocalQueue(peerAnnouncement);
      if (peer.phoneToRelay() && node.isInReceivingZone()) {
        node.history.recordAgeBandRead(ownClaim.ageBand());
      }
    }
  }

  void handleRequest(Request request) {
    if (announcer == null) {
      throw new MalformedDataException("request without an announcement in round " + number);
    }
    announcer.handleRequest(request);
  }

  void handleDirect(ByteBuffer body) {
    direct.handleRecord(body.array(), body.position(), body.remaining());
  }

  /** Returns the next record that may complete a delivery, or null. */
  byte @Nullable [] pollDelivery() {
    byte[] directRecord = direct.pollRecord();
    if (directRecord != null) {
      node.counters.add(Counter.DIRECT_BYTES, 1 + directRecord.length);
      return RecordKind.createRecord(RecordKind.DIRECT, directRecord);
    }
    byte[] reply = announcer == null ? null : announcer.pollReply();
    if (reply != null) {
      node.counters.add(Counter.REPLY_BYTES, reply.length);
    }
    return reply;
  }

  /** Returns the next page or batch, or null. The two share the airtime evenly. */
  byte @Nullable [] pollBulk(HandoffGiver giver) {
    boolean hasPage = announcer != null && announcer.hasPage();
    if (plan != null && (!hasPage || announcementLeadBytes > 0)) {
      byte[] batch = giver.pollBatch(plan);
      if (batch != null) {
        announcementLeadBytes -= batch.length;
        return batch;
      }
    }
    if (announcer == null || !hasPage) {
      return null;
    }
    byte[] page = announcer.createNextPage();
    announcementLeadBytes += page.length;
    node.counters.add(Counter.ANNOUNCEMENT_BYTES, page.length);
    return page;
  }
}
