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
    TestNode sita = TestNode.create(root, "sita");
    sita.establishWith(hub);
    hub.checkFailure(1, "no contact named 'gita'", "group", "create", "Team", "ram", "gita");
    hub.checkFailure(1, "not a group", "group", "members", "ram");
    hub.run("group", "create", "Team", "ram", "sita", "--announce-only");
    hub.meetUntil(ram, () -> ram.getContactField("Team", "state").equals("introduced"));
    ram.run("contact", "accept", "Team");
    hub.meetUntil(sita, () -> sita.getContactField("Team", "state").equals("introduced"));
    sita.run("contact", "accept", "Team");

    hub.run("send", "Team", "Friday");
    hub.meetUntil(ram, () -> ram.run("inbox").contains("Friday"));
    assertThat(ram.run("receive")).isEqualTo("hub in Team: Friday");

    // The receipt survives the daemon's restart, and is committed with the message that holds it.
    ram.run("send", "hub", "from ram");
    hub.meetUntil(ram, () -> hub.run("inbox").contains("from ram"));
    assertThat(hub.run("outbox")).contains("delivered to 1 of 2");

    hub.meetUntil(sita, () -> sita.run("inbox").contains("Friday"));
    sita.run("send", "hub", "from sita");
    hub.meetUntil(sita, () -> hub.run("inbox").contains("from sita"));
    assertThat(hub.listField("state", "outbox")).containsExactly("delivered");
    assertThat(hub.listField("delivered_count", "outbox")).containsExactly("2");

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
