package org.driftpost.core.encounter;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.util.Pack;
import org.driftpost.core.encounter.relay.RelaySession;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.link.RateMeter;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.policy.LinkClass;
import org.driftpost.core.release.ReleaseTransfer;
import org.jspecify.annotations.Nullable;

/** The record protocol of one encounter: starts rounds, dispatches records, and orders its own. */
final class Exchange implements Link.Handler {
  /** Bounds the answers that wait for a peer that does not read them. */
  private static final int MAX_CONTROL_RECORD_COUNT = 1024;

  /** The interval at which a suspended link with a due round requests a slot. */
  private static final long SLOT_RETRY_MILLIS = 250;

  private final EncounterHost host;
  private final NodeParts node;
  private final Clock linkClock;
  private final NodeListener listener;
  private final LinkProperties link;
  private final RateMeter rate;
  private final RoundTimer timer;
  private final ArrayDeque<byte[]> controlRecords = new ArrayDeque<>();
  private final List<Extension> extensions = new ArrayList<>();
  private @Nullable LinkSession session;
  private @Nullable RelaySession relaySession;
  private @Nullable ReleaseTransfer releaseTransfer;

  /** Until the peer's hello, its records still belong to this round, and this side sends none. */
  private @Nullable Round round;

  /** Set from this side's hello until the peer's. */
  private @Nullable LinkProof pendingProof;

  /** The peer's hello for the next round, while the owner's limit or a slot delays the answer. */
  private @Nullable Hello delayedHello;

  private int roundNumber = -1;
  private int seenOwnerChangeCount;
  private int seenChangeCount;
  private boolean timeReceived;
  private boolean endSent;
  private boolean endReceived;
  private boolean drained;
  private boolean lapsed;
  private boolean peerMayClose;
  private boolean suspended;
  private long slotRetryMillis = Long.MIN_VALUE;
  private long lastRecordMillis;

  Exchange(
      EncounterHost host, NodeParts node, Clock linkClock, LinkProperties link, RateMeter rate) {
    this.host = host;
    this.node = node;
    this.linkClock = linkClock;
    this.link = link;
    this.rate = rate;
    listener = node.platform().listener();
    timer = new RoundTimer(link);
    lastRecordMillis = linkClock.getMonotonicMillis();
  }

  @Override
  public void handleEstablished(byte[] handshakeHash, boolean initiator) {
    session =
        LinkSession.create(node, link, rate, handshakeHash, initiator, this::addControlRecord);
    node.counters().add(Counter.ENCOUNTERS, 1);
    startRound();
  }

  void startRound() {
    timer.handleRoundStarted(linkClock.getMonotonicMillis(), hasChanged());
    lapsed |= host.hasStayLapsed();
    getSession().deliveries().flush();
    host.runCarrierTasks();
    roundNumber++;
    pendingProof = getSession().createProof();
    byte[] codes =
        node.network().areKeysDerived()
            ? new byte[Hello.PROOF_BYTES]
            : pendingProof.createCodes(node.random());
    int coarseTime =
        node.hidesClock() ? Hello.NO_TIME : Hello.toCoarseTime(node.clock().getNowSeconds());
    addControlRecord(new Hello(node.role(), roundNumber, coarseTime, codes).encode());
    Hello hello = delayedHello;
    delayedHello = null;
    if (hello != null) {
      handleHello(hello);
    }
  }

  /** Returns when the next round is due, or {@link Long#MAX_VALUE} while this one is running. */
  long getRoundDeadlineMillis() {
    return Math.max(getRoundDueMillis(), needsSlot() ? slotRetryMillis : Long.MIN_VALUE);
  }

  private long getRoundDueMillis() {
    boolean finished = isRoundFinished() && pendingProof == null;
    if (!finished && delayedHello == null) {
      return Long.MAX_VALUE;
    }
    return isPaused()
        ? timer.getExhaustedDeadlineMillis()
        : timer.getDeadlineMillis(hasChanged() || delayedHello != null);
  }

  /** Returns whether both sides have ended the last round for which both sent a hello. */
  boolean isRoundFinished() {
    return drained && endSent && endReceived && !getSession().giver().hasOpenBatch();
  }

