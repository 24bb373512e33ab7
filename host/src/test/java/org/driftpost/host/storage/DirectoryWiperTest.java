package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryWiperTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"store", "store.new"})
  void directoryOfTheUserWithTheNameOfAStoreIsNoNode(String name) throws IOException {
    Path file = Files.createDirectory(root.resolve(name)).resolve("inventory.log");
    Files.writeString(file, "item");

    assertThat(DirectoryWiper.hasNodeFiles(root)).isFalse();
    DirectoryWiper.wipe(root);
    assertThat(file).hasContent("item");
  }

  @Test
  void interruptedWipeIsRepeatedAndLeavesNoFileOfTheNode() throws IOException {
    DataDirectory.create(
        root, null, storage -> RecordStore.create(storage, 32_000, 0, NodeListener.NONE).commit());
    Files.createFile(root.resolve("invite-export-0123456789abcdef"));
    Path userFile = Files.createFile(root.resolve("invite-export-north.csv"));
    DirectoryWiper.detachStore(root);

    assertThat(DirectoryWiper.hasNodeFiles(root)).isTrue();
    DirectoryWiper.wipe(root);
    assertThat(PrivateFiles.listFiles(root, "*")).containsExactly(userFile);
  }
}
