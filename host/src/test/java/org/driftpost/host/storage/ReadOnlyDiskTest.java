package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that has become read-only in the middle of a commit. */
class ReadOnlyDiskTest {
  private long nowMillis = 1_800_000_000_000L;
  private final Clock clock =
      new Clock() {
        @Override
        public long getWallMillis() {
          return nowMillis;
        }

        @Override
        public long getMonotonicMillis() {
          return nowMillis;
        }
      };
  private final KeyWrapper wrapper = KeyWrapper.fromSecret(() -> "secret".getBytes(UTF_8));

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeIsReadAndBackedUpWithoutAWrite(boolean encrypted) throws IOException {
    DataDirectory directory = createNode(encrypted);
    for (Path file : listFiles()) {
      if (file.getFileName().toString().endsWith(".log")) {
        Files.write(file, new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
      }
    }
    Map<Path, String> expected = describeFiles();
    nowMillis += 86_400_000;

    Backup backup;
    try (StoredNode node = openNode(directory.toReadOnly())) {
      assertThat(node.getNode().getMessenger().listContacts()).hasSize(1);
      backup = new Backup(Backup.createArchive(node.getStore()));
    }

    assertThat(describeFiles()).isEqualTo(expected);
    assertThatThrownBy(directory.toReadOnly()::checkWritable).hasMessageContaining("read-only");
    StoredNode.restore(root.resolve("new"), null, clock, backup);
    try (StoredNode node = openNode(DataDirectory.find(root.resolve("new")))) {
      assertThat(node.getNode().getMessenger().listContacts()).hasSize(1);
    }
  }

  @Test
  void nodeThatOnlyReadsClosesOnAFullDisk() throws IOException {
    DataDirectory directory = createNode(true);
    nowMillis += 86_400_000;
    StoredNode node = openNode(directory);
    node.getStore().setReadOnly(true);

    assertThat(node.getNode().getMessenger().listContacts()).hasSize(1);
    assertThatCode(node::close).doesNotThrowAnyException();
  }

  @Test
  void directoryInWhichNoFileOpensForWritingIsReadOnly() throws IOException {
    DataDirectory directory = createNode(false);
    assertThat(directory.isWritable()).isTrue();
    StoredNode running = openNode(directory);
    assertThat(running.findReadOnlyCopy()).isNull();
    // As after an ext4 error, access(2) succeeds, and open(2) fails for another reason than a mode.
    Files.delete(root.resolve("node/api-address"));
    Files.createDirectory(root.resolve("node/api-address"));

    assertThat(directory.isWritable()).isFalse();
    assertThat(running.findReadOnlyCopy().getMessenger().listContacts()).hasSize(1);
    running.close();
  }

  @Test
  void failedReplacementKeepsTheLogFileOpen() throws IOException {
    try (FileStorage storage = new FileStorage(root)) {
      storage.append("1.log", new byte[] {7}, 0, 1);
      // A directory with an entry blocks the temporary file.
      Files.createDirectories(root.resolve(".replacement/entry"));

      assertThatThrownBy(() -> storage.replaceFile("1.log", new byte[] {8}))
          .isInstanceOf(IOException.class);

      // As on a read-only disk, the file cannot be opened for writing again.
      Files.delete(root.resolve("1.log"));
      byte[] content = new byte[1];
      storage.read("1.log", 0, content, 0, 1);
      assertThat(content).containsExactly(7);
    }
  }

  @Test
  void failedDeletionKeepsTheFileOpen() throws IOException {
    try (FileStorage storage = new FileStorage(root)) {
      storage.append("cache-1", new byte[] {7}, 0, 1);
      // As on a read-only disk, this name can be neither deleted nor opened for writing.
      Files.delete(root.resolve("cache-1"));
      Files.createDirectories(root.resolve("cache-1/entry"));

      assertThatThrownBy(() -> storage.delete("cache-1")).isInstanceOf(IOException.class);

      byte[] content = new byte[1];
      storage.read("cache-1", 0, content, 0, 1);
      assertThat(content).containsExactly(7);
    }
  }

  @Test
  void cacheFileThatIsNotOpenCanBeRead() throws IOException {
    Files.write(root.resolve("cache-1"), new byte[] {7});
    try (FileStorage storage =
        new FileStorage(root) {
          @Override
          FileChannel openExisting(Path file) throws IOException {
            throw new FileSystemException(file.toString(), null, "Read-only file system");
          }
        }) {
      byte[] content = new byte[(int) storage.getSize("cache-1")];
      storage.read("cache-1", 0, content, 0, 1);

      assertThat(content).containsExactly(7);
    }
  }

  private DataDirectory createNode(boolean encrypted) throws IOException {
    return StoredNode.create(
        root.resolve("node"),
        encrypted ? wrapper : null,
        clock,
        Role.PHONE,
        1_000_000,
        new NetworkBuilder(new byte[32], new byte[32]).build(),
        node -> node.getMessenger().importChannel("bob", new byte[32], true, 0));
  }

  private StoredNode openNode(DataDirectory directory) throws IOException {
    return StoredNode.tryOpen(directory, wrapper, clock, NodeListener.NONE);
  }

  private Map<Path, String> describeFiles() throws IOException {
    Map<Path, String> descriptions = new TreeMap<>();
    for (Path file : listFiles()) {
      descriptions.put(
          file, Files.getLastModifiedTime(file) + " " + Arrays.hashCode(Files.readAllBytes(file)));
    }
    return descriptions;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
