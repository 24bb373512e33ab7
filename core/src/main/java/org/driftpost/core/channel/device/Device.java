package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.SenderState;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.text.NetworkTable;
import org.jspecify.annotations.Nullable;

/** Another node, identified by its static key. It knows no contact and no name. */
public final class Device extends Channel {
  /** What only the owner can resolve. */
  public enum Problem {
    /** It has lost its keys, and asks for new ones with no proof that it is no stolen copy. */
    RECONNECT_REQUESTED,
    /** It now writes to another incarnation of this node. */
    SUPERSEDED,
    /** It has restored a backup that is too old to prove that it is no stolen copy. */
    RESTORE_UNCONFIRMED
  }

  /** A pair handshake that needs the owner's consent. */
  public record ReconnectRequest(long sessionId, int zone, boolean isDeclined) {}

  /**
   * This node has given up one worker's card of that office for another's, so the office may have
   * bound it to either row.
   *
   * @param firstTag the worker tag of the first card
   * @param requiredTag that of the present card, which the office's message 2 must state
   */
  public record CardChange(int firstTag, int requiredTag) {}

  /** After this time without an answer, a device counts as silent. */
  public static final int SILENCE_SECONDS = 7 * Epochs.EPOCH_SECONDS;

  private static final int VERSION = 1;
  private static final int IMPORTED = 1;
  private static final int HAS_STATED_INCARNATION = 2;
  private static final int KEYS_ERASED = 4;
  private static final int HAS_REQUEST = 8;
  private static final int REQUEST_DECLINED = 16;
  private static final int HAS_SERIALS = 32;
  private static final int HAS_TEXT_TABLE = 64;
  private static final int HAS_CARD_CHANGE = 128;
  private static final int MAX_REMEMBERED_HANDSHAKE_COUNT = 8;

  private final byte[] key;
  private final boolean isImported;
  private final Replies replies = new Replies();

  private SendStream sendStream;
  private ReceivedRanges receivedRanges = new ReceivedRanges();

  /** Whether this node has erased keys that the device may still use. */
  boolean hasErasedKeys;

  /**
   * See {@link SenderState#sessionSerial}: this end's, and the latest that the device has stated.
   */
  int sessionSerial;

  private int peerSessionSerial;
  private boolean hasStatedIncarnation;

  /** The stated incarnation that has the label 0. */
  private long baseIncarnation;

  private long peerIncarnation;
  private long restoreNoticeSeconds;
  private int textTableId = NetworkTable.NO_ID;
  private @Nullable ReconnectRequest reconnectRequest;
  private @Nullable CardChange cardChange;

  /** The latest handshakes that this node answered, and whose sessions it has ended. */
  private long[] abandonedSessionIds = Fields.NO_LONGS;

  /** The hashes of the latest pair probes that were dated in the future when they arrived. */
  private long[] futureProbeHashes = Fields.NO_LONGS;

  // The remaining fields are not stored.
  /** The invitations that name it. */
  final List<PendingInvitation> invitations = new ArrayList<>(0);

  /** The last sequence number in the record's body. The state word has those after it. */
  int savedSequence;

  /** Whether its {@link KeyPolicy} lets nothing pass. */
  boolean isPaused;

  Device(byte[] key, boolean isImported, SendStream sendStream) {
    super(computeId(key));
    this.key = key;
    this.isImported = isImported;
    this.sendStream = sendStream;
  }

  public static long computeId(byte[] key) {
    return Fields.hash64(key);
  }

  /** Returns its static key. That of an imported device only identifies it. */
  public byte[] getKey() {
    return key;
  }

  /** Returns whether its keys came from a shared secret. It cannot be introduced or reconnected. */
  public boolean isImported() {
    return isImported;
  }

  /** Returns what {@link #getKey} returns for this node at that device. */
  byte[] getOwnKey(Identity identity) {
    if (!isImported) {
      return identity.getPublicKey();
    }
    byte[] ownKey = key.clone();
    ownKey[0] ^= 1;
    return ownKey;
  }

  @Override
  public Device findDevice() {
    return this;
  }

  /** Returns its last known home zone, or {@link Zones#NONE}. */
  public int getHomeZone() {
    return Zones.getHome(getZones().peer);
  }

  /**
   * Returns whether a handshake has begun. Messages can then be sealed, unless it is superseded.
   */
  public boolean hasKeys() {
    return getSession().rootKey != null;
  }

  /** Returns a value that changes when the device restores a backup or reconnects. */
  public int computeSessionMark() {
    return Arrays.hashCode(getSession().rootKey) + Long.hashCode(getPeerIncarnation());
  }

  /** Returns whether it has taken part in the first handshake, and knows of this incarnation. */
  public boolean isConnected() {
    Session session = getSession();
    return switch (session.state) {
      case ANSWERED, ESTABLISHED -> true;
      case INITIATED, STALE ->
          !session.isFirstHandshakePending() && !session.recovery.isUnconfirmed();
      case NONE, INVITED, SUPERSEDED -> false;
    };
  }

