package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone that first scans a used, a void or a neighbour's card. */
class CardTest extends OfficeFixture {
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void ownCardWorksAfterAUsedOrVoidOne(boolean isVoid, boolean meetsOffice) {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Red", ""));
    String badCard = getWorker(north, "asha").card();
    if (isVoid) {
      north.getMessenger().replaceContact("Asha");
    }
    TestEndpoint asha = scanCard(createPhone(), north, "asha");
    settle();
    TestEndpoint bina = createPhone();
    bina.getMessenger().acceptInvitation("", badCard);
    if (meetsOffice) {
      settle();
    }
    bina.restart();

    scanCard(bina, north, "bina");
    settle();

    assertThat(describeContacts(bina)).containsExactlyInAnyOrder("All", "Asha", "North", "Red");
    assertEachIsItself(asha, bina);
  }

  /** The office has bound the phone to the neighbour's row, and the phone has no answer yet. */
  @ParameterizedTest
  @CsvSource({"Red, false", "Blue, false", "Red, true", "Blue, true"})
  void ownCardCorrectsANeighboursCardThatHasNotConnected(String team, boolean removesOffice) {
    TestEndpoint chet = hire("Chet", "Red", "");
    putRows(north, createRow("Asha", "Red", "chet"), createRow("Bina", team, ""));
    settle();
    TestEndpoint bina = scanCard(createPhone(), north, "asha");
    north.fetch(bina.takeEnvelopes());
    north.send("Asha", "for Asha");
    settle(bina);
    if (removesOffice) {
      bina.getMessenger().removeContact("North");
    }

    scanCard(bina, north, "bina");
    settle();
    TestEndpoint asha = scanCard(createPhone(), north, "asha");
    settle();
    chet.send("Asha", "also for Asha");
    exchangeAll(2 * SETTLE_HOURS);

    assertThat(bina.receiveTexts()).isEmpty();
    assertThat(asha.receiveTexts()).containsExactlyInAnyOrder("for Asha", "also for Asha");
    assertEachIsItself(asha, bina);
    sendToAll(bina, "to all");
    chet.send("Red", "to Red");
    settle();
    assertThat(describeInbox(chet))
        .filteredOn(line -> line.contains("to all"))
        .noneMatch(line -> line.contains("Asha"));
    assertThat(bina.receiveTexts()).isEqualTo(team.equals("Red") ? List.of("to Red") : List.of());
    assertThat(asha.receiveTexts()).contains("to Red");
  }

  @Test
  void lateHandshakeOfAnAbandonedCardChangesNoRow() {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    TestEndpoint bina = scanCard(createPhone(), north, "asha");
    List<byte[]> late = bina.takeEnvelopes();
    clock.advanceSeconds(60);
    scanCard(bina, north, "bina");
    north.fetch(bina.takeEnvelopes());

    north.fetch(late);
    settle();
    north.getMessenger().declineContact(north.getContact("Asha").id());
    TestEndpoint asha = scanCard(createPhone(), north, "asha");
    exchangeAll(4 * SETTLE_HOURS);

    assertEachIsItself(asha, bina);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/TA8.md", withExceptions = AssertionError.class)
  void ownCardWorksAgainAfterANeighboursHasReplacedIt() {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    String ownCard = getWorker(north, "bina").card();
    TestEndpoint bina = scanCard(createPhone(), north, "bina");
    north.fetch(bina.takeEnvelopes());

    scanCard(bina, north, "asha");
    bina.getMessenger().acceptInvitation("", ownCard);
    exchangeAll(4 * SETTLE_HOURS);

    assertThat(describeContacts(bina)).contains("North");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectedPhoneRefusesAnotherWorkersCard(boolean removesOffice) {
    TestEndpoint asha = hire("Asha", "Red", "");
    putRows(north, createRow("Bina", "Red", ""));
    settle();
    if (removesOffice) {
      asha.getMessenger().removeContact("North");
    }
    asha.restart();

    assertRefused("card_other_worker", () -> scanCard(asha, north, "bina"));
  }

  private void assertEachIsItself(TestEndpoint asha, TestEndpoint bina) {
    asha.send("North", "asha");
    bina.send("North", "bina");
    north.send("Bina", "for Bina");
    settle();
    assertThat(north.getMessenger().receive(10))
        .hasSize(2)
        .allSatisfy(
            (ReceivedMessage message) ->
                assertThat(message.text()).asString().isEqualTo(message.staffId()));
    assertThat(bina.receiveTexts()).containsExactly("for Bina");
  }
}
