package org.driftpost.core.channel.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/** What this node keeps about one contact, across the contact's devices. */
public final class Channel {
  /** The weights of one sample in the moving averages. */
  private static final int DELAY_AVERAGE_COUNT = 4;

  private static final float RATE_WEIGHT = 0.25f;

  private static final int MAX_ABANDONED_COUNT = 8;
  private static final int MAX_FUTURE_PROBE_COUNT = 8;

  /** Random, local and nonzero; inbox, outbox and draft records refer to it. */
  public final long id;

  public String name;

  /** The names from before a reconnection or a merge, which commands still accept. */
  final List<String> formerNames = new ArrayList<>(0);

  /** Whether the contact is removed, and the channel only labels its history. */
  public boolean removed;

  /**
   * If removed, the contact that it was merged into. Otherwise the contact that its invitation is
   * to reconnect. 0 for none.
   */
  public long primaryId;

  /** In a reconnection, whether another handshake with its device has overlapped it. */
  public boolean crossed;

  /** The latest handshakes that this node answered, and whose sessions it has ended. */
  long[] abandonedSessionIds = Fields.NO_LONGS;

  /** The hashes of the latest pair probes that were dated in the future when they arrived. */
  long[] futureProbeHashes = Fields.NO_LONGS;

  /** The contact who introduced this one, or 0, and its name at that time. */
  public long introducerId;

  public String introducerName = "";

  /** An introduction or a new device that awaits the owner's decision, or the unblock. */
  public @Nullable Referral referral;

  public @Nullable DeviceRestriction restriction;

  /** The time of the restore before the latest block that the owner has ended, or 0. */
  public long formerBlockRestoreSeconds;

  /** The hashes of the static keys of the contact's replaced devices, the latest first. */
  public long[] replacedKeyHashes = Fields.NO_LONGS;

  public final DeviceHistory deviceHistory = new DeviceHistory();

  /** Set if this is no contact, but the name and the conversation of a group. */
  public @Nullable Group group;

  /** The keys shared with the contact's current device. */
  public Session session = new Session(this);

  public ZoneState zones = new ZoneState();
  public final SendOrder sendOrder = new SendOrder();
  public final ReceiveOrder receiveOrder = new ReceiveOrder();

  public long receiptDueSeconds = Epochs.NEVER;

  /** Whether the contact expects a packet even if no acknowledgment is pending. */
  public boolean replyPending;

  /** The low 32 bits of the IDs of refused messages that the contact has not been told of. */
  public int[] pendingRefusals = Packet.NO_IDS;

  /** The same for the latest refusals that it has been sent, and when the last of them was. */
  public int[] sentRefusals = Packet.NO_IDS;

  public long refusalSentSeconds;

  /** The time of the first send since the contact was last heard, or 0. */
  public long unansweredSinceSeconds;

  /** The moving average of the one-way delay of the contact's envelopes; 0 if unknown. */
  public int delaySeconds;

  /** The moving average of the contact's envelopes per epoch. */
  public float envelopeRate = 1;

  // The remaining fields are not stored in the channel record.

  int recordId = -1;

  /** Whether the record has an earlier version, which the next maintenance replaces. */
  boolean needsMigration;

  /**
   * Whether a bug has failed its tasks, which wait for a retry; see {@link Channels#runIsolated}.
   */
  public boolean suspended;

  /** Who has reported the current device as replaced, or 0; see {@link DeviceReports}. */
  public long reporterId;

  /** The {@link Channels#revision} of the latest change that the owner can see. */
  public long revision;

  /** Outbox entries that await a receipt, oldest first. Finished ones are removed lazily. */
  public final List<OutboxEntry> pendingMessages = new ArrayList<>(0);

  /** Inbox entries whose acknowledgment has not been sent. */
  public final List<InboxEntry> pendingReceipts = new ArrayList<>(0);

  /** The message whose envelope was made large enough for {@link #pendingReceipts}. */
  private @Nullable OutboxEntry receiptCarrier;

  /** The latest list entries whose acknowledgment was sealed in an envelope, oldest first. */
  public final List<InboxEntry> sealedListReceipts = new ArrayList<>(0);

  /** The acknowledgments last sent, newest first. They are repeated in spare padding. */
  public int[] recentReceipts = Packet.NO_IDS;

  /** When {@link #pendingMessages} next needs a scan for re-sends. */
  public long resendDueSeconds;

  /** The bytes of this contact's inbox records that cannot be dropped yet. */
  public int pinnedInboxBytes;

  /** The highest order key among the messages that were read or handed out. */
  public long readOrderKey;

  /** The time of this node's latest packet to the contact, or 0. */
  public long lastSealedSeconds;

  /** Whether the channel is in the list from which direct offers are drawn. */
  public boolean active;

  public Channel(long id, String name) {
    this.id = id;
    this.name = name;
  }

  public Group getGroup() {
    return Objects.requireNonNull(group, "the channel is not a group");
  }

  /** Returns whether packets may pass in either direction. */
  public boolean isOpen() {
    return referral == null && reporterId == 0 && !suspended && !session.isStopped();
  }

