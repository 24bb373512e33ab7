package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Card;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.device.ReceiveChain;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedCardIsRejected(boolean meetsOffice) {
    putRows(north, createRow("Asha", "Red", ""));
    String voidCard = getWorker(north, "asha").card();
    north.getMessenger().replaceContact("Asha");
    north.restart();

    TestEndpoint asha = createPhone();
    asha.getMessenger().acceptInvitation("", voidCard);
    if (meetsOffice) {
      meetAll();
    } else {
      settle();
    }

    assertThat(describeContacts(asha)).containsExactly("North INVITATION_USED");
    assertThat(north.getContact("Asha").state()).isEqualTo(Contact.State.INVITED);
  }

  @Test
  void replacedCardIsForgottenAfterItsReportPeriod() {
    putRows(north, createRow("Asha", "Red", ""));
    north.getMessenger().replaceContact("Asha");
    removeRow(north, "asha");
    settle();
    restore(north, north.storage.copy());
    north.runDueTasks();
    assertThat(north.store.getInvitationCount()).isEqualTo(1);

    for (int day = 0; day < 40; day++) {
      clock.advanceSeconds(24 * HOUR_SECONDS);
      north.runDueTasks();
    }

    assertThat(north.store.getInvitationCount()).isZero();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownCardWorksAgainAfterANeighboursHasReplacedIt(boolean meetsOffice) {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    String ownCard = getWorker(north, "bina").card();
    TestEndpoint bina = scanCard(createPhone(), north, "bina");
    north.fetch(bina.takeEnvelopes());
    scanCard(bina, north, "asha");

    bina.getMessenger().acceptInvitation("", ownCard);
    bina.restart();
    if (meetsOffice) {
      meetAll();
    }
    exchangeAll(2 * SETTLE_HOURS);
    TestEndpoint asha = scanCard(createPhone(), north, "asha");
    settle();

    assertThat(describeContacts(bina)).containsExactlyInAnyOrder("All", "Blue", "North");
    assertEachIsItself(asha, bina);
    putRows(north, createRow("Chet", "Red", ""));
    assertRefused("card_other_worker", () -> scanCard(bina, north, "chet"));
  }

  /** The office has taken the phone for Asha's, and the next card changes nothing there. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void phoneDoesNotConnectAsTheNeighbourAfterAVoidOrUsedCard(boolean isVoid) {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    String badCard = getWorker(north, "bina").card();
    if (isVoid) {
      north.getMessenger().replaceContact("Bina");
    } else {
      scanCard(createPhone(), north, "bina");
      settle();
    }
    TestEndpoint bina = scanCard(createPhone(), north, "asha");
    north.fetch(bina.takeEnvelopes());
    north.send("Asha", "for Asha");

    bina.getMessenger().acceptInvitation("", badCard);
    bina.send("North", "bina");
    exchangeAll(4 * SETTLE_HOURS);

    assertThat(bina.receiveTexts()).isEmpty();
    assertThat(north.receiveTexts()).isEmpty();
  }

  @Test
  void ownCardCorrectsANeighboursCardAfterADayInTransit() {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    TestEndpoint bina = scanCard(createPhone(), north, "asha");
    north.fetch(bina.takeEnvelopes());
    scanCard(bina, north, "bina");
    List<byte[]> delayed = bina.takeEnvelopes();
    clock.advanceSeconds(25 * HOUR_SECONDS);
    // Only a probe overtakes the delayed message 1.
    north.fetch(
        listEnvelopesFor(north, bina.takeEnvelopes()).stream()
            .filter(envelope -> north.getInternals().isOnChain(ReceiveChain.Kind.PAIR, envelope))
            .toList());

    inFlight.addAll(delayed);
    settle();
    TestEndpoint asha = scanCard(createPhone(), north, "asha");
    settle();

    assertEachIsItself(asha, bina);
  }

  /** An office with release 0.5.0 follows no later card, and here the later card's clock is off. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void phoneRefusesTheReplyOfAnOfficeThatKeepsTheNeighboursRow(boolean meetsOffice) {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    TestEndpoint bina = scanCard(createPhone(), north, "asha");
    north.fetch(bina.takeEnvelopes());
    north.send("Asha", "for Asha");
    // As for a clock that is set back, the office takes the next handshake for the earlier one.
    north.getInternals().getZones("Asha").ignorePacketsBefore(clock.getWallMillis() / 1000 + 7200);

    scanCard(bina, north, "bina");
    bina.send("North", "bina");
    if (meetsOffice) {
      meetAll();
    }
    exchangeAll(2 * SETTLE_HOURS);

    assertThat(bina.receiveTexts()).isEmpty();
    assertThat(north.receiveTexts()).isEmpty();
    assertThat(describeContacts(bina)).containsExactly("North INVITATION_USED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierContactMovesToItsOwnRow(boolean receivesProbe) {
    TestEndpoint bina = connectEarlierContact();
    north.send("earlier", "before");
    bina.send("North", "pending");
    bina.takeEnvelopes();
    north.fetch(scanCard(bina, north, "asha").takeEnvelopes());
    north.restart();

    scanCard(bina, north, "bina");
    if (receivesProbe) {
      bina.fetch(north.takeEnvelopes());
    }
    settle();
    TestEndpoint asha = scanCard(createPhone(), north, "asha");
    north.send("earlier", "after");
    exchangeAll(3 * SETTLE_HOURS);

    assertThat(asha.receiveTexts()).isEmpty();
    assertThat(bina.receiveTexts()).containsExactly("before", "after");
    assertThat(describeInbox(north)).containsExactly("Bina: pending");
    assertThat(north.receiveTexts()).containsExactly("pending");
    assertThat(north.getMessenger().findContact("earlier").name()).isEqualTo("Bina");
    assertEachIsItself(asha, bina);
  }

  @Test
  void earlierContactDoesNotConnectAsTheNeighbourAfterAVoidCard() {
    TestEndpoint bina = connectEarlierContact();
    String voidCard = getWorker(north, "bina").card();
    north.getMessenger().replaceContact("Bina");
    north.send("Asha", "for Asha");
    north.fetch(scanCard(bina, north, "asha").takeEnvelopes());

    bina.getMessenger().acceptInvitation("", voidCard);
    bina.send("North", "bina");
    exchangeAll(4 * SETTLE_HOURS);

    assertThat(bina.receiveTexts()).isEmpty();
    assertThat(north.receiveTexts()).isEmpty();
    assertThat(describeContacts(bina)).containsExactly("North INVITATION_USED");
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/XC3.md", withExceptions = AssertionError.class)
  void ownCardConnectsAfterTheNeighboursIsReplaced() {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    TestEndpoint bina = scanCard(createPhone(), north, "asha");
    north.fetch(bina.takeEnvelopes());
    scanCard(bina, north, "bina");

    north.getMessenger().replaceContact("Asha");
    settle();

    assertThat(describeContacts(bina)).containsExactlyInAnyOrder("All", "Blue", "North");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Bina", "earlier"})
  void phoneThatIsReplacedBeforeItsCardConnectsReadsNothing(String replacedName) {
    TestEndpoint bina = connectEarlierContact();
    north.fetch(scanCard(bina, north, "bina").takeEnvelopes());

    north.getMessenger().replaceContact(replacedName);
    north.send("earlier", "private");
    north.send("Bina", "private");
    exchangeAll(3 * SETTLE_HOURS);

    assertThat(bina.receiveTexts()).isEmpty();
  }

  /** Returns a phone that North has as the contact "earlier" from before the sheet. */
  private TestEndpoint connectEarlierContact() {
    TestEndpoint phone = createPhone();
    phone
        .getMessenger()
        .acceptInvitation("North", north.getMessenger().createInvitation("earlier"));
    settle();
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    return phone;
  }

  @Test
  void alarmDoesNotWaitForTheAnswerToASecondCard() {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Blue", ""));
    TestEndpoint bina = scanCard(createPhone(), north, "asha");
    scanCard(bina, north, "bina");

    bina.getMessenger()
        .sendAlarm(
            "North",
            "help".getBytes(UTF_8),
            Messenger.DEFAULT_TTL_SECONDS,
            null,
            Alarm.WITHOUT_POSITION);
    north.fetch(bina.takeEnvelopes());

    assertThat(describeInbox(north)).containsExactly("Bina: help");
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

  @Test
  @ExpectedToFail(value = "journal/bugs/PG121.md", withExceptions = AssertionError.class)
  void cardOfADeletedRowIsRejected() {
    putRows(north, createRow("Asha", "Red", ""));
    TestEndpoint asha = scanCard(createPhone(), north, "asha");

    removeRow(north, "asha");
    settle();

    assertThat(describeContacts(asha)).containsExactly("North INVITATION_USED");
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/PG121.md", withExceptions = AssertionError.class)
  void inspectedCardNamesItsWorker() {
    putRows(north, createRow("Asha", "Red", ""));

    Card card = createPhone().getMessenger().inspectCard(getWorker(north, "asha").card());

    assertThat(card).asString().contains("Asha");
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
