package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedRowTest {
  @TempDir Path root;

  @Test
  void exportSkipsARepeatedHeaderAndItsOutputAddressesNamesakes() throws Exception {
    TestNode node = TestNode.create(root, "a");
    Path workers = root.resolve("workers.csv");
    Files.writeString(
        workers, "name,village\nRam,Ford\nName,Village\nRam,Mill\n\uFEFFName,Village\n");
    String invitations = root.resolve("invitations.csv").toString();

    node.run("invite", "export", workers.toString(), "--out", invitations);
    node.checkFailure(1, "output of 'invite export'", "send", "--to-file", workers.toString(), "x");
    node.run("send", "--to-file", invitations, "hello");

    assertThat(node.listField("to", "outbox")).containsExactlyInAnyOrder("Ram", "Ram (2)");
  }
}
