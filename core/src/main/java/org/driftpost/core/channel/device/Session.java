package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Zones;
import org.jspecify.annotations.Nullable;

/** The keys shared with one device of a contact, and the state machine of their handshake. */
public final class Session {
  /** The ordinal is stored, so new states go last. */
  public enum State {
    /** No keys. */
    NONE,
    /** This node listens for the holder of its invitation. */
    INVITED,
    /** It repeats a message 1 or a reset, and sends on its early chain. */
    INITIATED,
    /** It repeats a message 2 or the answer to a reset, and sends on the final chain. */
    ANSWERED,
    ESTABLISHED,
    /** The send chain's addresses may be used up, and a reset awaits free space. */
    STALE,
    /** The contact has switched to a device that restored a backup of this node. */
    SUPERSEDED;

    boolean canEnter(State next) {
      return switch (this) {
        case NONE -> next == INVITED || next == INITIATED || next == ESTABLISHED;
        case INVITED -> next == INITIATED || next == ANSWERED;
        case INITIATED -> next != NONE && next != INVITED;
        case ANSWERED -> next == ANSWERED || next == ESTABLISHED || ESTABLISHED.canEnter(next);
        case ESTABLISHED -> next == INITIATED || next == STALE || next == SUPERSEDED;
        case STALE, SUPERSEDED -> next == INITIATED || next == STALE;
      };
    }

    boolean hasSendChain() {
      return this == INITIATED || this == ANSWERED || this == ESTABLISHED;
    }
  }

  /** What an inviter keeps to tell a second holder that handshake {@code sessionId} came first. */
  public record UsedInvitation(long sessionId, SendChain rejectionChain) {}

  /** More chains than crossed and repeated handshakes need; the oldest is dropped beyond it. */
  private static final int MAX_RECEIVE_CHAINS = 12;

  private static final int HAS_KEY_UPDATE = 1;
  private static final int HAS_USED_INVITATION = 2;
  private static final int FIRST_INITIATOR = 4;
  private static final int HAS_RECOVERY_SEND_CHAIN = 8;
  private static final int HOLDER_KEY_CHAIN_COUNT_SHIFT = 5;

  /** Each chain costs an envelope for each day without an answer. */
  private static final int MAX_HOLDER_KEY_CHAIN_COUNT = 3;

  Channel channel;
  State state = State.NONE;

  /** This node's static private key; null on an imported channel, which derives its own. */
  byte @Nullable [] staticPrivateKey;

  byte @Nullable [] peerStaticKey;

  /** The secret of this node's invitation, until it is used. */
  byte @Nullable [] invitationSecret;

  /** The invitation's first epoch; 0 if it is not known, and its URI cannot be shown again. */
  int invitationEpoch;

  @Nullable UsedInvitation usedInvitation;

  /** The hash of the accepted invitation's secret, to refuse a second use. */
  long acceptedInvitationHash;

  /**
   * Each reaches an inviter that has restored a backup with nothing but one of the accepted
   * invitations, of which the latest is first.
   */
  private List<SendChain> holderKeyChains = Collections.emptyList();

  /** Fixed by the first handshake, so that every backup of the channel holds it. */
  byte @Nullable [] rootKey;

  /** Whether this node began the first handshake, which selects its direction of derived keys. */
  boolean firstInitiator;

  /** Identifies the handshake that keys {@link #sendChain}. */
  long id;

  /** The key updates of {@link #sendChain} since that handshake. */
  int updateCount;

  @Nullable SendChain sendChain;

  /** Outlives each reset, so that the next one avoids its addresses. */
  @Nullable SendChain recoverySendChain;

  /** In the order in which this node learned of their keys, after the recovery chain. */
  final List<ReceiveChain> receiveChains = new ArrayList<>(2);

  final List<PendingHandshake> handshakes = new ArrayList<>(0);
  public final RecoveryKeys recoveryKeys = new RecoveryKeys();
  public final Recovery recovery = new Recovery();
  @Nullable KeyUpdate keyUpdate;
  long keyUpdateDueSeconds;

  /** Whether its keys come from the disk, which may have been rolled back unnoticed. Not stored. */
  boolean loaded;