  /** Returns whether it has yet to answer an invitation that this node has accepted. */
  public boolean hasAcceptedInvitation() {
    return !listAcceptedInvitations().isEmpty();
  }

  /** Returns the invitations that it has created or used, until they are removed. */
  public List<PendingInvitation> listInvitations() {
    return new ArrayList<>(invitations);
  }

  List<PendingInvitation> listAcceptedInvitations() {
    List<PendingInvitation> accepted = listInvitations();
    accepted.removeIf(invitation -> invitation.state != PendingInvitation.State.ACCEPTED);
    return accepted;
  }

  /** Returns the channel that carries its traffic: until it has keys, an accepted invitation. */
  public Channel getSendingChannel() {
    return hasKeys() || !hasAcceptedInvitation() ? this : listAcceptedInvitations().get(0);
  }

  /** Returns its session, and those of its invitations. */
  public Stream<Session> streamSessions() {
    return Stream.concat(Stream.of(this), invitations.stream()).map(Channel::getSession);
  }

  /** Returns whether it may use keys that this node has, or has erased. */
  public boolean mayHaveOtherSession() {
    return hasKeys() || hasErasedKeys;
  }

  public boolean isSilent(long nowSeconds) {
    return getSendingChannel().isUnansweredSince(nowSeconds - SILENCE_SECONDS);
  }

  public @Nullable Problem getProblem() {
    if (reconnectRequest != null && !reconnectRequest.isDeclined()) {
      return Problem.RECONNECT_REQUESTED;
    }
    if (getSession().state == Session.State.SUPERSEDED) {
      return Problem.SUPERSEDED;
    }
    return getSession().recovery.awaitsDecision ? Problem.RESTORE_UNCONFIRMED : null;
  }

  /**
   * Returns a label of its present incarnation, which only equality compares. It is 0 at first, and
   * stays 0 unless an earlier incarnation may have read what was sent before its first answer.
   */
  public long getPeerIncarnation() {
    return peerIncarnation;
  }

  /** Returns when this node last learned that it has another incarnation, or 0. */
  public long getRestoreNoticeSeconds() {
    return restoreNoticeSeconds;
  }

  /** Returns the label of an incarnation that it has stated. */
  public long getLabel(long incarnation) {
    return incarnation ^ baseIncarnation;
  }

  /**
   * Applies the handshake that this node now sends under. Its sender {@code isSoleReader} if no
   * other incarnation can have read anything that is still pending.
   */
  void acceptSender(SenderState sender, boolean isSoleReader, long sealedSeconds, long nowSeconds) {
    if (!hasStatedIncarnation && isSoleReader) {
      baseIncarnation = sender.incarnation();
    }
    if (peerIncarnation != getLabel(sender.incarnation())) {
      peerIncarnation = getLabel(sender.incarnation());
      textTableId = NetworkTable.NO_ID;
      // The owner is not told of a restore from before the first handshake.
      restoreNoticeSeconds = hasStatedIncarnation ? nowSeconds : 0;
    }
    hasStatedIncarnation = true;
    peerSessionSerial = sender.sessionSerial();
    receivedRanges.markStated(sender.stream(), sender.lastSequence(), sealedSeconds);
  }

  boolean isLaterSession(SenderState sender) {
    long incarnation = peerIncarnation ^ baseIncarnation;
    return sender.incarnation() == incarnation
        ? (byte) (sender.sessionSerial() - peerSessionSerial) > 0
        : sender.incarnation() > incarnation;
  }

  /** After a number is taken, the caller calls {@link Devices#saveStream}. */
  public SendStream getSendStream() {
    return sendStream;
  }

  /** After a change, the caller calls {@link Devices#save}. */
  /**
   * Continues {@code stream} in place of an unused one, so that the next handshake states it.
   * Returns false if the device's own has a number, or has been stated.
   */
  boolean adoptSendStream(SendStream stream) {
    if (hasKeys()
        || sendStream.getLastSequence() > 0
        || stream.getLastSequence() == 0
        || sendStream.equals(stream)) {
      return false;
    }
    stream.followOrderOf(sendStream);
    sendStream = stream;
    return true;
  }

  public ReceivedRanges getReceivedRanges() {
    return receivedRanges;
  }

  /** Returns the latest text table that its present incarnation has stated. */
  public int getTextTableId() {
    return textTableId;
  }

  public void setTextTableId(int id) {
    textTableId = id;
  }

  public Replies getReplies() {
    return replies;
  }

  public @Nullable ReconnectRequest getReconnectRequest() {
    return reconnectRequest;
  }

  public void setReconnectRequest(ReconnectRequest request) {
    reconnectRequest = request;
  }

