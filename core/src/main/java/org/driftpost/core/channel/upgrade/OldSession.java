package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.jspecify.annotations.Nullable;

/**
 * The keys of an {@link OldChannel}. The layouts of the three encoded components have not changed.
 *
 * @param invitationEpoch 0 if release 0.1.0 created the invitation
 * @param recoveryKeys encoded
 * @param keyUpdate encoded, or empty
 * @param usedInvitation encoded, or empty
 */
record OldSession(
    State state,
    Secrets secrets,
    OldChains chains,
    int updateCount,
    int invitationEpoch,
    long keyUpdateDueSeconds,
    byte[] recoveryKeys,
    OldRecovery recovery,
    byte[] keyUpdate,
    byte[] usedInvitation,
    List<OldSendChain> holderKeyChains) {
  /** The ordinal is stored. */
  enum State {
    NONE,
    INVITED,
    INITIATED,
    ANSWERED,
    ESTABLISHED,
    STALE,
    SUPERSEDED,
    /** The inviter has reported that someone else used the invitation. */
    REJECTED
  }

  /** An imported channel has no {@code staticPrivateKey} and no {@code peerStaticKey}. */
  record Secrets(
      boolean isFirstInitiator,
      byte @Nullable [] staticPrivateKey,
      byte @Nullable [] peerStaticKey,
      byte @Nullable [] invitationSecret,
      byte @Nullable [] rootKey,
      long acceptedInvitationHash) {
    static Secrets decode(ByteBuffer input, boolean isFirstInitiator) {
      return new Secrets(
          isFirstInitiator,
          Fields.getOptional(input),
          Fields.getOptional(input),
          Fields.getOptional(input),
          Fields.getOptional(input),
          input.getLong());
    }
  }

  private static final byte[] ABSENT = new byte[0];

  /** One key, which derives from the root key. */
  private static final byte[] FIRST_RECOVERY_KEYS = {1, 0, 0};

  static final OldSession NONE =
      createFirst(
          State.NONE,
          new Secrets(false, null, null, null, null, 0),
          OldChains.NONE,
          OldRecovery.NONE);

  private static final int HAS_KEY_UPDATE = 1;
  private static final int HAS_USED_INVITATION = 2;
  private static final int HOLDER_KEY_CHAIN_COUNT_SHIFT = 2;

  /**
   * Derives what a channel record of version 1 implies. Its session ID is odd once it is final. A
   * reset replaces its message 2, because the contact's upgrade replaces message 1.
   */
  static OldSession createVersion1(Secrets secrets, OldChains chains, boolean isRestored) {
    boolean isOpen = secrets.rootKey() == null;
    State state;
    if (chains.sendChain() == null) {
      state = isOpen ? State.INVITED : State.STALE;
    } else if ((chains.sessionId() & 1) == 0) {
      state = State.INITIATED;
    } else {
      state = chains.findHandshake(OldChains.REPLY) != null ? State.STALE : State.ESTABLISHED;
    }
    return createFirst(
        state, secrets, chains, isRestored && isOpen ? OldRecovery.UNCONFIRMED : OldRecovery.NONE);
  }

  private static OldSession createFirst(
      State state, Secrets secrets, OldChains chains, OldRecovery recovery) {
    return new OldSession(
        state, secrets, chains, 0, 0, 0, FIRST_RECOVERY_KEYS, recovery, ABSENT, ABSENT, List.of());
  }

  /** Reads the fields from version 2, whose message 2 is replaced like that of version 1. */
  static OldSession decode(ByteBuffer input, int version, Secrets secrets, OldChains chains) {
    State state = State.values()[Fields.getVarint(input)];
    int flags = Fields.getVarint(input);
    return new OldSession(
        version == 2 && state == State.ANSWERED ? State.STALE : state,
        secrets,
        chains,
        Fields.getVarint(input),
        Fields.getVarint(input),
        Fields.getSeconds(input),
        OldFields.copyFields(input, () -> skipRecoveryKeys(input)),
        version == 2 ? OldRecovery.decodeVersion2(input) : OldRecovery.decode(input),
        (flags & HAS_KEY_UPDATE) != 0
            ? OldFields.copyFields(input, () -> skipKeyUpdate(input))
            : ABSENT,
        (flags & HAS_USED_INVITATION) != 0
            ? OldFields.copyFields(input, () -> skipUsedInvitation(input))
            : ABSENT,
        OldFields.getList(
            flags >>> HOLDER_KEY_CHAIN_COUNT_SHIFT, () -> OldSendChain.decode(input)));
  }

  private static void skipRecoveryKeys(ByteBuffer input) {
    int count = Fields.getUnsignedByte(input);
    input.get();
    OldFields.getList(count, () -> Fields.getVariable(input));
  }

  private static void skipKeyUpdate(ByteBuffer input) {
    boolean hasNextKeys = Fields.getOptional(input) == null;
    Fields.getBytes(input, Fields.KEY_BYTES + 2 + 2 + (hasNextKeys ? KeyChain.ENCODED_BYTES : 0));
  }

  private static void skipUsedInvitation(ByteBuffer input) {
    input.getLong();
    OldSendChain.decode(input);
  }

  /** Keeps only what reaches the contact's backups with an invitation. */
  OldSession withoutKeys() {
    Secrets none = new Secrets(false, null, null, null, null, 0);
    // Another holder has, or may have, used the latest invitation first.
    int firstIndex = awaitsInviter() || state == State.REJECTED ? 1 : 0;
    return new OldSession(
        State.NONE,
        none,
        OldChains.NONE,
        0,
        0,
        0,
        FIRST_RECOVERY_KEYS,
        OldRecovery.NONE,
        ABSENT,
        ABSENT,
        holderKeyChains.subList(
            Math.min(firstIndex, holderKeyChains.size()), holderKeyChains.size()));
  }

  /** Keeps only this node's own invitation. */
  OldSession selectInvitation() {
    return createFirst(
        State.INVITED,
        new Secrets(false, secrets.staticPrivateKey(), null, secrets.invitationSecret(), null, 0),
        new OldChains(0, null, selectReceiveChains(true), List.of(), null),
        OldRecovery.NONE);
  }

  OldSession withoutInvitation() {
    return new OldSession(
        state,
        new Secrets(
            secrets.isFirstInitiator(),
            secrets.staticPrivateKey(),
            secrets.peerStaticKey(),
            null,
            secrets.rootKey(),
            secrets.acceptedInvitationHash()),
        new OldChains(
            chains.sessionId(),
            chains.sendChain(),
            selectReceiveChains(false),
            chains.handshakes(),
            chains.recoverySendChain()),
        updateCount,
        invitationEpoch,
        keyUpdateDueSeconds,
        recoveryKeys,
        recovery,
        keyUpdate,
        usedInvitation,
        holderKeyChains);
  }

  private List<OldChains.ReceiveChain> selectReceiveChains(boolean isInvitation) {
    return chains.receiveChains().stream()
        .filter(chain -> (chain.kind() == OldChains.INVITATION) == isInvitation)
        .collect(Collectors.toList());
  }

  /** Returns whether the contact has yet to answer the first handshake. */
  boolean isInitiating() {
    return chains.findHandshake(OldChains.INVITATION) != null;
  }

  boolean isImported() {
    return secrets.rootKey() != null && secrets.staticPrivateKey() == null;
  }

  /** Returns whether this node repeats message 1 of an invitation or of an introduction. */
  boolean awaitsInviter() {
    OldChains.Handshake initiation = chains.findHandshake(OldChains.INVITATION);
    return initiation != null && initiation.chain().keys().isRatcheted();
  }
}
