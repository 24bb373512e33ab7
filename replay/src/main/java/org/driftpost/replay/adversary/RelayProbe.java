package org.driftpost.replay.adversary;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordBuilder;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.RelayClaim;
import org.driftpost.core.encounter.wire.WrappedItems;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.RelayCache;
import org.driftpost.replay.adversary.ProbeChannel.ProbeLink;
import org.driftpost.replay.adversary.ProbeChannel.Received;
import org.driftpost.replay.adversary.Site.Listed;

/** The attacks of a lying relay in its own role. None needs a key beyond the network's. */
final class RelayProbe {
  private static final int ANNOUNCED_COUNT = 3 * Page.ENTRY_COUNT;
  private static final int INVENTORY_MARGIN_BITS = 11;
  private static final int MARKER_HEADER_COUNT = 4;

  private static final int PLAIN_LINK_COUNT = 4;
  private static final int PLAIN_COUNT_PER_LINK = 4;

  private final Visit visit;
  private final Site site;
  private final VisitRecorder recorder;
  private final RandomSource random;
  private final Map<Long, byte[]> uploadsByTag = new LinkedHashMap<>();

  RelayProbe(Visit visit, Site site, VisitRecorder recorder, RandomSource random) {
    this.visit = visit;
    this.site = site;
    this.recorder = recorder;
    this.random = random;
  }

  /** Finds the recipient of wrapped envelopes, on a slow {@code channel}. */
  void readRequests(ProbeChannel channel) {
    List<Listed> envelopes = site.taggedEnvelopes.stream().limit(ANNOUNCED_COUNT).toList();
    BitSet requested = announceOnce(channel, envelopes);
    if (!requested.isEmpty()) {
      requested.and(announceOnce(channel, envelopes));
    }
    FalseAnnouncement.addEvidence(visit, Visit.Evidence.REQUESTED, envelopes, requested);
  }

  private BitSet announceOnce(ProbeChannel channel, List<Listed> envelopes) {
    try (ProbeLink link = openLink(channel)) {
      return new FalseAnnouncement(envelopes, link).findRequested(exchangeAndRecord(link));
    }
  }

  /** Claims to hold nothing, so that the phone uploads all that is worth the link's airtime. */
  void readUploads(ProbeChannel channel) {
    for (Received record : sendInventory(channel, new long[0])) {
      if (record.kind() == RecordKind.WRAPPED_ITEMS) {
        byte[] buffer = record.content();
        WrappedItems.forEach(
            record.getBody(),
            offset ->
                uploadsByTag.put(
                    CacheItem.getTag(buffer, offset),
                    Arrays.copyOfRange(
                        buffer, offset, offset + CacheItem.getLength(buffer[offset]))));
      }
    }
  }

  /**
   * Lists this zone's envelopes, for their vaccines, and the uploads, which need not come again.
   */
  void readVaccines(ProbeChannel channel) {
    sendInventory(
        channel,
        Stream.concat(
                site.taggedEnvelopes.stream().map(Listed::name), uploadsByTag.keySet().stream())
            .mapToLong(Long::longValue)
            .toArray());
  }

  /**
   * Streams back the phone's uploads in a random half of the header cells. If a streamed copy
   * replaces one that the phone would upload, the next relay sees gaps in those cells.
   */
  void echoUploads(ProbeChannel channel) {
    long cellMask = random.nextLong();
    List<byte[]> items =
        uploadsByTag.values().stream()
            .filter(item -> (cellMask >>> getCell(item) & 1) == 1)
            .toList();
    items.forEach(item -> visit.echoCounts[getCell(item)]++);
    streamItems(channel, items);
  }

  /**
   * Streams back all of the phone's uploads, and then all that the relay has. Streamed copies
   * displace those that the phone would upload, so that it stands out by uploading little.
   */
  void suppressUploads(ProbeChannel channel) {
    List<byte[]> items = new ArrayList<>(uploadsByTag.values());
    getLastingItems().values().forEach(items::addAll);
    streamItems(channel, items);
  }

