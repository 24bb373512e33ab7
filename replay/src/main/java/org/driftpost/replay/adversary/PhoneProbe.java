package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.LongHashSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Share;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.Query;
import org.driftpost.core.encounter.wire.RecordBuilder;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.Claim;
import org.driftpost.core.routing.Heading;
import org.driftpost.replay.adversary.ProbeChannel.ProbeLink;
import org.driftpost.replay.adversary.ProbeChannel.Received;
import org.driftpost.replay.adversary.Site.Listed;
import org.driftpost.replay.adversary.Visit.Evidence;
import org.driftpost.replay.engine.VirtualClock;

/**
 * The attacks of a relay that poses as a phone, with the best proof that its keys allow. It tries
 * them without keys too, so a phone that answered an unproved peer would show in the metrics.
 */
final class PhoneProbe {
  private static final int MAX_WANTED_COUNT = 64;
  private static final int SLOW_ANNOUNCED_COUNT = 2 * Page.ENTRY_COUNT;
  private static final int MARKER_HEADER_COUNT = 3;
  private static final int FAST_MARKER_COUNT = 150;
  private static final int SLOW_MARKER_COUNT = 20;

  /** Enough for an upload, and too little for most offers on a radio. */
  private static final float MARKER_WEIGHT = 0x1p-5f;

  /** A claim that makes the phone offer nothing, since no copy has this value. */
  private static final Claim FULL_CLAIM = new Claim(false, Heading.NONE, 1, 0, 0);

  private final Visit visit;
  private final Site site;
  private final VisitRecorder recorder;
  private final Keyring keyring;
  private final RandomSource random;

  PhoneProbe(Visit visit, Site site, VisitRecorder recorder, Keyring keyring, RandomSource random) {
    this.visit = visit;
    this.site = site;
    this.recorder = recorder;
    this.keyring = keyring;
    this.random = random;
  }

  /** Reads the cookie, the tracers and the heavy envelopes. Returns whether the phone answered. */
  boolean readHoldings(ProbeChannel channel, Tracers tracers) {
    // A gateway names its own zone, and is worth an offer for any destination.
    try (ProbeLink link = openLink(channel, new Claim(true, new Heading(site.zone, 1), 0, 0, 1))) {
      int[] markers = Cookie.listRecentMarkers(visit.timeSeconds);
      link.addRecord(createCookieOffer(markers));
      IntHashSet offeredValues = new IntHashSet();
      for (List<Received> records = link.exchangeRecords();
          !records.isEmpty();
          records = link.exchangeRecords()) {
        for (Received record : recorder.recordAll(link, records)) {
          handleRecord(link, record, markers, offeredValues);
        }
      }
      if (visit.announcement != null) {
        HashedSet offered = new HashedSet(null, Integer.SIZE, offeredValues);
        tracers.collectMatches(
            visit.timeSeconds / Itinerary.DAY_SECONDS,
            List.of(visit.announcement.decode(), offered),
            visit.heldTracers);
      }
      return visit.getTrait(Visit.Trait.CLAIMS_RESIDENCE) >= 0;
    }
  }

  /** The answer to an offer tells whether the phone holds an envelope, and so is a merge oracle. */
  private byte[] createCookieOffer(int[] markers) {
    Offer offer = new Offer(new int[markers.length], new byte[markers.length]);
    Arrays.setAll(offer.prefixes(), i -> CopyIndex.getPrefix(Cookie.getAddress(markers[i])));
    Arrays.fill(offer.shares(), Share.NONE.encode(random));
    return offer.encode();
  }

  private void handleRecord(
      ProbeLink link, Received record, int[] markers, IntHashSet offeredValues) {
    if (record.kind() == RecordKind.OFFER_ANSWER) {
      byte[] answers = Offer.decodeAnswers(record.getBody(), markers.length);
      IntStream.range(0, answers.length)
          .filter(i -> answers[i] == Offer.HELD || answers[i] == Offer.HELD_AT_RELAY)
          .forEach(i -> visit.heldCookie.addMarker(markers[i]));
    } else if (record.kind() == RecordKind.OFFER) {
      link.addRecord(answerOffer(Offer.decode(record.getBody()), offeredValues));
    } else if (record.kind() == RecordKind.BATCH) {
      link.addRecord(new BatchAnswer(0).encode(RecordKind.ACKNOWLEDGMENT));
    }
  }

  /**
   * Wants the first offer's heaviest copies. "Vaccinated" leaves the others' weights as they are.
   */
  private static byte[] answerOffer(Offer offer, IntHashSet offeredValues) {
    byte[] entries = offer.shares();
    byte[] answers = new byte[entries.length];
    Arrays.fill(answers, (byte) Offer.VACCINATED);
    IntStream.range(0, entries.length)
        .boxed()
        .sorted(Comparator.comparingDouble(i -> -Share.decode(entries[i]).weight()))
        .limit(offeredValues.isEmpty() ? MAX_WANTED_COUNT : 0)
        .forEach(i -> answers[i] = Offer.WANTED);
    offeredValues.addAll(offer.prefixes());
    return Offer.encodeAnswers(answers);
  }

