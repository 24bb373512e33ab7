package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;

/** The items for one device that share an envelope to each of its zones, oldest first. */
final class Bundle {
  /** Why a transmission needs an envelope. */
  enum Reason {
    NO_ENVELOPE,
    ENVELOPE_ENDED,
    MOVE,
    TIMEOUT,
    /** Its envelope has not left, and a larger one replaces it. Its timers go on. */
    REPLACEMENT
  }

  /** {@code packetBytes} is the encoded length of {@code packet}. */
  record Entry(
      Transmission transmission, DueItem due, Reason reason, Packet packet, int packetBytes) {}

  record Slot(Sealer.Address address, int index) {}

  final int[] destinations;
  final List<Entry> entries = new ArrayList<>(1);

  /** For each destination, the envelope that holds the entries with {@link Reason#REPLACEMENT}. */
  final List<Slot> envelopes = new ArrayList<>(1);

  Bundle(int[] destinations) {
    this.destinations = destinations;
  }

  Entry getLast() {
    return entries.get(entries.size() - 1);
  }

  /** Returns the bytes of all packets, with the separator that a further one needs. */
  int getPacketBytes() {
    return entries.stream().mapToInt(entry -> entry.packetBytes + 1).sum();
  }

  /** Returns how many of its items will count toward the share once they are sealed. */
  int countNewSharedItems() {
    return (int)
        entries.stream()
            .filter(entry -> entry.transmission.usesShare() && entry.transmission.recordId < 0)
            .count();
  }

  /** Returns whether {@code added}, which takes {@code addedBytes} with its options, may join. */
  boolean accepts(Entry added, int addedBytes, int[] addedDestinations) {
    LongSummaryStatistics ends = new LongSummaryStatistics();
    ends.accept(added.packet.getEndSeconds());
    entries.forEach(entry -> ends.accept(entry.packet.getEndSeconds()));
    int packetBytes = getPacketBytes();
    return Arrays.equals(destinations, addedDestinations)
        && added.transmission.getPriority() != Priority.URGENT
        && getLast().transmission.getPriority() != Priority.URGENT
        && entries.stream().noneMatch(entry -> entry.transmission.equals(added.transmission))
        && ends.getMax() - ends.getMin() <= Sealer.MAX_END_SPREAD_SECONDS
        && Sealer.OVERHEAD_BYTES + packetBytes + addedBytes <= Envelope.MAX_BYTES
        && getEnvelopeBytes(added, packetBytes + addedBytes)
            < getEnvelopeBytes(added, packetBytes - 1) + getEnvelopeBytes(added, addedBytes);
  }

  private static int getEnvelopeBytes(Entry entry, int packetBytes) {
    return Envelope.getSizeClassBytes(Sealer.selectSizeClass(entry.packet, packetBytes));
  }
}
