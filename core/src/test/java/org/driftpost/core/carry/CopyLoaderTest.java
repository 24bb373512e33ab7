package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store that is large enough to have header files. */
class CopyLoaderTest {
  private static final int CAPACITY_BYTES = 48_000_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final MemoryStorage disk = new MemoryStorage();
  private CopyStore store;

  @BeforeEach
  void createStore() {
    RecordStore.create(disk, CAPACITY_BYTES, 0, NodeListener.NONE).commit();
    loadStore();
  }

  @Test
  void openingReadsFewPayloadsAndADamagedFileLosesNothing() throws IOException {
    List<byte[]> envelopes = network.createEnvelopes(90_000, Envelope.SIZE_CLASS_COUNT - 1, 0);
    envelopes.forEach(this::addCopy);
    store.getCopies(Label.LOCAL).setBackoff(0, 3);
    store.saveState(0, new byte[0]);
    disk.corruptByte(listHeaderFiles().get(0), 100);
    long readBytes = disk.getReadBytes();

    loadStore();

    assertThat(disk.getReadBytes() - readBytes).isLessThan(disk.getTotalBytes() / 3);
    CopyIndex index = store.getCopies(Label.LOCAL);
    assertThat(index.getBackoff(0)).isEqualTo(3);
    byte[] buffer = new byte[Envelope.MAX_BYTES];
    readBytes = disk.getReadBytes();
    assertThat(envelopes)
        .allMatch(
            envelope ->
                store.read(index, index.find(Envelope.getAddress(envelope, 0)), buffer, 0) > 0
                    && Arrays.equals(buffer, envelope));
    assertThat(disk.getReadBytes() - readBytes)
        .isEqualTo((long) envelopes.size() * CacheItem.MAX_STORED_BYTES);
  }

  @Test
  void endOfAStayIsSavedWithoutAnEntryForEachCopy() {
    network.createEnvelopes(2000, 0, 0).forEach(this::addCopy);
    store.getCopies(Label.LOCAL).setFlag(0, CopyIndex.AT_RELAY, true);
    store.getCopies(Label.LOCAL).setBackoff(0, 3);
    long address = store.getCopies(Label.LOCAL).getAddress(0);
    store.saveState(0, new byte[0]);
    long writtenBytes = disk.getWrittenBytes();

    store.endStay();
    addCopy(network.createEnvelope(0, 0));
    store.saveState(1, new byte[0]);

    assertThat(disk.getWrittenBytes() - writtenBytes).isLessThan(200);
    CopyStore loaded = TestStores.load(network, disk, 1);
    CopyIndex index = loaded.getCopies(Label.PRIVATE);
    assertThat(loaded.getCopies(Label.LOCAL).getSize()).isEqualTo(1);
    assertThat(index.getSize()).isEqualTo(2000);
    assertThat(index.hasFlag(index.find(address), CopyIndex.AT_RELAY)).isFalse();
    assertThat(index.getBackoff(index.find(address))).isZero();
  }

  @Test
  void powerLossDoesNotBringBackAReplacedStateFile() {
    addCopy(network.createEnvelope(0, 0));
    store.saveState(0, new byte[0]);
    loadStore();
    store.saveState(0, new byte[0]);

    disk.losePower();

    assertThat(disk.listFiles()).filteredOn(name -> name.contains("state")).hasSize(1);
  }

  @Test
  void smallCacheHasNoHeaderFiles() {
    network.createEnvelopes(10_000, Envelope.SIZE_CLASS_COUNT - 1, 0).forEach(this::addCopy);

    assertThat(listHeaderFiles()).isEmpty();
  }

  @Test
  void payloadThatIsDamagedWhileTheNodeRunsIsNotPassedOn() throws IOException {
    addCopy(network.createEnvelope(Envelope.SIZE_CLASS_COUNT - 1, 0));
    store.flush();
    disk.corruptByte("cache-0000000000.log", 100);

    assertThat(store.read(store.getCopies(Label.LOCAL), 0, new byte[Envelope.MAX_BYTES], 0))
        .isNotPositive();
  }

  @Test
  void payloadThatIsDamagedBehindItsHeaderFileIsNotPassedOn() throws IOException {
    List<byte[]> envelopes = network.createEnvelopes(50_000, Envelope.SIZE_CLASS_COUNT - 1, 0);
    envelopes.forEach(this::addCopy);
    store.saveState(0, new byte[0]);
    assertThat(listHeaderFiles()).contains("cache-0000000000.log.headers");
    disk.corruptByte("cache-0000000000.log", 100);

    loadStore();

    CopyIndex index = store.getCopies(Label.LOCAL);
    int slot = index.find(Envelope.getAddress(envelopes.get(0), 0));
    assertThat(store.read(index, slot, new byte[Envelope.MAX_BYTES], 0)).isZero();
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
    store = TestStores.load(network, disk, 0);
  }
}