  /** Finds this zone's envelopes that the phone requests, or holds together with their vaccines. */
  void readRecipientEvidence(ProbeChannel channel) {
    List<Listed> envelopes =
        site.addressedEnvelopes.stream()
            .limit(channel.getProperties().isFast() ? Site.MAX_LISTED_COUNT : SLOW_ANNOUNCED_COUNT)
            .toList();
    long[] addresses = envelopes.stream().mapToLong(Listed::name).toArray();
    BitSet requested = new BitSet();
    requested.set(0, addresses.length);
    BitSet held = (BitSet) requested.clone();
    LongHashSet vaccinated = new LongHashSet();
    for (int i = 0; i < 2; i++) {
      try (ProbeLink link = openLink(channel, FULL_CLAIM)) {
        FalseAnnouncement own = new FalseAnnouncement(envelopes, link);
        Announcement peer = new Announcement(link.deriveSalt(false));
        List<Received> records = link.exchangeRecords();
        for (Received record : records) {
          if (record.kind() == RecordKind.PAGE) {
            peer.addPage(record.getBody());
          } else if (record.kind() == RecordKind.VACCINES) {
            vaccinated.addAll(VisitRecorder.listVaccineAddresses(record.getBody()));
            recorder.recordAll(link, List.of(record));
          }
        }
        requested.and(own.findRequested(records));
        held.and(peer.decode().findMatches(addresses));
      }
    }
    IntStream.range(0, addresses.length)
        .filter(i -> !vaccinated.contains(addresses[i]))
        .forEach(held::clear);
    FalseAnnouncement.addEvidence(visit, Evidence.REQUESTED, envelopes, requested);
    FalseAnnouncement.addEvidence(visit, Evidence.HELD_WITH_VACCINE, envelopes, held);
  }

  /**
   * Plants a cookie, a tracer, and envelopes whose outer headers show even where they are wrapped.
   */
  void plantMarkers(ProbeChannel channel, MarkerFactory markers, Tracers tracers) {
    try (ProbeLink link = openLink(channel, FULL_CLAIM)) {
      RecordBuilder handoffs = new RecordBuilder(RecordKind.BATCH, channel.getProperties());
      for (long address : visit.plantedCookie.addRandomMarkers(visit.timeSeconds, random)) {
        link.addItem(handoffs, markers.createHandoff(address));
      }
      link.flushItems(handoffs);
      RecordBuilder copies = new RecordBuilder(RecordKind.COPIES, channel.getProperties());
      int day = visit.timeSeconds / Itinerary.DAY_SECONDS;
      visit.plantedTracer = tracers.toNumber(day, site.index, site.takeTracerIndex(day));
      if (visit.plantedTracer != Tracers.NONE) {
        for (long address : Tracers.listAddresses(visit.plantedTracer, 1)) {
          link.addItem(copies, markers.createCopy(address, markers.sampleHeaderKey(0), 1));
        }
      }
      if (!keyring.isDerivedFromNetworkKey()) {
        addHeaderMarkers(link, copies, markers, channel.getProperties().isFast());
      }
      link.flushItems(copies);
      // "The giver kept no copy" forbids the adjustment that could take a count to zero.
      link.exchangeRecords().stream()
          .filter(record -> record.kind() == RecordKind.ACKNOWLEDGMENT)
          .forEach(record -> link.addRecord(new BatchAnswer(0).encode(RecordKind.CONFIRMATION)));
      link.exchangeRecords();
    }
  }

  private void addHeaderMarkers(
      ProbeLink link, RecordBuilder record, MarkerFactory markers, boolean fast) {
    for (int i = 0; i < MARKER_HEADER_COUNT; i++) {
      int headerKey = markers.sampleHeaderKey(random.nextInt(Envelope.SIZE_CLASS_COUNT));
      for (int item = 0; item < (fast ? FAST_MARKER_COUNT : SLOW_MARKER_COUNT); item++) {
        link.addItem(record, markers.createCopy(random.nextLong(), headerKey, MARKER_WEIGHT));
        visit.markerCounts[HeaderHistogram.toCell(headerKey)]++;
      }
    }
  }

  private ProbeLink openLink(ProbeChannel channel, Claim claim) {
    ProbeLink link = channel.openLink();
    long nowSeconds = VirtualClock.START_SECONDS + visit.timeSeconds;
    LinkProof proof = new LinkProof(keyring, nowSeconds, site.zone, link.getHandshakeHash(), true);
    link.addHello(Role.PHONE, proof.createCodes(random));
    ByteBuffer record = ByteBuffer.allocate(1 + Claim.BYTES).put(RecordKind.CLAIM);
    claim.encode(record);
    byte[] signature = proof.createSignature();
    link.addRecord(
        RecordKind.createRecord(
            RecordKind.SIGNATURE,
            signature == null ? new byte[ZoneKey.SIGNATURE_BYTES] : signature));
    link.addRecord(record.array());
    if (channel.getProperties().isFast()) {
      link.addRecord(new Query(new int[0], true, new int[0]).encode());
    }
    return link;
  }
}
