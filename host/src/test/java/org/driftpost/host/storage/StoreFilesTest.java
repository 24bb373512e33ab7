package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.Erasure;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An encrypted store: key rotation, damage and cache files. */
class StoreFilesTest {
  private static final int RECORD_COUNT = 40;

  private final MockKeyWrapper wrapper = new MockKeyWrapper();
  @TempDir Path directory;

  @BeforeEach
  void createStore() throws IOException {
    try (StoreFiles files = StoreFiles.create(directory, wrapper)) {
      RecordStore store = RecordStore.create(files.getStorage(), 32_000, 0, NodeListener.NONE);
      for (int i = 0; i < RECORD_COUNT; i++) {
        store.insert(RecordType.INBOX, new byte[100], 0, 100, 0);
        store.commit();
      }
      files.renewMarker();
    }
  }

  @Test
  void renamedStoreChangesNoFileOfItsSuccessor(@TempDir Path root) throws IOException {
    Path path = root.resolve("store");
    try (StoreFiles files = StoreFiles.create(path, wrapper)) {
      RecordStore store = RecordStore.create(files.getStorage(), 32_000, 0, NodeListener.NONE);
      store.commit();
      Files.move(path, root.resolve("renamed"));
      Files.createDirectory(path);

      store.put(-1, RecordType.DRAFT, new byte[1]);
      assertThatThrownBy(store::commit).hasMessageContaining("was moved");
      assertThatThrownBy(files.getStorage()::rotateKey).hasMessageContaining("was moved");
    }

    assertThat(path).isEmptyDirectory();
  }

  @Test
  void snapshotOfASilentlyDamagedLogFailsItsCheck() throws IOException {
    try (StoreFiles files = StoreFiles.open(directory, wrapper, false);
        StoreSnapshot snapshot = files.openSnapshot()) {
      snapshot.checkIntact();

      try (FileChannel channel = PrivateFiles.openOrCreate(listSegments().get(0))) {
        PrivateFiles.writeFully(channel, ByteBuffer.allocate(100), 500);
      }

      assertThatThrownBy(snapshot::checkIntact).hasMessageContaining("damaged");
    }
  }

  @Test
  void backupFileAppearsOnlyOnceItIsWhole(@TempDir Path root) throws IOException {
    Path file = root.resolve("backup");

    Backup.writeFile(
        file,
        new byte[1],
        output -> {
          assertThat(file).doesNotExist();
          output.close();
        });

    assertThat(PrivateFiles.listFiles(root, "*")).containsExactly(file);
  }

