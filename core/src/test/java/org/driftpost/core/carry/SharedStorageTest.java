package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

class SharedStorageTest {
  @Test
  void powerLossDoesNotUndoTheErasureOfTheCache() throws IOException {
    MemoryStorage disk = new MemoryStorage();
    SharedStorage storage = new SharedStorage(disk);
    String name = SharedStorage.CACHE_PREFIX + "0";
    storage.append(name, new byte[100], 0, 100);
    storage.sync(name);
    storage.syncDirectory();
    disk.losePower();
    assertThat(disk.listFiles()).containsExactly(name);

    storage.eraseCacheFiles();
    disk.losePower();

    assertThat(disk.listFiles()).isEmpty();
  }
}
