package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.core.channel.upgrade.Upgrade;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** However an upgrade is interrupted, it ends with the same records as an uninterrupted one. */
class InterruptedUpgradeTest {
  private static final int CAPACITY_BYTES = 200_000;
  private static final int FILLER_BYTES = 2000;

  static List<Named<StoredRelease>> listNodes() throws IOException {
    Path resources = Path.of("src/test/resources");
    List<Named<StoredRelease>> nodes = new ArrayList<>();
    try (Stream<Path> files = Files.walk(resources, 2)) {
      for (Path file : files.sorted().toList()) {
        String name = resources.relativize(file).toString();
        if (name.matches(".*-0\\.\\d\\.0/[a-z0-9-]+\\.txt") && !name.endsWith("invitation.txt")) {
          StoredRelease stored = new StoredRelease(Files.readAllLines(file));
          if (name.startsWith("scenarios")) {
            nodes.add(Named.of(name + " alice", stored.selectNode(0)));
            nodes.add(Named.of(name + " bob", stored.selectNode(1)));
          } else {
            nodes.add(Named.of(name, stored));
          }
        }
      }
    }
    return nodes;
  }

  @ParameterizedTest
  @MethodSource("listNodes")
  void powerLossAtEachWriteChangesNothing(StoredRelease node) {
    MemoryStorage original = node.createStorage(CAPACITY_BYTES);
    List<String> expected = listUpgradedRecords(original.copy());
    boolean isFinished = false;
    for (int operationCount = 0; !isFinished; operationCount++) {
      MemoryStorage storage = original.copy();
      storage.failAfter(operationCount);
      isFinished = tryUpgrade(storage, NodeListener.NONE);
      storage.losePower();

      assertThat(listUpgradedRecords(storage)).as("write %d", operationCount).isEqualTo(expected);
    }
  }

  /** From the identity's replacement on, each run converts one record and is then killed. */
  @ParameterizedTest
  @MethodSource("listNodes")
  void killAfterEachRecordChangesNothing(StoredRelease node) {
    MemoryStorage storage = node.createStorage(CAPACITY_BYTES);
    List<String> expected = listUpgradedRecords(storage.copy());
    NodeListener killer =
        new NodeListener() {
          @Override
          public void onCommitted() {
            if (open(storage.copy()).hasAny(List.of(RecordType.DEVICE_IDENTITY))) {
              throw new StorageException("killed", null);
            }
          }
        };
    int killCount = 0;
    while (!tryUpgrade(storage, killer)) {
      storage.losePower();
      assertThat(++killCount).isLessThanOrEqualTo(node.lines().size());
    }

    assertThat(killCount).isGreaterThan(1);
    assertThat(listUpgradedRecords(storage)).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listNodes")
  void fullDiskRefusesBeforeAnyChange(StoredRelease node) {
    MemoryStorage original = node.createStorage(CAPACITY_BYTES);
    List<String> expected = listUpgradedRecords(original.copy());
    boolean isFinished = false;
    for (int freeBytes = 0; !isFinished; freeBytes += 2000) {
      MemoryStorage storage = original.copy();
      storage.setLimitBytes(storage.getTotalBytes() + freeBytes);
      isFinished = tryUpgrade(storage, NodeListener.NONE);

      assertThat(listRecords(storage.copy()))
          .as("%d free bytes", freeBytes)
          .isEqualTo(isFinished ? expected : listRecords(original.copy()));
    }
  }

  @ParameterizedTest
  @MethodSource("listNodes")
  void storeThatIsFullByItsCapacityGrows(StoredRelease node) {
    MemoryStorage storage = node.createStorage(CAPACITY_BYTES);
    List<String> expected = listUpgradedRecords(storage.copy());
    RecordStore filled = open(storage);
    while (filled.getLiveBytes() + 2 * FILLER_BYTES < filled.getLiveLimitBytes()) {
      filled.put(-1, RecordType.UNDECODABLE, new byte[FILLER_BYTES]);
      filled.commit();
    }

    assertThat(listUpgradedRecords(storage)).isEqualTo(expected);
    assertThat(open(storage).getCapacityBytes())
        .isBetween(CAPACITY_BYTES + 1L, CAPACITY_BYTES * 3L / 2);
  }

  private static boolean tryUpgrade(MemoryStorage storage, NodeListener listener) {
    try {
      Upgrade.open(() -> RecordStore.open(storage, listener), new SeededRandom(1), () -> {});
      return true;
    } catch (StorageException interrupted) {
      return false;
    }
  }

  private static List<String> listUpgradedRecords(MemoryStorage storage) {
    Upgrade.open(() -> open(storage), new SeededRandom(1), () -> {});
    return listRecords(storage);
  }

  private static RecordStore open(MemoryStorage storage) {
    return RecordStore.open(storage, NodeListener.NONE);
  }

  private static List<String> listRecords(MemoryStorage storage) {
    RecordStore store = open(storage);
    List<String> lines = new ArrayList<>();
    for (RecordType type : RecordType.values()) {
      for (int id : store.listIds(type)) {
        byte[] body = new byte[store.getLength(id)];
        store.read(id, body, 0);
        // An undecodable record of the filler's size is no result of the upgrade.
        if (type != RecordType.UNDECODABLE || body.length != FILLER_BYTES) {
          lines.add(type + " " + store.getState(id) + " " + HexFormat.of().formatHex(body));
        }
      }
    }
    return lines.stream().sorted().toList();
  }
}
