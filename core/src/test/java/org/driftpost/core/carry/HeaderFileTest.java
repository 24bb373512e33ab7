package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counters;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.core.time.NodeClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store that is large enough to have header files. */
class HeaderFileTest {
  private static final int CAPACITY_BYTES = 48_000_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final MemoryStorage disk = new MemoryStorage();
  private CopyStore store;

  @BeforeEach
  void createStore() {
    RecordStore.create(disk, CAPACITY_BYTES, NodeListener.NONE).commit();
    loadStore();
  }

  @Test
  void openingReadsFewPayloadsAndADamagedFileLosesNothing() throws IOException {
    List<byte[]> envelopes = network.createEnvelopes(30_000, Envelope.SIZE_CLASS_COUNT - 1, 0);
    envelopes.forEach(this::addCopy);
    store.getCopies(Label.LOCAL).setBackoff(0, 5);
    store.saveState(0, new byte[0]);
    disk.corruptByte(listHeaderFiles().get(0), 100);
    long readBytes = disk.getReadBytes();

    loadStore();

    assertThat(disk.getReadBytes() - readBytes).isLessThan(disk.getTotalBytes() / 3);
    CopyIndex index = store.getCopies(Label.LOCAL);
    assertThat(index.getBackoff(0)).isEqualTo(5);
    byte[] buffer = new byte[Envelope.MAX_BYTES];
    assertThat(envelopes)
        .allMatch(
            envelope ->
                store.read(index, index.find(Envelope.getAddress(envelope, 0)), buffer, 0) > 0
                    && Arrays.equals(buffer, envelope));
  }

  @Test
  void budgetOfTheSmallestEnvelopesFitsBesideTheirHeaders() {
    while (store.getCacheBytes(Label.LOCAL) < store.getCacheBudgetBytes()) {
      addCopy(network.createEnvelope(0, 0));
    }
    store.saveState(0, new byte[0]);
    int copyCount = store.getCopies(Label.LOCAL).getSize();

    loadStore();

    assertThat(listHeaderFiles()).hasSizeGreaterThan(25);
    assertThat(store.getCopies(Label.LOCAL).getSize()).isEqualTo(copyCount);
  }

  private void addCopy(byte[] envelope) {
    int slot = store.addCached(Label.LOCAL, envelope, 0);
    assertThat(slot).isNotNegative();
    if (slot % 1000 == 0) {
      store.flush();
    }
  }

  private List<String> listHeaderFiles() {
    return disk.listFiles().stream().filter(name -> name.endsWith(HeaderFile.SUFFIX)).toList();
  }

  private void loadStore() {
    SharedStorage storage = new SharedStorage(disk);
    RecordStore records = storage.openRecordStore(NodeListener.NONE);
    NodeClock clock = new NodeClock(network.clock, records);
    store =
        CopyLoader.load(
            new CopyLoader.Sources(storage, records, clock, network.file.getZoneMap()),
            new Platform(disk, network.clock, network.random, NodeListener.NONE),
            new Counters(),
            0,
            false);
  }
}
