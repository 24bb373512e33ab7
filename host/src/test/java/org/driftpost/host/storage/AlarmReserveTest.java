package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlarmReserveTest {
  private static final int BODY_BYTES = 1000;

  /** Fails each append that needs a new block, as ext4 does once root has filled the disk. */
  private static final class FullDisk extends ForwardingStorage {
    boolean isFull;

    FullDisk(Storage delegate) {
      super(delegate);
    }

    @Override
    public void append(String name, byte[] source, int offset, int length) throws IOException {
      Preallocations space = (Preallocations) getAlarmSpace();
      if (isFull && space.getPreallocatedBytes(name) < length && !space.isMoveDue()) {
        throw new IOException("No space left on device");
      }
      super.append(name, source, offset, length);
    }
  }

  private final KeyWrapper wrapper = new MockKeyWrapper();
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void alarmsAreWrittenIntoTheBlocksOfTheReserve(boolean encrypted, boolean closesSegment)
      throws IOException {
    Path directory = root.resolve("store");
    AlarmReserve reserve = new AlarmReserve(root);
    reserve.update(0, false, () -> true);
    Object inode = Files.getAttribute(root.resolve(AlarmReserve.INCOMING_NAME), "unix:ino");
    int alarmCount = 100;
    try (StoreFiles files = StoreFiles.create(directory, encrypted ? wrapper : null)) {
      files.setAlarmReserve(reserve);
      FullDisk disk = new FullDisk(files.getStorage());
      RecordStore store = RecordStore.create(disk, 32_000_000, 0, NodeListener.NONE);
      store.commit();
      files.renewMarker();
      disk.isFull = true;

      for (int i = 0; i < alarmCount; i++) {
        int id =
            store.callForAlarm(
                Access.ALL, () -> store.put(-1, RecordType.SENT_MESSAGE, new byte[BODY_BYTES]));
        store.commit();
        store.setState(id, 1);
        store.commit();
      }

      Path head = Collections.max(PrivateFiles.listFiles(directory, "v1-*.log"));
      assertThat(Files.getAttribute(head, "unix:ino")).isEqualTo(inode);
      try (StoreSnapshot snapshot = files.openSnapshot()) {
        assertThat(snapshot.estimateArchiveBytes()).isLessThan(2L * alarmCount * BODY_BYTES);
        snapshot.writeArchive(OutputStream.nullOutputStream());
      }
      if (closesSegment) {
        disk.isFull = false;
        for (int i = 0; i < 600; i++) {
          store.put(-1, RecordType.ENVELOPE, new byte[BODY_BYTES]);
        }
        store.commit();
      }
    }

    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      assertThat(store.readAll(RecordType.SENT_MESSAGE, body -> body)).hasSize(alarmCount);
      assertThat(store.getDamagedRegionCount()).isZero();
    }
  }

  @Test
  void fileThatASnapshotSharesIsNotUsedAndIsReplaced() throws IOException {
    AlarmReserve reserve = new AlarmReserve(root);
    reserve.update(0, true, () -> false);
    Files.createLink(root.resolve("snapshot"), root.resolve(AlarmReserve.OUTGOING_NAME));
    assertThat(reserve.findFile(Access.ALL)).isNull();

    reserve.update(0, true, () -> false);

    assertThat(reserve.findFile(Access.ALL)).isNotNull();
  }

  @Test
  void fileGrowsWithTheSegments() throws IOException {
    AlarmReserve reserve = new AlarmReserve(root);
    reserve.update(0, true, () -> false);

    reserve.update(4 << 20, true, () -> false);

    assertThat(Files.size(root.resolve(AlarmReserve.OUTGOING_NAME))).isGreaterThan(5_000_000);
  }
}