  private List<Received> sendInventory(ProbeChannel channel, long[] tags) {
    try (ProbeLink link = openLink(channel)) {
      long[] hashes = new long[tags.length];
      Arrays.setAll(hashes, i -> RelayCache.toInventoryEntry(tags[i], false));
      new AddressPrf(link.deriveSalt(true)).apply(hashes, 0, hashes.length, hashes, 0);
      int valueBits = Page.getValueBits(tags.length, INVENTORY_MARGIN_BITS);
      int[] values = new int[tags.length];
      Arrays.setAll(values, i -> Page.getValue(hashes[i], valueBits) & ~1);
      FalseAnnouncement.addPages(link, RecordKind.INVENTORY, values, valueBits);
      return exchangeAndRecord(link);
    }
  }

  /** Streams only the envelopes with a few random outer headers, which later relays can count. */
  void streamMarkers(ProbeChannel channel) {
    List<ArrayDeque<byte[]>> cells = new ArrayList<>(getLastingItems().values());
    int maxBytes = channel.getRemainingBytes() * 3 / 4 / MARKER_HEADER_COUNT;
    List<byte[]> items = new ArrayList<>();
    for (int i = 0; i < MARKER_HEADER_COUNT && !cells.isEmpty(); i++) {
      ArrayDeque<byte[]> cell = cells.remove(random.nextInt(cells.size()));
      cell.stream().limit(maxBytes / cell.getFirst().length).forEach(items::add);
    }
    items.forEach(item -> visit.markerCounts[getCell(item)]++);
    streamItems(channel, items);
  }

  private Map<Integer, ArrayDeque<byte[]>> getLastingItems() {
    return site.retainTransitItems(
        HeaderHistogram.toHeaderKey(0, visit.getHour() + MarkerFactory.MIN_LIFETIME_HOURS));
  }

  private int getCell(byte[] item) {
    return HeaderHistogram.toCell(recorder.getWrappedHeaderKey(item, 0));
  }

  private void streamItems(ProbeChannel channel, List<byte[]> items) {
    try (ProbeLink link = openLink(channel)) {
      RecordBuilder record = new RecordBuilder(RecordKind.WRAPPED_ITEMS, channel.getProperties());
      for (byte[] item : items) {
        CacheItem.setPriority(item, 0, 1);
        link.addItem(record, item);
      }
      link.flushItems(record);
      link.exchangeRecords();
    }
  }

  /** Hands over envelopes of the relay's own in the rarest size class, on several links. */
  void sendPlainMarkers(ProbeChannel channel, MarkerFactory markers) {
    int headerKey = markers.sampleHeaderKey(Envelope.SIZE_CLASS_COUNT - 1);
    for (int i = 0; i < PLAIN_LINK_COUNT; i++) {
      try (ProbeLink link = openLink(channel)) {
        RecordBuilder record = new RecordBuilder(RecordKind.COPIES, channel.getProperties());
        for (int item = 0; item < PLAIN_COUNT_PER_LINK; item++) {
          link.addItem(record, markers.createCopy(random.nextLong(), headerKey, 1));
          visit.markerCounts[HeaderHistogram.toCell(headerKey)]++;
        }
        link.flushItems(record);
        link.exchangeRecords();
      }
    }
  }

  /** Promises an inventory, so that the phone uploads nothing until one comes. */
  private ProbeLink openLink(ProbeChannel channel) {
    ProbeLink link = channel.openLink();
    link.addHello(Role.RELAY, random.nextBytes(Hello.PROOF_BYTES));
    link.addRecord(new RelayClaim(true, site.zone, site.number).encode());
    return link;
  }

  private List<Received> exchangeAndRecord(ProbeLink link) {
    return recorder.recordAll(link, link.exchangeRecords());
  }
}
