package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.device.HandshakeKeys;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.SendStream;
import org.driftpost.core.channel.upgrade.OldChannel.Restriction;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * Turns the channels' sessions into {@code DEVICE} and {@code INVITATION} records of version 1. An
 * invitation has the ID of its channel.
 */
final class DeviceConversion {
  private static final int RECORD_VERSION = 1;
  private static final int IMPORTED = 1;
  private static final int HAS_STATED_INCARNATION = 2;
  private static final int KEYS_ERASED = 4;
  private static final int HAS_REQUEST = 8;
  private static final int REQUEST_DECLINED = 16;

  /**
   * Of two sessions with one device, both ends should select the same. So this prefers the later
   * finished handshake, and not the session that this end heard last.
   */
  private static final Comparator<OldChannel> SESSION_ORDER =
      Comparator.comparing(DeviceConversion::hasDeviceKeys)
          .thenComparing(channel -> channel.session().state() == OldSession.State.ESTABLISHED)
          .thenComparingLong(channel -> channel.session().recovery().peerRestoreSeconds())
          .thenComparingLong(channel -> hashRootKey(channel.session()));

  private final OldStore store;
  private final byte[] privateKey;
  private final InboxConversion inbox;

  DeviceConversion(OldStore store, byte[] privateKey, InboxConversion inbox) {
    this.store = store;
    this.privateKey = privateKey;
    this.inbox = inbox;
  }

  /** Returns the state of the channel's invitation, or null if it needs none. */
  static PendingInvitation.@Nullable State findInvitationState(OldChannel channel) {
    OldSession session = channel.session();
    if (channel.findClaimedHolder() != null) {
      return PendingInvitation.State.SUCCEEDED;
    }
    if (session.state() == OldSession.State.REJECTED) {
      return PendingInvitation.State.REJECTED;
    }
    if (session.secrets().invitationSecret() != null && session.secrets().peerStaticKey() == null) {
      return PendingInvitation.State.OPEN;
    }
    // An unfinished introduction gives way to a pair handshake.
    return session.awaitsInviter() && channel.introducerName().isEmpty()
        ? PendingInvitation.State.ACCEPTED
        : null;
  }

  private static boolean hasDeviceKeys(OldChannel channel) {
    OldSession session = channel.session();
    return session.secrets().rootKey() != null
        && !session.awaitsInviter()
        && session.state() != OldSession.State.REJECTED;
  }

  private static long hashRootKey(OldSession session) {
    byte[] rootKey = session.secrets().rootKey();
    return rootKey == null ? 0 : Fields.hash64(rootKey);
  }

  void forEachRecord(BiConsumer<RecordType, byte[]> writer) {
    Map<Long, List<OldChannel>> byDeviceId = new LinkedHashMap<>();
    for (OldChannel channel : store.getChannels()) {
      for (OldChannel source : listDeviceSources(channel)) {
        byDeviceId.computeIfAbsent(source.getDeviceId(), id -> new ArrayList<>(1)).add(source);
      }
      PendingInvitation.State state = findInvitationState(channel);
      if (state != null) {
        byte[] body = Fields.encode(output -> encodeInvitation(channel, state, output));
        writer.accept(RecordType.INVITATION, body);
      }
    }
    for (List<OldChannel> channels : byDeviceId.values()) {
      byte[] body = Fields.encode(output -> encodeDevice(channels, output));
      writer.accept(RecordType.DEVICE, body);
      inbox.writeAcknowledgments(channels.get(0).getDeviceId(), writer);
    }
  }

  /** Returns a channel for each device that the contact needs a record of. */
  private static List<OldChannel> listDeviceSources(OldChannel channel) {
    List<OldChannel> sources = new ArrayList<>(List.of(channel));
    Restriction confirmed = channel.restriction();
    OldChannel holder = channel.findClaimedHolder();
    if (confirmed != null && confirmed.kind() == Restriction.Kind.UNCONFIRMED) {
      sources.add(OldChannel.createKeyless(~channel.id(), confirmed.staticKey(), confirmed.zone()));
    } else if (holder != null) {
      sources.add(holder);
    }
    sources.removeIf(source -> source.findDeviceKey() == null);
    return sources;
  }

