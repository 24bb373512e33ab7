package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each sector of an encrypted store in turn reads as zeros, or returns an error. */
class BadSectorTest {
  private static final int SECTOR_BYTES = 512;
  private static final int RECORD_COUNT = 40;
  private static final int BODY_BYTES = 300;

  /** A sector touches three records at most. */
  private static final int MIN_SURVIVOR_COUNT = RECORD_COUNT - 3;

  /** Fails each read of the files {@code namePattern} that touches the given range. */
  private static final class FailingFileStorage extends FileStorage {
    private final String namePattern;
    private final long start;
    private final long end;

    FailingFileStorage(Path directory, String namePattern, long start, long end)
        throws IOException {
      this(directory, true, namePattern, start, end);
    }

    FailingFileStorage(Path directory, boolean writable, String namePattern, long start, long end)
        throws IOException {
      super(directory, null, writable);
      this.namePattern = namePattern;
      this.start = start;
      this.end = end;
    }

    FailingFileStorage(FileStorage source, String namePattern, long start, long end) {
      super(source);
      this.namePattern = namePattern;
      this.start = start;
      this.end = end;
    }

    @Override
    void readFully(String name, long position, byte[] target, int offset, int length)
        throws IOException {
      if (name.matches(namePattern) && position < end && position + length > start) {
        throw new IOException("Input/output error");
      }
      super.readFully(name, position, target, offset, length);
    }
  }

  private final KeyWrapper wrapper = new MockKeyWrapper();
  @TempDir Path root;
  private Path original;
  private int copyCount;

