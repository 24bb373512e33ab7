package org.driftpost.core.testing;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Share;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.CompactCopies;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.OfferFormat;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.Query;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.encounter.wire.Salt;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.policy.Claim;

/** A peer that speaks the wire protocol as a test tells it to, and logs what it receives. */
public final class ScriptedPeer extends LinkAdapter implements Link.Handler {
  /** So many of the largest envelopes fit in a record. */
  private static final int RECORD_ITEM_COUNT = 20;

  /** The values of the node's Golomb-Rice pages. */
  public final Set<Integer> announcedValues = new HashSet<>();

  public final List<Page> pages = new ArrayList<>();
  public final List<Request> requests = new ArrayList<>();
  public final List<Short> requestedPositions = new ArrayList<>();
  public final List<Query> queries = new ArrayList<>();
  public final List<Offer> offers = new ArrayList<>();

  /** The envelopes with which the node replied to a query or a request. */
  public final List<byte[]> replies = new ArrayList<>();

  public final List<Claim> claims = new ArrayList<>();

  /** The envelopes that the node offered. */
  public final List<byte[]> offeredEnvelopes = new ArrayList<>();

  /** The frames and the kinds of record that the node sent. */
  public final List<byte[]> frames = new ArrayList<>();

  public final Set<Byte> recordKinds = new HashSet<>();
  public final List<byte[]> vaccines = new ArrayList<>();

  /** The node's answers to {@link #probe}. */
  public final List<Integer> answers = new ArrayList<>();

  private final TestNetwork network;
  private final Role role;
  private final LinkProperties properties;
  private final Link link;
  private Keyring keyring;
  private int site;
  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private final ArrayDeque<byte[]> items = new ArrayDeque<>();
  private Page announcement = createPage(31, 1, 2, 3, 4, 5, 6, 7, 8);
  private final List<byte[]> probedEnvelopes = new ArrayList<>();
  private final List<Long> queriedAddresses = new ArrayList<>();
  private Offer.Encoded sentOffer = new Offer(new int[0], new byte[0]).encode();
  private Revision revision = Revision.BASE;
  private OfferFormat probeFormat = OfferFormat.FIXED;
  private boolean answering = true;
  private int answerCode = Offer.WANTED;
  private boolean accepting;
  private boolean batchOpen;
  private int storedCount;
  private int roundNumber;
  private int lastRoundNumber;
  private byte[] handshakeHash = new byte[0];
  private boolean initiator;
  private byte[] nodeSalt = new byte[0];

  public ScriptedPeer(TestNetwork network, Role role, LinkProperties properties) {
    this.network = network;
    this.role = role;
    this.properties = properties;
    keyring = network.createKeyring(role, 0);
    byte[] key = keyring.getNetworkKeys(network.clock.getWallMillis() / 1000).get(0);
    link = new Link(true, key, properties, network.clock, network.random, this);
  }

  /** Uses the keys of the village at {@code enrolledSite}, and claims to be at {@code newSite}. */
  public ScriptedPeer setSites(int enrolledSite, int newSite) {
    keyring = network.createKeyring(role, enrolledSite);
    site = newSite;
    return this;
  }

  /** Hands over {@code givenCount} copies of each envelope, with a weight of 1. */
  public ScriptedPeer offer(List<byte[]> envelopes, int givenCount) {
    envelopes.forEach(
        envelope ->
            items.add(
                ByteBuffer.allocate(Batch.HANDOFF_PREFIX_BYTES + envelope.length)
                    .put((byte) givenCount)
                    .put((byte) 0)
                    .put((byte) CopyIndex.NO_HINT)
                    .put(envelope)
                    .array()));
    return this;
  }

  /** States {@code newRevision} in the claim, and queries by it. This peer skips compact offers. */
  public ScriptedPeer setRevision(Revision newRevision) {
    revision = newRevision;
    return this;
  }

  /** Selects the format of the offer of {@link #probe}. A compact answer is not decoded. */
  public ScriptedPeer setProbeFormat(OfferFormat format) {
    probeFormat = format;
    return this;
  }

  /** Proves no key, as a relay that poses as a phone. */
  public ScriptedPeer removeKeys() {
    keyring = network.createKeyring(Role.RELAY, site);
    return this;
  }

  /** Sends cache copies of {@code weight}, without an offer. */
  public ScriptedPeer sendCopies(List<byte[]> envelopes, float weight) {
    return sendCopies(envelopes, new Share(weight, false, false));
  }

  public ScriptedPeer sendCopies(List<byte[]> envelopes, Share share) {
    byte[] prefix = {share.encode(network.random), (byte) CopyIndex.NO_HINT};
    return addItems(
        RecordKind.COPIES,
        envelopes,
        envelope -> org.bouncycastle.util.Arrays.concatenate(prefix, envelope));
  }

