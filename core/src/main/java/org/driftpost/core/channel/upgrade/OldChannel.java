package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.List;
import org.driftpost.core.channel.device.HandshakeKeys;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;
import org.jspecify.annotations.Nullable;

/**
 * A {@code CHANNEL} record of releases 0.1.0 to 0.4.0, which have versions 1 to 4: a contact with
 * its device's keys, a group's name, a block, an alias, or an invitation that reconnects a contact.
 *
 * @param introducerId 0 in version 1, which has only {@code introducerName}
 * @param baseStream releases up to 0.3.0 stated its numbers less {@code baseSequence}
 * @param replacedKeyHashes the contact's replaced devices, the latest first
 * @param primaryId if removed, the contact that it was merged into; otherwise the one that its
 *     invitation reconnects; 0 for none
 * @param periods the contact's ended devices, oldest first
 */
record OldChannel(
    long id,
    String name,
    boolean isRemoved,
    String introducerName,
    long introducerId,
    OldSession session,
    OldZones zones,
    int delaySeconds,
    float envelopeRate,
    long unansweredSinceSeconds,
    long baseStream,
    int baseSequence,
    OldReceiveOrder receiveOrder,
    @Nullable Referral referral,
    long[] replacedKeyHashes,
    @Nullable Restriction restriction,
    long primaryId,
    long[] abandonedSessionIds,
    List<String> formerNames,
    List<Period> periods) {
  /**
   * What awaits the owner's decision.
   *
   * @param sourceId the contact or the team that says it; 0 for the device itself
   * @param introduction null for a group, and for a report of releases 0.2.0 and 0.3.0
   */
  record Referral(long sourceId, @Nullable OldIntroduction introduction) {}

  /**
   * @param sourceId the team of an unconfirmed device, or the session ID of a request
   * @param staticKey the blocked device, or the one before an unconfirmed one; may be empty
   */
  record Restriction(Kind kind, long sourceId, byte[] staticKey, int zone) {
    /** The ordinal is stored. */
    enum Kind {
      BLOCKED,
      /** A team's creator has named the session's device, which gets only the team's packets. */
      UNCONFIRMED,
      RECONNECT_REQUESTED,
      RECONNECT_DECLINED
    }

    static @Nullable Restriction decode(ByteBuffer input) {
      int code = input.get();
      return code < 0
          ? null
          : new Restriction(
              Kind.values()[code],
              input.getLong(),
              Fields.getVariable(input),
              Fields.getUnsignedShort(input));
    }
  }

  /** The messages before {@code endSeconds} were for that device; 0 if it is forgotten. */
  record Period(long deviceHash, long endSeconds) {}

  private static final int LAST_VERSION = 4;
  private static final int FIRST_INITIATOR = 1;
  private static final int VERSION_1_INVITATION_RESTORED = 8;
  private static final int REMOVED = 32;
  private static final int HAS_REFERRAL = 64;

  /** Each version extends the previous one at its end, with the exceptions that this tests for. */
  static OldChannel decode(ByteBuffer input, long state) {
    int version = Fields.getVersion(input, LAST_VERSION);
    long id = input.getLong();
    String name = Fields.getString(input);
    String introducerName = Fields.getString(input);
    int flags = input.get();
    OldSession.Secrets secrets = OldSession.Secrets.decode(input, (flags & FIRST_INITIATOR) != 0);
    Fields.getInts(input, version == 1 ? 1 : 0);
    OldZones zones = OldZones.decode(input);
    // The time of the next receipt.
    input.getInt();
    int delaySeconds = input.getInt();
    float envelopeRate = input.getFloat();
    OldChains chains = OldChains.decode(input, version, flags, state);
    boolean isExtended = version > 1;
    OldSession session =
        isExtended
            ? OldSession.decode(input, version, secrets, chains)
            : OldSession.createVersion1(
                secrets, chains, (flags & VERSION_1_INVITATION_RESTORED) != 0);
    // The send stream and its last number.
    OldFields.skipVarints(input, isExtended ? 2 : 0);
    long baseStream = isExtended ? Fields.getLongVarint(input) : 0;
    int baseSequence = isExtended ? Fields.getVarint(input) : 0;
    OldReceiveOrder order =
        isExtended ? OldReceiveOrder.decode(input, version) : OldReceiveOrder.EMPTY;
    int[] formerSpaces = version > 2 ? Fields.getIntList(input) : new int[0];
    long introducerId = isExtended && !introducerName.isEmpty() ? input.getLong() : 0;
    Referral referral =
        isExtended && (flags & HAS_REFERRAL) != 0
            ? new Referral(input.getLong(), OldIntroduction.decode(Fields.getVariable(input)))
            : null;
    long[] replacedKeyHashes = isExtended ? Fields.getLongList(input) : Fields.NO_LONGS;
    // The pending refusals. The contact repeats those messages.
    Fields.getInts(input, isExtended ? Fields.getUnsignedByte(input) : 0);
    long unansweredSinceSeconds = isExtended ? Fields.getSeconds(input) : 0;
    Restriction restriction = version > 2 ? Restriction.decode(input) : null;
    boolean isLatest = version == LAST_VERSION;
    if (isLatest) {
      // The cancelled numbers, and the session's first stream.
      Fields.getLongList(input);
      OldFields.skipVarints(input, 1);
    }
    return new OldChannel(
        id,
        name,
        isExtended && (flags & REMOVED) != 0,
        introducerName,
        introducerId,
        session,
        isLatest
            ? zones.withExtension(input, formerSpaces)
            : zones.withDefaultExtension(formerSpaces),
        delaySeconds,
        envelopeRate,
        unansweredSinceSeconds,
        baseStream,
        baseSequence,
        order,
        referral,
        replacedKeyHashes,
        restriction,
        isLatest ? Fields.getLongVarint(input) : 0,
        isLatest ? Fields.getLongList(input) : Fields.NO_LONGS,
        OldFields.getList(isLatest ? Fields.getVarint(input) : 0, () -> Fields.getString(input)),
        OldFields.getList(
            isLatest ? Fields.getVarint(input) : 0,
            () -> new Period(Fields.getLongVarint(input), Fields.getLongVarint(input))));
  }

  /** Returns the removed contact of a message whose channel has no record. */
  static OldChannel createRemoved(long id, String name) {
    return createRemoved(id, name, null);
  }

  /** Returns a channel that has nothing but the key and the zone of a device. */
  static OldChannel createKeyless(long id, byte[] key, int zone) {
    return createRemoved(id, "", new Restriction(Restriction.Kind.BLOCKED, 0, key, zone));
  }

  private static OldChannel createRemoved(long id, String name, @Nullable Restriction block) {
    return new OldChannel(
        id,
        name,
        true,
        "",
        0,
        OldSession.NONE,
        OldZones.createUnconnected(-1),
        0,
        1,
        0,
        0,
        0,
        OldReceiveOrder.EMPTY,
        null,
        Fields.NO_LONGS,
        block,
        0,
        Fields.NO_LONGS,
        List.of(),
        List.of());
  }

  /**
   * Returns this channel and, if two invitations of release 0.1.0 have crossed in its session, one
   * that takes over the open invitation.
   */
  List<OldChannel> splitCrossedInvitations() {
    OldSession.Secrets secrets = session.secrets();
    boolean isPairHandshake = session.isInitiating() && !session.awaitsInviter();
    if (secrets.invitationSecret() == null || secrets.rootKey() == null || isPairHandshake) {
      return List.of(this);
    }
    OldChannel connected = copyWith(id, name, session.withoutInvitation(), primaryId);
    return session.awaitsInviter() && introducerName.isEmpty()
        ? List.of(connected, copyWith(~id | 1, "", session.selectInvitation(), id))
        : List.of(connected);
  }

  private OldChannel copyWith(long newId, String newName, OldSession newSession, long contactId) {
    boolean isSame = newId == id;
    return new OldChannel(
        newId,
        newName,
        isRemoved,
        introducerName,
        introducerId,
        newSession,
        zones,
        delaySeconds,
        envelopeRate,
        unansweredSinceSeconds,
        baseStream,
        baseSequence,
        receiveOrder,
        isSame ? referral : null,
        replacedKeyHashes,
        isSame ? restriction : null,
        contactId,
        abandonedSessionIds,
        isSame ? formerNames : List.of(),
        periods);
  }

  boolean hasRestriction(Restriction.Kind kind) {
    return restriction != null && restriction.kind() == kind;
  }

  /** Returns whether the contact or group exists only as an offer. */
  boolean isIntroduced() {
    return !isRemoved && referral != null && session.state() == OldSession.State.NONE;
  }

  /** Returns the introduction that awaits the owner's decision, or null. */
  @Nullable OldIntroduction findIntroduction() {
    return referral == null ? null : referral.introduction();
  }

  /** Returns the key of the session's device, or of the blocked one; null if there is none. */
  byte @Nullable [] findDeviceKey() {
    OldSession.Secrets secrets = session.secrets();
    if (secrets.rootKey() != null && session.isImported()) {
      return HandshakeKeys.deriveImportedDeviceKey(secrets.rootKey(), !secrets.isFirstInitiator());
    }
    return isRemoved && restriction != null && restriction.staticKey().length > 0
        ? restriction.staticKey()
        : secrets.peerStaticKey();
  }

  /** Returns the key of the device that gets the contact's private messages, or null. */
  byte @Nullable [] findConfirmedKey() {
    if (restriction == null || restriction.kind() != Restriction.Kind.UNCONFIRMED) {
      return findDeviceKey();
    }
    return restriction.staticKey().length > 0 ? restriction.staticKey() : null;
  }

  /** Returns the contact's next device that awaits the owner's decision, or null. */
  @Nullable Referral findOffer() {
    if (findIntroduction() != null) {
      return isIntroduced() ? null : referral;
    }
    if (restriction == null || restriction.kind() != Restriction.Kind.UNCONFIRMED) {
      return null;
    }
    return new Referral(
        restriction.sourceId(),
        new OldIntroduction(findDeviceKey(), getHomeZone(), name, Fields.NO_LONGS));
  }

  /** Returns the device that says it has used an invitation which a restore has reopened. */
  @Nullable OldChannel findClaimedHolder() {
    Referral offer = findOffer();
    OldIntroduction device = offer == null || offer.sourceId() != 0 ? null : offer.introduction();
    return device == null || device.staticKey() == null || isRemoved
        ? null
        : createKeyless(~id, device.staticKey(), device.zone());
  }

  /** Returns the home zone of the device of {@link #findDeviceKey}. */
  int getHomeZone() {
    OldIntroduction introduction = findIntroduction();
    if (isRemoved && restriction != null) {
      return restriction.zone();
    }
    return introduction != null && isIntroduced()
        ? introduction.zone()
        : Zones.getHome(zones.peer());
  }

  /** Returns the ID of the contact's latest device, or the channel's if it has had none. */
  long getDeviceId() {
    byte[] key = findDeviceKey();
    return key != null
        ? Fields.hash64(key)
        : replacedKeyHashes.length > 0 ? replacedKeyHashes[0] : id;
  }

  /** Returns the ID of the device that the contact had at {@code seconds}. */
  long getDeviceIdAt(long seconds) {
    return periods.stream()
        .filter(period -> seconds < period.endSeconds())
        .map(Period::deviceHash)
        .findFirst()
        .orElseGet(this::getDeviceId);
  }
}
