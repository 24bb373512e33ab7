package org.driftpost.replay.fault;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;

/** Records what honest devices send, and draws replayed, altered and forged items from it. */
final class Forger implements Device.Observer {
  private static final double ALTERATION_PROBABILITY = 0.3;

  private final World world;
  private final int zoneCount;
  private final List<byte[]> envelopes = new ArrayList<>();
  private final List<byte[]> vaccines = new ArrayList<>();
  private final Set<Long> forgedAddresses = new HashSet<>();

  Forger(World world, int zoneCount) {
    this.world = world;
    this.zoneCount = zoneCount;
  }

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    if (!sent) {
      return;
    }
    ByteBuffer body = ByteBuffer.wrap(buffer, offset + 1, length - 1);
    switch (buffer[offset]) {
      case RecordKind.BATCH -> recordEnvelopes(Batch.decodeHandoffs(body));
      case RecordKind.COPIES -> recordEnvelopes(Batch.decodeCopies(body));
      case RecordKind.VACCINES -> {
        while (body.hasRemaining()) {
          vaccines.add(RecordKind.readBytes(body, Vaccine.BYTES));
        }
      }
      default -> {}
    }
  }

  /** Returns whether the address is made up, so that nobody knows its vaccine. */
  boolean isForged(long address) {
    return forgedAddresses.contains(address);
  }

  byte[] drawEnvelope(double forgeryProbability) {
    if (!envelopes.isEmpty() && !world.drawChance(forgeryProbability)) {
      return drawAltered(envelopes);
    }
    long address = world.random.nextLong();
    forgedAddresses.add(address);
    return Envelope.create(
        Envelope.SIZE_CLASS_COUNT - 1,
        address,
        world.nowMillis / 1000 + world.random.nextInt(Envelope.MAX_TTL_SECONDS),
        world.random.nextInt(zoneCount));
  }

  /** A forgery has the zone and epoch of a real envelope, and its address or a guess as secret. */
  byte[] drawVaccine() {
    if (!vaccines.isEmpty() && world.drawChance(0.3)) {
      return drawAltered(vaccines);
    }
    byte[] envelope = drawEnvelope(0);
    long expiryDay = Envelope.getExpirySeconds(envelope, 0) * 1000 / World.DAY_MILLIS;
    return Vaccine.create(
        world.random.nextBoolean() ? Envelope.getAddress(envelope, 0) : world.random.nextLong(),
        Envelope.getZone(envelope, 0),
        (int) expiryDay - world.random.nextInt(4));
  }

  /** Keeps the first byte, which gives the length of an item. */
  private byte[] drawAltered(List<byte[]> items) {
    byte[] item = world.drawElement(items).clone();
    if (world.drawChance(ALTERATION_PROBABILITY)) {
      item[world.random.nextInt(1, item.length)] ^= 1;
    }
    return item;
  }

  private void recordEnvelopes(Batch batch) {
    for (int start : batch.offsets()) {
      envelopes.add(copyItem(batch.buffer(), start));
    }
  }

  private static byte[] copyItem(byte[] buffer, int start) {
    return Arrays.copyOfRange(buffer, start, start + CacheItem.getLength(buffer[start]));
  }
}