  /** Sends the vaccines of envelopes from {@link TestNetwork#createEnvelope}. */
  public ScriptedPeer sendVaccines(List<byte[]> envelopes) {
    return addItems(RecordKind.VACCINES, envelopes, TestNetwork::getVaccine);
  }

  /** Offers the envelopes, to learn the node's {@link #answers}, but never sends them. */
  public ScriptedPeer probe(List<byte[]> envelopes) {
    probedEnvelopes.addAll(envelopes);
    return this;
  }

  /** Queries for the envelopes, instead of asking for an announcement. */
  public ScriptedPeer query(List<byte[]> envelopes) {
    queriedAddresses.addAll(TestNetwork.getAddresses(envelopes));
    return this;
  }

  private ScriptedPeer addItems(byte kind, List<byte[]> envelopes, UnaryOperator<byte[]> encoder) {
    for (int start = 0; start < envelopes.size(); start += RECORD_ITEM_COUNT) {
      List<byte[]> part =
          envelopes.subList(start, Math.min(envelopes.size(), start + RECORD_ITEM_COUNT));
      records.add(joinItems(kind, part.stream().map(encoder).toList()));
    }
    return this;
  }

  static byte[] joinItems(byte kind, List<byte[]> items) {
    return RecordKind.createRecord(
        kind, org.bouncycastle.util.Arrays.concatenate(items.toArray(new byte[0][])));
  }

  public List<Long> getOfferedAddresses() {
    return TestNetwork.getAddresses(offeredEnvelopes);
  }

  /** Leaves the node's offers unanswered, so that its weights stay as they are. */
  public ScriptedPeer ignoreOffers() {
    answering = false;
    return this;
  }

  /** Answers every entry of the node's offers with {@code code}. */
  public ScriptedPeer answerOffers(int code) {
    answerCode = code;
    return this;
  }

  /** Returns whether the node's first query lists the address of {@code envelope}. */
  public boolean isQueried(byte[] envelope) {
    long hash = new AddressPrf(nodeSalt).apply(Envelope.getAddress(envelope, 0));
    return IntArrayList.from(queries.get(0).values())
        .contains(Query.computeValue(hash, queries.get(0).revision()));
  }

  /** Returns the value by which the node's offers name {@code address}. */
  public int computeOfferValue(long address) {
    return Offer.computeValues(new AddressPrf(nodeSalt), new long[] {address})[0];
  }

  /** Returns the share of {@code address} in the node's first offer. */
  public Share getOfferedShare(long address) {
    int value = computeOfferValue(address);
    Offer offer = offers.get(0);
    return Share.decode(offer.shares()[IntArrayList.from(offer.values()).indexOf(value)]);
  }

  /** Acknowledges the node's batches, which are otherwise logged and declined. */
  public ScriptedPeer acceptBatches() {
    accepting = true;
    return this;
  }

  /** Starts {@code count} more rounds, each at the node's end record. */
  public ScriptedPeer addRounds(int count) {
    lastRoundNumber += count;
    return this;
  }

  /** Replaces the announcement with one page of {@code values}. */
  public ScriptedPeer announce(int valueBits, int... values) {
    announcement = createPage(valueBits, values);
    return this;
  }

  private static Page createPage(int valueBits, int... values) {
    return new Page(true, valueBits, values);
  }

  /** Adds a record to send after the hello. */
  public ScriptedPeer addRecord(byte[] record) {
    records.add(record);
    return this;
  }

  public ScriptedPeer visit(TestDevice device) {
    new TestLink(network.clock, properties, this, device.node.startEncounter(properties))
        .observeSecondSide(frames::add)
        .runAndClose(Integer.MAX_VALUE);
    return this;
  }

  /** Returns how many offered envelopes the node stored. */
  public int getStoredCount() {
    return storedCount;
  }

  /** Returns whether the node's announcement lists {@code envelope}. */
  public boolean isAnnounced(byte[] envelope) {
    long hash = new AddressPrf(nodeSalt).apply(Envelope.getAddress(envelope, 0));
    return !pages.isEmpty()
        && announcedValues.contains(Page.getValue(hash, pages.get(0).valueBits()));
  }

  /** Returns the salt of the node's announcement. */
  public byte[] getNodeSalt() {
    return nodeSalt;
  }

  @Override
  protected Link getLink() {
    return link;
  }

  @Override
  public void handleEstablished(byte[] handshakeHash, boolean initiator) {
    nodeSalt = Salt.deriveAnnouncementSalt(handshakeHash, !initiator, 0);
    this.handshakeHash = handshakeHash;
    this.initiator = initiator;
    startRound();
  }

