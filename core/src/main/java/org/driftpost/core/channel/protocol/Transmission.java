package org.driftpost.core.channel.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.envelope.Envelope;
import org.jspecify.annotations.Nullable;

/** An item that is due to one device, and the envelopes with it that may still be delivered. */
final class Transmission {
  /** More than re-sends to two zones need. An older envelope is withdrawn and forgotten. */
  static final int MAX_ENVELOPE_COUNT = 8;

  /** The length of a record with envelopes to two zones. */
  static final int TYPICAL_BYTES = 84;

  /** For a stable sort, so that no backlog holds an urgent message back. */
  static final Comparator<Transmission> URGENT_FIRST =
      Comparator.comparing(transmission -> !transmission.isUrgent());

  /** No chain has this number. */
  static final int NO_CHAIN = Integer.MAX_VALUE;

  private static final int VERSION = 1;

  // The flags of the record's state word.
  private static final int HAS_LEFT = 1;
  private static final int NEEDS_RECEIPT = 2;
  private static final int IS_PRIVATE = 4;

  final Device device;
  final Item item;

  /** The label of the device's incarnation that its envelopes are for. */
  final long incarnation;

  /** Oldest first. */
  final List<Sealer.Address> addresses = new ArrayList<>(0);

  // The latest envelope. The session ID is 0 while there is none that the device can open.
  long sessionId;
  int chainNumber;
  int index;
  long sealedSeconds;
  int zones;
  int timeoutCount;

  /** When its present period of 72 h began. Re-sends after a timeout or a move do not extend it. */
  long periodStartSeconds;

  /** Whether a peer has taken one of its envelopes. */
  boolean hasLeft;

  /** Whether a vaccine at one of its addresses may be that of another packet. */
  boolean needsReceipt;

  /** Whether it is a message to a contact, and not to a group. */
  boolean isPrivate;

  // The remaining fields are not stored.
  /** Negative until it is first sealed. */
  int recordId = -1;

  /** The acknowledgments that count as sent once the latest envelopes have left. */
  int[] carriedIds = Packet.NO_IDS;

  /** The envelopes with {@link #carriedIds} that have yet to leave. */
  long[] unsentAddresses = Fields.NO_LONGS;

  Transmission(Device device, Item item, long incarnation) {
    this.device = device;
    this.item = item;
    this.incarnation = incarnation;
  }

  long getEndSeconds() {
    return item.endSeconds();
  }

  /** Returns when its latest envelope becomes useless. */
  long getEnvelopeEndSeconds() {
    return Math.min(item.endSeconds(), sealedSeconds + Envelope.MAX_TTL_SECONDS);
  }

  /** Returns whether a new envelope would add little to the copies of its latest one. */
  boolean isEnvelopeEnding(long nowSeconds) {
    return getEnvelopeEndSeconds() - nowSeconds
        <= Math.min(Sealer.MAX_END_SPREAD_SECONDS, nowSeconds - sealedSeconds);
  }

  /** Returns when the first envelope of its present period ends, if the item lasts that long. */
  long getRenewalSeconds() {
    return periodStartSeconds + Envelope.MAX_TTL_SECONDS;
  }

  /** Returns whether {@code address} is among those of its latest sealing. */
  boolean isLatest(Sealer.Address address) {
    int latestCount = Zones.getTrip(zones) == Zones.NONE ? 1 : 2;
    return addresses.lastIndexOf(address) >= Math.max(0, addresses.size() - latestCount);
  }

  void addUnsentAddress(long address) {
    unsentAddresses = Arrays.copyOf(unsentAddresses, unsentAddresses.length + 1);
    unsentAddresses[unsentAddresses.length - 1] = address;
  }

  /** Returns whether {@code address} was the last of the {@link #unsentAddresses}. */
  boolean removeUnsentAddress(long address) {
    int previousCount = unsentAddresses.length;
    unsentAddresses = Arrays.stream(unsentAddresses).filter(each -> each != address).toArray();
    return previousCount > 0 && unsentAddresses.length == 0;
  }

  boolean isUrgent() {
    return item.kind() == Item.Kind.URGENT_MESSAGE;
  }

  Priority getPriority() {
    return isUrgent() ? Priority.URGENT : Priority.ORDINARY;
  }

  /** Returns whether its record counts toward the share of notices and list copies. */
  boolean usesShare() {
    return item.kind() == Item.Kind.LIST_COPY || !item.kind().isMessage();
  }

  long encodeState() {
    return (hasLeft ? HAS_LEFT : 0)
        | (needsReceipt ? NEEDS_RECEIPT : 0)
        | (isPrivate ? IS_PRIVATE : 0);
  }

  void encode(ByteBuffer output) {
    output.put((byte) VERSION).putLong(device.getId()).putLong(item.id());
    Fields.putVarints(
        output,
        item.revision() & 0xffffffffL,
        item.endSeconds(),
        item.kind().ordinal(),
        incarnation);
    output.putLong(sessionId).putInt((int) sealedSeconds).putInt(zones);
    output.putInt((int) periodStartSeconds);
    Fields.putVarints(output, chainNumber, index, timeoutCount, addresses.size());
    addresses.forEach(address -> output.putInt(address.space()).putLong(address.secret()));
  }

  /** Returns null if the record of its device is gone. */
  static @Nullable Transmission decode(ByteBuffer input, long state, Channels channels) {
    Fields.getVersion(input, VERSION);
    if (!(channels.find(input.getLong()) instanceof Device device)) {
      return null;
    }
    Item item =
        new Item(
            input.getLong(),
            Fields.getVarint(input),
            Fields.getLongVarint(input),
            Item.Kind.values()[Fields.getVarint(input)]);
    Transmission decoded = new Transmission(device, item, Fields.getLongVarint(input));
    decoded.sessionId = input.getLong();
    decoded.sealedSeconds = Fields.getSeconds(input);
    decoded.zones = input.getInt();
    decoded.periodStartSeconds = Fields.getSeconds(input);
    decoded.chainNumber = Fields.getVarint(input);
    decoded.index = Fields.getVarint(input);
    decoded.timeoutCount = Fields.getVarint(input);
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      decoded.addresses.add(new Sealer.Address(input.getInt(), input.getLong()));
    }
    decoded.hasLeft = (state & HAS_LEFT) != 0;
    decoded.needsReceipt = (state & NEEDS_RECEIPT) != 0;
    decoded.isPrivate = (state & IS_PRIVATE) != 0;
    return decoded;
  }
}
