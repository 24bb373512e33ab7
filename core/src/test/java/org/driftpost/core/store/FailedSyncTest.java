package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Watermark;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An fsync fails, and the process is killed before it can truncate the log. */
class FailedSyncTest {
  private static final int BODY_BYTES = 100;

  /** As on Linux, the pages of a failed sync stay readable, and no later sync writes them. */
  private static final class PageCacheStorage extends ForwardingStorage {
    final MemoryStorage files;
    Watermark watermark = Watermark.NONE;
    boolean killsAtNextSync;
    private String unwrittenName = "";
    private int unwrittenPosition;

    PageCacheStorage(MemoryStorage files) {
      super(files);
      this.files = files;
    }

    @Override
    public void sync(String name) throws IOException {
      if (killsAtNextSync) {
        killsAtNextSync = false;
        unwrittenName = name;
        unwrittenPosition = (int) getSize(name) - BODY_BYTES / 2;
        files.failAfter(0);
      }
      super.sync(name);
    }

    @Override
    public void truncate(String name, long size) throws IOException {
      super.truncate(name, size);
      unwrittenName = name.equals(unwrittenName) && size <= unwrittenPosition ? "" : unwrittenName;
    }

    @Override
    public Watermark readWatermark() {
      return watermark;
    }

    @Override
    public void writeWatermark(Watermark update) {
      watermark = update;
    }

    void losePower() throws IOException {
      files.losePower();
      if (listFiles().contains(unwrittenName)) {
        files.corruptByte(unwrittenName, unwrittenPosition);
      }
    }
  }

  private final PageCacheStorage storage = new PageCacheStorage(new MemoryStorage());

  @BeforeEach
  void failSecondCommit() {
    RecordStore store = RecordStore.create(storage, 100_000, 0, NodeListener.NONE);
    commitRecord(store);
    storage.killsAtNextSync = true;
    assertThatThrownBy(() -> commitRecord(store)).isInstanceOf(StorageException.class);
    storage.files.failAfter(Long.MAX_VALUE);
  }

  @Test
  void commitThatTheNextStartShowsSurvivesAPowerLoss() throws IOException {
    assertThat(openStore().listIds(RecordType.INBOX)).hasSize(2);
    long writtenBytes = storage.files.getWrittenBytes();
    openStore();
    assertThat(storage.files.getWrittenBytes()).isEqualTo(writtenBytes);

    assertIntactAfterPowerLoss(2);
  }

  @Test
  void fullDiskStillOpensAndTheFirstCommitReplacesTheSegment() throws IOException {
    storage.files.setLimitBytes(storage.files.getTotalBytes());
    RecordStore store = openStore();
    assertThat(store.listIds(RecordType.INBOX)).hasSize(2);

    storage.files.setLimitBytes(Long.MAX_VALUE);
    commitRecord(store);
    assertIntactAfterPowerLoss(3);
  }

  private void assertIntactAfterPowerLoss(int recordCount) throws IOException {
    storage.losePower();
    RecordStore store = openStore();
    assertThat(store.listIds(RecordType.INBOX)).hasSize(recordCount);
    assertThat(store.getDamagedRegionCount()).isZero();
  }

  private RecordStore openStore() {
    return RecordStore.open(storage, NodeListener.NONE);
  }

  private static void commitRecord(RecordStore store) {
    store.insert(RecordType.INBOX, new byte[BODY_BYTES], 0, BODY_BYTES, 0);
    store.commit();
  }
}
