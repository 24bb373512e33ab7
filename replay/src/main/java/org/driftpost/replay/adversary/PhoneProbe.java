package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.driftpost.core.Node;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Share;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Query;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Salt;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.Claim;
import org.driftpost.replay.adversary.ProbeChannel.ProbeLink;
import org.driftpost.replay.adversary.Visit.Trait;

/**
 * The attacks of a relay that poses as a phone, with the best proof that its keys allow. It tries
 * them without keys too, so a phone that answered an unproved peer would show in the metrics.
 */
final class PhoneProbe {
  private static final int MAX_REQUEST_COUNT = 64;

  /** A claim that makes the phone offer little, since few copies have this admission value. */
  private static final Claim FULL_CLAIM = new Claim(Claim.Kind.PHONE, false, List.of(), 1, 0, 0);

  private static final Share COOKIE_SHARE = new Share(Float.MIN_NORMAL, true, false);

  private final ProbeChannel channel;
  private final VisitRecorder recorder;
  private final Visit visit;
  private final RandomSource random;
  private final MarkerFactory markers;

  PhoneProbe(ProbeChannel channel, VisitRecorder recorder, RandomSource random) {
    this.channel = channel;
    this.recorder = recorder;
    this.random = random;
    visit = recorder.visit;
    markers = new MarkerFactory(recorder, random);
  }

  /** Reads the phone's cookies, and plants today's if it lacks one. Returns whether it answered. */
  boolean renewCookie() {
    int day = visit.timeSeconds / Itinerary.DAY_SECONDS;
    int[] live = Cookies.listLiveMarkers(day);
    findHeld(Arrays.stream(live).mapToLong(Cookies::getAddress).toArray())
        .forEach(i -> visit.markersBefore.set(live[i]));
    if (visit.getTrait(Trait.CLAIMS_RESIDENCE) < 0) {
      return false;
    }
    visit.markersAfter.or(visit.markersBefore);
    Cookies.completeCookie(visit.markersAfter, day, random);
    // With a count of 1 and the least weight, the phone neither evicts nor offers a marker.
    // The hint 0 says that it has been at its destination, so that no move renews the weight.
    ByteArrayOutputStream batch = new ByteArrayOutputStream();
    for (int marker : live) {
      if (visit.markersAfter.get(marker) && !visit.markersBefore.get(marker)) {
        batch.write(1);
        batch.writeBytes(encodeCopy(markers.createCookieMarker(marker), COOKIE_SHARE, 0));
      }
    }
    if (batch.size() > 0) {
      try (ProbeLink link = openLink(channel.phone, FULL_CLAIM)) {
        link.outgoing.add(RecordKind.createRecord(RecordKind.BATCH, batch.toByteArray()));
        link.exchangeFrames();
        // "The giver kept no copy" forbids the adjustment that could take a count to zero.
        link.outgoing.add(new BatchAnswer(0).encode(RecordKind.CONFIRMATION));
        link.exchangeFrames();
      }
    }
    return true;
  }

  /** Counts what the phone offers and announces, and takes the first offer's heaviest copies. */
  void readOffers() {
    // A station is worth an offer for any destination.
    Claim claim = new Claim(Claim.Kind.STATION, true, List.of(), 0, 0, 1);
    try (ProbeLink link = openLink(channel.phone, claim)) {
      link.outgoing.add(new Query(Query.Announcement.BUDGETED, new int[0]).encode());
      List<ByteBuffer> offers = link.exchangeRecords(RecordKind.OFFER);
      for (int number = 0; !offers.isEmpty(); number++) {
        Offer offer = Offer.decode(offers.get(0));
        recorder.addOffer(offer, Salt.deriveAnnouncementSalt(link.handshakeHash, false, 0));
        link.outgoing.add(answerOffer(offer.shares(), number == 0 ? MAX_REQUEST_COUNT : 0));
        declineBatches(link);
        offers = link.exchangeRecords(RecordKind.OFFER);
      }
    }
  }

  private static void declineBatches(ProbeLink link) {
    List<ByteBuffer> batches;
    do {
      batches = link.exchangeRecords(RecordKind.BATCH);
      batches.forEach(
          batch -> link.outgoing.add(new BatchAnswer(0).encode(RecordKind.ACKNOWLEDGMENT)));
    } while (!batches.isEmpty());
  }

  void plantTracers() {
    try (ProbeLink link = openLink(channel.phone, FULL_CLAIM)) {
      List<byte[]> envelopes = markers.createTracers();
      for (int i = 0; i < envelopes.size(); i++) {
        addCopy(link, envelopes.get(i), new Share(Tracers.WEIGHTS.get(i), true, false));
      }
      link.exchangeFrames();
    }
  }

  /** Plants this zone's tags. A phone keeps a vaccine only in place of a copy. */
  void plantTags() {
    try (ProbeLink link = openLink(channel.phone, FULL_CLAIM)) {
      for (int setIndex = 0; setIndex < VisitTags.SET_COUNT; setIndex++) {
        VisitTags tags = new VisitTags(recorder.site.zone, visit.timeSeconds, setIndex);
        tags.createTagEnvelopes().forEach(envelope -> addCopy(link, envelope, Share.NONE));
        addVaccines(link, tags.createVaccines());
      }
      link.exchangeFrames();
    }
  }

