package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;

/** A command reads a table whole or refuses it, and an export loses no invitation. */
class SpreadsheetInputTest {
  private TestNode node;
  private Path namesFile;
  private Path outputFile;

  @BeforeEach
  void createNode(@TempDir Path root) {
    node = TestNode.create(root, "phone");
    namesFile = root.resolve("names.csv");
    outputFile = root.resolve("invitations.csv");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,note\nAmina,\n\nBimal,\"by the ford\nCarl,\n",
        "Team\nname,note\nAmina,\n\"Bimal\nCarl,\n",
        "name,note\r\nAmina,\"two\r\nlines\"\r\nBimal,\"ford\r\nCarl,\"mill\r\n",
        "name,\"a\nb\"\nAmina,\nBimal,\"ford"
      })
  void unclosedQuoteStopsTheCommandAndNamesItsLine(String table) throws IOException {
    Files.writeString(namesFile, table);
    node.run("invite", "create", "Amina");

    node.checkFailure(1, "line 4: the row is not valid", "send", "--to-file=" + namesFile, "text");
    node.checkFailure(1, "line 4", "invite", "export", "" + namesFile, "--out=" + outputFile);

    assertThat(node.runJson("outbox")).isEmpty();
    assertThat(node.runJson("contact", "list")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#;Name\n1;Amina\n2;Bimal\n",
        "name;गाउँ\nAmina;Ridge\nBimal;Ford\n",
        "name\tगाउँ, जिल्ला\nAmina\tRidge\nBimal\tFord\n",
        "Name (नाम, थर)|गाउँ\nAmina|Ridge\nBimal|Ford\n",
        "Name (नाम; थर),गाउँ\nAmina,Ridge\nBimal,Ford\n",
        "Name;\nAmina;\nBimal;new\n",
        "Name,\"Phone\nnumber\"\nAmina,1\nBimal,2\n",
        "\"Phone\r\nnumber\";Name\r\n1;Amina\r\n2;Bimal\r\n",
        "\"Workers of the 5 districts\nname\nAmina\nBimal\n"
      })
  void headerIsSplitAtItsOwnSeparatorAndEnd(String table) throws IOException {
    Files.writeString(namesFile, table);
    node.run("invite", "export", "" + namesFile, "--out=" + outputFile);
    assertThat(node.listField("name", "contact", "list")).containsExactly("Amina", "Bimal");
  }

  @Test
  void exportOfOnlyRefusedRowsLeavesNoFile() throws IOException {
    Files.writeString(namesFile, "name\nAmina\n");
    node.run("invite", "create", "Amina");
    node.checkFailure(1, "Amina", "invite", "export", "" + namesFile, "--out=" + outputFile);
    assertThat(outputFile).doesNotExist();
  }

  @Test
  void repeatOfAFailedExportWritesTheInvitationsOfBothRuns() throws Exception {
    List<String> names = IntStream.range(0, 120).mapToObj(index -> "worker " + index).toList();
    Files.writeString(namesFile, "name\n" + String.join("\n", names));
    String earlierUri = node.run("invite", "create", "worker 7");
    String[] arguments = {"invite", "export", "" + namesFile, "--out=" + outputFile};

    runUntilRefusal("worker 7", arguments);
    assertThat(node.runJson("contact", "list")).hasSize(50);
    assertThat(outputFile).doesNotExist();
    TestNode.Result second = node.tryRun(arguments);

    assertThat(second.err().lines()).singleElement().asString().contains("worker 7: ");
    assertThat(Files.readAllLines(outputFile)).hasSize(names.size());
    assertThat(Files.readString(outputFile))
        .contains("worker 0," + node.run("invite", "show", "worker 0"))
        .doesNotContain(earlierUri);
  }

  @Test
  void repeatOfAFailedExportOmitsLaterInvitationsOfTheSameNames() throws Exception {
    List<String> names = IntStream.range(0, 151).mapToObj(index -> "worker " + index).toList();
    Files.writeString(namesFile, "name\n" + String.join("\n", names));
    node.run("invite", "create", "worker 7");
    String[] arguments = {"invite", "export", "" + namesFile, "--out=" + outputFile};
    runUntilRefusal("worker 7", arguments);
    List<String> otherUris =
        Stream.of("worker 50", "worker 99", "worker 150")
            .map(name -> node.run("invite", "create", name))
            .toList();
    runUntilRefusal("worker 99", arguments);

    assertThat(node.tryRun(arguments).err().lines()).hasSize(4);
    assertThat(Files.readAllLines(outputFile)).hasSize(1 + names.size() - 4);
    assertThat(Files.readString(outputFile)).doesNotContain(otherUris);
  }

  @Test
  void repeatOfAFailedExportInvitesANameThatHasBecomeFree() throws Exception {
    List<String> names = IntStream.range(0, 120).mapToObj(index -> "worker " + index).toList();
    Files.writeString(namesFile, "name\n" + String.join("\n", names));
    node.run("invite", "create", "worker 7");
    String[] arguments = {"invite", "export", "" + namesFile, "--out=" + outputFile};
    runUntilRefusal("worker 7", arguments);
    node.run("contact", "rename", "worker 7", "driver");

    node.run(arguments);

    assertThat(Files.readAllLines(outputFile)).hasSize(1 + names.size());
  }

  @Test
  void repeatOfAFailedExportOmitsALaterInvitationThatFillsTheNextBatch() throws Exception {
    String[] arguments = interruptExportAfterOneBatch(51);
    String otherUri = node.run("invite", "create", "worker 50");

    assertThat(node.tryRun(arguments).err().lines()).hasSize(2);
    assertThat(Files.readString(outputFile)).doesNotContain(otherUri).hasLineCount(1 + 49);
  }

  @Test
  void repeatOfAFailedExportIdentifiesTheInvitationsOfFinishedBatches() throws Exception {
    String[] arguments = interruptExportAfterOneBatch(120);
    node.run("contact", "rename", "worker 7", "driver");
    node.run("invite", "create", "worker 107");
    runUntilRefusal("worker 107", arguments);
    node.run("contact", "rename", "worker 51", "cook");
    node.run("contact", "rename", "worker 52", "guard");
    String otherUri = node.run("invite", "create", "worker 52");

    assertThat(node.tryRun(arguments).err().lines()).hasSize(2);
    assertThat(Files.readString(outputFile)).doesNotContain(otherUri).hasLineCount(1 + 118);
  }

  @Test
  void repeatOfAFailedExportKeepsTheNumbersOfNewPeople() throws Exception {
    String invalidName = "x".repeat(65);
    Files.writeString(namesFile, "name\n" + "Ram\n".repeat(60) + invalidName + "\nRam".repeat(60));
    String otherUri = node.run("invite", "create", "Ram");
    String[] arguments = {
      "invite", "export", "" + namesFile, "--out=" + outputFile, "--new-people"
    };
    runUntilRefusal(invalidName, arguments);

    node.tryRun(arguments);

    assertThat(node.runJson("contact", "list")).hasSize(1 + 120);
    assertThat(Files.readString(outputFile)).doesNotContain(otherUri).hasLineCount(1 + 120);
  }

  /** The node's contacts are then those of a batch that has taken effect. */
  @Test
  void repeatOfAFailedExportOmitsLaterInvitationsOfAllNamesInItsLastBatch() throws Exception {
    Files.writeString(namesFile, "name\ntaken\nworker");
    node.run("invite", "create", "taken");
    String[] arguments = {"invite", "export", "" + namesFile, "--out=" + outputFile};
    runUntilRefusal("taken", arguments);
    node.run("contact", "rename", "worker", "driver");
    String otherUri = node.run("invite", "create", "worker");

    node.tryRun(arguments);

    assertThat(Files.exists(outputFile) ? Files.readString(outputFile) : "")
        .doesNotContain(otherUri);
  }

  /** Returns the arguments of an export of {@code rowCount} rows, in which "worker 7" is taken. */
  private String[] interruptExportAfterOneBatch(int rowCount) throws Exception {
    List<String> names = IntStream.range(0, rowCount).mapToObj(index -> "worker " + index).toList();
    Files.writeString(namesFile, "name\n" + String.join("\n", names));
    node.run("invite", "create", "worker 7");
    String[] arguments = {"invite", "export", "" + namesFile, "--out=" + outputFile};
    runUntilRefusal("worker 7", arguments);
    return arguments;
  }

  /**
   * The report of the refused row ends the command, after that row's batch. {@code Main} would
   * write the report on another thread, so the command runs without it.
   */
  private void runUntilRefusal(String refusedName, String[] arguments) throws IOException {
    PrintWriter failingWriter =
        new PrintWriter(new StringWriter()) {
          @Override
          public void write(String text, int offset, int length) {
            if (text.contains(refusedName)) {
              throw new IllegalStateException("ends the command");
            }
          }
        };
    String[] withDirectory =
        Stream.concat(Stream.of(arguments).skip(1), Stream.of("--data-dir=" + node.directory()))
            .toArray(String[]::new);
    CommandLine command = new CommandLine(new InviteCommand()).setErr(failingWriter);
    ParseResult parsed = command.parseArgs(withDirectory);
    try (NodeSession unused = NodeSession.findIn(parsed.subcommand().commandSpec().commandLine())) {
      assertThatThrownBy(() -> new RunLast().execute(parsed))
          .hasRootCauseMessage("ends the command");
    }
  }
}
