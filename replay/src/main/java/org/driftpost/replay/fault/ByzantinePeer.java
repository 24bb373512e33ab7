package org.driftpost.replay.fault;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.Role;
import org.jspecify.annotations.Nullable;

/**
 * A real phone or relay that lasts one encounter, so it keeps nothing that it acknowledges. Its
 * records are dropped, repeated, altered, and mixed with those that honest devices sent earlier. It
 * has the network key, and may have the keys of a village.
 */
final class ByzantinePeer implements Device.Observer {
  /** Extensions aside, any other record would show a relay a phone's copies or movements. */
  private static final Set<Byte> RELAY_LINK_RECORD_KINDS =
      Set.of(
          RecordKind.HELLO,
          RecordKind.END,
          RecordKind.VISIT,
          RecordKind.UPLOAD,
          RecordKind.BLOCK_REQUEST);

  private static final int CAPACITY_BYTES = 400_000;
  private static final int FLOOD_MESSAGE_COUNT = 40;

  final Device device;

  private final SimulationContext context;
  private final CacheChecker.History history;
  private final Deque<byte[]> records = new ArrayDeque<>();
  private final double faultProbability;
  private final boolean expectsWorkerRecords;

  /** One that {@code floods} follows the protocol, and has many envelopes for nobody. */
  ByzantinePeer(Population population, Device target, boolean floods) {
    context = target.context;
    history = population.history;
    Topology topology = population.topology;
    faultProbability = floods ? 0 : context.random.nextDouble(0.8);
    boolean isRelay =
        context.countIf(!floods && context.drawChance(0.25), Statistic.BYZANTINE_RELAYS);
    Role role = isRelay ? Role.RELAY : Role.PHONE;
    device = new Device(context, topology, "byzantine", role, CAPACITY_BYTES, target.site);
    if (!floods && role == Role.PHONE && context.drawChance(0.4)) {
      int siteCount = population.siteCount;
      device.code =
          context.drawChance(0.6) ? null : topology.findCode(context.random.nextInt(siteCount));
    }
    expectsWorkerRecords =
        topology.network.areKeysDerived() || target.role == Role.RELAY || device.code != null;
    device.observers.add(this);
    device.createNode();
    if (role == Role.PHONE) {
      writeMessages(floods ? FLOOD_MESSAGE_COUNT : context.drawSkewed(10), topology);
    }
  }

  private void writeMessages(int count, Topology topology) {
    Messenger messenger = device.getMessenger();
    int zone = context.random.nextInt(topology.network.getZoneMap().getZoneCount());
    messenger.runBatch(
        () -> {
          messenger.importChannel("nobody", context.createRandomSource().nextBytes(32), true, zone);
          for (int i = 0; i < count; i++) {
            int ttlSeconds = 1 + context.random.nextInt(Envelope.MAX_TTL_SECONDS);
            messenger.send("nobody", new byte[Messenger.MAX_MESSAGE_BYTES], ttlSeconds, null);
          }
        });
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    history.undeliverableAddresses.add(address);
  }

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    boolean allowed =
        buffer[offset] >= RecordKind.FIRST_EXTENSION
            || RELAY_LINK_RECORD_KINDS.contains(buffer[offset]);
    if (!sent && !expectsWorkerRecords && !allowed) {
      throw new Violation("P6", "a phone sends record kind %s on a relay link", buffer[offset]);
    }
  }

  @Override
  public byte @Nullable [] pollRecord(Supplier<byte @Nullable []> source) {
    while (records.isEmpty()) {
      byte[] record = source.get();
      if (record == null) {
        return null;
      }
      // A bad hello ends the encounter before any other record has an effect.
      double probability = faultProbability / (record[0] == RecordKind.HELLO ? 10 : 1);
      boolean altered = context.countIf(context.drawChance(probability), Statistic.ALTERED_RECORDS);
      records.addAll(altered ? alterRecord(record) : List.of(record));
    }
    return records.poll();
  }

  private List<byte[]> alterRecord(byte[] record) {
    byte[] earlier =
        history.sentRecords.isEmpty() ? record : context.drawElement(history.sentRecords);
    return switch (context.random.nextInt(10)) {
      case 0 -> List.of();
      case 1 -> List.of(record, record);
      case 2 -> List.of(Arrays.copyOf(record, 1 + context.random.nextInt(record.length + 8)));
      case 3, 4 -> List.of(flipBit(record));
      case 5 -> List.of(record, flipBit(earlier));
      case 6, 7 -> List.of(record, earlier);
      default -> List.of(record, forgeVaccine());
    };
  }

  private byte[] flipBit(byte[] record) {
    byte[] altered = record.clone();
    altered[context.random.nextInt(record.length)] ^=
        (byte) (1 << context.random.nextInt(Byte.SIZE));
    return altered;
  }

  private byte[] forgeVaccine() {
    List<byte[]> vaccines = history.forgedVaccines;
    byte[] vaccine = vaccines.isEmpty() ? Vaccine.create(0, 0, 0) : context.drawElement(vaccines);
    return RecordKind.createRecord(RecordKind.VACCINES, vaccine);
  }
}