  private void encodeInvitation(
      OldChannel channel, PendingInvitation.State state, ByteBuffer output) {
    boolean isOpen = state == PendingInvitation.State.OPEN;
    OldSession session =
        isOpen || state == PendingInvitation.State.ACCEPTED ? channel.session() : OldSession.NONE;
    OldChannel holder = channel.findClaimedHolder();
    long contactId = Objects.requireNonNull(store.findContact(channel.id())).id();
    output.put((byte) RECORD_VERSION).putLong(channel.id()).putLong(contactId);
    createStream(channel).encode(output.put((byte) state.ordinal()));
    output.putLong(isOpen ? 0 : (holder != null ? holder : channel).getDeviceId());
    output.put((byte) (holder != null || (isOpen && session.recovery().isUnconfirmed()) ? 1 : 0));
    encodeChannel(channel, new SessionConversion(session, false), channel.zones(), output);
  }

  /** {@code channels} have one device. */
  private void encodeDevice(List<OldChannel> channels, ByteBuffer output) {
    OldChannel channel = Collections.max(channels, SESSION_ORDER);
    OldSession session = channel.session();
    // The stored message 1 of an accepted invitation implies the stream, and so does that of a pair
    // handshake, which therefore gives way to it.
    OldChannel accepted =
        channels.stream()
            .filter(each -> findInvitationState(each) == PendingInvitation.State.ACCEPTED)
            .findFirst()
            .orElse(null);
    boolean hasKeys = hasDeviceKeys(channel) && !(accepted != null && session.isInitiating());
    boolean isDeclined = channel.hasRestriction(Restriction.Kind.RECONNECT_DECLINED);
    Restriction request =
        isDeclined || channel.hasRestriction(Restriction.Kind.RECONNECT_REQUESTED)
            ? channel.restriction()
            : null;
    int flags =
        (session.isImported() ? IMPORTED : 0)
            | (hasKeys && !session.isInitiating() ? HAS_STATED_INCARNATION : 0)
            | (channels.stream().anyMatch(OldChannel::isRemoved) ? KEYS_ERASED : 0)
            | (request != null ? HAS_REQUEST : 0)
            | (isDeclined ? REQUEST_DECLINED : 0);
    output.put((byte) RECORD_VERSION).put((byte) flags);
    createStream(accepted != null ? accepted : channel)
        .encode(output.put(Objects.requireNonNull(channel.findDeviceKey())));
    // The present incarnation has the label 0.
    Fields.putVarints(output, 0, 0, session.recovery().peerRestoreNoticeSeconds());
    if (request != null) {
      output.putLong(request.sourceId()).putShort((short) request.zone());
    }
    Fields.putLongList(output, channel.abandonedSessionIds());
    Fields.putLongList(output, Fields.NO_LONGS);
    // A reset states that stream. If the contact has selected another session, it stays unanswered,
    // which leads to a pair handshake.
    boolean forcesReset =
        accepted != null || channels.stream().filter(DeviceConversion::hasDeviceKeys).count() > 1;
    encodeChannel(
        channel,
        new SessionConversion(hasKeys ? session : session.withoutKeys(), forcesReset),
        hasKeys ? channel.zones() : OldZones.createUnconnected(channel.getHomeZone()),
        output);
    // When its receipts are due. No reply and no refusal is pending.
    Fields.putVarints(
        output, inbox.hasPendingReceipts(channel.getDeviceId()) ? 0 : Epochs.NEVER, 0, 0, 0, 0);
    inbox.encodeRanges(
        channels,
        hasKeys ? deriveStream(session, !session.secrets().isFirstInitiator()) : null,
        output);
  }

  private static void encodeChannel(
      OldChannel channel, SessionConversion session, OldZones zones, ByteBuffer output) {
    session.encode(output);
    zones.encode(output);
    Fields.putVarints(output, channel.unansweredSinceSeconds(), channel.delaySeconds());
    output.putFloat(channel.envelopeRate());
  }

  /** Both ends derive the stream of the messages from now on, unless a handshake will state it. */
  private SendStream createStream(OldChannel channel) {
    OldSession session = channel.session();
    return session.secrets().rootKey() != null
        ? new SendStream(deriveStream(session, session.secrets().isFirstInitiator()), 0, 0)
        : createOwnStream(privateKey, channel.id());
  }

  static SendStream createOwnStream(byte[] privateKey, long channelId) {
    byte[] seed =
        Kdf.derive(privateKey, "driftpost upgraded stream", Pack.longToBigEndian(channelId));
    return new SendStream(HandshakeKeys.deriveStream(seed, true), 0, 0);
  }

  private static long deriveStream(OldSession session, boolean isInitiator) {
    return HandshakeKeys.deriveStream(
        Objects.requireNonNull(session.secrets().rootKey()), isInitiator);
  }
}
