package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.driftpost.cli.Main;
import org.driftpost.cli.node.TestNode;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.DirectoryLock;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command that waits for a pipe leaves the node to a daemon. */
class BlockedCommandTest {
  private final TestOperator operator;

  BlockedCommandTest(@TempDir Path root) throws IOException {
    operator = new TestOperator(root);
    assertThat(operator.createNetwork(TestOperator.ROWS).exitStatus()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "status --data-dir=%s/node, Market",
    "send --to=bob --to=nobody hello --data-dir=%s/node, nobody",
    "invite create carol --qr --data-dir=%s/node, driftpost:",
    "network health --network-dir=%s, Ford",
    "network update --set=max_resends=8 --network-dir=%s, max_resends",
    "network update --set=min_zone_population=300 --network-dir=%s, to confirm this update",
    "relay provision --all --network-dir=%s, Ford"
  })
  void nodeIsUnlockedWhileOutputBlocks(String command, String expectedText) throws Exception {
    operator.getNode().run("invite", "create", "bob");
    CompletableFuture<Void> writeStarted = new CompletableFuture<>();
    CompletableFuture<Void> readerResumed = new CompletableFuture<>();
    StringWriter output =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            writeStarted.complete(null);
            readerResumed.join();
            super.write(text, offset, length);
          }
        };
    List<String> arguments = new ArrayList<>();
    for (String argument : command.split(" ", -1)) {
      arguments.add(argument.replace("%s", operator.getDirectory().toString()));
    }
    PrintWriter writer = new PrintWriter(output);
    CompletableFuture<Integer> exitStatus =
        CompletableFuture.supplyAsync(
            () -> Main.execute(writer, writer, arguments.toArray(String[]::new)));
    try {
      writeStarted.get();
      TestNode.waitUntil("the node is unlocked", this::isNodeUnlocked);
    } finally {
      readerResumed.complete(null);
    }

    assertThat(exitStatus.get()).isLessThan(2);
    assertThat(output.toString()).contains(expectedText);
  }

  private boolean isNodeUnlocked() throws IOException {
    try (DirectoryLock lock = DataDirectory.find(operator.getNode().directory()).tryLock()) {
      return lock != null;
    }
  }
}
