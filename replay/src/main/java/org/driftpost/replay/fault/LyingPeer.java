package org.driftpost.replay.fault;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.policy.Claim;
import org.jspecify.annotations.Nullable;

/**
 * A peer that stores nothing, and poses as a phone or as a relay. It has the network key, and may
 * have the keys of a village. It answers at random, floods, and sends what a {@link Forger} draws.
 */
final class LyingPeer implements LinkEnd, Link.Handler {
  /** The records that would show a phone's copies or movements to a peer without the worker key. */
  private static final Set<Byte> WORKER_RECORD_KINDS =
      Set.of(
          RecordKind.CLAIM,
          RecordKind.PAGE,
          RecordKind.REPLY,
          RecordKind.BATCH,
          RecordKind.ACKNOWLEDGMENT,
          RecordKind.DIRECT,
          RecordKind.OFFER,
          RecordKind.OFFER_ANSWER,
          RecordKind.COPIES,
          RecordKind.VACCINES);

  private static final int FLOOD_ITEM_COUNT = 20;

  private final World world;
  private final Forger forger;
  private final FaultyClock clock;
  private final Link link;
  private final byte[] frameBuffer;
  private final Deque<byte[]> records = new ArrayDeque<>();
  private final boolean floods;
  private final Role role;
  private final int zone;
  private final @Nullable Keyring keyring;
  private final boolean expectsWorkerRecords;

  private byte @Nullable [] zoneSignature;
  private int remainingBatchCount;

  LyingPeer(
      World world,
      Population population,
      Device target,
      LinkProperties properties,
      boolean floods) {
    this.world = world;
    this.floods = floods;
    forger = population.forger;
    NetworkFile network = population.network;
    long nowSeconds = world.nowMillis / 1000;
    zone = network.getZoneMap().findZone(Topology.getPosition(target.getSite()));
    int enrolledSite =
        floods || world.drawChance(0.7)
            ? target.getSite()
            : world.random.nextInt(population.siteCount);
    keyring = floods || world.drawChance(0.7) ? population.topology.getKeyring(enrolledSite) : null;
    role =
        world.drawChance(0.3) && (!floods || target.role == Role.PHONE) ? Role.RELAY : Role.PHONE;
    expectsWorkerRecords =
        network.areKeysDerived()
            || target.role == Role.RELAY
            || (keyring != null && role == Role.PHONE);
    clock = new FaultyClock(world);
    byte[] networkKey = network.getNetworkKeys(nowSeconds).get(0);
    link = new Link(true, networkKey, properties, clock, world.createRandomSource(), this);
    frameBuffer = new byte[properties.mtuBytes()];
    remainingBatchCount = floods ? 2 : 1 + world.drawSkewed(4);
  }

  @Override
  public void handleEstablished(byte[] handshakeHash, boolean initiator) {
    byte[] codes = createRandomBytes(Hello.PROOF_BYTES);
    if (keyring != null) {
      LinkProof proof =
          new LinkProof(keyring, world.nowMillis / 1000, zone, handshakeHash, initiator);
      codes = proof.createCodes(world.createRandomSource());
      zoneSignature = proof.createSignature();
    }
    records.add(new Hello(role, 0, world.random.nextInt(1 << 16), codes).encode());
    if (role == Role.PHONE && zoneSignature != null) {
      world.count(Statistic.LYING_UPLOADS);
      records.add(RecordKind.createRecord(RecordKind.VISIT, zoneSignature));
    }
    if (!expectsWorkerRecords && world.random.nextBoolean()) {
      sendPhoneRecords(RecordKind.createRecord(RecordKind.CLAIM, createRandomBytes(Claim.BYTES)));
    }
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    byte[] record = Arrays.copyOfRange(buffer, offset, offset + length);
    if (!expectsWorkerRecords && WORKER_RECORD_KINDS.contains(record[0])) {
      throw new Violation("P6", "a phone sends record kind " + record[0] + " on a relay link");
    }
    switch (record[0]) {
      case RecordKind.CLAIM -> sendPhoneRecords(record);
      case RecordKind.VISIT -> sendRelayRecords();
      case RecordKind.PAGE -> echoPage(record);
      case RecordKind.OFFER -> answerOffer(record);
      case RecordKind.BATCH -> addRandomAnswer(RecordKind.ACKNOWLEDGMENT);
      case RecordKind.ACKNOWLEDGMENT -> {
        addRandomAnswer(RecordKind.CONFIRMATION);
        addBatch();
      }
      default -> {}
    }
    if (!floods && world.drawChance(0.03)) {
      records.add(
          RecordKind.createRecord(
              world.random.nextInt(RecordKind.REPORT + 1),
              createRandomBytes(world.drawSkewed(300))));
    }
  }

