package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.daemon.Daemon;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongListTest {
  @TempDir Path root;

  @Test
  void streamedInboxEqualsTheOneReadWithoutADaemon() throws IOException {
    TestNode phone = new TestNode(root.resolve("phone"));
    new BenchmarkPhone(40, 1040, 2).createNodes(phone.directory(), root.resolve("peer"));
    List<JsonNode> expected = phone.runJson("inbox");

    try (Daemon unused = phone.startDaemon()) {
      assertThat(phone.runJson("inbox")).hasSize(1040).isEqualTo(expected);
      assertThat(phone.runJson("inbox", "--limit=1020")).isEqualTo(expected.subList(20, 1040));
      try (NodeClient client =
          new NodeClient(DataDirectory.find(phone.directory()), SecretSource.NONE)) {
        assertThat(client.execute(Route.LIST_INBOX)).containsExactlyElementsOf(expected);
      }
    }
  }

  @Test
  void spreadsheetOfSeveralBatchesReportsOnlyItsRefusedRows() throws IOException {
    TestNode clinic = TestNode.create(root, "clinic");
    TestNode nurse = TestNode.create(root, "nurse");
    List<String> names = IntStream.range(0, 120).mapToObj(index -> "worker " + index).toList();
    Path namesFile =
        Files.writeString(root.resolve("names.csv"), "name\n" + String.join("\n", names));
    String invitations = root.resolve("invitations.csv").toString();
    clinic.run("invite", "create", "worker 70");

    try (Daemon unusedClinic = clinic.startDaemon();
        Daemon unusedNurse = nurse.startDaemon()) {
      clinic.checkFailure(
          1, "worker 70: ", "invite", "export", namesFile.toString(), "--out", invitations);
      InvitationFiles.separateDevices(Path.of(invitations));
      assertThat(nurse.runJson("invite", "import", invitations)).hasSize(119);
      // The long name puts the first batch above the limit of a request's body.
      TestNode.Result result =
          nurse.tryRun("send", "--to=" + "x".repeat(600_000), "--to-file=" + namesFile, "hello");
      assertThat(result.err().lines()).hasSize(2);
      assertThat(result.out().lines()).hasSize(119);
    }
    assertThat(nurse.listField("to", "outbox"))
        .isEqualTo(names.stream().filter(name -> !name.equals("worker 70")).toList());
  }
}
