package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.cli.node.TestNode;
import org.driftpost.host.storage.PrivateFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** scripts/check-passphrase-change also kills the commands, and fills their disk. */
class PassphraseChangeTest {
  private static final String WRONG = "wrong passphrase";

  private final Path root;
  private final String oldOption;
  private final String newOption;
  private final String changeOption;

  PassphraseChangeTest(@TempDir Path root) throws IOException {
    this.root = root;
    oldOption = "--passphrase-file=" + Files.writeString(root.resolve("old"), "old words\n");
    newOption = "--passphrase-file=" + Files.writeString(root.resolve("new"), "new words\n");
    changeOption = "--new-passphrase-file=" + root.resolve("new");
  }

  @Test
  void oldKeyFileAndPassphraseNoLongerOpenTheStore() throws IOException {
    TestNode node = TestNode.create(root, "phone", oldOption);
    node.run("invite", "create", "Clinic", oldOption);
    Path keyFile = node.directory().resolve("store/.encryption-key");
    byte[] oldKeys = Files.readAllBytes(keyFile);
    node.checkFailure(1, WRONG, "passphrase", "change", newOption, changeOption);
    node.checkFailure(1, "no daemon", "passphrase", "change", "--forgotten", changeOption);

    node.run("passphrase", "change", oldOption, changeOption);

    node.checkFailure(1, WRONG, "status", oldOption);
    TestNode.Result contacts = node.tryRun("contact", "list", newOption);
    assertThat(contacts.out()).contains("Clinic");
    assertThat(contacts.err()).isEmpty();
    Files.write(keyFile, oldKeys);
    assertThat(node.tryRun("contact", "list", oldOption).out()).doesNotContain("Clinic");
  }

  @Test
  void runningDaemonKeepsTheNewPassphraseInItsLaterKeyRotations() throws IOException {
    TestNode node = TestNode.create(root, "phone", oldOption);
    try (DaemonProcess daemon = node.startProcess(oldOption)) {
      daemon.getStatus();
      node.run("invite", "create", "Clinic");
      node.checkFailure(1, WRONG, "passphrase", "change", newOption, changeOption);

      node.run("passphrase", "change", "--forgotten", changeOption);

      node.run("message", "delete", node.run("send", "Clinic", "deleted"));
      node.run("send", "Clinic", "kept");
      daemon.kill();
    }
    node.checkFailure(1, WRONG, "status", oldOption);
    assertThat(node.listField("text", "outbox", newOption)).containsExactly("kept");
  }

  @ParameterizedTest
  @CsvSource({
    ".previous-secret, false",
    "operator.json, false",
    "node/store/.encryption-key.copy, true",
    "node/store/.encryption-key, true"
  })
  void failedWriteLeavesOnePassphraseForTheWholeDirectory(String fileName, boolean isCommitted)
      throws IOException {
    TestOperator operator = new TestOperator(root);
    assertThat(operator.createNetwork(ROWS, oldOption).exitStatus()).isZero();
    Path obstacle = operator.getDirectory().resolve(fileName + ".new");
    Files.createDirectories(obstacle.resolve("entry"));

    assertRefused(operator.tryRun("network", "passphrase", oldOption, changeOption), fileName);

    PrivateFiles.deleteTree(obstacle);
    String validOption = isCommitted ? newOption : oldOption;
    operator.run("network", "revoke", "Ford", validOption);
    assertThat(operator.getNode().run("status", validOption)).contains("version 2");
    operator.getNode().checkFailure(1, WRONG, "status", isCommitted ? oldOption : newOption);
    assertThat(operator.getDirectory().resolve(".previous-secret")).doesNotExist();
  }

  @Test
  void plainDirectoryGetsAPassphraseThatOnlyTheOperatorsCommandChanges() throws IOException {
    TestOperator operator = new TestOperator(root);
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();

    assertThat(operator.run("network", "passphrase", changeOption)).contains("Encrypted");

    assertRefused(operator.tryRun("network", "revoke", "Ford", oldOption), WRONG);
    operator.run("network", "revoke", "Ford", newOption);
    operator.getNode().checkFailure(1, "network passphrase", "passphrase", "change", changeOption);
  }
}