  @Test
  void erasureRotatesTheKeySoThatOldPagesAreUndecryptable() throws IOException {
    Path oldSegment = listSegments().get(0);
    byte[] oldPages = Files.readAllBytes(oldSegment);
    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      byte[] plaintext = readFile(files.getStorage(), oldSegment.getFileName().toString());
      files.getStorage().append("cache-1.log", plaintext, 0, plaintext.length);
      eraseFirstRecord(files);
      assertThat(oldSegment).doesNotExist();

      Files.write(directory.resolve("recovered"), oldPages);
      assertThat(readFile(files.getStorage(), "recovered")).isNotEqualTo(plaintext);
    }
    assertThat(countRecords()).isEqualTo(RECORD_COUNT - 1);
    assertThat(new KeyFile(directory, wrapper).read().previousLogKey()).isNull();
    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      assertThat(readFile(files.getStorage(), "cache-1.log")[0]).isEqualTo((byte) 0xd1);
    }
  }

  @Test
  void keyRotatesInPartsWhileTheStoreTakesCommits() throws IOException {
    byte[] oldKey = new KeyFile(directory, wrapper).read().logKey();
    int addedCount = 0;
    int rotatingPartCount = 0;
    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      RecordStore store = new SharedStorage(files.getStorage()).openRecordStore(NodeListener.NONE);
      store.remove(0);
      Erasure erasure = store.createErasure();
      for (; erasure.runPart(1) == Erasure.Result.UNFINISHED; addedCount++) {
        rotatingPartCount +=
            new KeyFile(directory, wrapper).read().previousLogKey() == null ? 0 : 1;
        store.insert(RecordType.INBOX, new byte[100], 0, 100, 0);
        store.commit();
      }
    }

    assertThat(rotatingPartCount).isGreaterThan(1);
    StoreKeys keys = new KeyFile(directory, wrapper).read();
    assertThat(keys.previousLogKey()).isNull();
    assertThat(keys.logKey()).isNotEqualTo(oldKey);
    assertThat(countRecords()).isEqualTo(RECORD_COUNT - 1 + addedCount);
  }

  @Test
  void interruptedRotationIsFinishedByTheNextOpening() throws IOException {
    List<Path> segments = listSegments();
    Path unrotated = segments.get(1);
    byte[] oldContent = Files.readAllBytes(unrotated);
    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      wrapper.wrapCountUntilFailure = 1;
      assertThatThrownBy(() -> eraseFirstRecord(files)).hasMessageContaining("injected");
    }
    Files.write(unrotated, oldContent);

    assertThat(countRecords()).isEqualTo(RECORD_COUNT - 1);
    assertThat(new KeyFile(directory, wrapper).read().previousLogKey()).isNull();
    assertThat(countRecords()).isEqualTo(RECORD_COUNT - 1);
  }

  @Test
  void flippedBitInAnyFileCostsNothing() throws IOException {
    for (int position : new int[] {0, 7, 11, 30}) {
      for (Path file : PrivateFiles.listFiles(directory, "{.encryption*,*.log}")) {
        byte[] original = Files.readAllBytes(file);
        byte[] damaged = original.clone();
        damaged[position] ^= 4;
        Files.write(file, damaged);
        assertThat(countRecords()).as(file + " at " + position).isEqualTo(RECORD_COUNT);
        Files.write(file, original);
      }
    }
  }

  @Test
  void cacheFilesAreEncryptedAndReadableAtAnyOffset() throws IOException {
    byte[] content = new byte[1000];
    new Random(1).nextBytes(content);
    int fileCount = 300;
    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      Storage storage = files.getStorage();
      for (int i = 0; i < 2 * fileCount; i++) {
        storage.append("cache-" + i % fileCount + ".log", content, i / fileCount * 500, 500);
      }
      for (int i = 0; i < fileCount; i++) {
        byte[] actual = new byte[200];
        storage.read("cache-" + i + ".log", 2L * i, actual, 0, actual.length);
        assertThat(actual).isEqualTo(Arrays.copyOfRange(content, 2 * i, 2 * i + 200));
      }
    }
    assertThat(Files.readString(directory.resolve("cache-0.log"), ISO_8859_1))
        .doesNotContain(new String(content, 0, 8, ISO_8859_1));
  }

  @Test
  void brokenCacheFilesAffectNeitherOpeningNorRotationNorBackups() throws IOException {
    byte[] archive;
    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      archive = Backup.createArchive(files);
    }
    Files.write(directory.resolve("cache-1.log"), new byte[5]);
    Files.createDirectory(directory.resolve("cache-2.log"));

    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      assertThat(files.isRestored()).isFalse();
      assertThat(Backup.createArchive(files)).hasSameSizeAs(archive);
      eraseFirstRecord(files);
    }
    assertThat(countRecords()).isEqualTo(RECORD_COUNT - 1);
  }

  private List<Path> listSegments() throws IOException {
    return PrivateFiles.listFiles(directory, "v1-*.log").stream().sorted().toList();
  }

  private int countRecords() throws IOException {
    try (StoreFiles files = StoreFiles.open(directory, wrapper, false)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      assertThat(store.isRollbackPossible()).isFalse();
      List<Integer> ids = new ArrayList<>();
      store.forEach(RecordType.INBOX, (id, buffer, offset, length) -> ids.add(id));
      return ids.size();
    }
  }

  private static void eraseFirstRecord(StoreFiles files) {
    RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
    store.remove(0);
    store.eraseDeadRecords();
  }

  private static byte[] readFile(Storage storage, String name) throws IOException {
    byte[] content = new byte[(int) storage.getSize(name)];
    storage.read(name, 0, content, 0, content.length);
    return content;
  }
}