  Session(Channel channel) {
    this.channel = channel;
  }

  public @Nullable UsedInvitation getUsedInvitation() {
    return usedInvitation;
  }

  public int getUpdateCount() {
    return updateCount;
  }

  public State getState() {
    return state;
  }

  public @Nullable SendChain getSendChain() {
    return sendChain;
  }

  public List<ReceiveChain> getReceiveChains() {
    return Collections.unmodifiableList(receiveChains);
  }

  public byte @Nullable [] getPeerStaticKey() {
    return peerStaticKey;
  }

  public boolean isLoaded() {
    return loaded;
  }

  public @Nullable KeyUpdate getKeyUpdate() {
    return keyUpdate;
  }

  public byte @Nullable [] getInvitationSecret() {
    return invitationSecret;
  }

  public long getId() {
    return id;
  }

  public List<PendingHandshake> getHandshakes() {
    return Collections.unmodifiableList(handshakes);
  }

  public Channel getChannel() {
    return channel;
  }

  public long getAcceptedInvitationHash() {
    return acceptedInvitationHash;
  }

  /** Omits the chain of an invitation that another holder has, or may have, used first. */
  public List<SendChain> listHolderKeyChains() {
    PendingHandshake initiation = findHandshake(ReceiveChain.Kind.INVITATION);
    boolean isUnconfirmed = initiation != null && initiation.chain.keys.isRatcheted();
    return isUnconfirmed && !holderKeyChains.isEmpty()
        ? holderKeyChains.subList(1, holderKeyChains.size())
        : holderKeyChains;
  }

  /** Appends the chains of {@code earlier}, a session with the same device. */
  void inheritHolderKeyChains(Session earlier) {
    setHolderKeyChains(holderKeyChains, earlier.listHolderKeyChains());
  }

  private void setHolderKeyChains(List<SendChain> latest, List<SendChain> earlier) {
    holderKeyChains =
        Stream.concat(latest.stream(), earlier.stream())
            .limit(MAX_HOLDER_KEY_CHAIN_COUNT)
            .collect(Collectors.toList());
  }

  /** Returns whether the session has ended until the owner acts. */
  public boolean isStopped() {
    return state == State.SUPERSEDED;
  }

  /** Returns whether the contact's device has yet to take part in the first handshake. */
  public boolean isFirstHandshakePending() {
    return rootKey == null || findHandshake(ReceiveChain.Kind.INVITATION) != null;
  }

  void moveTo(Channel newChannel) {
    channel = newChannel;
    receiveChains.forEach(chain -> chain.channel = newChannel);
  }

  public boolean hasRootKey() {
    return rootKey != null;
  }

  public byte[] getRootKey() {
    return Objects.requireNonNull(rootKey, "a session has no rootKey before its first handshake");
  }

  public boolean isRecoveryChain(SendChain chain) {
    return chain.equals(recoverySendChain);
  }

  public SendChain getRecoverySendChain() {
    if (recoverySendChain == null) {
      recoverySendChain =
          new SendChain(HandshakeKeys.createRecoveryChain(getRootKey(), firstInitiator));
    }
    return recoverySendChain;
  }

  public void acceptInvitation(byte[] privateKey, Invitation invitation) {
    staticPrivateKey = privateKey;
    peerStaticKey = invitation.staticKey();
    if (invitation.firstEpoch() != Invitation.PERMANENT) {
      acceptedInvitationHash = Fields.hash64(invitation.secret());
      SendChain chain = new SendChain(Invitation.createHolderKeyChain(invitation.secret()));
      setHolderKeyChains(Collections.singletonList(chain), holderKeyChains);
    }
    channel.getZones().setPeerZones(Zones.pack(invitation.zone(), -1));
    addReceiveChain(
        ReceiveChain.Kind.REJECTION, 0, Invitation.createRejectionChain(invitation.secret()));
  }

  /** Replaces this node's invitation by what tells further holders that it is used. */
  public void spendInvitation(byte @Nullable [] holderKey, long sessionId, byte[] secret) {
    peerStaticKey = holderKey;
    invitationSecret = null;
    usedInvitation =
        new UsedInvitation(sessionId, new SendChain(Invitation.createRejectionChain(secret)));
  }

