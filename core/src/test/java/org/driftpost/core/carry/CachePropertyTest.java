package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The cache log, its saved state and the loader against a map. Without a fault they equal it. A
 * fault may lose or bring back copies, but alters none, and makes none of an earlier stay local.
 */
class CachePropertyTest {
  private static final int CAPACITY_BYTES = 100_000;
  private static final int STEP_COUNT = 3400;

  private record Copy(Label label, int halfOctave, int hint) {}

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final MemoryStorage disk = new MemoryStorage();
  private final Map<Long, byte[]> envelopes = new HashMap<>();
  private final Set<Long> addressesOfThisStay = new HashSet<>();
  private final SeededRandom random = network.random;
  private Map<Long, Copy> expected = new HashMap<>();
  private CopyStore store;
  private long stayId;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void cacheEqualsAMapAndFaultsOnlyLoseCopies(long seed) throws IOException {
    random.setSeed(seed);
    RecordStore.create(disk, CAPACITY_BYTES, 0, NodeListener.NONE).commit();
    loadStore();
    for (int step = 0; step < STEP_COUNT; step++) {
      int draw = random.nextInt(1000);
      if (draw < 100) {
        changeCopy();
      } else if (draw < 900) {
        addCopy();
      } else if (draw < 960) {
        store.flush();
      } else if (draw < 975) {
        store.markWeightsUnsaved();
        store.saveState(stayId, new byte[0]);
        if (random.nextInt(2) == 0) {
          loadStore();
        }
      } else if (draw < 985) {
        endStay();
      } else {
        injectFault();
      }
      if (draw >= 900) {
        assertThat(readCopies()).isEqualTo(expected);
      }
    }
    assertThat(disk.getWrittenBytes()).isGreaterThan(3L * CAPACITY_BYTES);
    assertThat(disk.getPeakBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
  }

  /** Evicts at random down to the budget, as a policy must, and then the copy has to fit. */
  private void addCopy() {
    byte[] envelope =
        network.createEnvelope(random.nextInt(Envelope.SIZE_CLASS_COUNT), random.nextInt(2));
    while (store.getCacheBytes(Label.LOCAL) + store.getCacheBytes(Label.PRIVATE) + envelope.length
        > store.getCacheBudgetBytes()) {
      CopyIndex index = store.getCopies(Label.VALUES.get(random.nextInt(2)));
      if (index.getSize() > 0) {
        int slot = random.nextInt(index.getSize());
        expected.remove(index.getAddress(slot));
        store.remove(index, slot, RemovalReason.EVICTED);
      }
    }
    long address = Envelope.getAddress(envelope, 0);
    envelopes.put(address, envelope);
    addressesOfThisStay.add(address);
    int slot = store.addCached(Label.LOCAL, envelope, 0);
    assertThat(slot).as("the slot of a copy within the budget").isNotNegative();
    setAttributes(Label.LOCAL, slot);
  }

  private void changeCopy() {
    Label label = Label.VALUES.get(random.nextInt(2));
    if (store.getCopies(label).getSize() > 0) {
      setAttributes(label, random.nextInt(store.getCopies(label).getSize()));
    }
  }

  private void setAttributes(Label label, int slot) {
    CopyIndex index = store.getCopies(label);
    index.setWeight(slot, (float) random.nextDouble());
    index.setHint(slot, random.nextInt(256));
    expected.put(
        index.getAddress(slot),
        new Copy(
            label, index.getWeightCode(slot) >> Weight.HALF_OCTAVE_SHIFT, index.getHint(slot)));
  }

  private void endStay() {
    store.endStay();
    stayId++;
    addressesOfThisStay.clear();
    expected.replaceAll((address, copy) -> new Copy(Label.PRIVATE, copy.halfOctave, copy.hint));
  }

  private void injectFault() throws IOException {
    switch (random.nextInt(5)) {
      case 0 -> disk.losePower();
      case 1 -> {
        String name = drawCacheFile();
        if (name != null && disk.getSize(name) > 0) {
          disk.corruptByte(name, random.nextInt((int) disk.getSize(name)));
        }
      }
      case 2 -> {
        String name = drawCacheFile();
        if (name != null) {
          disk.delete(name);
        }
      }
      case 3 -> {
        disk.setLimitBytes(disk.getTotalBytes() + random.nextInt(200));
        store.flush();
        store.saveState(stayId, new byte[0]);
        readCopies();
        disk.setLimitBytes(Long.MAX_VALUE);
      }
      default -> {
        // A kill loses only what the process has not written.
        store.flush();
        loadStore();
        assertThat(readCopies().keySet()).containsAll(expected.keySet());
      }
    }
    loadStore();
    expected = readCopies();
    expected.forEach(
        (address, copy) ->
            assertThat(copy.label == Label.PRIVATE || addressesOfThisStay.contains(address))
                .isTrue());
  }

  private String drawCacheFile() {
    List<String> names = disk.listFiles();
    names.removeIf(name -> !name.startsWith(SharedStorage.CACHE_PREFIX));
    return names.isEmpty() ? null : names.get(random.nextInt(names.size()));
  }

  private void loadStore() {
    store = TestStores.load(network, disk, stayId);
  }

  /** Also checks every payload. */
  private Map<Long, Copy> readCopies() {
    Map<Long, Copy> copies = new HashMap<>();
    byte[] buffer = new byte[CacheItem.MAX_BYTES];
    for (Label label : Label.VALUES) {
      CopyIndex index = store.getCopies(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        long address = index.getAddress(slot);
        int length = store.read(index, slot, buffer, 0);
        assertThat(Arrays.copyOf(buffer, length)).isEqualTo(envelopes.get(address));
        copies.put(
            address,
            new Copy(
                label, index.getWeightCode(slot) >> Weight.HALF_OCTAVE_SHIFT, index.getHint(slot)));
      }
    }
    return copies;
  }
}
