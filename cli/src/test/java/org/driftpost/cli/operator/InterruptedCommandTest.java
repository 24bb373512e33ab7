package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;
import static org.driftpost.cli.operator.TestOperator.readEnrollment;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.storage.DirectoryLock;
import org.driftpost.host.storage.PrivateFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that fails has changed nothing, or says what it changed and can be finished. */
class InterruptedCommandTest {
  private final Path root;
  private final TestOperator operator;

  InterruptedCommandTest(@TempDir Path root) throws IOException {
    this.root = root;
    operator = new TestOperator(root);
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();
  }

  @Test
  void bundleOfAFailedProvisionIsRevocableAndRepeatingWritesTheRest() throws IOException {
    Path obstacle = blockFile("bundles/ford.bundle");
    assertThat(operator.tryRun("relay", "provision", "--all").exitStatus()).isEqualTo(1);
    PrivateFiles.deleteTree(obstacle);

    operator.run("relay", "revoke", "Market", "--dry-run");
    assertThat(operator.run("relay", "provision", "--all")).contains("ford.bundle");

    assertThat(operator.readHealth()).isEqualTo(Map.of("Market", "waiting", "Ford", "waiting"));
    assertThat(operator.getNode().runJson("contact", "list")).hasSize(2);
  }

  @Test
  void noBundleIsWrittenBeforeItsProvisionIsSaved() throws IOException {
    blockFile("operator.json");
    assertThat(operator.tryRun("relay", "provision", "--all").exitStatus()).isEqualTo(1);
    assertThat(operator.getDirectory().resolve("bundles")).isEmptyDirectory();
  }

  @Test
  void repeatedCreationFinishesAnInterruptedOne() throws IOException {
    NetworkFile network = operator.readNetwork();
    Files.delete(operator.getNetworkPath());
    PrivateFiles.deleteTree(operator.getNode().directory());

    assertRefused(operator.createNetwork(ROWS, "--office=Ford"), "already holds a network");
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();

    assertThat(operator.readNetwork().encode()).isEqualTo(network.encode());
    assertThat(readEnrollment(operator.getNode())).isEqualTo("enrolled Market");
  }

  @Test
  void repeatedCreationWithAPassphraseDoesNotKeepAPlainSigningKey() throws IOException {
    Files.delete(operator.getNetworkPath());
    Path passphrase = Files.writeString(root.resolve("passphrase"), "a long test passphrase");

    assertRefused(operator.createNetwork(ROWS, "--passphrase-file=" + passphrase), "not encrypted");
  }

  @Test
  @SuppressWarnings("try") // The lock only has to be held.
  void creationWritesNothingWhileAnotherHasTheDirectory(@TempDir Path otherRoot)
      throws IOException {
    TestOperator other = new TestOperator(otherRoot);
    PrivateFiles.createDirectory(other.getDirectory());

    try (DirectoryLock lock = DirectoryLock.tryAcquire(other.getDirectory())) {
      assertRefused(other.createNetwork(ROWS), "in use by another command");
    }

    assertThat(other.getDirectory().resolve("operator.json")).doesNotExist();
  }

  @Test
  void rootInstallsNoRelayInAnotherUsersDirectory() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "needs root");
    operator.run("relay", "provision", "Ford");
    Path directory = Files.createDirectory(root.resolve("service"));
    Files.setAttribute(directory, "unix:uid", 65_534);
    String bundle = operator.getDirectory().resolve("bundles/ford.bundle").toString();

    assertRefused(
        TestNode.execute("relay", "install", bundle, "--data-dir=" + directory), "belongs to user");

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void courierIsNotSignedIfItsCodeCannotBeWritten() throws IOException {
    for (String file : List.of("relays.csv", "missing/bus.code")) {
      assertRefused(
          operator.tryRun(
              "network", "enroll", "--courier=bus", "--out=" + root.resolve(file), "--route=Ford"),
          file);
    }
    assertThat(operator.readNetwork().getSerialNumber()).isEqualTo(1);
  }

  @Test
  void failureAfterTheCommitIsReportedAndSoIsItsRepair() throws IOException {
    Path obstacle = blockFile("zones.html");
    assertRefused(operator.tryRun("network", "revoke", "Ford"), "file 2 is signed and saved");
    PrivateFiles.deleteTree(obstacle);
    operator.getNode().run("position", "set", "-3.33,36.74");

    assertThat(operator.tryRun("network", "health").err()).contains("installed network file 2");

    assertThat(operator.readNetwork().getSerialNumber()).isEqualTo(2);
    assertThat(operator.getNode().listField("current_village", "status")).containsExactly("Market");
  }

  /** Makes the replacement of {@code name} fail, by a directory in place of its temporary file. */
  private Path blockFile(String name) throws IOException {
    Path obstacle = operator.getDirectory().resolve(name + ".new");
    Files.createDirectories(obstacle.resolve("entry"));
    return obstacle;
  }
}
