package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.node.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's node keeps reading a relay, and stops when that is revoked. */
class RelayContactsTest {
  private final Path root;
  private final TestOperator operator;

  RelayContactsTest(@TempDir Path root) throws IOException {
    this.root = root;
    operator = new TestOperator(root);
    // Without privacy a relay reaches the operator's node directly.
    assertThat(operator.createNetwork(ROWS, "--set=privacy_delay_seconds=0").exitStatus()).isZero();
  }

  @Test
  void renamedContactGetsItsNameBackAndIsRemovedByARevocation() throws IOException {
    operator.run("relay", "provision", "Ford");
    String name = listContacts("name").get(0);

    operator.getNode().run("contact", "rename", name, "Ford relay");
    operator.run("network", "health");
    assertThat(listContacts("name")).containsExactly(name);

    operator.getNode().run("contact", "rename", name, "Ford relay");
    operator.run("relay", "revoke", "Ford");
    assertThat(listContacts("name")).isEmpty();
  }

  @Test
  void relayThatFirstReportsAfterARestoreIsAcceptedOnceThatIsConfirmed() throws Exception {
    TestNode relay = operator.installRelay("market");
    Path original = Files.move(operator.getDirectory(), root.resolve("original"));
    List<String> copy =
        List.of("cp", "-a", original.toString(), operator.getDirectory().toString());
    assertThat(new ProcessBuilder(copy).start().waitFor()).isZero();
    operator
        .getNode()
        .meetUntil(relay, () -> listContacts("problem").contains("reconnect_requested"));

    operator.run("network", "health");
    assertThat(listContacts("problem")).containsExactly("reconnect_requested");

    operator.run("network", "confirm");
    assertThat(listContacts("problem")).doesNotContain("reconnect_requested");
  }

  private List<String> listContacts(String field) throws IOException {
    return operator.getNode().listField(field, "contact", "list");
  }
}