  /** Gives up the link's slot in the node's table, and the memory of its finished round. */
  void suspend() {
    suspended = true;
    if (round instanceof PhoneRound phoneRound) {
      phoneRound.releaseLists();
    }
  }

  void resume() {
    suspended = false;
  }

  boolean isSuspended() {
    return suspended;
  }

  /** Only phone rounds need a slot: a relay must not see other links in the times of its rounds. */
  boolean needsSlot() {
    return suspended && hasProvedPeer();
  }

  boolean isAwaitingSlot() {
    return needsSlot() && getRoundDueMillis() <= linkClock.getMonotonicMillis();
  }

  void scheduleSlotRetry() {
    slotRetryMillis = linkClock.getMonotonicMillis() + SLOT_RETRY_MILLIS;
  }

  /** Returns the time since the peer's last record, or without one since the link's start. */
  long getSilenceMillis() {
    return linkClock.getMonotonicMillis() - lastRecordMillis;
  }

  /** Returns whether the owner's daily limit is used up, and the owner has written nothing new. */
  private boolean isPaused() {
    return round instanceof PhoneRound phoneRound
        && !hasOwnerWrittenFor(phoneRound)
        && phoneRound.isAirtimeExhausted();
  }

  /** A round for a message that the peer cannot take would only show when the owner writes. */
  private boolean hasOwnerWrittenFor(PhoneRound phoneRound) {
    return seenOwnerChangeCount != node.receiver().getOwnerChangeCount()
        && phoneRound.mayTakeOwnMessage();
  }

  /** Returns whether a record since the last call may make the peer end the encounter. */
  boolean pollPeerMayClose() {
    boolean result = peerMayClose;
    peerMayClose = false;
    return result;
  }

  boolean isDrained() {
    return drained;
  }

  /**
   * Returns whether the encounter must end, because it began in another stay or at another site.
   */
  boolean hasLapsed() {
    return lapsed || (relaySession != null && relaySession.hasLapsed());
  }

  /** Returns false if the peer may be a relay, to which a new stay must look like a departure. */
  boolean mayAnnounceClose() {
    return hasProvedPeer() || node.role() == Role.RELAY;
  }

  /** Returns whether this node is a blind relay, and has had the upload of the peer's visit. */
  boolean hasUpload() {
    return relaySession != null && relaySession.hasUpload();
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    listener.onRecord(getSession().handshakeHash(), false, buffer, offset, length);
    drained = false;
    lastRecordMillis = linkClock.getMonotonicMillis();
    if (controlRecords.size() > MAX_CONTROL_RECORD_COUNT) {
      throw new MalformedDataException(
          "the peer leaves " + controlRecords.size() + " records unread");
    }
    try {
      ByteBuffer body = ByteBuffer.wrap(buffer, offset, length);
      byte kind = body.get();
      timer.handleRecord(kind, length, getRevision());
      if (kind == RecordKind.HELLO) {
        handleHello(Hello.decode(body));
      } else {
        int changeCount = node.receiver().getChangeCount();
        dispatchRecord(kind, body);
        // What this peer has brought is a change for the node's other encounters, not for this one.
        seenChangeCount +=
            kind == RecordKind.DIRECT ? 0 : node.receiver().getChangeCount() - changeCount;
      }
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("record of " + length + " bytes is truncated");
    }
    node.committer().commitIfDue();
  }

  private void dispatchRecord(byte kind, ByteBuffer body) {
    if (round == null) {
      throw new MalformedDataException("record before the first hello");
    }
    int extension = kind - RecordKind.FIRST_EXTENSION;
    if (kind == RecordKind.ACKNOWLEDGMENT) {
      getSession().giver().handleAcknowledgment(BatchAnswer.decode(body));
    } else if (kind == RecordKind.CONFIRMATION) {
      getSession().receiver().handleConfirmation(BatchAnswer.decode(body));
    } else if (kind == RecordKind.TIME) {
      handleTime(body.getShort() & 0xffff);
    } else if (kind == RecordKind.END) {
      endReceived = true;
      getSession().deliveries().flush();
      round.handlePeerEnd();
    } else if (kind == RecordKind.RELEASE) {
      ReleaseTransfer transfer = findReleaseTransfer();
      if (transfer != null) {
        transfer.handleRecord(
            new FieldReader("release record", RecordKind.readBytes(body, body.remaining())));
      }
    } else if (extension >= 0 && extension < extensions.size()) {
      extensions.get(extension).handleRecord(body.array(), body.position(), body.remaining());
    } else {
      round.handleRecord(kind, body);
    }
  }

