package org.driftpost.core.channel;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;

/** The tests' only access to state that an {@link Endpoint}'s public calls do not show. */
record EndpointInternals(Endpoint endpoint) {
  /** Returns the session on which the contact is written to. */
  Session getSession(String contactName) {
    return getDevice(contactName).getSendingChannel().getSession();
  }

  ZoneState getZones(String contactName) {
    return getDevice(contactName).getZones();
  }

  /** Moves the average one-way delay, from which the re-send timeouts follow, to that value. */
  void setDelaySeconds(String contactName, int delaySeconds) {
    Device device = getDevice(contactName);
    for (int previous = -1; previous != device.getDelaySeconds(); ) {
      previous = device.getDelaySeconds();
      device.addDelaySample(delaySeconds);
    }
  }

  /** Returns the zones in which any channel expects an envelope that can be unexpired. */
  int[] listReceivingZones(long nowSeconds) {
    IntArrayList zones = new IntArrayList();
    for (int epoch = Epochs.getOldestLiveEpoch(nowSeconds);
        epoch <= Epochs.getEpoch(nowSeconds) + 1;
        epoch++) {
      for (Channel channel : endpoint.channels.getListening()) {
        zones.addAll(endpoint.zones.getReceivingZones(channel, epoch));
      }
    }
    return Arrays.stream(zones.toArray()).distinct().toArray();
  }

  long getRankingCount() {
    return endpoint.addresses.getRankingCount();
  }

  List<ReceiveChain> listReceiveChains() {
    return endpoint.channels.getListening().stream()
        .flatMap(channel -> channel.getSession().getReceiveChains().stream())
        .toList();
  }

  /** Returns the ID of the device that gets the contact's private messages, or 0. */
  long findConfirmedDevice(long contactId) {
    return isHeld(contactId) ? 0 : findBoundDevice(contactId);
  }

  boolean isHeld(long contactId) {
    long resolvedId = endpoint.directory.resolveAlias(contactId);
    return endpoint.directory.getRoute(resolvedId) == Directory.Route.HELD;
  }

  /** Like {@link #findConfirmedDevice}, but also returns the device of a held contact. */
  long findBoundDevice(long contactId) {
    long resolvedId = endpoint.directory.resolveAlias(contactId);
    return endpoint.directory.isRemoved(resolvedId)
            || endpoint.getMessenger().findContact(resolvedId).state() == Contact.State.INTRODUCED
        ? 0
        : endpoint.directory.getDeviceId(resolvedId);
  }

  /** Returns the IDs of the devices to which one of {@code envelopes} is addressed. */
  Set<Long> findRecipientDevices(List<byte[]> envelopes, long nowSeconds) {
    Set<Long> addresses = new HashSet<>();
    envelopes.forEach(envelope -> addresses.add(Envelope.getAddress(envelope, 0)));
    Set<Long> deviceIds = new HashSet<>();
    for (Device device : endpoint.channels.list(Device.class)) {
      for (SendChain chain : device.getSession().listCountedChains()) {
        chain.forEachUsedAddress(
            nowSeconds,
            address -> {
              if (addresses.contains(address)) {
                deviceIds.add(device.getId());
              }
            });
      }
    }
    return deviceIds;
  }

  boolean isRecipientOf(byte[] envelope) {
    return findMatch(envelope) != null;
  }

  /** Returns the key that opens {@code envelope}, which is for this endpoint. */
  byte[] getEnvelopeKey(byte[] envelope) {
    return KeyChain.deriveEnvelopeKey(findMatch(envelope).window().deriveEpochKey());
  }

  /** Returns the packets of {@code envelope}, which is for this endpoint. */
  List<Packet> openEnvelope(byte[] envelope) {
    byte[] plaintext =
        Siv.open(
            getEnvelopeKey(envelope),
            Arrays.copyOf(envelope, Envelope.HEADER_BYTES),
            Arrays.copyOfRange(envelope, Envelope.HEADER_BYTES, envelope.length));
    return Packet.decodeAll(
        ByteBuffer.wrap(plaintext),
        Envelope.getExpirySeconds(envelope, 0),
        getStream(envelope),
        endpoint.packets.codec());
  }

  /** Returns the envelope sealed again after {@code editor}, if it is for this endpoint. */
  byte[] rewritePackets(byte[] envelope, UnaryOperator<Packet> editor) {
    if (!isRecipientOf(envelope)) {
      return envelope;
    }
    ByteBuffer output =
        ByteBuffer.allocate(envelope.length - Envelope.HEADER_BYTES - Siv.OVERHEAD_BYTES);
    Packet.encodeAll(
        openEnvelope(envelope).stream().map(editor).toList(),
        output,
        Envelope.getExpirySeconds(envelope, 0),
        getStream(envelope));
    byte[] header = Arrays.copyOf(envelope, Envelope.HEADER_BYTES);
    return org.bouncycastle.util.Arrays.concatenate(
        header, Siv.seal(getEnvelopeKey(envelope), header, output.array()));
  }

  boolean isOnListChain(byte[] envelope) {
    return isOnChain(ReceiveChain.Kind.LIST, envelope);
  }

  boolean isOnChain(ReceiveChain.Kind kind, byte[] envelope) {
    AddressTable.Match match = findMatch(envelope);
    return match != null && match.window().chain.kind == kind;
  }

  private long getStream(byte[] envelope) {
    return findMatch(envelope).window().chain.getDefaultStream();
  }

  private AddressTable.Match findMatch(byte[] envelope) {
    return endpoint.addresses.find(Envelope.getAddress(envelope, 0));
  }

  private Device getDevice(String contactName) {
    long contactId = endpoint.getMessenger().findContact(contactName).id();
    return (Device) endpoint.channels.find(endpoint.directory.getDeviceId(contactId));
  }
}
