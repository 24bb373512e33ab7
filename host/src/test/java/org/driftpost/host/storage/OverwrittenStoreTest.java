package org.driftpost.host.storage;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Copies an older state of a store directory over the newer one, and deletes no file. */
class OverwrittenStoreTest {
  private static final int OLDER_RECORD_COUNT = 5;
  private static final int NEWER_RECORD_COUNT = 45;
  private static final int BODY_BYTES = 300;

  private final KeyWrapper wrapper = new MockKeyWrapper();
  @TempDir Path root;

  @Test
  @ExpectedToFail(
      value = "ST24: recovery does not get the watermark of a copy",
      withExceptions = AssertionError.class)
  void directoryOpensAsOneWholeState() throws IOException {
    Path original = root.resolve("original");
    Path copy = Files.createDirectory(root.resolve("copy"));
    try (StoreFiles files = StoreFiles.create(original, null)) {
      RecordStore store = RecordStore.create(files.getStorage(), 100_000, 0, NodeListener.NONE);
      files.renewMarker();
      insertRecords(store, OLDER_RECORD_COUNT);
      copyFiles(original, copy);
      insertRecords(store, NEWER_RECORD_COUNT - OLDER_RECORD_COUNT);
    }
    copyFiles(copy, original);

    try (StoreFiles files = StoreFiles.open(original, wrapper, false)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      assertThat(store.listIds(RecordType.INBOX).length)
          .isIn(OLDER_RECORD_COUNT, NEWER_RECORD_COUNT);
    }
  }

  private static void insertRecords(RecordStore store, int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      store.insert(RecordType.INBOX, new byte[BODY_BYTES], 0, BODY_BYTES, 0);
      store.commit();
    }
  }

  private static void copyFiles(Path source, Path destination) throws IOException {
    for (Path file : PrivateFiles.listFiles(source, "*")) {
      Files.copy(file, destination.resolve(file.getFileName()), REPLACE_EXISTING);
    }
  }
}
