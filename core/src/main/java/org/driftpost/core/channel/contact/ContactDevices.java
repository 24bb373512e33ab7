package org.driftpost.core.channel.contact;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.LossCheck;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.Referral;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.Zones;

/** Ends a contact's session, and blocks devices. Every method only stages. */
public record ContactDevices(
    ChannelContext context, ReferralNotices notices, ContactMerger merger, LossCheck losses)
    implements ChannelService {

  /** Cuts the contact's device off, and keeps the pending messages for the next one. */
  void forgetDevice(Channel channel) {
    merger.cancelReconnections(channel);
    merger.mergeDuplicates(channel);
    if (channel.session.peerStaticKey != null) {
      addReplacedKey(channel, channel.session.peerStaticKey);
    }
    releaseDevice(channel);
  }

  /** As {@link #forgetDevice}, but the device is neither recorded as replaced nor merged. */
  void releaseDevice(Channel channel) {
    endDevicePeriod(channel);
    notices.withdrawNotices(channel);
    endSession(channel, false);
    outbox().redirectMessages(channel);
    channel.forgetDevice();
    stopLists(channel);
  }

  /** Records that later messages are not for the contact's current device, unless it returns. */
  void endDevicePeriod(Channel channel) {
    if (channel.session.peerStaticKey != null) {
      channel.deviceHistory.endPeriod(channel.getDeviceHash(), clock().getWallSeconds());
    }
  }

  /** Starts the channel over with the same device, which has lost its end. */
  void resetSession(Channel channel) {
    for (Channel other : channels().listDuplicates(channel)) {
      if (!other.isContact()) {
        other.markCrossed();
        channels().save(other);
      }
    }
    long introducerId = channel.introducerId;
    String introducerName = channel.introducerName;
    DeviceRestriction restriction = channel.restriction;
    boolean unconfirmed = channel.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED);
    // The device may have ranked a message in the session that ends, before its reply arrived.
    endSession(
        channel,
        channel.pendingMessages.stream()
            .anyMatch(entry -> entry.isListed() && entry.hasEverLeft()));
    channel.forgetSession();
    channel.setIntroducer(introducerId, introducerName);
    channel.setRestriction(unconfirmed ? restriction : null);
  }

  /** Returns whether the device may hold a session that this node has erased or lost. */
  boolean mayHaveHadSession(byte[] staticKey) {
    return identity().restoreSeconds != 0 || channels().hasFormerDevice(staticKey);
  }

  /** Returns a restriction from which the owner can return to the contact's current device. */
  static DeviceRestriction createRestriction(
      Channel channel, DeviceRestriction.Kind kind, long sourceId) {
    byte[] key = channel.session.peerStaticKey;
    Invitation introduction = Referrals.findInvitation(channel);
    int zone =
        channel.isIntroduced() && introduction != null
            ? introduction.zone()
            : Zones.getHome(channel.zones.peer);
    return new DeviceRestriction(kind, sourceId, key == null ? new byte[0] : key, zone);
  }

  /**
   * Extends a block to the device that {@code sourceId}, a team or an introducer, now names for
   * that contact. After an unblock, that device is only on offer.
   */
  void updateBlock(Channel blocked, long sourceId, byte[] staticKey, int zone, String name) {
    if (Arrays.equals(Objects.requireNonNull(blocked.restriction).staticKey(), staticKey)) {
      blocked.setRestriction(blocked.restriction.copyWithZone(zone));
    } else if (channels().reports.findReporterId(staticKey) != 0) {
      // An introduction that a later one has overtaken must not displace it.
      addReplacedKey(blocked, staticKey);
    } else if (!wasReplaced(blocked, staticKey)) {
      Invitation previous = Referrals.findInvitation(blocked);
      if (previous != null && !Arrays.equals(previous.staticKey(), staticKey)) {
        addReplacedKey(blocked, previous.staticKey());
      }
      blocked.setReferral(createOffer(sourceId, staticKey, zone));
    }
    blocked.setLabel(blocked.name.isEmpty() ? name : blocked.name);
    channels().save(blocked);
    channels().markChanged(blocked);
  }

  /** Returns an offer without a name or a secret, whose acceptance starts a pair handshake. */
  static Referral createOffer(long sourceId, byte[] staticKey, int zone) {
    Invitation invitation =
        new Invitation(staticKey, new byte[Fields.KEY_BYTES], zone, Invitation.PERMANENT, 0);
    Notice notice =
        new Notice(Notice.Type.INTRODUCTION_TO_INITIATOR, invitation, "", Fields.NO_LONGS);
    return new Referral(sourceId, notice.encode());
  }

  /**
   * Asks the owner whether a device is that of {@code contact}, if it is blocked, is another
   * contact's, or has an untrusted source. {@code sourceId} is the team that says so, or 0 for the
   * device itself.
   */
  void offerKnownDevice(Channel contact, long sourceId, byte[] staticKey, int zone) {
    if (contact.referral == null
        && !channels().reports.isOfferDeclined(staticKey)
        && channels().reports.findReporterId(staticKey) == 0) {
      contact.setReferral(createOffer(sourceId, staticKey, zone));
      holdContact(contact);
    }
  }

  /** Stores a report, and holds every contact with that device. The caller has reserved space. */
  void reportDevice(long keyHash, long reporterId) {
    channels().reports.addReport(keyHash, reporterId);
    for (Channel channel : channels().getAll()) {
      byte[] key = channel.session.peerStaticKey;
      boolean isNew = channel.reporterId == 0 && key != null && Fields.hash64(key) == keyHash;
      if (dropReportedOffer(channel) || isNew) {
        holdContact(channel);
      }
    }
  }

  /** Ends the offer of a reported device, and returns whether there was one. The caller saves. */
  boolean dropReportedOffer(Channel channel) {
    Invitation offer = channel.isIntroduced() ? null : Referrals.findInvitation(channel);
    if (offer == null || channels().reports.findReporterId(offer.staticKey()) == 0) {
      return false;
    }
    withdrawOffer(channel);
    return true;
  }

  /** Turns the contact's offer into a report of its current device. The caller saves. */
  void withdrawOffer(Channel channel) {
    if (channel.session.peerStaticKey != null) {
      // The offer also said that the current device is replaced.
      long keyHash = Fields.hash64(channel.session.peerStaticKey);
      channels().reports.addReport(keyHash, Referrals.getIntroducerId(channel));
    }
    channel.setReferral(null);
  }

  /** Saves a contact whose report or offer has changed, and withdraws its envelopes. */
  void holdContact(Channel channel) {
    outbox().withdrawEnvelopes(channel);
    channels().save(channel);
    channels().markRekeyed(channel);
    channels().requestResendScan(channel);
  }

  /** Declines the report and the offer, and resumes every contact with the current device. */
  void declineReplacement(Channel channel) {
    byte[] key = channel.session.peerStaticKey;
    Invitation offer = Referrals.findInvitation(channel);
    if (offer != null) {
      channels().reports.declineOffer(offer.staticKey());
    }
    channel.setReferral(null);
    if (key != null) {
      channels().reports.declineReport(key, clock().getNowSeconds());
    }
    for (Channel other : channels().getAll()) {
      if (other.equals(channel) || (key != null && other.hasDevice(key))) {
        channels().save(other);
        channels().markRekeyed(other);
        channels().requestResendScan(other);
      }
    }
  }

  /** Returns the hashes of the contact's replaced keys, without one that it uses again. */
  static long[] listReplacedKeys(Channel channel) {
    byte[] key = channel.session.peerStaticKey;
    return Arrays.stream(channel.replacedKeyHashes)
        .filter(hash -> key == null || hash != Fields.hash64(key))
        .toArray();
  }

  static boolean wasReplaced(Channel channel, byte[] staticKey) {
    return org.bouncycastle.util.Arrays.contains(
        channel.replacedKeyHashes, Fields.hash64(staticKey));
  }

  /** A device that is cut off must not go on writing to its lists. */
  void stopLists(Channel owner) {
    for (Channel list : groups().getAll()) {
      if (list.getGroup().ownerId == owner.id && !list.session.receiveChains.isEmpty()) {
        list.session.receiveChains.clear();
        channels().save(list);
        channels().markRekeyed(list);
      }
    }
  }

  private void endSession(Channel channel, boolean endsStream) {
    outbox().withdrawEnvelopes(channel);
    receipts().dropPending(channel);
    for (OutboxEntry entry : channel.pendingMessages) {
      // A group sends again what the next session may have.
      if (entry.hasAnyFlag(OutboxEntry.NOTICE) && entry.sequence == 0 && !entry.isReferral()) {
        outbox().finish(entry, OutboxEntry.CANCELLED);
      }
    }
    channel.pendingMessages.removeIf(entry -> !outbox().isPending(entry));
    // The next session can show the gaps of a stream only if it gets that stream from its start.
    if (endsStream
        || !channel.session.isFirstHandshakePending()
        || !channel.sendOrder.isAllPending(channel.pendingMessages)) {
      channel.sendOrder.startSession(clock().getNowSeconds(), random());
    }
  }

  static void addReplacedKey(Channel channel, byte[] staticKey) {
    channel.setReplacedKeyHashes(
        LongStream.concat(
                LongStream.of(Fields.hash64(staticKey)), Arrays.stream(channel.replacedKeyHashes))
            .distinct()
            .limit(Notice.MAX_REPLACED_KEYS)
            .toArray());
  }
}
