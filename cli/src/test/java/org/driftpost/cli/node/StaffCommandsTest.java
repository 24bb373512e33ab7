package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaffCommandsTest {
  private static final String HEADER = "id,name,village,team,supervisor,lists\n";
  private static final String ROWS =
      """
      007,Sita,Ridge,,,All;Leads
      2,Ram,Ridge,Red,007,All
      3,Ram,Ford,Red,007,All
      """;

  @TempDir Path root;
  private TestNode office;
  private Path cards;

  @BeforeEach
  void createOffice() {
    office = TestNode.create(root, "office");
    cards = root.resolve("cards");
  }

  private String writeSheet(String text) throws IOException {
    return Files.writeString(root.resolve("staff.csv"), text).toString();
  }

  private String sync(String text) throws IOException {
    return office.run("staff", "sync", writeSheet(text), "--cards", cards.toString());
  }

  private List<String> listCardFiles() throws IOException {
    try (Stream<Path> files = Files.list(cards)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  private String readCard(String staffId) throws IOException {
    return Files.readAllLines(cards.resolve("cards.csv")).stream()
        .filter(line -> line.startsWith(staffId + ","))
        .findFirst()
        .orElseThrow()
        .split(",", -1)[3];
  }

  private static String createRows(int count, String suffix) {
    return IntStream.range(100, 100 + count)
        .mapToObj(id -> id + ",Worker " + id + ",Ridge," + suffix + "\n")
        .collect(Collectors.joining());
  }

  @Test
  void cardConnectsAWorkerWhoseMessagesCarryTheIdAndCountInTheStatus() throws Exception {
    assertThat(sync(HEADER + ROWS)).contains("Add Ram (id 3, Ford)", "3 added");
    assertThat(office.listField("name", "contact", "list"))
        .containsExactly("All", "Leads", "Ram (2)", "Ram (3)", "Red", "Sita");
    TestNode phone = TestNode.create(root, "phone");

    assertThat(phone.run("invite", "accept", readCard("2"))).isEqualTo("Your office is Office.");
    phone.run("send", "Office", "report");
    office.run("send", "Ram (2)", "task");
    office.meetUntil(
        phone,
        () ->
            office.listField("state", "outbox").equals(List.of("delivered"))
                && office.listField("staff_id", "inbox").equals(List.of("2"))
                && phone
                    .listField("name", "contact", "list")
                    .equals(List.of("All", "Office", "Red")));
    office.run("send", "All", "pending");

    assertThat(phone.listField("state", "contact", "list")).containsOnly("established");
    JsonNode ridge = office.runJson("staff", "status").get(1);
    assertThat(
            OutputLines.formatFields(
                ridge,
                "%s %s %s %s %s",
                "village",
                "worker_count",
                "unused_card_count",
                "confirmed_share",
                "pending_count"))
        .isEqualTo("Ridge 2 1 0.5 1");
    assertThat(ridge.path("median_delay_seconds").isNumber()).isTrue();
    assertThat(office.run("staff", "status")).containsPattern("Ridge +2 +1 +2 +50% +1 +\\d+ min");
  }

  @Test
  void dryRunChangesNothing() throws IOException {
    assertThat(
            office.run(
                "staff",
                "sync",
                writeSheet(HEADER + ROWS),
                "--dry-run",
                "--cards",
                cards.toString()))
        .contains("Add Sita");

    assertThat(office.run("contact", "list")).isEmpty();
    assertThat(cards).doesNotExist();
  }

  @Test
  void sheetAsASpreadsheetSavesItChangesNothing() throws IOException {
    sync(HEADER + ROWS);

    assertThat(
            sync(
                """
                \uFEFFStaff of the north
                Village;Staff ID;Full name;Phone;Lists;Team;Supervisor
                RIDGE.;7;Sita;1;leads, all;n/a;-

                ford;3.0;Ram;2;ALL;red;Sita
                Ridge ;2.00e+00;Ram;3;All;RED;7
                """))
        .isEqualTo(
            """
            Workers: 3. Teams: 1. Lists: 2. Workers with a supervisor: 2.
            Ignored columns: Phone
            Synced: 0 added, 0 changed, 0 removed. Unused cards: 3.""");
  }

  @Test
  void newRowTakesTheStoredSpellingOfItsSupervisorAndItsGroups() throws IOException {
    sync(HEADER + "007,Sita,Ridge,Red,,All\n");

    assertThat(sync(HEADER + "8,Ram,RIDGE,red,7,ALL\n7,Sita,ridge,RED,,all\n"))
        .contains("Add Ram (id 8, Ridge)", "Teams: 1. Lists: 1.", "1 added, 0 changed, 0 removed");
    assertThat(sync(HEADER + "007,Sita,Ridge,Red,,All\n8,Ram,Ridge,Red,007,All\n"))
        .contains("0 added, 0 changed, 0 removed");
  }

  @Test
  void everyWrongRowIsNamedBeforeAnyChange() throws IOException {
    String sheet =
        writeSheet(
            HEADER
                + ROWS
                + "2,Gita,Ford\n5,Hari,Ford,,99\n6,Jay,Ford,,Ram\n"
                + createRows(65, "Big"));

    TestNode.Result result = office.tryRun("staff", "sync", sheet, "--yes");

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.err())
        .containsPattern("line 5: the id \"2\" is also that of .* line 3")
        .contains(
            "line 6: the supervisor \"99\" is unknown",
            "line 7: the supervisor \"Ram\" fits 2 rows",
            "line 72: the team \"Big\" has 65 rows");
    assertThat(office.run("contact", "list")).isEmpty();
  }

  @Test
  void resultOfAFailedLookupIsNoNameTeamOrList() throws IOException {
    TestNode.Result result =
        office.tryRun(
            "staff",
            "sync",
            writeSheet(HEADER + "1,#N/A,Ridge\n2,Ram,Ridge,0\n3,Jay,Ridge,,,#REF!"));

    assertThat(result.err())
        .contains("line 2: name must", "line 3: team must", "line 4: lists must");
  }

  @Test
  void removingATenthNeedsAConfirmationAndFewerDoNot() throws IOException {
    sync(HEADER + createRows(21, ""));
    assertThat(sync(HEADER + createRows(20, ""))).contains("Remove Worker 120");

    TestNode.Result result =
        office.tryRun("staff", "sync", writeSheet(HEADER + createRows(18, "") + ROWS));

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.out()).contains("Remove Worker 118", "Remove Worker 119");
    assertThat(result.err()).contains("removes 2 of the 20 workers", "--yes");
    assertThat(office.listField("name", "contact", "list")).hasSize(20);
    assertThat(office.run("staff", "sync", writeSheet(HEADER + createRows(18, "")), "--yes"))
        .contains("2 removed");
  }

  @Test
  void sheetWithoutItsTeamColumnNeedsAConfirmation() throws IOException {
    sync(HEADER + createRows(10, "Red"));

    office.checkFailure(
        1,
        "empties the team",
        "staff",
        "sync",
        writeSheet("id,name,village,squad\n" + createRows(10, "Red")));
  }

  @Test
  void sheetThatMovesManyWorkersNeedsAConfirmationAndARenameNone() throws IOException {
    IntFunction<String> createSheet =
        shift ->
            IntStream.range(0, 12)
                .mapToObj(row -> row + ",W" + row + ",Ridge,T" + (row + shift) % 3 + "\n")
                .collect(Collectors.joining("", "id,name,village,team\n", ""));
    sync(createSheet.apply(0));

    office.checkFailure(1, "of 12 of the 12", "staff", "sync", writeSheet(createSheet.apply(1)));
    assertThat(office.run("staff", "sync", writeSheet(createSheet.apply(0).replace(",T", ",U"))))
        .contains("Rename the team \"T0\" to \"U0\"", "12 changed");
  }

  @Test
  void listWhoseRowsTakeSeveralRequestsIsRenamed() throws IOException {
    String sheet =
        IntStream.range(0, 300)
            .mapToObj(row -> row + ",W" + row + ",Ridge,Everyon\n")
            .collect(Collectors.joining("", "id,name,village,lists\n", ""));
    office.run("staff", "sync", writeSheet(sheet));

    office.run("staff", "sync", writeSheet(sheet.replace("Everyon", "Everyone")));

    assertThat(office.listField("name", "contact", "list")).contains("Everyone").hasSize(301);
  }

  @Test
  void eachCardIsOnOnePageAndAMissingPageIsWrittenAgain() throws IOException {
    sync(HEADER + ROWS);
    String firstCard = readCard("007");
    Files.delete(cards.resolve("cards-Ford.html"));

    sync(HEADER + ROWS + "4,<b>=Gita</b>,Ridge\n=5,Hari,../Ford\n");

    assertThat(listCardFiles())
        .containsExactly(
            "cards--Ford.html",
            "cards-Ford.html",
            "cards-Ridge.2.html",
            "cards-Ridge.html",
            "cards.csv");
    assertThat(cards.resolve("cards-Ridge.2.html"))
        .content()
        .contains("&lt;b&gt;=Gita")
        .doesNotContain("Sita");
    assertThat(readCard("007")).isEqualTo(firstCard);
    assertThat(readCard("'=5")).startsWith("driftpost:");

    office.run("contact", "replace", "Ram (3)");
    sync(HEADER + ROWS + "4,<b>=Gita</b>,Ridge\n=5,Hari,../Ford\n");
    assertThat(listCardFiles()).contains("cards-Ford.2.html").doesNotContain("cards-Ford.html");
  }

  @Test
  void pagesShowNoCardThatIsVoidOrHasAnOutdatedName() throws IOException {
    sync(HEADER + "1,Bina,Ridge\n2,Asha,Ridge\n3,Chet,Ridge\n4,Dev,Ridge\n");
    office.run("contact", "replace", "Chet");
    String corrected = HEADER + "1,Asha,Ridge\n2,Bina,Ford\n3,Chet,Ridge\n4,Dev,Ridge\n";
    // The index then has the new names, as after a sync of release 0.5.0.
    Path index = cards.resolve("cards.csv");
    Files.writeString(index, Files.readString(index).replace("1,Bina", "1,Asha"));

    sync(corrected);

    assertThat(cards.resolve("cards-Ridge.html"))
        .content()
        .contains("Dev")
        .doesNotContain("Asha", "Bina", "Chet");
    assertThat(cards.resolve("cards-Ridge.2.html"))
        .content()
        .contains("Asha</h2><p dir='auto'>ID 1<", "Chet");
    assertThat(cards.resolve("cards-Ford.html")).content().contains("Bina");
    assertThat(sync(corrected)).doesNotContain("New cards");
  }

  @Test
  void listsAreSplitAtEverySeparatorAndANameKeepsItsComma() throws IOException {
    String sheet =
        HEADER
            + "1,A,Ridge,,,\"All;Water, sanitation\"\n2,B,Ridge,,,\"All\nNurses\"\n"
            + "3,C,Ridge,,,All；Nurses؛n/a\n4,D,Ridge,,,\"Water, irrigation;\"\n"
            + "5,E,Ridge,,,\"All, Nurses\"\n";

    assertThat(sync(sheet)).contains("Lists: 4.");
    assertThat(office.listField("name", "contact", "list"))
        .contains("All", "Nurses", "Water, sanitation", "Water, irrigation");
    office.checkFailure(
        1,
        "one or several",
        "staff",
        "sync",
        writeSheet(HEADER + "6,F,Ridge,,,\"Salt, pepper\"\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Wards 1,2", "Health, Water", "Health,Water"})
  void commaThatMaySeparateUnknownListsIsRefused(String cell) throws IOException {
    String sheet = HEADER + "1,A,Ridge,,,All;Nurses\n2,B,Ridge,,,\"" + cell + "\"\n";

    office.checkFailure(1, "one or several", "staff", "sync", writeSheet(sheet));
  }

  @Test
  void storedIdWithAFractionStaysTheSameWorker() throws IOException {
    ObjectNode request = Json.createObject();
    request
        .putArray("rows")
        .addObject()
        .put("id", "17.0")
        .put("name", "A")
        .put("village", "Ridge")
        .put("team", "Nil");
    try (NodeClient client =
        new NodeClient(DataDirectory.find(office.directory()), SecretSource.NONE)) {
      client.execute(Route.PUT_STAFF, request);
    }

    assertThat(sync(HEADER + "17.0,A,Ridge,Nil\n")).contains("0 added, 0 changed, 0 removed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"#N/D", "#NV", "#Н/Д", "#¡REF!", "#¿NOMBRE?", "#SAKNAS", "Err:502", "####", "A;B"})
  void teamThatIsAnErrorOrSeveralNamesIsRefused(String team) throws IOException {
    office.checkFailure(1, "team", "staff", "sync", writeSheet(HEADER + "1,A,Ridge," + team));
  }

  @Test
  void namesThatResembleAnEmptyCellAreKept() throws IOException {
    assertThat(sync(HEADER + "1,Na,Ridge,nan,NA,null\n2,B,Ridge,Na,Na,Nan\n3,C,Ridge,#1,-,\n"))
        .contains("Teams: 2. Lists: 1. Workers with a supervisor: 1.");
    office.checkFailure(
        1, "may be an empty cell", "staff", "sync", writeSheet(HEADER + "1,A,Ridge,Na"));
  }

  @Test
  void keyboardVariantsAndFractionsChangeNothing() throws IOException {
    assertThat(sync(HEADER + "17.0,A,Ridge,L'Eau 1\n18,B,Ridge,L’Eau १\n")).contains("Teams: 1.");

    assertThat(readCard("17")).startsWith("driftpost:");
    assertThat(sync(HEADER + "१७,A,Ridge,l’eau 1\n018,B,Ridge,L'Eau 1\n"))
        .contains("0 added, 0 changed, 0 removed");
  }

  @Test
  void messageToASplitListGoesToEveryPart() throws IOException {
    office.run("staff", "sync", writeSheet(HEADER + createRows(4001, ",,All")));

    office.run("send", "All", "first");
    office.run("send", "--to", "All", "second");

    assertThat(office.listField("recipient_count", "outbox"))
        .containsExactly("4000", "1", "4000", "1");

    for (int count = 0; count < 3; count++) {
      office.run("send", "All", "urgent " + count, "--urgent");
    }
    office.checkFailure(1, "the limit is 3 urgent messages", "send", "All", "fourth", "--urgent");
    List<String> urgentFlags = office.listField("urgent", "outbox");
    assertThat(urgentFlags.subList(4, urgentFlags.size())).hasSize(6).containsOnly("true");
  }

  @Test
  void operatorNamesAndRevokesAnOffice() throws IOException {
    String networkFile = TestNode.writeNetwork(root);
    String directory = "--network-dir=" + root.resolve("net");
    TestNode desk =
        TestNode.create(
            root, "desk", "--network", networkFile, "--position", "0,0", "--no-encrypt");
    String sheet = writeSheet(HEADER + ROWS);
    String key = desk.run("staff", "key");
    desk.checkFailure(1, "network add-office NAME " + key, "staff", "sync", sheet);

    assertThat(TestNode.execute("network", "add-office", "west", key, directory).err())
        .contains("no village");
    assertThat(TestNode.execute("network", "add-office", "West office", key, directory).out())
        .contains("Added the office West office.");
    desk.run("network", "install", networkFile);
    desk.run("staff", "sync", sheet);

    assertThat(TestNode.execute("network", "revoke", "west office", directory).out())
        .contains("Revoked West office.")
        .doesNotContain("switch keys");
    String stolen = "--stolen=2020-01-31T15:00Z";
    assertThat(TestNode.execute("network", "revoke", "west office", stolen, directory).out())
        .contains("before 2020-01-31T15:00:00Z");
    desk.run("network", "install", networkFile);
    desk.checkFailure(1, "revoked", "staff", "sync", sheet);
    assertThat(desk.run("status")).contains("revoked this office");
    assertThat(TestNode.execute("network", "add-office", "Again", key, directory).err())
        .contains("revoked for ever");
  }

  @Test
  void workerStaysSilentAfterTheResendOfAnExpiredMessage() throws Exception {
    sync(HEADER + "1,Ram,Ridge,,,All\n");
    TestNode phone = TestNode.create(root, "phone");
    phone.run("invite", "accept", readCard("1"));
    office.run("send", "Ram", "first");
    office.meetUntil(phone, () -> office.listField("state", "outbox").equals(List.of("delivered")));
    office.run("clock", "set", Instant.now().plus(Duration.ofHours(3)).toString());
    String id = office.run("send", "All", "second", "--ttl=1h");
    office.meetUntil(
        TestNode.create(root, "carrier"),
        () -> office.listField("state", "outbox", "--id", id).contains("sent"));
    office.run("clock", "set", Instant.now().plus(Duration.ofHours(6)).toString());
    int countBeforeResend = office.runJson("staff", "status").get(0).path("silent").size();

    office.run("message", "resend", id);

    int countAfterResend = office.runJson("staff", "status").get(0).path("silent").size();
    assertThat(List.of(countBeforeResend, countAfterResend)).containsExactly(1, 1);
  }
}
