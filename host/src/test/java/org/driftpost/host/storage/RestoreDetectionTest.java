package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreDetectionTest {
  @TempDir Path root;

  @BeforeEach
  void createNode() throws IOException {
    DataDirectory.create(
        root.resolve("node"),
        null,
        storage -> RecordStore.create(storage, 1_000_000, 0, NodeListener.NONE).commit());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chmod -R g+rX node",
        "cp -al node snapshot",
        "cp -al node snapshot; rm -r snapshot",
        "find node -exec touch {} +",
        "mv node renamed; mv renamed node",
        "cp -a node copy"
      })
  void changeOfMetadataIsNoRestore(String script) throws Exception {
    requireCondition(
        !Files.exists(root.resolve("node/store/.restore-marker")), "files have a birth time");
    runShell("sleep 0.02; " + script);
    assertThat(isOldState("node")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "rsync -a node/ copy/, rsync -a copy/ node/",
    "rsync -a node/ copy/, rsync -a --delete copy/ node/",
    "rsync -a node/ copy/, rsync -a --inplace --delete-before copy/ node/",
    "cp -a node copy, cp -a copy/. node/",
    "cp -a node copy, cp copy/store/*.log node/store/",
    "cp -a node copy, rm -r node; cp -a copy node",
    "cp -al node copy, rm -r node; mv copy node",
    "cp -al node copy, rsync -aH --delete --link-dest=../copy copy/ node/",
    "tar cf copy.tar node, tar xf copy.tar"
  })
  void roundTripOfALiveDirectoryIsDetected(String backupScript, String restoreScript)
      throws Exception {
    requireCondition(
        new ProcessBuilder("sh", "-c", "command -v rsync").start().waitFor() == 0,
        "rsync is installed");
    try (StoreFiles files = openStore("node")) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      runShell(backupScript + "; sleep 0.02");
      commitRecord(store);
    }
    assertThat(isOldState("node")).isFalse();

    runShell(restoreScript);
    assertThat(isOldState("node")).isTrue();
  }

  @Test
  void useOfAHardLinkedSnapshotLeavesTheOriginalIntact() throws Exception {
    runShell("sleep 0.02; cp -al node snapshot; cp node/store/*.log expected");
    try (StoreFiles files = openStore("snapshot")) {
      assertThat(files.isRestored()).isTrue();
      commitRecord(RecordStore.open(files.getStorage(), NodeListener.NONE));
      files.renewMarker();
    }

    assertThat(isOldState("snapshot")).isFalse();
    runShell("cmp node/store/*.log expected");
  }

  @Test
  void directoryWithOnlyTheReleasedMarkerIsTheOriginal() throws Exception {
    runShell("rm node/store/.watermark-*");
    new ChangeTimeMarker(root.resolve("node/store")).renew();
    try (StoreFiles files = openStore("node")) {
      assertThat(files.isRestored()).isFalse();
      files.renewMarker();
    }
    assertThat(isOldState("node")).isFalse();
  }

  private static void requireCondition(boolean condition, String description) {
    assumeTrue(condition || "true".equals(System.getenv("CI")), description);
    assertThat(condition).as(description).isTrue();
  }

  private static void commitRecord(RecordStore store) {
    store.insert(RecordType.INBOX, new byte[10], 0, 10, 0);
    store.commit();
  }

  private StoreFiles openStore(String name) throws IOException {
    return DataDirectory.find(root.resolve(name))
        .openStore(KeyWrapper.fromSecret(SecretSource.NONE));
  }

  private boolean isOldState(String name) throws IOException {
    try (StoreFiles files = openStore(name)) {
      return files.isRestored()
          || RecordStore.open(files.getStorage(), NodeListener.NONE).isRollbackPossible();
    }
  }

  private void runShell(String script) throws Exception {
    assertThat(new ProcessBuilder("sh", "-ec", script).directory(root.toFile()).start().waitFor())
        .as(script)
        .isZero();
  }
}