  /** Returns whether the current device is reported as replaced, or another is offered for it. */
  public boolean isReplacementPending() {
    return !removed && (reporterId != 0 || (referral != null && !isIntroduced()));
  }

  public boolean hasRestriction(DeviceRestriction.Kind kind) {
    return restriction != null && restriction.kind() == kind;
  }

  /** Returns whether the contact exists only as a pending introduction. */
  public boolean isIntroduced() {
    return !removed && referral != null && session.state == Session.State.NONE;
  }

  /** Returns whether the owner has accepted a device whose contacts are not yet merged into it. */
  public boolean isMerging() {
    return !removed
        && group == null
        && referral == null
        && session.state == Session.State.NONE
        && session.peerStaticKey != null;
  }

  /** Returns false if the channel only runs the handshake of a reconnection, and is not listed. */
  public boolean isContact() {
    return removed || primaryId == 0;
  }

  /** Replaces this channel's ended session by that of {@code source}, which keeps none. */
  public void takeSession(Channel source) {
    source.session.inheritHolderKeyChains(session);
    session = source.session;
    session.moveTo(this);
    zones = source.zones;
    unansweredSinceSeconds = source.unansweredSinceSeconds;
    replyPending = source.replyPending;
    receiptDueSeconds = source.receiptDueSeconds;
    source.session = new Session(source);
    source.zones = new ZoneState();
  }

  /** As {@link #takeSession}, with the answers and decisions that are pending for that device. */
  public void continueSession(Channel source) {
    long ownDueSeconds = pendingReceipts.isEmpty() ? Epochs.NEVER : receiptDueSeconds;
    takeSession(source);
    receiptDueSeconds = Math.min(receiptDueSeconds, ownDueSeconds);
    setIntroducer(source.introducerId, source.introducerName);
    referral = source.referral;
    restriction = source.restriction;
    pendingReceipts.addAll(source.pendingReceipts);
    source.pendingReceipts.clear();
    recentReceipts = source.recentReceipts;
    pendingRefusals = source.pendingRefusals;
    setSentRefusals(source.sentRefusals, source.refusalSentSeconds);
    futureProbeHashes = source.futureProbeHashes;
    lastSealedSeconds = source.lastSealedSeconds;
    delaySeconds = source.delaySeconds;
    envelopeRate = source.envelopeRate;
  }

  public void markCrossed() {
    crossed = true;
  }

  public void setPrimaryId(long primaryId) {
    this.primaryId = primaryId;
  }

  public boolean hasDevice(byte[] staticKey) {
    return Arrays.equals(session.peerStaticKey, staticKey);
  }

  public boolean blocksDevice(byte[] staticKey) {
    return removed && restriction != null && Arrays.equals(restriction.staticKey(), staticKey);
  }

  /** Identifies the contact's latest device, or the channel if it has had no static key. */
  public long getDeviceHash() {
    if (session.peerStaticKey != null) {
      return Fields.hash64(session.peerStaticKey);
    }
    if (removed && restriction != null && restriction.staticKey().length > 0) {
      return Fields.hash64(restriction.staticKey());
    }
    return replacedKeyHashes.length > 0 ? replacedKeyHashes[0] : id;
  }

  public boolean hasAbandonedSession(long sessionId) {
    return org.bouncycastle.util.Arrays.contains(abandonedSessionIds, sessionId);
  }

  public boolean hasFutureProbe(long probeHash) {
    return org.bouncycastle.util.Arrays.contains(futureProbeHashes, probeHash);
  }

  public void addFutureProbe(long probeHash) {
    futureProbeHashes =
        LongStream.concat(LongStream.of(probeHash), Arrays.stream(futureProbeHashes))
            .limit(MAX_FUTURE_PROBE_COUNT)
            .toArray();
  }

  public boolean isTeam() {
    return group != null && !group.announceOnly;
  }

  /** Returns whether an acknowledgment or a refusal is pending that no queued envelope holds. */
  public boolean hasUnsealedAnswer(long wallSeconds) {
    return pendingRefusals.length > 0
        || !getCarriedReceipts(wallSeconds).containsAll(pendingReceipts);
  }

  /** Returns the acknowledgments that wait in a pending message's envelope, the latest first. */
  public List<InboxEntry> getCarriedReceipts(long wallSeconds) {
    return receiptCarrier != null
            && receiptCarrier.isPending(wallSeconds)
            && session.sendsOn(receiptCarrier.getTransmission().sessionId)
        ? receiptCarrier.getTransmission().carriedReceipts
        : Collections.emptyList();
  }

