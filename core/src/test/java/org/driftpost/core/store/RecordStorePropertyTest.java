package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;

/** Compares the store with a map, under random operations, failures and power losses. */
class RecordStorePropertyTest {
  private static final RecordType[] TYPES = {
    RecordType.ENVELOPE, RecordType.ENVELOPE, RecordType.CHANNEL, RecordType.NETWORK
  };

  private record Value(RecordType type, int length, int bodyHash, long state) {}

  private Random random;
  private MemoryStorage storage;
  private RecordStore store;
  private Map<Integer, Value> expected;

  @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
  void storeEqualsModelAndStaysUnderCap(
      @ForAll long seed,
      @ForAll @IntRange(min = 32_000, max = 200_000) int capacityBytes,
      @ForAll @IntRange(min = 1, max = 400) int maxChangeCount,
      @ForAll boolean largeBodies) {
    random = new Random(seed);
    storage = new MemoryStorage();
    if (random.nextBoolean()) {
      storage.setLimitBytes(2L * capacityBytes);
    }
    store = RecordStore.create(storage, capacityBytes, (int) seed, NodeListener.NONE);
    store.commit();
    expected = new TreeMap<>();
    for (int round = 0; round < 60; round++) {
      Map<Integer, Value> committed = new TreeMap<>(expected);
      int insertPercent = random.nextInt(4) == 0 ? 5 : 60;
      for (int i = random.nextInt(maxChangeCount); i >= 0; i--) {
        applyRandomChange(insertPercent, largeBodies ? capacityBytes / 8 : 400);
      }
      assertThat(readAll()).isEqualTo(expected);
      if (random.nextInt(4) == 0) {
        commitWithFailure(committed);
      } else if (random.nextInt(8) == 0) {
        store.eraseDeadRecords();
      } else {
        store.commit();
      }
      assertThat(store.isFailed()).isFalse();
      assertThat(store.getDiskBytes()).isEqualTo(storage.getTotalBytes());
      assertThat(store.getLiveBytes()).isLessThanOrEqualTo(store.getLiveLimitBytes());
    }
    assertThat(RecordStore.open(storage, NodeListener.NONE).getLiveBytes())
        .isEqualTo(store.getLiveBytes());
    assertThat(storage.getPeakBytes()).isLessThanOrEqualTo(capacityBytes);
  }

  private void commitWithFailure(Map<Integer, Value> committed) {
    storage.failAfter(random.nextInt(20));
    boolean acknowledged = true;
    try {
      store.commit();
    } catch (StorageException e) {
      acknowledged = false;
    }
    if (random.nextBoolean()) {
      storage.losePower();
    }
    storage.failAfter(Long.MAX_VALUE);
    store = RecordStore.open(storage, NodeListener.NONE);
    Map<Integer, Value> recovered = readAll();
    assertThat(recovered).isIn(acknowledged ? List.of(expected) : List.of(expected, committed));
    assertThat(store.getDamagedRegionCount()).isZero();
    expected = recovered;
  }

  private void applyRandomChange(int insertPercent, int maxLength) {
    byte[] body = new byte[random.nextInt(random.nextInt(20) == 0 ? maxLength : 300)];
    random.nextBytes(body);
    int bodyHash = Arrays.hashCode(body);
    long state = random.nextLong();
    try {
      if (expected.isEmpty() || random.nextInt(100) < insertPercent) {
        RecordType type = TYPES[random.nextInt(TYPES.length)];
        int id = store.insert(type, body, 0, body.length, state);
        assertThat(expected.put(id, new Value(type, body.length, bodyHash, state))).isNull();
        return;
      }
      int id = new ArrayList<>(expected.keySet()).get(random.nextInt(expected.size()));
      Value old = expected.get(id);
      switch (random.nextInt(3)) {
        case 0 -> {
          store.replace(id, body);
          expected.put(id, new Value(old.type, body.length, bodyHash, old.state));
        }
        case 1 -> {
          store.setState(id, state);
          expected.put(id, new Value(old.type, old.length, old.bodyHash, state));
        }
        default -> {
          store.remove(id);
          expected.remove(id);
        }
      }
    } catch (RefusedException e) {
      assertThat(e).hasMessageContaining("full");
    }
  }

  private Map<Integer, Value> readAll() {
    Map<Integer, Value> records = new TreeMap<>();
    for (RecordType type : RecordType.values()) {
      store.forEach(
          type,
          (id, buffer, offset, length) -> {
            int bodyHash = Arrays.hashCode(Arrays.copyOfRange(buffer, offset, offset + length));
            records.put(id, new Value(type, length, bodyHash, store.getState(id)));
          });
    }
    return records;
  }
}
