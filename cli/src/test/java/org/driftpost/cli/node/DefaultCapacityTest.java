package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.node.Preferences;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.host.storage.FileStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultCapacityTest {
  @ParameterizedTest
  @CsvSource({"64000000, 32000000", "1200000000, 400000000", "8000000000, 1000000000"})
  void defaultCapacityFollowsTheHeap(long heapBytes, long expectedBytes) {
    assertThat(InitCommand.computePhoneStorageBytes(heapBytes)).isEqualTo(expectedBytes);
  }

  @Test
  void onlyADefaultCapacityLimitsTheCarriedCopies(@TempDir Path root) throws IOException {
    TestNode.create(root, "default");
    TestNode.create(root, "chosen", "--storage-bytes", "128000000");

    assertThat(readCarryLimit(root.resolve("default"))).isEqualTo(32_000_000);
    assertThat(readCarryLimit(root.resolve("chosen"))).isEqualTo(Long.MAX_VALUE);
  }

  private static long readCarryLimit(Path directory) throws IOException {
    return Preferences.load(
            RecordStore.open(new FileStorage(directory.resolve("store")), NodeListener.NONE))
        .maxCarriedBytes();
  }

  @Test
  void serviceHasTheHeapForWhichInitSizesTheStore() throws IOException {
    assertThat(Files.readAllLines(Path.of("../packaging/debian/driftpost.service")))
        .filteredOn(line -> line.contains("JAVA_OPTS"))
        .singleElement()
        .asString()
        .doesNotContain("-Xmx", "MaxRAM");
  }
}
