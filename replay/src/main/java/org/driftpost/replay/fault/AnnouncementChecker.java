package org.driftpost.replay.fault;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.encounter.wire.OfferFormat;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.Query;
import org.driftpost.core.encounter.wire.RecordKind;

/** P4: two salted lists of one identity, its clones included, share only what chance gives. */
final class AnnouncementChecker implements Device.Observer {
  /** Per compared pair. A million runs compare under a billion pairs. */
  private static final double FALSE_ALARM_PROBABILITY = 1e-13;

  private static final int COMPARED_PAGE_COUNT = 8;

  private final Device device;

  /** The sorted values of the latest records, for each kind. */
  private final Map<Statistic, Deque<int[]>> recentValues = new EnumMap<>(Statistic.class);

  AnnouncementChecker(Device device) {
    this.device = device;
  }

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    byte kind = buffer[offset];
    ByteBuffer body = ByteBuffer.wrap(buffer, offset + 1, length - 1);
    if (sent && (kind == RecordKind.QUERY || kind == RecordKind.EXTENDED_QUERY)) {
      IntStream values = Arrays.stream(Query.decode(body).values());
      compareValues(Statistic.COMPARED_QUERY_PAIRS, values, Query.VALUE_BITS);
    } else if (sent && (kind == RecordKind.OFFER || kind == RecordKind.COMPACT_OFFER)) {
      OfferFormat format = kind == RecordKind.OFFER ? OfferFormat.FIXED : OfferFormat.COMPACT;
      int[] values = format.decodeOffer(body).values();
      if (format == OfferFormat.FIXED) {
        compareValues(Statistic.COMPARED_OFFER_PAIRS, Arrays.stream(values), format.valueBits);
      }
      // Offers of either format are also compared in the bits that both have.
      compareValues(
          Statistic.COMPARED_TRUNCATED_OFFER_PAIRS,
          Arrays.stream(values).map(OfferFormat.COMPACT::truncateValue),
          OfferFormat.COMPACT.valueBits);
    } else if (sent && kind == RecordKind.PAGE) {
      Page page = Page.decode(body);
      compareValues(
          Statistic.COMPARED_ANNOUNCEMENT_PAIRS, Arrays.stream(page.values()), page.valueBits());
    } else if (sent
        && kind == RecordKind.DIRECT
        && body.remaining() >= Short.BYTES
        && body.getShort() == DirectRecords.OFFER_BYTES
        && body.get() == DirectRecords.OFFER) {
      IntStream values = IntStream.generate(body::getInt).limit(DirectRecords.OFFER_ENTRY_COUNT);
      compareValues(Statistic.COMPARED_DIRECT_OFFER_PAIRS, values, Integer.SIZE);
    }
  }

  private void compareValues(Statistic kind, IntStream sentValues, int valueBits) {
    int[] values = sentValues.sorted().distinct().toArray();
    Deque<int[]> recentPages = recentValues.computeIfAbsent(kind, unused -> new ArrayDeque<>());
    for (int[] earlier : recentPages) {
      device.context.count(kind);
      // For independent values, P(at least k shared) <= mean^k / k!.
      double mean = (double) values.length * earlier.length / (1L << valueBits);
      double probability = 1;
      int sharedCount = 0;
      for (int value : values) {
        if (Arrays.binarySearch(earlier, value) >= 0) {
          probability *= mean / ++sharedCount;
        }
      }
      if (probability < FALSE_ALARM_PROBABILITY) {
        throw new Violation("P4", "two lists of %s share %s entries", device, sharedCount);
      }
    }
    recentPages.add(values);
    if (recentPages.size() > COMPARED_PAGE_COUNT) {
      recentPages.remove();
    }
  }
}