  /** Forgets the contact's device: its keys, its zones and every handshake with it. */
  public void forgetDevice() {
    if (group == null) {
      // A list's streams belong to no session, and a resend must keep its rank.
      receiveOrder.startSession(getDeviceHash());
    }
    PendingHandshake reply = session.findHandshake(ReceiveChain.Kind.REPLY);
    // A confirmed handshake keeps its early chain while a copy of its message 1 can arrive.
    abandonedSessionIds =
        LongStream.concat(
                LongStream.concat(
                    reply == null ? LongStream.empty() : LongStream.of(reply.sessionId),
                    session.receiveChains.stream()
                        .filter(chain -> chain.kind == ReceiveChain.Kind.EARLY)
                        .mapToLong(chain -> chain.sessionId)),
                Arrays.stream(abandonedSessionIds))
            .distinct()
            .limit(MAX_ABANDONED_COUNT)
            .toArray();
    session = new Session(this);
    referral = null;
    restriction = null;
    reporterId = 0;
    zones.forgetPeer();
    replyPending = false;
    pendingRefusals = Packet.NO_IDS;
    setSentRefusals(Packet.NO_IDS, 0);
    unansweredSinceSeconds = 0;
    introducerId = 0;
    introducerName = "";
  }

  /** As {@link #forgetDevice}, but keeps what reaches the device's backups with an invitation. */
  public void forgetSession() {
    Session earlier = session;
    forgetDevice();
    session.inheritHolderKeyChains(earlier);
  }

  /** Records a send, unless an earlier one is still unanswered. */
  public void markUnanswered(long nowSeconds) {
    if (unansweredSinceSeconds == 0 || unansweredSinceSeconds > nowSeconds) {
      unansweredSinceSeconds = nowSeconds;
    }
  }

  public boolean isUnansweredSince(long seconds) {
    return unansweredSinceSeconds != 0 && unansweredSinceSeconds <= seconds;
  }

  public void markSealed(long nowSeconds) {
    lastSealedSeconds = nowSeconds;
  }

  public void markAnswered() {
    unansweredSinceSeconds = 0;
  }

  public void addDelaySample(int seconds) {
    delaySeconds += (seconds - delaySeconds) / (delaySeconds == 0 ? 1 : DELAY_AVERAGE_COUNT);
  }

  public void addRateSample(int envelopeCount) {
    envelopeRate += RATE_WEIGHT * (envelopeCount - envelopeRate);
  }

  public void markReadUpTo(long orderKey) {
    readOrderKey = Math.max(readOrderKey, orderKey);
  }

  public void addPinnedBytes(int bytes) {
    pinnedInboxBytes += bytes;
  }

  public void setIntroducer(long contactId, String contactName) {
    introducerId = contactId;
    introducerName = contactName;
  }

  /** Makes each timer beyond {@code limitSeconds} due, because a clock that was ahead set it. */
  public void resetTimers(long nowSeconds, long limitSeconds, int keyPeriodSeconds) {
    resendDueSeconds = 0;
    deviceHistory.limitTimes(nowSeconds);
    receiptDueSeconds = resetBeyond(receiptDueSeconds, limitSeconds);
    zones.updateDueSeconds = resetBeyond(zones.updateDueSeconds, limitSeconds);
    zones.peerSeconds = resetBeyond(zones.peerSeconds, nowSeconds + Epochs.MAX_FUTURE_SECONDS);
    session.keyUpdateDueSeconds =
        resetBeyond(session.keyUpdateDueSeconds, limitSeconds + keyPeriodSeconds);
    if (session.keyUpdate != null) {
      session.keyUpdate.scheduleRepeat(0);
    }
    for (PendingHandshake handshake : session.handshakes) {
      handshake.schedule(resetBeyond(handshake.dueSeconds, limitSeconds));
    }
  }

  private static long resetBeyond(long seconds, long limitSeconds) {
    return seconds > limitSeconds && seconds != Epochs.NEVER ? 0 : seconds;
  }

  public void scheduleResendScan(long resendDueSeconds) {
    this.resendDueSeconds = resendDueSeconds;
  }

  public void scheduleReceipt(long receiptDueSeconds) {
    this.receiptDueSeconds = receiptDueSeconds;
  }

  public void setReplyPending(boolean replyPending) {
    this.replyPending = replyPending;
  }

  public void setPendingRefusals(int[] pendingRefusals) {
    this.pendingRefusals = pendingRefusals;
  }

  public void setSentRefusals(int[] shortIds, long sentSeconds) {
    sentRefusals = shortIds;
    refusalSentSeconds = sentSeconds;
  }

  public void setReceiptCarrier(OutboxEntry entry) {
    receiptCarrier = entry;
  }

  public void setRecentReceipts(int[] recentReceipts) {
    this.recentReceipts = recentReceipts;
  }

  public void setReferral(@Nullable Referral referral) {
    this.referral = referral;
  }

  public void setFormerBlockRestoreSeconds(long restoreSeconds) {
    formerBlockRestoreSeconds = restoreSeconds;
  }

  public void setRestriction(@Nullable DeviceRestriction restriction) {
    this.restriction = restriction;
  }

  public void setReplacedKeyHashes(long[] replacedKeyHashes) {
    this.replacedKeyHashes = replacedKeyHashes;
  }

  /** Sets the name of a channel that is not listed by name; see {@link Channels#rename}. */
  public void setLabel(String label) {
    name = label;
  }

  public void setGroup(Group newGroup) {
    group = newGroup;
  }
}
