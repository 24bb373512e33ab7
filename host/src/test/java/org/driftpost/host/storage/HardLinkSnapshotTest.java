package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory and its snapshot by {@code cp -al} share every file, and never affect each other. */
class HardLinkSnapshotTest {
  private static final String ADDRESS = "http://127.0.0.1:1";

  private final KeyWrapper wrapper = new MockKeyWrapper();
  @TempDir Path root;
  private DataDirectory original;

  @BeforeEach
  void createNode() throws IOException {
    original =
        DataDirectory.create(
            root.resolve("node"),
            wrapper,
            storage -> {
              RecordStore store = RecordStore.create(storage, 1_000_000, 0, NodeListener.NONE);
              store.putSingle(RecordType.DRAFT, new byte[] {1});
              store.commit();
            });
  }

  @Test
  void wipeOfSnapshotLeavesTheOriginal() throws Exception {
    String token = original.loadApiToken();
    Path snapshot = takeSnapshot().getPath();
    assertThat(DirectoryWiper.sharesFiles(snapshot)).isTrue();
    DirectoryWiper.wipe(snapshot);

    assertThat(snapshot).isEmptyDirectory();
    assertThat(readDraft(original)).containsExactly(1);
    assertThat(original.loadApiToken()).isEqualTo(token);
    assertThat(DirectoryWiper.sharesFiles(original.getPath())).isFalse();
  }

  @Test
  void snapshotOfRunningNodeHasItsOwnLockAndAddress() throws Exception {
    try (DirectoryLock unused = original.tryLock()) {
      original.writeApiAddress(ADDRESS);
      DataDirectory snapshot = takeSnapshot();
      try (DirectoryLock lock = snapshot.tryLock()) {
        assertThat(lock).isNotNull();
        assertThat(snapshot.readApiAddress()).isNull();
        assertThat(original.readApiAddress()).isEqualTo(ADDRESS);
      }
    }
  }

  @Test
  void sharedAddressFileNeedsNoFreeSpace() throws Exception {
    original.writeApiAddress(ADDRESS);
    DataDirectory snapshot = takeSnapshot();
    // As on a full disk, no replacement can be written.
    for (DataDirectory directory : new DataDirectory[] {original, snapshot}) {
      Files.createDirectories(directory.getPath().resolve("api-address.new/entry"));
    }
    try (DirectoryLock unused = original.tryLock()) {
      original.writeApiAddress("http://127.0.0.1:2");
      assertThat(PrivateFiles.hasOtherLink(original.getPath().resolve("api-address"))).isTrue();
      try (DirectoryLock lock = snapshot.tryLock()) {
        assertThat(lock).isNotNull();
        assertThat(original.readApiAddress()).isEqualTo("http://127.0.0.1:2");
        assertThat(snapshot.readApiAddress()).isNull();
      }
    }
  }

  @Test
  void snapshotOfRunningNodeGetsNoLaterChange() throws Exception {
    DataDirectory snapshot;
    try (StoreFiles files = original.openStore(wrapper)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      store.putSingle(RecordType.DRAFT, new byte[] {2});
      store.commit();
      snapshot = takeSnapshot();
      store.putSingle(RecordType.DRAFT, new byte[] {3});
      store.commit();
    }

    assertThat(readDraft(snapshot)).containsExactly(2);
    assertThat(readDraft(original)).containsExactly(3);
  }

  private DataDirectory takeSnapshot() throws Exception {
    ProcessBuilder copy = new ProcessBuilder("cp", "-al", "node", "snapshot");
    assertThat(copy.directory(root.toFile()).start().waitFor()).isZero();
    return DataDirectory.find(root.resolve("snapshot"));
  }

  private byte[] readDraft(DataDirectory directory) throws IOException {
    try (StoreFiles files = directory.openStore(wrapper)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      return store.readSingle(RecordType.DRAFT, body -> body).orElseThrow();
    }
  }
}
