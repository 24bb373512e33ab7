package org.driftpost.cli.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.daemon.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void rowThatFitsTwoContactsStopsTheCommand() throws Exception {
    TestNode node = TestNode.create(root, "a");
    Path invitations = exportRows(node, "Ram,Ford\nRam,Ridge\nSita,Ford");
    node.run("group", "create", "--announce-only", "All", "Sita");
    Path ridge = writeRows("Sita,Ford\nRam,Ridge");
    String error = "line 3: 'Ram' can mean the contacts 'Ram', 'Ram (2)'";

    node.checkFailure(1, error, "send", "--to-file=" + ridge, "x");
    node.checkFailure(
        1, error, "group", "create", "--announce-only", "B", "--members-file=" + ridge);
    node.checkFailure(1, error, "group", "set-members", "All", "--members-file=" + ridge);

    assertThat(node.runJson("outbox")).isEmpty();
    assertThat(node.listField("name", "group", "members", "All")).containsExactly("Sita");
    Files.write(ridge, Files.readAllLines(invitations).subList(0, 2));
    node.run("send", "--to-file=" + ridge, "to the exported row");
    node.run("send", "--to-file=" + writeRows("Ram,Ford\nRam (2),Ridge"), "to both");
    assertThat(node.listField("to", "outbox")).containsExactly("Ram", "Ram", "Ram (2)");
  }

  @Test
  void exportedRowOfARemovedContactDoesNotAddressANewOneOfItsName() throws Exception {
    TestNode node = TestNode.create(root, "a");
    Path ford = exportRows(node, "Sita,Ford");
    node.run("contact", "remove", "Sita");
    Path ridge = exportRows(node, "Sita,Ridge");

    node.checkFailure(1, "'Sita' is now another contact", "send", "--to-file=" + ford, "x");

    node.run("send", "--to-file=" + ridge, "for Ridge");
    assertThat(node.listField("text", "outbox")).containsExactly("for Ridge");
  }

  @Test
  void rowsAndGroupsFollowAContactThatHasReconnectedUnderAnotherName() throws Exception {
    TestNode node = TestNode.create(root, "a");
    String firstExport = Files.readString(exportRows(node, "Ram,Ford"));
    node.run("contact", "rename", "Ram", "Ram Thapa");
    TestNode gurung = TestNode.create(root, "Ram");
    gurung.establishWith(node);
    Path secondExport = exportRows(node, "Ram Gurung,Ridge");
    gurung.run("invite", "accept", "a", Files.readString(secondExport));
    gurung.meetUntil(node, () -> node.getContactField("Ram", "state").isEmpty());
    Path thapa = Files.writeString(root.resolve("thapa.csv"), firstExport);

    node.checkFailure(1, "'Ram' is now another contact", "send", "--to-file=" + thapa, "x");
    node.run("send", "--to-file=" + secondExport, "for Gurung");
    node.run("group", "create", "Team", "Ram");

    assertThat(node.listField("to", "outbox")).containsExactly("Ram Gurung");
    assertThat(node.listField("name", "group", "members", "Team")).contains("Ram Gurung");
  }

  @Test
  void rowOfRelease040DoesNotAddressTheSuccessorOfARemovedContact() throws Exception {
    TestNode node = TestNode.create(root, "a");
    String uri = node.listField("uri", "invite", "create", "Sita").get(0);
    // That release wrote no contact ID.
    Path ford = Files.writeString(root.resolve("ford.csv"), "name,uri\nSita," + uri);
    node.run("send", "--to-file=" + ford, "for Ford");
    node.run("contact", "remove", "Sita");
    Path ridge = exportRows(node, "Sita,Ridge");

    node.checkFailure(1, "may now be another contact", "send", "--to-file=" + ford, "x");

    node.run("send", "--to-file=" + ridge, "for Ridge");
    node.run("send", "--to-file=" + writeRows("Sita,Ridge"), "by name");
    assertThat(node.listField("text", "outbox"))
        .containsExactly("for Ford", "for Ridge", "by name");
  }

  @Test
  void rowOfRelease040DoesNotAddressTheSuccessorOfARenamedContact() throws Exception {
    TestNode node = TestNode.create(root, "a");
    TestNode.create(root, "Sita").establishWith(node);
    Path ford = Files.writeString(root.resolve("ford.csv"), "name,uri\nSita,driftpost:used");
    node.run("contact", "rename", "Sita", "Sita Ford");
    exportRows(node, "Sita,Ridge");

    node.checkFailure(1, "Sita", "send", "--to-file=" + ford, "for Ford");
  }

  @Test
  void importedRowThatFitsTwoContactsIsRefused() throws Exception {
    TestNode node = TestNode.create(root, "a");
    String uri = "";
    for (String name : List.of("Gita", "Gita (2)")) {
      uri = TestNode.create(root, name).listField("uri", "invite", "create", "a").get(0);
      node.run("invite", "accept", name, uri);
    }
    Path second = Files.writeString(root.resolve("second.csv"), "name,uri\nGita," + uri);

    node.checkFailure(1, "can mean the contacts", "send", "--to-file=" + second, "x");
  }

  @ParameterizedTest
  @CsvSource({"Ram, Ram-2", "रामबहादुर गुरुङ तामाङ श्रेष्ठ, रामबहादुर गुरुङ तामा-2"})
  void rowThatAlsoFitsANumberedIntroductionIsRefused(String name, String numberedName)
      throws Exception {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", name);
    node.run("invite", "create", numberedName);

    node.checkFailure(1, numberedName, "send", "--to-file=" + writeRows(name + ",Ford"), "x");
  }

  @Test
  void rowWithAContactsNameIsInvitedOnlyAsANewPerson() throws Exception {
    TestNode node = TestNode.create(root, "a");
    exportRows(node, "Ram,Ford");
    String output = "--out=" + root.resolve("unused.csv");

    Path grownSheet = writeRows("Ram,Mill\nRam,Ford");
    node.checkFailure(1, "with --new-people", "invite", "export", "" + grownSheet, output);
    assertThat(node.listField("name", "contact", "list")).containsExactly("Ram");

    assertThat(exportRows(node, "Ram,Mill\nRam,Ridge\nRam (3),Pass", "--new-people"))
        .content()
        .containsPattern(
            "Ram \\(2\\),driftpost:.*,Mill,id:.*\\s+Ram \\(4\\),.*,Ridge,id:.*\\s+Ram \\(3\\),.*,Pass");
  }

  @Test
  void listBeyondTheRequestSizeGetsTheMemberLimit() throws Exception {
    TestNode node = TestNode.create(root, "a");
    Path staff =
        writeRows(
            IntStream.range(0, 40_000)
                .mapToObj(index -> "Health worker " + index)
                .collect(joining("\n")));

    try (Daemon unused = node.startDaemon()) {
      node.checkFailure(
          1,
          "1 to 4000 members",
          "group",
          "create",
          "--announce-only",
          "All",
          "--members-file=" + staff);
    }
  }

  private Path writeRows(String rows) throws IOException {
    return Files.writeString(Files.createTempFile(root, "rows", ".csv"), "name,village\n" + rows);
  }

  private Path exportRows(TestNode node, String rows, String... options) throws IOException {
    Path input = writeRows(rows);
    Path output = root.resolve("exported-" + input.getFileName());
    node.run(
        Stream.concat(
                Stream.of("invite", "export", "" + input, "--out=" + output), Stream.of(options))
            .toArray(String[]::new));
    return output;
  }
}
