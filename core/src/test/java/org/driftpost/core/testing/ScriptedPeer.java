package org.driftpost.core.testing;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.encounter.LinkAdapter;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.encounter.wire.Salt;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.policy.Claim;
import org.driftpost.core.routing.Heading;

/** A peer that speaks the wire protocol as a test tells it to, and logs what it receives. */
public final class ScriptedPeer extends LinkAdapter implements Link.Handler {
  /** The values of the node's Golomb-Rice pages. */
  public final Set<Integer> announcedValues = new HashSet<>();

  public final List<Page> pages = new ArrayList<>();
  public final List<Request> requests = new ArrayList<>();
  public final List<Claim> claims = new ArrayList<>();

  /** The envelopes that the node offered. */
  public final List<byte[]> offeredEnvelopes = new ArrayList<>();

  private final TestNetwork network;
  private final Role role;
  private final LinkProperties properties;
  private final Link link;
  private Keyring keyring;
  private int site;
  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private final ArrayDeque<byte[]> items = new ArrayDeque<>();
  private Page announcement = createPage(31, 1, 2, 3, 4, 5, 6, 7, 8);
  private boolean accepting;
  private boolean batchOpen;
  private int storedCount;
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

  /** Acknowledges the node's batches, which are otherwise logged and declined. */
  public ScriptedPeer acceptBatches() {
    accepting = true;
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
        .runAndClose(Integer.MAX_VALUE);
    return this;
  }

  /** Returns how many offered envelopes the node stored. */
  public int getStoredCount() {
    return storedCount;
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
    long nowSeconds = network.clock.getWallMillis() / 1000;
    LinkProof proof =
        new LinkProof(keyring, nowSeconds, network.getZone(site), handshakeHash, initiator);
    ByteBuffer claim = ByteBuffer.allocate(1 + Claim.BYTES).put(RecordKind.CLAIM);
    new Claim(true, Heading.NONE, 0, 0, 0).encode(claim);
    records.addFirst(announcement.encode(RecordKind.PAGE));
    records.addFirst(claim.array());
    records.addFirst(
        new Hello(role, 0, Hello.toCoarseTime(nowSeconds), proof.createCodes(network.random))
            .encode());
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    ByteBuffer body = ByteBuffer.wrap(buffer, offset + 1, length - 1);
    switch (buffer[offset]) {
      case RecordKind.CLAIM ->
          claims.add(Claim.decode(body, network.file.getZoneMap().getZoneCount()));
      case RecordKind.PAGE -> addPage(Page.decode(body));
      case RecordKind.REQUEST -> requests.add(Request.decode(body));
      case RecordKind.OFFER ->
          records.add(Offer.encodeAnswers(new byte[Offer.decode(body).entries().length]));
      case RecordKind.COPIES -> addOffered(Batch.decodeCopies(body));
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
      while (batch.size() < Batch.MAX_ITEM_COUNT && !items.isEmpty()) {
        batch.add(items.remove());
      }
      batchOpen = true;
      return RecordKind.createRecord(
          RecordKind.BATCH, org.bouncycastle.util.Arrays.concatenate(batch.toArray(new byte[0][])));
    }
    return records.poll();
  }

  @Override
  public boolean isIdle() {
    return link.isIdle() || link.isClosed();
  }
}