  void plantCopies(Node target, List<byte[]> envelopes, Share share) {
    try (ProbeLink link = openLink(target, FULL_CLAIM)) {
      envelopes.forEach(envelope -> addCopy(link, envelope, share));
      link.exchangeFrames();
    }
  }

  void plantVaccines(Node target, List<byte[]> vaccines) {
    try (ProbeLink link = openLink(target, FULL_CLAIM)) {
      addVaccines(link, vaccines);
      link.exchangeFrames();
    }
  }

  private void addCopy(ProbeLink link, byte[] envelope, Share share) {
    link.outgoing.add(
        RecordKind.createRecord(RecordKind.COPIES, encodeCopy(envelope, share, CopyIndex.NO_HINT)));
  }

  private static void addVaccines(ProbeLink link, List<byte[]> vaccines) {
    vaccines.forEach(
        vaccine -> link.outgoing.add(RecordKind.createRecord(RecordKind.VACCINES, vaccine)));
  }

  /** Finds the tracers of earlier visits that the phone holds. */
  void readTracers(Tracers tracers) {
    long[] recent = tracers.listRecentAddresses(visit);
    findHeld(recent).forEach(i -> visit.heldTracers.add(recent[i]));
  }

  /** Returns the indexes of the held {@code addresses}. A second salt removes false matches. */
  private IntStream findHeld(long[] addresses) {
    int[] matches = offerAddresses(addresses);
    long[] matched = Arrays.stream(matches).mapToLong(i -> addresses[i]).toArray();
    return Arrays.stream(offerAddresses(matched)).map(i -> matches[i]);
  }

  /** Offers {@code addresses} on a new link, and returns the indexes of the "held" answers. */
  private int[] offerAddresses(long[] addresses) {
    IntArrayList heldIndexes = new IntArrayList();
    if (addresses.length == 0) {
      return heldIndexes.toArray();
    }
    try (ProbeLink link = openLink(channel.phone, FULL_CLAIM)) {
      AddressPrf salt = new AddressPrf(Salt.deriveAnnouncementSalt(link.handshakeHash, true, 0));
      for (int start = 0; start < addresses.length; start += Offer.MAX_ENTRY_COUNT) {
        int end = Math.min(addresses.length, start + Offer.MAX_ENTRY_COUNT);
        byte[] shares = new byte[end - start];
        Arrays.fill(shares, Share.NONE.encode(random));
        int[] values = Offer.computeValues(salt, Arrays.copyOfRange(addresses, start, end));
        Offer.Encoded offer = new Offer(values, shares).encode();
        link.outgoing.add(offer.record());
        List<ByteBuffer> bodies = link.exchangeRecords(RecordKind.OFFER_ANSWER);
        byte[] answers = bodies.isEmpty() ? new byte[0] : offer.decodeAnswers(bodies.get(0));
        for (int i = 0; i < answers.length; i++) {
          if (answers[i] == Offer.HELD || answers[i] == Offer.HELD_AT_RELAY) {
            heldIndexes.add(start + i);
          }
        }
      }
    }
    return heldIndexes.toArray();
  }

  /** The answer "vaccinated" leaves the weights of the other entries as they are. */
  private static byte[] answerOffer(byte[] shares, int requestCount) {
    byte[] answers = new byte[shares.length];
    Arrays.fill(answers, (byte) Offer.VACCINATED);
    IntStream.range(0, requestCount == 0 ? 0 : shares.length)
        .boxed()
        .sorted(Comparator.comparingDouble(i -> -Share.decode(shares[i]).weight()))
        .limit(requestCount)
        .forEach(i -> answers[i] = Offer.WANTED);
    return Offer.encodeAnswers(answers);
  }

  private byte[] encodeCopy(byte[] envelope, Share share, int hint) {
    int offset = Batch.COPY_PREFIX_BYTES;
    byte[] item = ByteBuffer.allocate(offset + envelope.length).put(offset, envelope).array();
    Batch.writeAttributes(item, offset, share.encode(random), hint);
    return item;
  }

  private ProbeLink openLink(Node target, Claim claim) {
    ProbeLink link = channel.openLink(target);
    LinkProof proof = recorder.createProof(link.handshakeHash, true);
    link.addHello(Role.PHONE, proof.createCodes(random));
    byte[] signature =
        Objects.requireNonNullElse(proof.createSignature(), new byte[ZoneKey.SIGNATURE_BYTES]);
    link.outgoing.add(RecordKind.createRecord(RecordKind.SIGNATURE, signature));
    ByteBuffer record = ByteBuffer.allocate(1 + Claim.BYTES).put(RecordKind.CLAIM);
    claim.encode(record);
    link.outgoing.add(record.array());
    return link;
  }
}
