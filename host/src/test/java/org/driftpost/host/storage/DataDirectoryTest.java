package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path root;

  @Test
  void everyFileIsPrivateToItsOwner() throws IOException {
    try (Stream<Path> paths = Files.walk(createDirectory().getPath())) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as(path.toString())
            .endsWith("------");
      }
    }
  }

  @Test
  void failedCreationLeavesNoNodeAndCanBeRepeated() throws IOException {
    Path path = root.resolve("node");
    DataDirectory.Initializer failing =
        storage -> {
          storage.append("half", new byte[1], 0, 1);
          throw new IOException("disk full");
        };
    assertThatThrownBy(() -> DataDirectory.create(path, null, failing)).hasMessage("disk full");
    assertThatThrownBy(() -> DataDirectory.find(path)).isInstanceOf(RefusedException.class);

    try (StoreFiles store = createDirectory().openStore(KeyWrapper.fromSecret(SecretSource.NONE))) {
      assertThat(store.getStorage().listFiles()).containsExactly("segment");
    }
  }

  @Test
  void lockIsExclusiveAndClearsStaleApiAddress() throws IOException {
    DataDirectory directory = createDirectory();
    directory.writeApiAddress("http://127.0.0.1:1");
    try (DirectoryLock lock = directory.tryLock()) {
      assertThat(lock).isNotNull();
      assertThat(directory.readApiAddress()).isNull();
      assertThat(directory.tryLock()).isNull();
    }
    try (DirectoryLock lock = directory.tryLock()) {
      assertThat(lock).isNotNull();
    }
  }

  @Test
  void renamedDirectoryIsTheOriginalButItsArchiveCopyIsNot() throws Exception {
    Files.move(createDirectory().getPath(), root.resolve("renamed"));
    runShell("cp -a renamed copy");

    assertThat(isRestored("renamed")).isFalse();
    assertThat(isRestored("copy")).isTrue();
  }

  private DataDirectory createDirectory() throws IOException {
    return DataDirectory.create(
        root.resolve("node"), null, storage -> storage.append("segment", new byte[8], 0, 8));
  }

  private boolean isRestored(String name) throws IOException {
    try (StoreFiles store =
        DataDirectory.find(root.resolve(name))
            .openStore(KeyWrapper.fromSecret(SecretSource.NONE))) {
      return store.isRestored();
    }
  }

  private void runShell(String script) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", script).directory(root.toFile()).start().waitFor())
        .isZero();
  }
}
