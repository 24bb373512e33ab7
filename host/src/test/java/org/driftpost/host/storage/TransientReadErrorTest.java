package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running store meets read errors, which later end or persist. */
class TransientReadErrorTest {
  private static final int RECORD_COUNT = 1450;
  private static final int ERROR_OFFSET = 8192;

  /** Fails the reads of {@code errorBytes} at one offset of each file in {@code failingNames}. */
  private static final class FailingFileStorage extends FileStorage {
    Set<String> failingNames = Set.of();
    int errorBytes = 8192;
    long nowNanos;

    FailingFileStorage(Path directory) throws IOException {
      super(directory);
    }

    @Override
    void readFully(String name, long position, byte[] target, int offset, int length)
        throws IOException {
      if (failingNames.contains(name)
          && position < ERROR_OFFSET + errorBytes
          && position + length > ERROR_OFFSET) {
        throw new IOException("Input/output error");
      }
      super.readFully(name, position, target, offset, length);
    }

    @Override
    long getMonotonicNanos() {
      return nowNanos;
    }
  }

  @TempDir Path directory;
  private FailingFileStorage files;
  private Storage storage;
  private RecordStore store;
  private List<String> segmentNames;

  @AfterEach
  void closeFiles() throws IOException {
    files.close();
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 5", "true, 0, 2", "false, 0, 7", "true, 0, 7", "false, 5, 7"})
  void erasureDuringAnOutageLosesNoRecord(boolean encrypted, int firstIndex, int endIndex)
      throws IOException {
    createStore(encrypted);
    int draftId = store.put(-1, RecordType.DRAFT, new byte[1]);
    store.commit();
    files.failingNames = Set.copyOf(segmentNames.subList(firstIndex, endIndex));

    store.remove(draftId);
    assertThatThrownBy(store::eraseDeadRecords).hasMessageContaining("Input/output error");
    // The node reloads at its next call.
    Throwable unused = catchThrowable(() -> openStore().eraseDeadRecords());
    files.failingNames = Set.of();

    RecordStore reopened = openStore();
    assertThat(reopened.readAll(RecordType.INBOX, body -> body)).hasSize(RECORD_COUNT);
    assertThat(reopened.getDamagedRegionCount()).isZero();
  }

  @Test
  void errorsThatOutlastTheGracePeriodAreReportedAsDamage() throws IOException {
    createStore(true);
    files.failingNames = Set.copyOf(segmentNames.subList(1, 4));
    assertThatThrownBy(this::openStore).hasMessageContaining("Input/output error");

    files.nowNanos += TimeUnit.SECONDS.toNanos(BadSectors.GRACE_PERIOD_SECONDS);

    assertThat(openStore().getDamagedRegionCount()).isEqualTo(3);
  }

  @Test
  void sectorsThatWereDeclaredLostNeedNoSecondGracePeriod() throws IOException {
    errorsThatOutlastTheGracePeriodAreReportedAsDamage();

    assertThat(openStore().getDamagedRegionCount()).isEqualTo(3);

    files.failingNames = Set.copyOf(segmentNames.subList(0, 4));
    assertThatThrownBy(this::openStore).hasMessageContaining("Input/output error");
  }

  @Test
  void blockThatTheParityRestoresNeedsNoGracePeriod() throws IOException {
    createStore(true);
    files.failingNames = Set.of(segmentNames.get(1));
    files.errorBytes = 4096;

    RecordStore reopened = openStore();

    assertThat(reopened.readAll(RecordType.INBOX, body -> body)).hasSize(RECORD_COUNT);
    assertThat(reopened.getDamagedRegionCount()).isEqualTo(1);
  }

  private void createStore(boolean encrypted) throws IOException {
    files = new FailingFileStorage(directory);
    KeyFile keyFile = new KeyFile(directory, new MockKeyWrapper());
    storage = encrypted ? new EncryptedStorage(files, keyFile, StoreKeys.generate()) : files;
    store = RecordStore.create(storage, 8_000_000, 0, NodeListener.NONE);
    store.put(-1, RecordType.CONTACT, new byte[1]);
    byte[] body = new byte[280];
    Arrays.fill(body, (byte) 1);
    for (int i = 0; i < RECORD_COUNT; i++) {
      store.put(-1, RecordType.INBOX, body);
    }
    store.commit();
    segmentNames = files.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
    assertThat(segmentNames).hasSize(7);
    store = openStore();
  }

  private RecordStore openStore() {
    return RecordStore.open(storage, NodeListener.NONE);
  }
}