  public void forgetInvitation() {
    invitationSecret = null;
    usedInvitation = null;
  }

  /** Returns the send chains whose indexes are taken in order. */
  public List<SendChain> listCountedChains() {
    List<SendChain> chains = new ArrayList<>(1);
    if (sendChain != null) {
      chains.add(sendChain);
    }
    for (PendingHandshake handshake : handshakes) {
      if (handshake.chain.keys.isRatcheted()) {
        chains.add(handshake.chain);
      }
    }
    return chains;
  }

  /** Returns whether carriers hold many of the contact's resets, and so probably of this end's. */
  public boolean hasCrowdedWindow() {
    return receiveChains.stream()
        .flatMap(chain -> chain.windows.stream())
        .anyMatch(ReceiveWindow::isCrowded);
  }

  public void cancelHandshakes() {
    handshakes.clear();
  }

  public void scheduleHandshakes(long dueSeconds) {
    handshakes.forEach(handshake -> handshake.schedule(dueSeconds));
  }

  /** Switches to the keys of the running update, and returns false if it has none yet. */
  public boolean finishKeyUpdate(long nextDueSeconds) {
    if (keyUpdate == null || keyUpdate.nextSendKeys == null) {
      return false;
    }
    sendChain = new SendChain(keyUpdate.nextSendKeys);
    updateCount++;
    keyUpdate = null;
    keyUpdateDueSeconds = nextDueSeconds;
    recoveryKeys.confirmNewest();
    return true;
  }

  /** Enters a state without a send chain. */
  public void enter(State next) {
    setState(next);
    sendChain = null;
    id = 0;
    keyUpdate = null;
    // The contact lacks the root key until the first handshake has reached it.
    handshakes.removeIf(handshake -> handshake.kind != ReceiveChain.Kind.INVITATION);
  }

  /** Enters a state that sends with the {@code keys} of the handshake {@code sessionId}. */
  public void enter(State next, long sessionId, KeyChain keys) {
    setState(next);
    sendChain = new SendChain(keys);
    id = sessionId;
    updateCount = 0;
    keyUpdate = null;
  }

  /** Ends the state {@link State#ANSWERED}: the contact has proved that it has the final keys. */
  public void confirmAnswer() {
    setState(State.ESTABLISHED);
    handshakes.clear();
  }

  private void setState(State next) {
    assert state.canEnter(next) : "a session cannot go from " + state + " to " + next;
    state = next;
  }

  void checkInvariants() {
    assert state.hasSendChain() == (sendChain != null) : "the send chain contradicts " + state;
    assert (rootKey == null) == (state == State.NONE || state == State.INVITED)
        : "the root key contradicts " + state;
    assert (state == State.ANSWERED) == (findHandshake(ReceiveChain.Kind.REPLY) != null)
            || findHandshake(ReceiveChain.Kind.RECOVERY) != null
        : "the pending reply contradicts " + state;
    assert state != State.ESTABLISHED || handshakes.isEmpty() : "a handshake outlived its session";
    assert keyUpdate == null || state == State.ESTABLISHED : "a key update runs in " + state;
  }

  /** Returns the chain of this kind and session, which is new unless one exists. */
  public ReceiveChain addReceiveChain(ReceiveChain.Kind kind, long sessionId, KeyChain keys) {
    ReceiveChain existing = findReceiveChain(kind, sessionId);
    if (existing != null) {
      return existing;
    }
    dropChainIfFull();
    int index = kind == ReceiveChain.Kind.RECOVERY ? 0 : receiveChains.size();
    ReceiveChain reply = findReceiveChain(ReceiveChain.Kind.REPLY, sessionId);
    if (reply != null) {
      // A session seen while the reply was in transit may be newer than the reply.
      index = receiveChains.indexOf(reply) + 1;
    }
    ReceiveChain chain = new ReceiveChain(channel, kind, sessionId, 0, keys);
    receiveChains.add(index, chain);
    return chain;
  }

  public void removeReceiveChains(ReceiveChain.Kind kind) {
    receiveChains.removeIf(chain -> chain.kind == kind);
  }

