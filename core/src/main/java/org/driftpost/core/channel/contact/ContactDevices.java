package org.driftpost.core.channel.contact;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.Zones;

/** Ends a contact's session, and blocks devices. Every method only stages. */
public record ContactDevices(ChannelContext context) implements ChannelService {

  /** Cuts the contact's device off, and keeps the pending messages for the next one. */
  void forgetDevice(Channel channel) {
    if (channel.session.peerStaticKey != null) {
      addReplacedKey(channel, channel.session.peerStaticKey);
    }
    endSession(channel);
    channel.forgetDevice();
    stopLists(channel);
  }

  /** Starts the channel over with the same device, which has lost its end. */
  void resetSession(Channel channel) {
    long introducerId = channel.introducerId;
    String introducerName = channel.introducerName;
    DeviceRestriction restriction = channel.restriction;
    boolean unconfirmed = channel.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED);
    endSession(channel);
    channel.forgetDevice();
    channel.setIntroducer(introducerId, introducerName);
    channel.setRestriction(unconfirmed ? restriction : null);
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

  /** Extends a block to the device that a group or an introduction now names for that contact. */
  void updateBlock(Channel blocked, byte[] staticKey, int zone, String name) {
    byte[] previousKey = Objects.requireNonNull(blocked.restriction).staticKey();
    if (!wasReplaced(blocked, staticKey)) {
      if (!Arrays.equals(previousKey, staticKey)) {
        addReplacedKey(blocked, previousKey);
      }
      blocked.setRestriction(
          new DeviceRestriction(DeviceRestriction.Kind.BLOCKED, 0, staticKey, zone));
    }
    blocked.setLabel(blocked.name.isEmpty() ? name : blocked.name);
    channels().save(blocked);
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

  private void endSession(Channel channel) {
    outbox().withdrawEnvelopes(channel);
    receipts().dropPending(channel);
    for (OutboxEntry entry : channel.pendingMessages) {
      // An introduction is for one device, and a group sends again what the next one may have.
      if (entry.hasAnyFlag(OutboxEntry.NOTICE) && entry.sequence == 0) {
        outbox().finish(entry, OutboxEntry.CANCELLED);
      }
    }
    channel.pendingMessages.removeIf(entry -> !outbox().isPending(entry));
    Session session = channel.session;
    boolean isUnanswered =
        session.rootKey == null || session.findHandshake(ReceiveChain.Kind.INVITATION) != null;
    // The next session can show the gaps of a stream only if it gets that stream from its start.
    if (!isUnanswered || !channel.sendOrder.isAllPending(channel.pendingMessages)) {
      channel.sendOrder.startSession(clock().getNowSeconds(), random());
    }
  }

  private static void addReplacedKey(Channel channel, byte[] staticKey) {
    channel.setReplacedKeyHashes(
        LongStream.concat(
                LongStream.of(Fields.hash64(staticKey)), Arrays.stream(channel.replacedKeyHashes))
            .limit(Notice.MAX_REPLACED_KEYS)
            .toArray());
  }
}
