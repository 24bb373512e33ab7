package org.driftpost.replay.fault;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/**
 * A peer with the network key that stores nothing. It acknowledges and confirms at random, floods,
 * and sends recorded envelopes again, unchanged or altered.
 */
final class LyingPeer implements LinkEnd, Link.Handler {
  private final World world;
  private final List<byte[]> recordedEnvelopes;
  private final FaultyClock clock;
  private final Link link;
  private final int zoneCount;
  private final byte[] frameBuffer;
  private final Deque<byte[]> records = new ArrayDeque<>();
  private final boolean floods;
  private int remainingBatchCount;

  LyingPeer(
      World world,
      NetworkFile network,
      LinkProperties properties,
      List<byte[]> recordedEnvelopes,
      boolean floods) {
    this.floods = floods;
    this.world = world;
    zoneCount = network.getZoneMap().getZoneCount();
    this.recordedEnvelopes = recordedEnvelopes;
    clock = new FaultyClock(world);
    byte[] networkKey = network.getNetworkKeys(world.nowMillis / 1000).get(0);
    link = new Link(true, networkKey, properties, clock, world.createRandomSource(), this);
    frameBuffer = new byte[properties.mtuBytes()];
    remainingBatchCount = floods ? 2 : 1 + world.drawSkewed(4);
  }

  /** Returns an observer that adds each envelope that a device sends to {@code envelopes}. */
  static Device.Observer createRecorder(List<byte[]> envelopes) {
    return new Device.Observer() {
      @Override
      public void onRecord(byte[] hash, boolean sent, byte[] buffer, int offset, int length) {
        if (sent && buffer[offset] == RecordKind.BATCH) {
          for (int start :
              Batch.decodeHandoffs(ByteBuffer.wrap(buffer, offset + 1, length - 1)).offsets()) {
            envelopes.add(
                Arrays.copyOfRange(buffer, start, start + Envelope.getLength(buffer[start])));
          }
        }
      }
    };
  }

  @Override
  public void handleEstablished(byte[] handshakeHash, boolean initiator) {
    Role role = world.drawChance(0.25) ? Role.RELAY : Role.PHONE;
    records.add(
        new Hello(role, 0, world.random.nextInt(1 << 16), new byte[Hello.PROOF_BYTES]).encode());
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    switch (buffer[offset]) {
      case RecordKind.CLAIM -> {
        records.add(Arrays.copyOfRange(buffer, offset, offset + length));
        for (int i = world.drawSkewed(12); i >= 0; i--) {
          records.add(RecordKind.createRecord(RecordKind.REPLY, drawEnvelope(0.2)));
        }
        addBatch();
      }
      case RecordKind.PAGE -> records.add(Arrays.copyOfRange(buffer, offset, offset + length));
      case RecordKind.BATCH -> addRandomAnswer(RecordKind.ACKNOWLEDGMENT);
      case RecordKind.ACKNOWLEDGMENT -> {
        addRandomAnswer(RecordKind.CONFIRMATION);
        addBatch();
      }
      default -> {}
    }
    if (!floods && world.drawChance(0.03)) {
      byte[] body = world.createRandomSource().nextBytes(world.drawSkewed(300));
      records.add(RecordKind.createRecord(world.random.nextInt(RecordKind.DIRECT + 1), body));
    }
  }

  /** Sends the answer not at all, once or twice. */
  private void addRandomAnswer(byte kind) {
    for (int i = world.drawElement(List.of(0, 1, 1, 1, 1, 1, 1, 2)); i > 0; i--) {
      records.add(new BatchAnswer(world.random.nextInt(1 << Batch.MAX_ITEM_COUNT)).encode(kind));
    }
  }

  private void addBatch() {
    if (remainingBatchCount-- <= 0) {
      return;
    }
    List<byte[]> items = new ArrayList<>();
    for (int i = floods ? Batch.MAX_ITEM_COUNT - 1 : world.drawSkewed(Batch.MAX_ITEM_COUNT);
        i >= 0;
        i--) {
      byte[] envelope = drawEnvelope(0.6);
      byte givenCount = (byte) (floods ? 1 : world.drawSkewed(256));
      items.add(
          ByteBuffer.allocate(3 + envelope.length)
              .put(givenCount)
              .putShort((short) 0)
              .put(envelope)
              .array());
    }
    records.add(
        RecordKind.createRecord(
            RecordKind.BATCH,
            org.bouncycastle.util.Arrays.concatenate(items.toArray(new byte[0][]))));
  }

  private byte[] drawEnvelope(double forgeryProbability) {
    if (recordedEnvelopes.isEmpty() || world.drawChance(forgeryProbability)) {
      return Envelope.create(
          Envelope.SIZE_CLASS_COUNT - 1,
          world.random.nextLong(),
          world.nowMillis / 1000 + world.random.nextInt(Envelope.MAX_TTL_SECONDS),
          world.random.nextInt(zoneCount));
    }
    byte[] envelope = world.drawElement(recordedEnvelopes).clone();
    if (world.drawChance(0.3)) {
      envelope[world.random.nextInt(1, envelope.length)] ^= 1;
    }
    return envelope;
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
