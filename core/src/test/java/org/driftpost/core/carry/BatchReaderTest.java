package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class BatchReaderTest {
  private static final int PREFIX_BYTES = 2;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final MemoryStorage disk = new MemoryStorage();
  private final CopyStore store = createStore();
  private final CopyIndex copies = store.getCopies(Label.PRIVATE);
  private final BatchReader reader = new BatchReader(store, PREFIX_BYTES);
  private final byte[] record = new byte[1 << 16];
  private int size;

  @Test
  void recordHasTheCopiesThatRemainAfterRemovalsAndCompactions() {
    Random random = new Random(1);
    List<byte[]> stored = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      // The newest copies stay in the log's buffer.
      stored.addAll(addCopies(80, random.nextInt(Envelope.SIZE_CLASS_COUNT)));
      byte[] authored = network.createEnvelopes(1, 3, 0).get(0);
      store.addAuthored(authored, 1);
      Collections.shuffle(stored, random);
      List<byte[]> scheduled = new ArrayList<>(stored.subList(0, random.nextInt(60)));
      scheduled.add(random.nextInt(scheduled.size() + 1), authored);
      scheduled.forEach(this::scheduleEnvelope);

      Collections.shuffle(stored, random);
      for (int i = 0; i < 70; i++) {
        byte[] removed = stored.remove(stored.size() - 1);
        store.remove(copies, findSlot(removed), RemovalReason.EVICTED);
        scheduled.remove(removed);
      }
      if (random.nextBoolean()) {
        store.flush();
      }
      assertThat(finishRecord()).isEqualTo(encodeRecord(scheduled));
    }
  }

  @Test
  void damagedCopyIsCutOutAndItsSegmentDropped() throws IOException {
    List<byte[]> envelopes = addCopies(3, 2);
    store.flush();
    disk.corruptByte(store.log.getSegments().get(0).name, envelopes.get(0).length + 20);
    envelopes.forEach(this::scheduleEnvelope);

    assertThat(finishRecord()).isEqualTo(encodeRecord(List.of(envelopes.get(0), envelopes.get(2))));
    store.flush();
    assertThat(copies.getSize()).isZero();
  }

  @Test
  void unreadableSegmentCostsOnlyItsOwnCopies() throws IOException {
    List<byte[]> envelopes = addCopies(100, Envelope.SIZE_CLASS_COUNT - 1);
    store.flush();
    assertThat(store.log.getSegments()).hasSize(2);
    disk.delete(store.log.getSegments().get(0).name);
    List.of(0, 98, 1, 99).forEach(number -> scheduleEnvelope(envelopes.get(number)));

    assertThat(finishRecord()).isEqualTo(encodeRecord(envelopes.subList(98, 100)));
  }

  @Test
  void vaccineIsReadWithoutItsKindAndExpiry() {
    List<byte[]> vaccines = List.of(Vaccine.create(1, 0, 7), Vaccine.create(2, 1, 8));
    store.addVaccine(Label.LOCAL, vaccines.get(0), 0, store.getNowHour() + 1, 0);
    store.flush();
    store.addVaccine(Label.LOCAL, vaccines.get(1), 0, store.getNowHour() + 1, 0);
    for (int slot = 0; slot < vaccines.size(); slot++) {
      scheduleItem(store.getVaccines(Label.LOCAL), slot, vaccines.get(slot));
    }
    assertThat(finishRecord()).isEqualTo(encodeRecord(vaccines));
  }

  private CopyStore createStore() {
    RecordStore.create(disk, 1_000_000, 0, NodeListener.NONE).commit();
    return TestStores.load(network, disk, 0);
  }

  private List<byte[]> addCopies(int count, int sizeClass) {
    List<byte[]> envelopes = network.createEnvelopes(count, sizeClass, 0);
    envelopes.forEach(envelope -> store.addCached(Label.PRIVATE, envelope, 0));
    return envelopes;
  }

  private int findSlot(byte[] envelope) {
    return copies.find(Envelope.getAddress(envelope, 0));
  }

  private void scheduleEnvelope(byte[] envelope) {
    scheduleItem(copies, findSlot(envelope), envelope);
  }

  /** The prefix repeats bytes of the item, so that it differs between items. */
  private void scheduleItem(CopyIndex index, int slot, byte[] item) {
    System.arraycopy(item, 6, record, size, PREFIX_BYTES);
    size += PREFIX_BYTES + reader.scheduleRead(index, slot, record, size + PREFIX_BYTES);
  }

  private byte[] finishRecord() {
    byte[] finished = Arrays.copyOf(record, size - reader.finishReads(record, size));
    size = 0;
    return finished;
  }

  private static byte[] encodeRecord(List<byte[]> items) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (byte[] item : items) {
      output.write(item, 6, PREFIX_BYTES);
      output.write(item, 0, item.length);
    }
    return output.toByteArray();
  }
}