  /**
   * Listens on the chain that the running key update has derived as the successor of {@code
   * current}.
   */
  public void addNextReceiveChain(ReceiveChain current, KeyChain keys) {
    dropChainIfFull();
    ReceiveChain next =
        new ReceiveChain(channel, ReceiveChain.Kind.FINAL, id, updateCount + 1, keys);
    next.setSender(current.getSenderIncarnation(), current.getDefaultStream());
    receiveChains.add(next);
  }

  /**
   * Returns the handshakes that this node has answered, as far as their message 1 can still arrive.
   */
  LongStream streamAnsweredIds() {
    PendingHandshake reply = findHandshake(ReceiveChain.Kind.REPLY);
    return LongStream.concat(
        reply == null ? LongStream.empty() : LongStream.of(reply.sessionId),
        receiveChains.stream()
            .filter(chain -> chain.kind == ReceiveChain.Kind.EARLY)
            .mapToLong(chain -> chain.sessionId));
  }

  public @Nullable ReceiveChain findReceiveChain(ReceiveChain.Kind kind, long sessionId) {
    for (ReceiveChain chain : receiveChains) {
      if (chain.kind == kind && chain.sessionId == sessionId) {
        return chain;
      }
    }
    return null;
  }

  /** Records that the contact knew {@code chain} in {@code epoch}, and left all earlier ones. */
  public void endChainsBefore(ReceiveChain chain, int epoch) {
    for (ReceiveChain earlier : receiveChains.subList(0, receiveChains.indexOf(chain))) {
      boolean reportsReuse = earlier.kind == ReceiveChain.Kind.INVITATION && usedInvitation != null;
      if (!earlier.kind.isPermanent() && !reportsReuse) {
        earlier.endAfter(epoch);
      }
    }
  }

  public @Nullable PendingHandshake findHandshake(ReceiveChain.Kind kind) {
    for (PendingHandshake handshake : handshakes) {
      if (handshake.kind == kind) {
        return handshake;
      }
    }
    return null;
  }

  /** Tells apart the send chains of one handshake: the early one, and each final one. */
  public int getSendChainNumber() {
    return state == State.INITIATED ? 0 : 1 + updateCount;
  }

  /** Returns whether the send chain descends from the handshake {@code sessionId}. */
  public boolean sendsOn(long sessionId) {
    return sendChain != null && sessionId == id;
  }

  /** Erases the keys of the epochs before {@code epoch}, and returns whether there were any. */
  public boolean eraseKeysBefore(int epoch) {
    boolean erased = receiveChains.removeIf(chain -> chain.lastEpoch < epoch);
    // The record holds the secrets of an unfinished first handshake, so erasing their keys would
    // protect nothing. Under a date that is too late, it would end the handshake for good.
    PendingHandshake first = findHandshake(ReceiveChain.Kind.INVITATION);
    for (ReceiveChain chain : receiveChains) {
      boolean keepsKeys =
          chain.kind == ReceiveChain.Kind.INVITATION
              ? invitationSecret != null
              : chain.kind == ReceiveChain.Kind.REPLY && first != null;
      erased |= chain.eraseBefore(epoch, keepsKeys);
    }
    for (PendingHandshake handshake : handshakes) {
      erased |= handshake.chain.eraseBefore(epoch, handshake.equals(first));
    }
    if (recoverySendChain != null) {
      recoverySendChain.eraseBefore(epoch);
    }
    holderKeyChains.forEach(chain -> chain.eraseBefore(epoch));
    if (findReceiveChain(ReceiveChain.Kind.INVITATION, 0) == null) {
      usedInvitation = null;
    }
    if (keyUpdate != null && keyUpdate.nextSendKeys != null) {
      erased |= keyUpdate.nextSendKeys.eraseBefore(epoch);
    }
    boolean isEarly = first != null && first.sessionId == id;
    return (sendChain != null && sendChain.eraseBefore(epoch, isEarly)) || erased;
  }

