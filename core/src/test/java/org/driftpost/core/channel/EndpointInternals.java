package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.DeviceRestriction;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.ZoneState;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;

/** The tests' only access to state that an {@link Endpoint}'s public calls do not show. */
record EndpointInternals(Endpoint endpoint) {
  Session getSession(String contactName) {
    return endpoint.channels.get(contactName).session;
  }

  ZoneState getZones(String contactName) {
    return endpoint.channels.get(contactName).zones;
  }

  /** Sets the measured one-way delay, from which the re-send timeouts follow. */
  void setDelaySeconds(String contactName, int delaySeconds) {
    endpoint.channels.get(contactName).delaySeconds = delaySeconds;
  }

  long getRankingCount() {
    return endpoint.addresses.rankingCount;
  }

  List<ReceiveChain> listReceiveChains() {
    return endpoint.channels.getAll().stream()
        .flatMap(channel -> channel.session.receiveChains.stream())
        .toList();
  }

  KeyChain getListKeys(String listName) {
    return getSession(listName).receiveChains.get(0).keys;
  }

  /** Returns the hash of the device that gets the contact's private messages, or 0. */
  long findConfirmedDevice(long contactId) {
    Channel channel = endpoint.channels.findContact(contactId);
    return channel == null
            || channel.session.peerStaticKey == null
            || channel.isIntroduced()
            || channel.hasRestriction(DeviceRestriction.Kind.UNCONFIRMED)
        ? 0
        : channel.getDeviceHash();
  }

  /** Gives each pending group notice its vaccine, and returns the IDs of their recipients. */
  Set<Long> acknowledgeGroupNotices(Runnable commit) {
    Set<Long> recipientIds = new HashSet<>();
    for (Channel contact : endpoint.channels.getAll()) {
      for (OutboxEntry entry : List.copyOf(contact.pendingMessages)) {
        if (entry.transmission != null && entry.transmission.groupLink != null) {
          recipientIds.add(contact.id);
          endpoint.handleVaccine(entry.transmission.addresses.get(0).computeValue());
          commit.run();
        }
      }
    }
    return recipientIds;
  }

  boolean isRecipientOf(byte[] envelope) {
    return endpoint.addresses.find(Envelope.getAddress(envelope, 0)) != null;
  }

  /** Returns the envelope sealed again after {@code editor}, if it is for this endpoint. */
  byte[] rewritePacket(byte[] envelope, Consumer<Packet> editor) {
    AddressTable.Match match = endpoint.addresses.find(Envelope.getAddress(envelope, 0));
    if (match == null) {
      return envelope;
    }
    byte[] key = KeyChain.deriveEnvelopeKey(match.window().deriveEpochKey());
    byte[] header = Arrays.copyOf(envelope, Envelope.HEADER_BYTES);
    byte[] plaintext =
        Siv.open(key, header, Arrays.copyOfRange(envelope, header.length, envelope.length));
    long expirySeconds = Envelope.getExpirySeconds(envelope, 0);
    Packet packet = Packet.decode(ByteBuffer.wrap(plaintext), expirySeconds);
    editor.accept(packet);
    ByteBuffer output = ByteBuffer.allocate(plaintext.length);
    packet.encode(output, expirySeconds);
    return org.bouncycastle.util.Arrays.concatenate(header, Siv.seal(key, header, output.array()));
  }
}