  /** One link counts once toward the warning of a wrong clock. */
  private void handleTime(int coarseTime) {
    if (!timeReceived) {
      timeReceived = coarseTime != Hello.NO_TIME;
      host.handlePeer(coarseTime);
    }
  }

  private void handleHello(Hello hello) {
    if (delayedHello != null) {
      throw new MalformedDataException("hello before the answer to the previous one");
    }
    if (pendingProof == null && (isPaused() || needsSlot())) {
      delayedHello = hello;
      return;
    }
    if (pendingProof == null) {
      startRound();
    }
    LinkProof proof = pendingProof;
    if (proof == null || hello.round() != (roundNumber & 0xff)) {
      throw new MalformedDataException(
          "hello for round " + hello.round() + " in round " + roundNumber);
    }
    if (round == null) {
      handleTime(hello.coarseTime());
      for (Extension.Factory factory : host.getExtensions()) {
        extensions.add(
            factory.create(getSession().handshakeHash(), getSession().initiator(), hello.role()));
      }
    }
    round = lapsed ? Round.EMPTY : createRound(proof, hello);
    seenChangeCount = node.receiver().getChangeCount();
    seenOwnerChangeCount = node.receiver().getOwnerChangeCount();
    // The peer's records follow its hello, so a round that this side has offered cannot wait.
    suspended &= !hasProvedPeer();
    pendingProof = null;
    endSent = false;
    endReceived = false;
  }

  private Round createRound(LinkProof proof, Hello hello) {
    if (!host.getRelayLinks().isRelayLink(hello.role())) {
      LinkClass peerClass =
          node.network().areKeysDerived() ? LinkClass.RESIDENT : proof.verifyCodes(hello.proof());
      return peerClass == LinkClass.RELAY
          ? Round.EMPTY
          : new PhoneRound(getSession(), roundNumber, proof, peerClass, hello.role());
    }
    if (hello.role() == node.role()) {
      return Round.EMPTY;
    }
    if (relaySession == null) {
      relaySession = host.getRelayLinks().startSession(link);
    }
    relaySession.startRound(proof);
    return relaySession;
  }

  /** The timer ignores what the peer may not see, since an early round shows a change. */
  private boolean hasChanged() {
    if (round instanceof PhoneRound phoneRound && !phoneRound.isPeerTrusted()) {
      return hasOwnerWrittenFor(phoneRound);
    }
    return (hasProvedPeer() || node.role() == Role.RELAY)
        && seenChangeCount != node.receiver().getChangeCount();
  }

  /** Returns whether the peer has proved the worker key, or the network asks for no proof. */
  boolean hasProvedPeer() {
    return round instanceof PhoneRound;
  }

  @Override
  public byte @Nullable [] pollRecord() {
    return listener.pollRecord(this::pollOwnRecord);
  }

  private Revision getRevision() {
    return round == null ? Revision.BASE : round.getRevision();
  }

  private byte @Nullable [] pollOwnRecord() {
    byte[] record = selectRecord();
    drained = record == null;
    if (record != null) {
      node.committer().commitIfDue();
      timer.handleRecord(record[0], record.length, getRevision());
      node.counters().add(getCounter(record[0]), record.length);
      listener.onRecord(getSession().handshakeHash(), true, record, 0, record.length);
    }
    return record;
  }

  /** The link may vanish at any frame, so the records go in order of value. */
  private byte @Nullable [] selectRecord() {
    if (!controlRecords.isEmpty() || round == null || pendingProof != null) {
      return controlRecords.poll();
    }
    byte[] record = round.pollUrgent();
    for (int i = 0; record == null && i < extensions.size(); i++) {
      byte[] body = extensions.get(i).pollRecord();
      peerMayClose |= body != null && extensions.get(i).mayEndEncounter(body);
      record = body == null ? null : RecordKind.createRecord(RecordKind.FIRST_EXTENSION + i, body);
    }
    record = record != null ? record : round.pollBulk();
    if (record == null && !endSent && round.isComplete()) {
      endSent = true;
      return new byte[] {RecordKind.END};
    }
    return record != null ? record : pollReleaseRecord();
  }