  private void sendPhoneRecords(byte[] claim) {
    records.add(Arrays.copyOf(claim, 1 + Claim.BYTES));
    for (int i = world.drawSkewed(12); i >= 0; i--) {
      records.add(RecordKind.createRecord(RecordKind.REPLY, forger.drawEnvelope(0.2)));
    }
    addBatch();
    addCopies();
    addItems(RecordKind.VACCINES, forger::drawVaccine);
    addItems(RecordKind.OFFER, () -> createRandomBytes(Integer.BYTES));
  }

  private void sendRelayRecords() {
    world.count(Statistic.LYING_RELAYS);
    records.add(RecordKind.createRecord(RecordKind.UPLOAD_REQUEST, createRandomBytes(1)));
    records.add(RecordKind.createRecord(RecordKind.REPORT, forger.drawEnvelope(0.5)));
  }

  /** Announces the device's own page, and requests its entries. */
  private void echoPage(byte[] record) {
    records.add(record);
    Page page = Page.decode(ByteBuffer.wrap(record, 1, record.length - 1));
    long[] entries =
        Arrays.stream(page.values())
            .limit(world.drawSkewed(8))
            .mapToLong(value -> Request.toEntry(0, value))
            .toArray();
    records.add(new Request(entries).encode());
  }

  private void answerOffer(byte[] record) {
    byte[] answers = new byte[(record.length - 1) / Integer.BYTES];
    for (int i = world.random.nextBoolean() ? 0 : answers.length; i < answers.length; i++) {
      answers[i] = (byte) world.random.nextInt(Offer.VACCINATED + 1);
    }
    records.add(Offer.encodeAnswers(answers));
  }

  /** Sends the answer not at all, once or twice. */
  private void addRandomAnswer(byte kind) {
    for (int i = world.drawElement(List.of(0, 1, 1, 1, 1, 1, 1, 2)); i > 0; i--) {
      records.add(new BatchAnswer(world.random.nextInt(1 << Batch.MAX_ITEM_COUNT)).encode(kind));
    }
  }

  private void addBatch() {
    if (remainingBatchCount-- > 0) {
      addItems(
          RecordKind.BATCH,
          () ->
              org.bouncycastle.util.Arrays.prepend(
                  drawCopy(0.6), (byte) (floods ? 1 : world.drawSkewed(256))));
    }
  }

  private void addCopies() {
    addItems(RecordKind.COPIES, () -> drawCopy(floods ? 1 : 0.6));
  }

  private byte[] drawCopy(double forgeryProbability) {
    return org.bouncycastle.util.Arrays.concatenate(
        createRandomBytes(Batch.COPY_PREFIX_BYTES), forger.drawEnvelope(forgeryProbability));
  }

  private void addItems(byte kind, Supplier<byte[]> items) {
    ByteArrayOutputStream record = new ByteArrayOutputStream();
    record.write(kind);
    for (int i = floods ? FLOOD_ITEM_COUNT : world.drawSkewed(FLOOD_ITEM_COUNT); i >= 0; i--) {
      record.writeBytes(items.get());
    }
    records.add(record.toByteArray());
  }

  private byte[] createRandomBytes(int length) {
    return world.createRandomSource().nextBytes(length);
  }

  @Override
  public byte @Nullable [] pollRecord() {
    return records.poll();
  }

  @Override
  public byte @Nullable [] pollFrame() {
    int length = link.pollTransmit(frameBuffer);
    return length == 0 ? null : Arrays.copyOf(frameBuffer, length);
  }

  @Override
  public void handleFrame(byte[] frame) {
    link.handleFrame(frame, frame.length);
  }

  @Override
  public long getRemainingMillis() {
    return link.isClosed() ? Long.MAX_VALUE : link.getDeadlineMillis() - clock.getMonotonicMillis();
  }

  @Override
  public void handleTimeout() {
    link.handleTimeout();
  }

  @Override
  public boolean isIdle() {
    return link.isClosed() || link.isIdle();
  }

  @Override
  public void close() {}
}