  @BeforeEach
  void createStore() throws IOException {
    original = root.resolve("original");
    try (StoreFiles files = StoreFiles.create(original, wrapper)) {
      RecordStore store = RecordStore.create(files.getStorage(), 100_000, 0, NodeListener.NONE);
      store.putSingle(RecordType.IDENTITY, new byte[50]);
      for (int i = 0; i < RECORD_COUNT; i++) {
        // Zeros would reveal the nonce of each segment.
        byte[] body = new byte[BODY_BYTES];
        Arrays.fill(body, (byte) 1);
        store.insert(RecordType.INBOX, body, 0, BODY_BYTES, 0);
        store.commit();
      }
      files.renewMarker();
    }
    assertThat(listSegments()).hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"created", "rotated", "upgraded"})
  void zeroedSectorOfAnyFileCostsOnlyItsRecords(String history) throws IOException {
    if (history.equals("upgraded")) {
      for (Path copy : PrivateFiles.listFiles(original, ".nonce-*")) {
        Files.delete(copy);
      }
    }
    try (StoreFiles files = StoreFiles.open(original, wrapper, false)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      if (history.equals("rotated")) {
        store.eraseDeadRecords();
      }
    }
    assertThat(PrivateFiles.listFiles(original, ".nonce-*")).hasSameSizeAs(listSegments());

    for (Path file : PrivateFiles.listFiles(original, "*")) {
      for (int start = 0; start < Files.size(file); start += SECTOR_BYTES) {
        Path copy = copyStore();
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, start, Math.min(content.length, start + SECTOR_BYTES), (byte) 0);
        Files.write(copy.resolve(file.getFileName()), content);
        try (StoreFiles files = StoreFiles.open(copy, wrapper, false)) {
          assertUsable(files.getStorage(), file + " at " + start);
        }
      }
    }
  }

  @Test
  void headerThatWasLostBeforeTheUpgradeIsRecoveredFromZeros() throws IOException {
    for (Path copy : PrivateFiles.listFiles(original, ".nonce-*")) {
      Files.delete(copy);
    }
    Path segment = Collections.min(listSegments());
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, 0, SECTOR_BYTES, (byte) 0);
    Files.write(segment, content);

    try (StoreFiles files = StoreFiles.open(original, wrapper, false)) {
      assertUsable(files.getStorage(), "first segment");
    }
  }

  @Test
  void unreadableSectorOfAnySegmentCostsOnlyItsRecords() throws IOException {
    for (Path segment : listSegments()) {
      String name = String.valueOf(segment.getFileName());
      for (int start = 0; start < Files.size(segment); start += SECTOR_BYTES) {
        Path copy = copyStore();
        KeyFile keyFile = new KeyFile(copy, wrapper);
        try (FileStorage files = new FailingFileStorage(copy, name, start, start + SECTOR_BYTES)) {
          Storage storage = new EncryptedStorage(files, keyFile, keyFile.read());
          RecordStore store = RecordStore.open(storage, NodeListener.NONE);
          assertSurvivors(store, name + " at " + start);
        }
      }
    }
  }

  @Test
  void unreadableKeyFileOrWatermarkCostsNothing() throws IOException {
    for (Path file : PrivateFiles.listFiles(original, "{.encryption-key*,.watermark-*}")) {
      Path copy = copyStore();
      // A link to a directory opens, and then fails each read.
      Files.delete(copy.resolve(file.getFileName()));
      Files.createSymbolicLink(copy.resolve(file.getFileName()), root);
      try (StoreFiles files = StoreFiles.open(copy, wrapper, false)) {
        assertUsable(files.getStorage(), file.toString());
      }
    }
  }

  @Test
  void outageOfTheDiskIsNoDamage() throws IOException {
    KeyFile keyFile = new KeyFile(original, wrapper);
    try (FileStorage files = new FailingFileStorage(original, ".*", 0, Long.MAX_VALUE)) {
      Storage storage = new EncryptedStorage(files, keyFile, keyFile.read());
      assertThatThrownBy(() -> RecordStore.open(storage, NodeListener.NONE))
          .hasMessageContaining("Input/output error");
    }

    try (StoreFiles files = StoreFiles.open(original, wrapper, false)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      assertThat(store.listIds(RecordType.INBOX)).hasSize(RECORD_COUNT);
    }
  }

  @Test
  void widespreadReadErrorsAreNoDamage() throws IOException {
    Path directory = Files.createDirectory(root.resolve("large"));
    String name = "v1-0.log";
    byte[] content = new byte[256 * SECTOR_BYTES];
    Files.write(directory.resolve(name), content);
    int end = content.length - SECTOR_BYTES;

    try (FileStorage files = new FailingFileStorage(directory, name, SECTOR_BYTES, end)) {
      assertThatThrownBy(() -> readInRecovery(files, name, content))
          .hasMessageContaining("Input/output error");
    }
  }

  @Test
  void openThatFailsOnReadErrorsDiscardsNoRecord() throws IOException {
    Path directory = Files.createDirectory(root.resolve("large"));
    int recordCount = 300;
    try (FileStorage files = new FileStorage(directory)) {
      RecordStore store = RecordStore.create(files, 2_000_000, 0, NodeListener.NONE);
      byte[] body = new byte[BODY_BYTES];
      Arrays.fill(body, (byte) 1);
      long headBytes = 0;
      for (int i = 0; i < recordCount || headBytes < 8_000 || headBytes > 24_000; i++) {
        store.insert(RecordType.INBOX, body, 0, BODY_BYTES, 0);
        store.commit();
        headBytes = Files.size(Collections.max(PrivateFiles.listFiles(directory, "v1-*.log")));
        recordCount = Math.max(recordCount, i + 1);
      }
    }

    try (FileStorage files = new FailingFileStorage(directory, "v1-.*", 4096, Long.MAX_VALUE)) {
      assertThatThrownBy(() -> RecordStore.open(files, NodeListener.NONE))
          .hasMessageContaining("Input/output error");
    }

    try (FileStorage files = new FileStorage(directory)) {
      RecordStore store = RecordStore.open(files, NodeListener.NONE);
      assertThat(store.listIds(RecordType.INBOX).length).isEqualTo(recordCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void badSectorFailsASnapshotUnlessTheStoreHasFoundIt(boolean writable) throws IOException {
    Path directory = Files.createDirectory(root.resolve("large"));
    String name = "v1-0.log";
    byte[] content = new byte[256 * SECTOR_BYTES];
    Files.write(directory.resolve(name), content);
    long end = writable ? 2 * SECTOR_BYTES : Long.MAX_VALUE;

    try (FileStorage files = new FailingFileStorage(directory, writable, name, SECTOR_BYTES, end)) {
      assertThatThrownBy(() -> writeArchiveWithReadErrors(files, end))
          .hasMessageContaining("Input/output error");
      readInRecovery(files, name, content);
      writeArchiveWithReadErrors(files, end);
    }
  }

  private static void readInRecovery(Storage storage, String name, byte[] content)
      throws IOException {
    storage.runRecovery(
        requiresRepair -> {
          storage.read(name, 0, content, 0, content.length);
          return content;
        });
  }

  private static void writeArchiveWithReadErrors(FileStorage files, long end) throws IOException {
    try (FileStorage view = new FailingFileStorage(files, ".*", SECTOR_BYTES, end);
        StoreSnapshot snapshot = new StoreSnapshot(view, view, false, false)) {
      snapshot.writeArchive(OutputStream.nullOutputStream());
    }
  }

  private static void assertUsable(Storage storage, String description) {
    RecordStore store = RecordStore.open(storage, NodeListener.NONE);
    store.putSingle(RecordType.DRAFT, new byte[1]);
    store.eraseDeadRecords();
    assertSurvivors(RecordStore.open(storage, NodeListener.NONE), description);
  }

  private static void assertSurvivors(RecordStore store, String description) {
    assertThat(store.readAll(RecordType.IDENTITY, body -> body)).as(description).hasSize(1);
    assertThat(store.readAll(RecordType.INBOX, body -> body))
        .as(description)
        .hasSizeGreaterThanOrEqualTo(MIN_SURVIVOR_COUNT);
  }

  private List<Path> listSegments() throws IOException {
    return PrivateFiles.listFiles(original, "v1-*.log");
  }

  private Path copyStore() throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy-" + copyCount++));
    for (Path file : PrivateFiles.listFiles(original, "*")) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    return copy;
  }
}