  /** The app's release gets only the time between rounds, and yields to a round that is due. */
  private byte @Nullable [] pollReleaseRecord() {
    ReleaseTransfer transfer =
        node.releases().getRelease() == null || isInRound() || suspended
            ? null
            : findReleaseTransfer();
    if (transfer == null || !host.hasSpareAirtime(link)) {
      return null;
    }
    boolean isRoundDue =
        hasChanged() && timer.getDeadlineMillis(true) <= linkClock.getMonotonicMillis();
    byte[] body = transfer.pollRecord(!isRoundDue);
    return body == null ? null : RecordKind.createRecord(RecordKind.RELEASE, body);
  }

  /** Returns null unless the peer is a resident, since a partial download identifies a phone. */
  private @Nullable ReleaseTransfer findReleaseTransfer() {
    if (!(round instanceof PhoneRound phoneRound && phoneRound.isPeerTrusted())
        || link.dutyCycle() < 1) {
      return null;
    }
    if (releaseTransfer == null) {
      long seed = Pack.bigEndianToLong(getSession().handshakeHash(), 2 * Long.BYTES);
      releaseTransfer = new ReleaseTransfer(node.releases(), seed);
    }
    return releaseTransfer;
  }

  boolean isInRound() {
    return pendingProof != null || !endSent || !endReceived;
  }

  /** Ends the open handoffs, and commits what the encounter staged. */
  void close(List<byte[]> unacknowledgedRecords) {
    if (round != null) {
      for (byte[] record : unacknowledgedRecords) {
        try {
          round.handleLostRecord(record[0], ByteBuffer.wrap(record, 1, record.length - 1));
        } catch (MalformedDataException ignored) {
          // The peer would have rejected a damaged record too, and the link must still close.
        }
      }
    }
    if (session != null) {
      session.giver().close();
      session.receiver().close();
      session.deliveries().flush();
    }
    if (relaySession != null) {
      relaySession.commit();
    }
    round = null;
    host.handleEncounterClosed();
  }

  /** A failed node's round would keep its contacts in the heap while the node reloads. */
  void discardRound() {
    round = null;
  }

  private void addControlRecord(byte[] record) {
    controlRecords.add(record);
    drained = false;
  }

  private LinkSession getSession() {
    return Objects.requireNonNull(session, "the link is not established");
  }

  private static Counter getCounter(byte kind) {
    return switch (kind) {
      case RecordKind.PAGE, RecordKind.QUERY, RecordKind.EXTENDED_QUERY, RecordKind.INDEXES ->
          Counter.ANNOUNCEMENT_BYTES;
      case RecordKind.REQUEST, RecordKind.BLOCK_REQUEST -> Counter.REQUEST_BYTES;
      case RecordKind.REPLY -> Counter.REPLY_BYTES;
      case RecordKind.DIRECT -> Counter.DIRECT_BYTES;
      case RecordKind.OFFER,
          RecordKind.OFFER_ANSWER,
          RecordKind.COMPACT_OFFER,
          RecordKind.COMPACT_ANSWER,
          RecordKind.OFFER_HINTS,
          RecordKind.ANSWER_HINTS ->
          Counter.OFFER_BYTES;
      case RecordKind.BATCH -> Counter.SPRAY_BYTES;
      case RecordKind.COPIES, RecordKind.COMPACT_COPIES, RecordKind.REPORT -> Counter.TRANSIT_BYTES;
      case RecordKind.VACCINES -> Counter.VACCINE_BYTES;
      case RecordKind.UPLOAD, RecordKind.BLOCK -> Counter.WRAPPED_BYTES;
      case RecordKind.RELEASE -> Counter.RELEASE_BYTES;
      default -> Counter.CONTROL_BYTES;
    };
  }
}
