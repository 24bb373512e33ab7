package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

/** Cards, departures and the office's status. */
class StaffTest extends PageFixture {
  private TestPhone office;

  private void sync(String rows) throws IOException {
    Path sheet =
        Files.writeString(root.resolve("staff.csv"), "id,name,village,team,lists\n" + rows);
    office
        .getCommands()
        .run(
            "staff",
            "sync",
            sheet.toString(),
            "--yes",
            "--cards",
            root.resolve("cards").toString());
  }

  private String getCard(String name) {
    return office.getCommands().run("invite", "show", name);
  }

  @Test
  void cardNeedsOneConfirmationAndADepartureIsExplained() throws Exception {
    office = startPhone("Office");
    sync("1,Sita,Ridge,Red,All\n2,Ram,Ridge,Red,All\n");
    TestPhone sita = startPhone("Sita");
    TestPhone ram = startPhone("Ram");
    ram.accept("Office", getCard("Ram"));
    office.meet(ram);

    page.open(sita);
    page.tapButtons("add.title", "accept.title");
    page.type("code", getCard("Sita"));
    page.tapButtons("accept.submit");
    page.waitForText("dialog", "Is Office your office?");
    page.tapButtons("card.submit");
    page.waitForTexts("#screen h1", "Office");
    office.meet(sita);
    page.openChat(sita, "Red");
    page.sendText("Hello, team.");

    sync("1,Sita,Ridge,Red,All\n");
    office.meet(sita);
    page.openChat(sita, "Ram");
    page.waitForText(".notice", "Office says that Ram has left the staff");
    page.tapButtons("keep_contact.submit", "keep_contact.submit");
    page.waitForText(".composer", "");
  }

  @Test
  void officeSeesItsVillagesAndCannotWriteToATeam() throws Exception {
    office = startPhone("Office");
    sync("1,Sita,Ridge,Red,All\n2,Ram,Ford,Red,All\n");
    TestPhone sita = startPhone("Sita");
    sita.accept("Office", getCard("Sita"));
    office.meet(sita);
    office.deliver(sita, "first");
    office.send("Sita", "second");

    page.openChat(office, "Red");
    page.waitForText(".notice", "neither reads nor writes");
    page.open(office);
    page.tapButtons("menu.title", "staff.title");
    page.waitForTexts(
        "#screen .preview", "No messages yet · Unused cards: 1", "50% of 2 confirmed");
    page.tap("#screen .name", "Ridge");
    page.waitForText("dialog", "half took at most 1 h");
  }

  @Test
  void apiWritesToEveryPartOfASplitListAndThePageSaysThatAPartIsNotAll() throws Exception {
    office = startPhone("Office");
    sync(
        IntStream.rangeClosed(1, 4001)
            .mapToObj(id -> id + ",Worker " + id + ",Ridge,,All\n")
            .collect(Collectors.joining()));

    Object[] request = {"to", "All", "text", "pay day", "idempotency_key", "key"};
    JsonNode result = office.execute(Route.SEND_MESSAGE, request);

    assertThat(result.path("parts").findValuesAsText("to")).containsExactly("All (1)", "All (2)");
    assertThat(office.execute(Route.SEND_MESSAGE, request)).isEqualTo(result);
    assertThat(office.listField(Route.LIST_OUTBOX, "recipient_count")).containsExactly("4000", "1");
    page.openChat(office, "All (2)");
    page.waitForText(".notice", "one of 2 parts of the list All");
  }

  @Test
  void printedCardHasItsCodeAndAllOfItsText() throws Exception {
    office = startPhone("Office");
    String longName = "Maximiliana Wolfeschlegelsteinhausen de la Santísima Trinidad";
    sync(
        "W".repeat(40)
            + ","
            + longName
            + ",Santa María de los Remedios del Valle Alto y Bajo de Arriba,,\n");

    page.getBrowser()
        .get(
            root.resolve("cards")
                .toFile()
                .listFiles((directory, name) -> name.endsWith(".html"))[0]
                .toURI()
                .toString());

    assertThat(page.scanQrCode("svg")).isEqualTo(getCard(longName));
    page.waitForScript(
        "[...document.querySelectorAll('article')].every((card) => card.lastChild.offsetHeight <= card.clientHeight && card.scrollWidth <= card.clientWidth)");
  }
}
