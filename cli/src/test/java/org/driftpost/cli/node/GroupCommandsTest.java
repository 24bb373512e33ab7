package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.daemon.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupCommandsTest {
  @TempDir Path root;

  @Test
  void listReachesItsMembersAndOnlyItsCreatorWrites() throws Exception {
    TestNode hub = TestNode.create(root, "hub");
    TestNode ram = TestNode.create(root, "ram");
    ram.establishWith(hub);
    TestNode.create(root, "sita").establishWith(hub);
    hub.checkFailure(1, "no contact named 'gita'", "group", "create", "Team", "ram", "gita");
    hub.checkFailure(1, "not a group", "group", "members", "ram");
    hub.run("group", "create", "Team", "ram", "sita", "--announce-only");
    hub.meetUntil(ram, () -> ram.getContactField("Team", "state").equals("introduced"));
    ram.run("contact", "accept", "Team");

    hub.run("send", "Team", "Friday");
    hub.meetUntil(ram, () -> ram.run("inbox").contains("Friday"));

    assertThat(hub.run("outbox")).containsPattern("delivered to [01] of 2");
    assertThat(ram.run("receive")).isEqualTo("hub in Team: Friday");
    ram.checkFailure(1, "Team", "send", "Team", "why");
    hub.run("group", "set-members", "Team", "sita");
    assertThat(hub.listField("name", "group", "members", "Team")).containsExactly("sita");
  }

  @Test
  void listOfTheLargestSizeFitsInOneRequest() throws IOException {
    TestNode hub = TestNode.create(root, "hub");
    List<String> rows = new ArrayList<>(List.of("name"));
    IntStream.range(0, 4000).forEach(index -> rows.add("worker " + index));
    Path names = Files.write(root.resolve("names.csv"), rows);
    try (Daemon unused = hub.startDaemon()) {
      hub.checkFailure(
          1,
          "no contact named 'worker 0'",
          "group",
          "create",
          "All",
          "--announce-only",
          "--members-file=" + names);
    }
  }
}
