package org.driftpost.core.channel.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Durations;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;

/** Encrypts packets at the addresses of a send chain. Every method only stages. */
public record Sealer(
    ChannelStore store,
    Channels channels,
    NodeClock clock,
    RandomSource random,
    ZoneResolver zones,
    Carrier carrier) {
  static final int OVERHEAD_BYTES = Envelope.HEADER_BYTES + Siv.OVERHEAD_BYTES;

  /** The most by which the ends of one envelope's packets differ. */
  static final int MAX_END_SPREAD_SECONDS = Durations.HOUR_SECONDS;

  /** The address of one envelope, as the values from which its vaccine also derives. */
  record Address(int space, long secret) {
    long computeValue() {
      return AddressSpace.computeAddress(space, secret);
    }
  }

  /** Packets with the size class of their envelopes, and the default stream of their chain. */
  record Payload(List<Packet> packets, int sizeClass, long defaultStream) {
    /** Selects the smallest size class. */
    Payload(Packet packet, long defaultStream) {
      this(
          List.of(packet),
          selectSizeClass(packet, packet.getEncodedBytes(defaultStream)),
          defaultStream);
    }

    /** Returns the packet that has the channel's options. */
    Packet getLast() {
      return packets.get(packets.size() - 1);
    }
  }

  /** Every urgent envelope has this class, so its length tells carriers nothing about an alarm. */
  static final int URGENT_SIZE_CLASS = Envelope.SIZE_CLASS_COUNT - 1;

  static int getCapacityBytes(int sizeClass) {
    return Envelope.getSizeClassBytes(sizeClass) - OVERHEAD_BYTES;
  }

  static int selectSizeClass(Packet packet, int packetBytes) {
    boolean isReceipt = packet.kind() == Packet.Kind.RECEIPT;
    return selectSizeClass(isReceipt ? Priority.CONTROL : Priority.ORDINARY, packetBytes);
  }

  /** Carriers know an envelope's priority only from its length. */
  static int selectSizeClass(Priority priority, int packetBytes) {
    int minBytes = priority == Priority.CONTROL ? 0 : Envelope.MAX_CONTROL_BYTES + 1;
    return Envelope.selectSizeClass(Math.max(minBytes, OVERHEAD_BYTES + packetBytes));
  }

  /** Returns whether the largest envelope holds {@code packet}. */
  public static boolean fitsEnvelope(Packet packet, long defaultStream) {
    return OVERHEAD_BYTES + packet.getEncodedBytes(defaultStream) <= Envelope.MAX_BYTES;
  }

  /** Reserves space for an envelope to each zone; returns false without space or addresses. */
  boolean canSend(SendChain chain, int[] destinations) {
    return canSend(chain, destinations, 0, 0);
  }

  boolean canSend(SendChain chain, int[] destinations, int furtherBytes, int freeBytes) {
    for (int zone : destinations) {
      if (chain.getCount(getSpace(chain, zone)) == SendChain.MAX_INDEX_COUNT) {
        return false;
      }
    }
    return store.reserveSpace(
        furtherBytes + destinations.length * RecordStore.getRecordBytes(Envelope.MAX_BYTES),
        freeBytes);
  }

  /** Returns the address space of an envelope that leaves now. */
  int getSpace(SendChain chain, int zone) {
    return AddressSpace.pack(chain.getEpoch(clock.getNowSeconds()), zones.getSpaceZone(zone));
  }

  /** Sends at the next index of the zone's space. The caller saves the chain's count. */
  Address sendNext(Channel channel, SendChain chain, Payload payload, int zone, Priority priority) {
    return sendCounted(
        channel, chain, payload, zone, chain.takeIndex(getSpace(chain, zone)), priority);
  }

  /** Sends at an {@code index} that the caller has taken from the zone's space. */
  Address sendCounted(
      Channel channel, SendChain chain, Payload payload, int zone, int index, Priority priority) {
    int space = getSpace(chain, zone);
    Packet packet = payload.getLast();
    Packet.Status status = packet.status();
    if (status != null) {
      packet =
          packet.withStatus(
              new Packet.Status(
                  status.senderZones(),
                  status.recipientZonesDigest(),
                  chain.getPreviousEpochCount(space)));
    }
    if (priority == Priority.URGENT) {
      chain.getMarkerSchedule(space).addUrgentEnvelope();
    }
    channels.addMarkerCandidate(channel);
    List<Packet> packets = new ArrayList<>(payload.packets());
    packets.set(packets.size() - 1, packet);
    Payload counted = new Payload(packets, payload.sizeClass(), payload.defaultStream());
    return sendAt(chain.keys, counted, zone, space, index, priority);
  }

  /** Sends at one index, in place of an own envelope that is there. */
  Address sendAt(
      KeyChain keys, Payload payload, int zone, int space, int index, Priority priority) {
    byte[] epochKey = keys.deriveEpochKey(AddressSpace.getEpoch(space));
    Address address = new Address(space, computeSecret(epochKey, space, index));
    long value = address.computeValue();
    carrier.removeOwnEnvelope(value);
    carrier.addOwnEnvelope(encrypt(payload, epochKey, value, zone), priority);
    return address;
  }

  /** Sends on a {@link SharedChannel}, whose addresses have no vaccine, and returns the address. */
  public long sendShared(
      KeyChain keys,
      Packet packet,
      long defaultStream,
      int epoch,
      int zone,
      int index,
      Priority priority) {
    byte[] epochKey = keys.deriveEpochKey(epoch);
    long address =
        computeSecret(epochKey, AddressSpace.pack(epoch, zones.getSpaceZone(zone)), index);
    Payload payload =
        priority == Priority.URGENT
            ? new Payload(List.of(packet), URGENT_SIZE_CLASS, defaultStream)
            : new Payload(packet, defaultStream);
    carrier.addOwnEnvelope(encrypt(payload, epochKey, address, zone), priority);
    return address;
  }

  private static long computeSecret(byte[] epochKey, int space, int index) {
    return KeyChain.createAddressPrf(epochKey).apply(AddressSpace.getPrfInput(space, index));
  }

  private byte[] encrypt(Payload payload, byte[] epochKey, long address, int zone) {
    LongSummaryStatistics ends =
        payload.packets().stream().mapToLong(Packet::getEndSeconds).summaryStatistics();
    // The slack hides the sealing time. The envelope rounds its expiry up to an hour.
    long limitSeconds = ends.getMin() + Envelope.MAX_EXPIRY_SLACK_SECONDS - Durations.HOUR_SECONDS;
    long expirySeconds = ends.getMax() + random.nextInt((int) (limitSeconds - ends.getMax()));
    byte[] envelope = Envelope.create(payload.sizeClass(), address, expirySeconds, zone);
    ByteBuffer plaintext = ByteBuffer.allocate(envelope.length - OVERHEAD_BYTES);
    Packet.encodeAll(
        payload.packets(),
        plaintext,
        Envelope.getExpirySeconds(envelope, 0),
        payload.defaultStream());
    byte[] header = Arrays.copyOf(envelope, Envelope.HEADER_BYTES);
    byte[] ciphertext = Siv.seal(KeyChain.deriveEnvelopeKey(epochKey), header, plaintext.array());
    System.arraycopy(ciphertext, 0, envelope, Envelope.HEADER_BYTES, ciphertext.length);
    return envelope;
  }
}
