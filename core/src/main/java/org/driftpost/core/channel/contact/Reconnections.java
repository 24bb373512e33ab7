package org.driftpost.core.channel.contact;

import java.util.Arrays;
import java.util.Objects;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.HandshakeHandler;
import org.driftpost.core.channel.protocol.PacketHandler;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Referral;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;

/**
 * Handles handshakes, and keeps one contact for each device. A first handshake that succeeds with
 * the device of another contact gives that contact its session. Until then the contact keeps its
 * own, because an invitation may be used, withdrawn or forged.
 */
public record Reconnections(
    ChannelContext context,
    HandshakeHandler handshakes,
    ContactManager contacts,
    ContactDevices devices,
    ContactMerger merger,
    PairHandshakes pairs)
    implements ChannelService, PacketHandler {

  /** It may move {@code chain} to another channel. */
  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    Channel channel = chain.channel;
    if (chain.kind == ReceiveChain.Kind.HOLDER_KEY) {
      return connectHolder(chain, packet);
    }
    Session session = channel.session;
    boolean wasInvited = session.state == Session.State.INVITED;
    boolean wasPending = session.isFirstHandshakePending();
    Outcome outcome = handshakes.handlePacket(chain, packet);
    if (!wasPending || session.isFirstHandshakePending() || session.isStopped()) {
      return outcome;
    }
    if (channel.isContact()) {
      finishConnection(channel, packet, wasInvited);
    } else {
      finishReconnection(channel, packet);
    }
    if (!session.channel.removed) {
      devices.losses().requestQueries(session.channel);
    }
    return outcome;
  }

  /** Connects to the device that used the contact's invitation before this node's restore. */
  private Outcome connectHolder(ReceiveChain chain, Packet packet) {
    Channel contact = chain.channel;
    byte[] key = new HolderKeys(context, merger.transmitter()).verifyStatement(chain, packet.body);
    int zone = Zones.getHome(packet.senderZones);
    if (contact.session.state != Session.State.INVITED
        || key == null
        || !PairHandshakes.isValid(key, zone)
        || Arrays.equals(key, identity().getPublicKey())
        || (contact.session.peerStaticKey != null && !contact.hasDevice(key))) {
      return Outcome.REFUSED;
    }
    Channel known = new DeviceIndex(channels()).find(key);
    DeviceRestriction block = known != null && known.removed ? known.restriction : null;
    if (block != null && block.sourceId() == identity().restoreSeconds) {
      // Unlike a block in the backup, the invitation cannot have overridden it.
      return Outcome.REFUSED;
    }
    boolean isUnknownDevice = contact.session.peerStaticKey == null;
    if (isUnknownDevice && known != null && (known.removed || known.hasDevice(key))) {
      devices.offerKnownDevice(contact, 0, key, zone);
      // The packet's zones are not the contact's before the owner accepts.
      return Outcome.REFUSED;
    }
    contact.session.setPeerStaticKey(key);
    contacts.releaseUnconfirmedDevice(contact);
    pairs.connect(contact, key, zone);
    if (isUnknownDevice) {
      // The owner may have replaced or blocked this device after the backup.
      contact.setRestriction(
          new DeviceRestriction(DeviceRestriction.Kind.UNCONFIRMED, 0, new byte[0], Zones.NONE));
      channels().markChanged(contact);
    }
    return Outcome.APPLIED;
  }

  private void finishConnection(Channel channel, Packet packet, boolean wasInvited) {
    Session session = channel.session;
    boolean mayHaveCrossed =
        !channels().listDuplicates(channel).isEmpty()
            || (packet.mergesContacts
                && devices.mayHaveHadSession(Objects.requireNonNull(session.peerStaticKey)));
    merger.cancelReconnections(channel);
    contacts.releaseUnconfirmedDevice(channel);
    if (channels().listDuplicates(channel).stream().anyMatch(other -> staysInUse(other, packet))) {
      return;
    }
    Channel primary = selectPrimary(channel);
    if (!primary.equals(channel)) {
      String name = channel.name;
      transferSession(channel, primary);
      channels().renameKeepingName(primary, name);
    }
    merger.mergeDuplicates(primary);
    if (mayHaveCrossed && wasInvited && session.state == Session.State.ANSWERED) {
      // The device may have given this handshake up for one that crossed it.
      pairs.queueProbe(session);
    }
  }

  private void finishReconnection(Channel reconnection, Packet packet) {
    Channel contact = channels().find(reconnection.primaryId);
    // A device that has used another session since its reply no longer has this one.
    if (contact == null
        || !channels().listDuplicates(reconnection).contains(contact)
        || contact.zones.peerSeconds > packet.sealedSeconds) {
      merger.cancelReconnection(reconnection);
    } else if ((contact.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED)
            || staysInUse(contact, packet))
        && !contact.equals(channels().findContact(reconnection.name))) {
      channels().promoteReconnection(reconnection);
      contacts.releaseUnconfirmedDevice(reconnection);
    } else {
      String name = reconnection.name;
      boolean isAmbiguous =
          reconnection.crossed && contact.zones.peerSeconds == packet.sealedSeconds;
      transferSession(reconnection, contact);
      if (isAmbiguous) {
        // The device used both sessions within one second. A reset shows whether it has this one.
        pairs.handshaker().startRecovery(contact.session);
      }
      merger.mergeDuplicates(contact);
      Channel holder = channels().findContact(name);
      if (holder == null || holder.equals(contact)) {
        channels().renameKeepingName(contact, name);
      }
    }
  }

  /** A device of release 0.3.0 has a contact for each invitation, and writes to all of them. */
  private boolean staysInUse(Channel contact, Packet handshake) {
    return !handshake.mergesContacts
        && (!contact.session.isFirstHandshakePending() || pairs.awaitsInviter(contact))
        && !contact.session.isStopped();
  }

  /** The older contact stays, unless {@code connected} has itself had an earlier device. */
  private Channel selectPrimary(Channel connected) {
    return connected.replacedKeyHashes.length > 0
        ? connected
        : channels().listDuplicates(connected).stream().findFirst().orElse(connected);
  }

  private void transferSession(Channel source, Channel primary) {
    Referral replacement = primary.isIntroduced() ? null : primary.referral;
    merger.moveContent(source, primary);
    devices.resetSession(primary);
    // The owner now has the key from the device itself.
    primary.setIntroducer(0, "");
    primary.setRestriction(null);
    primary.setReferral(replacement);
    primary.takeSession(source);
    merger.removeDuplicate(source, primary);
    channels().save(primary);
    channels().markRekeyed(primary);
    channels().requestResendScan(primary);
  }
}