  private void startRound() {
    long nowSeconds = network.clock.getWallMillis() / 1000;
    LinkProof proof =
        new LinkProof(keyring, nowSeconds, network.getZone(site), handshakeHash, initiator);
    ByteBuffer claim = ByteBuffer.allocate(1 + Claim.BYTES).put(RecordKind.CLAIM);
    Claim.RESIDENT.encode(claim);
    claim.put(1, revision.encode(claim.get(1)));
    AddressPrf salt = new AddressPrf(Salt.deriveAnnouncementSalt(handshakeHash, initiator, 0));
    if (!probedEnvelopes.isEmpty()) {
      long[] addresses =
          TestNetwork.getAddresses(probedEnvelopes).stream().mapToLong(Long::longValue).toArray();
      int[] offerValues =
          Arrays.stream(Offer.computeValues(salt, addresses))
              .map(probeFormat::truncateValue)
              .toArray();
      byte[] shares = new byte[addresses.length];
      Arrays.fill(shares, (byte) Weight.encodeCoarse(0.1f));
      sentOffer = probeFormat.encodeOffer(new Offer(offerValues, shares));
      records.addFirst(sentOffer.record());
    }
    int[] values =
        queriedAddresses.stream()
            .mapToInt(address -> Query.computeValue(salt.apply(address), revision))
            .toArray();
    records.addFirst(
        new Query(
                values.length == 0 ? Query.Announcement.BUDGETED : Query.Announcement.NONE,
                values,
                revision)
            .encode());
    records.addFirst(announcement.encode());
    records.addFirst(claim.array());
    byte[] signature = proof.createSignature();
    records.addFirst(
        RecordKind.createRecord(
            RecordKind.SIGNATURE,
            signature == null ? new byte[ZoneKey.SIGNATURE_BYTES] : signature));
    records.addFirst(
        new Hello(
                role,
                roundNumber,
                Hello.toCoarseTime(nowSeconds),
                proof.createCodes(network.random))
            .encode());
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    ByteBuffer body = ByteBuffer.wrap(buffer, offset + 1, length - 1);
    recordKinds.add(buffer[offset]);
    switch (buffer[offset]) {
      case RecordKind.OFFER_ANSWER -> {
        for (byte answer : sentOffer.decodeAnswers(body)) {
          answers.add((int) answer);
        }
      }
      case RecordKind.VACCINES -> {
        while (body.hasRemaining()) {
          vaccines.add(RecordKind.readBytes(body, Vaccine.BYTES));
        }
      }
      case RecordKind.CLAIM ->
          claims.add(Claim.decode(body, network.file.getZoneMap().getZoneCount()));
      case RecordKind.PAGE -> addPage(Page.decode(body));
      case RecordKind.REQUEST -> requests.add(Request.decode(body));
      case RecordKind.BLOCK_REQUEST -> {
        while (body.hasRemaining()) {
          requestedPositions.add(body.getShort());
        }
      }
      case RecordKind.QUERY -> queries.add(Query.decode(body));
      case RecordKind.EXTENDED_QUERY -> queries.add(Query.decode(body, Revision.EXTENDED));
      case RecordKind.REPLY -> replies.add(RecordKind.readBytes(body, body.remaining()));
      case RecordKind.OFFER -> {
        Offer offer = Offer.decode(body);
        offers.add(offer);
        if (answering) {
          byte[] codes = new byte[offer.values().length];
          Arrays.fill(codes, (byte) answerCode);
          records.add(Offer.encodeAnswers(codes));
        }
      }
      case RecordKind.COPIES -> addOffered(Batch.decodeCopies(body));
      case RecordKind.COMPACT_COPIES -> addOffered(CompactCopies.decode(body));
      case RecordKind.BATCH -> {
        Batch batch = Batch.decodeHandoffs(body);
        addOffered(batch);
        records.add(
            new BatchAnswer(accepting ? (1 << batch.offsets().length) - 1 : 0)
                .encode(RecordKind.ACKNOWLEDGMENT));
      }
      case RecordKind.ACKNOWLEDGMENT -> {
        storedCount += Integer.bitCount(BatchAnswer.decode(body).itemBits());
        records.add(new BatchAnswer(0).encode(RecordKind.CONFIRMATION));
        batchOpen = false;
      }
      case RecordKind.END -> {
        if (roundNumber < lastRoundNumber) {
          roundNumber++;
          startRound();
        }
      }
      default -> {}
    }
  }

  private void addOffered(Batch batch) {
    byte[] buffer = batch.buffer();
    for (int start : batch.offsets()) {
      offeredEnvelopes.add(
          Arrays.copyOfRange(buffer, start, start + Envelope.getLength(buffer[start])));
    }
  }

  private void addPage(Page page) {
    pages.add(page);
    Arrays.stream(page.values()).forEach(announcedValues::add);
  }

  @Override
  public byte[] pollRecord() {
    if (records.isEmpty() && !items.isEmpty() && !batchOpen) {
      List<byte[]> batch = new ArrayList<>();
      while (batch.size() < RECORD_ITEM_COUNT && !items.isEmpty()) {
        batch.add(items.remove());
      }
      batchOpen = true;
      return joinItems(RecordKind.BATCH, batch);
    }
    return records.poll();
  }

  @Override
  public boolean isIdle() {
    return link.isIdle() || link.isClosed();
  }
}