  void encode(ByteBuffer output) {
    int flags =
        (keyUpdate != null ? HAS_KEY_UPDATE : 0)
            | (usedInvitation != null ? HAS_USED_INVITATION : 0)
            | (firstInitiator ? FIRST_INITIATOR : 0)
            | (recoverySendChain != null ? HAS_RECOVERY_SEND_CHAIN : 0)
            | (holderKeyChains.size() << HOLDER_KEY_CHAIN_COUNT_SHIFT);
    Fields.putVarints(output, state.ordinal(), flags, updateCount, invitationEpoch);
    Fields.putVarints(output, keyUpdateDueSeconds, acceptedInvitationHash);
    Fields.putOptional(output, staticPrivateKey);
    Fields.putOptional(output, peerStaticKey);
    Fields.putOptional(output, invitationSecret);
    Fields.putOptional(output, rootKey);
    if (sendChain != null) {
      sendChain.encode(output.putLong(id));
    }
    output.put((byte) receiveChains.size());
    receiveChains.forEach(chain -> chain.encode(output));
    output.put((byte) handshakes.size());
    handshakes.forEach(handshake -> handshake.encode(output));
    if (recoverySendChain != null) {
      recoverySendChain.encode(output);
    }
    recoveryKeys.encode(output);
    recovery.encode(output);
    if (keyUpdate != null) {
      keyUpdate.encode(output);
    }
    if (usedInvitation != null) {
      usedInvitation.rejectionChain().encode(output.putLong(usedInvitation.sessionId()));
    }
    holderKeyChains.forEach(chain -> chain.encode(output));
  }

  void decode(ByteBuffer input) {
    loaded = true;
    state = State.values()[Fields.getVarint(input)];
    int flags = Fields.getVarint(input);
    firstInitiator = (flags & FIRST_INITIATOR) != 0;
    updateCount = Fields.getVarint(input);
    invitationEpoch = Fields.getVarint(input);
    keyUpdateDueSeconds = Fields.getLongVarint(input);
    acceptedInvitationHash = Fields.getLongVarint(input);
    staticPrivateKey = Fields.getOptional(input);
    peerStaticKey = Fields.getOptional(input);
    invitationSecret = Fields.getOptional(input);
    rootKey = Fields.getOptional(input);
    decodeChains(input, (flags & HAS_RECOVERY_SEND_CHAIN) != 0);
    recoveryKeys.decode(input);
    recovery.decode(input);
    if ((flags & HAS_KEY_UPDATE) != 0) {
      keyUpdate = KeyUpdate.decode(input);
    }
    if ((flags & HAS_USED_INVITATION) != 0) {
      usedInvitation = new UsedInvitation(input.getLong(), SendChain.decode(input));
    }
    for (int remaining = flags >>> HOLDER_KEY_CHAIN_COUNT_SHIFT; remaining > 0; remaining--) {
      setHolderKeyChains(holderKeyChains, Collections.singletonList(SendChain.decode(input)));
    }
  }

  private void decodeChains(ByteBuffer input, boolean hasRecoverySendChain) {
    if (state.hasSendChain()) {
      id = input.getLong();
      sendChain = SendChain.decode(input);
    }
    for (int remaining = input.get(); remaining > 0; remaining--) {
      receiveChains.add(ReceiveChain.decode(input, channel));
    }
    for (int remaining = input.get(); remaining > 0; remaining--) {
      handshakes.add(PendingHandshake.decode(input));
    }
    if (hasRecoverySendChain) {
      recoverySendChain = SendChain.decode(input);
    }
    PendingHandshake reset = findHandshake(ReceiveChain.Kind.RECOVERY);
    if (reset != null) {
      recoverySendChain = reset.chain;
    }
  }

  private void dropChainIfFull() {
    if (receiveChains.size() >= MAX_RECEIVE_CHAINS) {
      receiveChains.stream().filter(this::isDroppable).findFirst().ifPresent(receiveChains::remove);
    }
  }

  private boolean isDroppable(ReceiveChain chain) {
    return chain.kind == ReceiveChain.Kind.REPLY
        ? handshakes.stream().noneMatch(handshake -> handshake.sessionId == chain.sessionId)
        : !chain.kind.isPermanent();
  }

  public void setPeerStaticKey(byte @Nullable [] peerStaticKey) {
    this.peerStaticKey = peerStaticKey;
  }
}