  /** Returns null unless the office has yet to state that it has this node in the right row. */
  public @Nullable CardChange getCardChange() {
    return cardChange;
  }

  public void setCardChange(@Nullable CardChange change) {
    cardChange = change;
  }

  public boolean hasAbandonedSession(long sessionId) {
    return org.bouncycastle.util.Arrays.contains(abandonedSessionIds, sessionId);
  }

  public boolean hasFutureProbe(long probeHash) {
    return org.bouncycastle.util.Arrays.contains(futureProbeHashes, probeHash);
  }

  public void addFutureProbe(long probeHash) {
    futureProbeHashes = prepend(LongStream.of(probeHash), futureProbeHashes);
  }

  @Override
  void forgetSession() {
    abandonedSessionIds = prepend(getSession().streamAnsweredIds(), abandonedSessionIds);
    sessionSerial = (sessionSerial + (hasKeys() ? 1 : 0)) & 0xff;
    super.forgetSession();
    reconnectRequest = null;
    invitations.forEach(invitation -> invitation.hasOverlappedHandshake = true);
  }

  private static long[] prepend(LongStream latest, long[] earlier) {
    return LongStream.concat(latest, Arrays.stream(earlier))
        .distinct()
        .limit(MAX_REMEMBERED_HANDSHAKE_COUNT)
        .toArray();
  }

  @Override
  public void resetTimers(long nowSeconds, long limitSeconds) {
    super.resetTimers(nowSeconds, limitSeconds);
    replies.schedule(resetBeyond(replies.getDueSeconds(), limitSeconds));
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DEVICE;
  }

  @Override
  protected void encode(ByteBuffer output) {
    ReconnectRequest request = reconnectRequest;
    int flags =
        (isImported ? IMPORTED : 0)
            | (hasStatedIncarnation ? HAS_STATED_INCARNATION : 0)
            | (hasErasedKeys ? KEYS_ERASED : 0)
            | (sessionSerial != 0 || peerSessionSerial != 0 ? HAS_SERIALS : 0)
            | (textTableId != NetworkTable.NO_ID ? HAS_TEXT_TABLE : 0)
            | (cardChange != null ? HAS_CARD_CHANGE : 0)
            | (request != null ? HAS_REQUEST : 0)
            | (request != null && request.isDeclined() ? REQUEST_DECLINED : 0);
    sendStream.encode(output.put((byte) VERSION).put((byte) flags).put(key));
    Fields.putVarints(output, baseIncarnation, peerIncarnation, restoreNoticeSeconds);
    if ((flags & HAS_TEXT_TABLE) != 0) {
      output.putInt(textTableId);
    }
    if ((flags & HAS_SERIALS) != 0) {
      output.put((byte) sessionSerial).put((byte) peerSessionSerial);
    }
    if (request != null) {
      output.putLong(request.sessionId()).putShort((short) request.zone());
    }
    if (cardChange != null) {
      output.putInt(cardChange.firstTag()).putInt(cardChange.requiredTag());
    }
    Fields.putLongList(output, abandonedSessionIds);
    Fields.putLongList(output, futureProbeHashes);
    encodeChannel(output);
    replies.encode(output);
    receivedRanges.encode(output);
  }

  static Device decode(ByteBuffer input) {
    Fields.getVersion(input, VERSION);
    int flags = input.get();
    byte[] key = Fields.getBytes(input, Fields.KEY_BYTES);
    Device device = new Device(key, (flags & IMPORTED) != 0, SendStream.decode(input));
    device.savedSequence = device.sendStream.getLastSequence();
    device.hasStatedIncarnation = (flags & HAS_STATED_INCARNATION) != 0;
    device.hasErasedKeys = (flags & KEYS_ERASED) != 0;
    device.baseIncarnation = Fields.getLongVarint(input);
    device.peerIncarnation = Fields.getLongVarint(input);
    device.restoreNoticeSeconds = Fields.getLongVarint(input);
    device.textTableId = (flags & HAS_TEXT_TABLE) != 0 ? input.getInt() : NetworkTable.NO_ID;
    if ((flags & HAS_SERIALS) != 0) {
      device.sessionSerial = Fields.getUnsignedByte(input);
      device.peerSessionSerial = Fields.getUnsignedByte(input);
    }
    if ((flags & HAS_REQUEST) != 0) {
      device.reconnectRequest =
          new ReconnectRequest(
              input.getLong(), Fields.getUnsignedShort(input), (flags & REQUEST_DECLINED) != 0);
    }
    if ((flags & HAS_CARD_CHANGE) != 0) {
      device.cardChange = new CardChange(input.getInt(), input.getInt());
    }
    device.abandonedSessionIds = Fields.getLongList(input);
    device.futureProbeHashes = Fields.getLongList(input);
    device.decodeChannel(input);
    device.replies.decode(input);
    device.receivedRanges = ReceivedRanges.decode(input);

    return device;
  }
}
