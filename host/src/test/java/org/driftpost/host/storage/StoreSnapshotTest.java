package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.driftpost.core.platform.Storage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreSnapshotTest {
  private final byte[] content = new byte[40_000];
  private final ByteArrayOutputStream archive = new ByteArrayOutputStream();

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archiveIgnoresLaterAppendsDeletionsAndNewFiles(boolean encrypted) throws IOException {
    new Random(1).nextBytes(content);
    byte[] secret = encrypted ? "passphrase".getBytes(US_ASCII) : null;
    try (StoreFiles store =
        StoreFiles.create(
            root.resolve("store"), secret == null ? null : KeyWrapper.fromSecret(() -> secret))) {
      Storage storage = store.getStorage();
      storage.append("appended", content, 0, content.length);
      storage.append("deleted", content, 0, content.length);
      try (StoreSnapshot snapshot = store.openSnapshot()) {
        // After a truncation, an append moves an encrypted file to a new nonce.
        storage.truncate("appended", content.length);
        storage.append("appended", content, 0, 100);
        storage.delete("deleted");
        storage.append("new", content, 0, 100);
        snapshot.writeArchive(archive);
      }
    }

    Backup backup = new Backup(archive.toByteArray());
    assertThat(backup.isFromEncryptedStore()).isEqualTo(encrypted);
    try (StoreFiles copy = StoreFiles.create(root.resolve("copy"), null)) {
      backup.extractFiles(copy.getStorage());
      assertThat(copy.getStorage().listFiles()).containsExactly("appended", "deleted");
    }
    assertThat(root.resolve("copy/appended")).hasBinaryContent(content);
    assertThat(root.resolve("copy/deleted")).hasBinaryContent(content);
  }

  @Test
  void truncatedFileFailsTheArchive() throws IOException {
    try (StoreFiles store = StoreFiles.create(root.resolve("store"), null)) {
      store.getStorage().append("log", content, 0, content.length);
      try (StoreSnapshot snapshot = store.openSnapshot()) {
        store.getStorage().truncate("log", 100);
        assertThatThrownBy(() -> snapshot.writeArchive(archive)).isInstanceOf(EOFException.class);
      }
    }
  }
}
