package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.contact.AlarmChoices;
import org.driftpost.core.channel.contact.AlarmRouter;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.messenger.StoredMessenger;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Asha and Bina are in the team Red, Chet is in Blue, and Sita supervises Asha. */
class AlarmRecipientTest extends OfficeFixture {
  private TestEndpoint sita;
  private TestEndpoint asha;
  private TestEndpoint bina;
  private TestEndpoint chet;

  @BeforeEach
  void hireStaff() {
    sita = hire("Sita", "", "");
    asha = hire("Asha", "Red", "sita");
    bina = hire("Bina", "Red", "");
    chet = hire("Chet", "Blue", "");
    settle();
  }

  @Test
  void teamAndSupervisorFollowTheSheetAcrossARestart() {
    chooseRecipients("Red", "Sita", "Bina");

    putRows(north, createRow("Asha", "Blue", "chet"));
    settle();
    asha.restart();

    assertThat(describeRecipients()).containsExactly("Blue", "Chet", "Bina");

    putRows(north, createRow("Asha", "Red", "sita"));
    settle();

    assertThat(describeRecipients()).containsExactly("Red", "Sita", "Bina");
  }

  @Test
  void supervisorStaysUntilTheNextOneAnswers() {
    chooseRecipients("Sita");

    putRows(north, createRow("Asha", "Red", "dev"));
    TestEndpoint dev = hire("Dev", "", "");
    TestEndpoint.exchangeDirectly(north, dev);
    settle(dev);

    assertThat(asha.getMessenger().findContact("Dev")).isNotNull();
    assertThat(describeRecipients()).containsExactly("Sita");

    settle();

    assertThat(describeRecipients()).containsExactly("Dev");
  }

  @Test
  void formerSupervisorThatIsChosenAgainStays() {
    putRows(north, createRow("Asha", "Red", "chet"));
    settle();

    chooseRecipients("Sita");

    assertThat(describeRecipients()).containsExactly("Sita");
  }

  @Test
  void transferAddsWhatTheNextOfficeHasAndReportsTheRest() {
    chooseRecipients("North", "Sita", "Bina");

    removeRow(north, "asha");
    putRows(south, createRow("Asha", "", "dev"), createRow("Dev", "", ""));
    scanCard(createPhone(), south, "dev");
    scanCard(asha, south, "asha");

    assertThat(describeRecipients())
        .containsExactly(
            "South UNANSWERED", "North FORMER_OFFICE", "Sita FORMER_OFFICE", "Bina FORMER_OFFICE");

    settle();
    chooseRecipients("South", "Dev", "North", "Sita", "Bina");

    assertThat(describeRecipients())
        .containsExactly(
            "South", "Dev", "North FORMER_OFFICE", "Sita FORMER_OFFICE", "Bina FORMER_OFFICE");

    chooseRecipients("South", "Dev", "Bina");

    assertThat(describeRecipients()).containsExactly("South", "Dev", "Bina FORMER_OFFICE");
  }

  @Test
  void deletedRowIsReportedUntilTheWorkerReturns() {
    chooseRecipients("North", "Red", "Sita");

    removeRow(north, "asha");
    north.restart();
    settle();
    asha.restart();

    assertThat(describeRecipients())
        .containsExactly("North ROW_DELETED", "Red ROW_DELETED", "Sita ROW_DELETED");

    putRows(north, createRow("Asha", "Red", "sita"));
    scanCard(asha, north, "asha");
    settle();
    settle();

    assertThat(describeRecipients()).containsExactly("North", "Red", "Sita");
  }

  @Test
  void replacedPhoneIsNotToldOfADeletion() {
    chooseRecipients("North");

    north.getMessenger().replaceContact("Asha");
    removeRow(north, "asha");
    settle();

    assertThat(describeRecipients()).containsExactly("North");
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/RO1.md", withExceptions = AssertionError.class)
  void deletedRowIsReportedToAPhoneThatWasOffForFourDays() {
    chooseRecipients("North");

    removeRow(north, "asha");
    exchangeAll(4 * 24, asha);
    settle();

    assertThat(describeRecipients()).containsExactly("North ROW_DELETED");
  }

  @Test
  void newlyChosenColleagueOfAFormerOfficeIsReported() {
    removeRow(north, "asha");
    addRowAtSouth();

    chooseRecipients("Bina");

    assertThat(describeRecipients()).containsExactly("Bina FORMER_OFFICE");
  }

  @Test
  void removingTheAddedOfficeConfirmsTheEarlierOne() {
    chooseRecipients("North", "Bina");
    addRowAtSouth();

    chooseRecipients("North", "Bina");

    assertThat(describeRecipients()).containsExactly("North", "Bina");
  }

  @Test
  void everyOfficeSinceTheChoiceIsARecipient() {
    chooseRecipients("North");
    addRowAtSouth();
    TestEndpoint east = createPhone();
    publishOffice("East", east, false);
    putRows(east, createRow("Asha", "", ""));
    scanCard(asha, east, "asha");
    settle();

    assertThat(describeRecipients())
        .containsExactly("East", "South FORMER_OFFICE", "North FORMER_OFFICE");
  }

  @Test
  void twoOfficesStoredAsBareIdsBothStay() {
    addRowAtSouth();

    assertThat(describeBareIds("North", "South")).containsExactlyInAnyOrder("North", "South");
  }

  @Test
  void colleagueStoredAsABareIdStaysWhileItsPhoneIsReplaced() {
    putRows(north, createRow("Chet", "Blue", "asha"));
    settle();
    north.getMessenger().replaceContact("Chet");
    settle();

    assertThat(describeBareIds("Sita", "Chet")).containsExactly("Sita", "Chet WAITING");
  }

  @Test
  void colleagueStaysAfterATermAsTheFirstSupervisor() {
    TestEndpoint dev = hire("Dev", "Red", "");
    settle();
    dev.getMessenger().setAlarmRecipients(List.of(dev.getContact("Bina").id()));

    for (String supervisorId : List.of("bina", "sita")) {
      putRows(north, createRow("Dev", "Red", supervisorId));
      settle();
    }

    assertThat(dev.getMessenger().listAlarmRecipients())
        .extracting(recipient -> recipient.contact().name())
        .containsExactly("Sita", "Bina");
  }

  @Test
  void supervisorKnownByAnInvitationIsReplaced() {
    TestEndpoint dev = hire("Dev", "", "");
    asha.getMessenger().acceptInvitation("Dev", dev.getMessenger().createInvitation("Asha", null));
    settle();
    putRows(north, createRow("Asha", "Red", "dev"));
    settle();
    chooseRecipients("Dev");

    putRows(north, createRow("Asha", "Red", "chet"));
    removeRow(north, "dev");
    settle();

    assertThat(describeRecipients()).containsExactly("Chet");
  }

  @Test
  void departedColleagueKnownByAnInvitationIsReportedUntilChosenAgain() {
    TestEndpoint dev = hire("Dev", "", "");
    asha.getMessenger().acceptInvitation("Dev", dev.getMessenger().createInvitation("Asha", null));
    settle();
    putRows(north, createRow("Dev", "Red", ""));
    settle();
    chooseRecipients("Dev");

    removeRow(north, "dev");
    settle();

    assertThat(describeRecipients()).containsExactly("Dev DEPARTED");

    chooseRecipients();
    chooseRecipients("Dev");
    asha.restart();

    assertThat(describeRecipients()).containsExactly("Dev");
  }

  @Test
  void undeliveredAlarmIsForwardedToTheNextTeamOnce() {
    chooseRecipients("Red");
    putRows(north, createRow("Asha", "Blue", "sita"));
    settle(asha);

    sendAlarm("Red");
    settle();
    settle();

    assertThat(chet.receiveAllTexts()).containsExactly("help");
    assertThat(chet.getMessenger().getInboxStatus().openAlarmCount()).isEqualTo(1);

    asha.getMessenger().deleteConversation(asha.getContact("Blue").id());
    asha.restart();
    settle();

    assertThat(asha.getMessenger().listSentAlarms()).hasSize(1);
  }

  @Test
  void undeliveredAlarmIsForwardedToTheNextSupervisor() {
    chooseRecipients("Sita");
    putRows(north, createRow("Asha", "Red", "chet"));
    removeRow(north, "sita");
    settle(asha);

    sendAlarm("Sita");
    settle(sita);
    settle(sita);

    assertThat(chet.receiveAllTexts()).containsExactly("help");
  }

  @Test
  void undeliveredAlarmGoesToExchangedTeammates() {
    chooseRecipients("Red");
    putRows(north, createRow("Bina", "Blue", ""));
    settle(asha);
    sendAlarm("Red");
    settle(bina);

    putRows(north, createRow("Chet", "Red", ""));
    settle(bina);
    settle(bina);

    assertThat(chet.receiveTexts()).containsExactly("help");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undeliveredAlarmReturnsToTheTeamAfterAnUndoneMove(boolean isUndoneFirst) {
    chooseRecipients("Red");
    putRows(north, createRow("Asha", "Blue", "sita"));
    settle(asha);
    sendAlarm("Red");
    if (!isUndoneFirst) {
      settle(chet);
    }

    putRows(north, createRow("Asha", "Red", "sita"));
    settle(chet);
    settle(chet);

    assertThat(bina.receiveTexts()).containsExactly("help");
  }

  @Test
  void undeliveredAlarmLeavesASupervisorWhoStaysOnTheStaff() {
    chooseRecipients("Sita");
    putRows(north, createRow("Asha", "Red", "chet"));
    sendAlarm("Sita");

    settle(sita);
    settle(sita);

    assertThat(chet.receiveTexts()).containsExactly("help");
  }

  @Test
  void longestForwardedAlarmKeepsItsTimeAndPosition() {
    chooseRecipients("Red", "Sita");
    putRows(north, createRow("Asha", "Blue", "chet"));
    settle(asha);
    long raisedSeconds = clock.getWallMillis() / 1000;
    Alarm alarm = new Alarm(Alarm.Coordinates.fromDegrees(27.7, 85.3));
    byte[] text = IncompressibleText.createString(Messenger.MAX_MESSAGE_BYTES).getBytes(UTF_8);
    for (String name : List.of("Red", "Sita")) {
      asha.getMessenger().sendAlarm(name, text, Messenger.DEFAULT_TTL_SECONDS, null, alarm);
    }

    exchangeAll(50, asha);
    settle(sita);

    assertThat(chet.getMessenger().receive(10))
        .extracting(ReceivedMessage::createdSeconds, ReceivedMessage::alarm)
        .containsExactly(tuple(raisedSeconds, alarm), tuple(raisedSeconds, alarm));
  }

  @Test
  void deliveredOrCancelledAlarmIsNotForwarded() {
    chooseRecipients("Red");
    sendAlarm("Red");
    settle();
    asha.getMessenger().cancelMessage(sendAlarm("Red"));

    putRows(north, createRow("Asha", "Blue", "sita"));
    settle();
    settle();

    assertThat(chet.receiveAllTexts()).isEmpty();
  }

  @Test
  void deletingTheDeliveredCopyOfAnAlarmDoesNotRepeatIt() {
    chooseFormerAndPresentSupervisor();
    long deliveredId = sendAlarm("Chet");
    sendAlarm("Sita");
    settle(sita);

    asha.getMessenger().deleteMessage(deliveredId);
    settle(sita);

    assertThat(chet.receiveAllTexts()).containsExactly("help");
  }

  @Test
  void alarmIsNotForwardedToALaterRecipientOfItsBatch() {
    chooseFormerAndPresentSupervisor();

    asha.getMessenger()
        .runBatch(
            () -> {
              sendAlarm("Sita");
              // Any change of a conversation makes the forwarding due.
              asha.getMessenger().renameContact(asha.getContact("Bina").id(), "Bina B");
              sendAlarm("Chet");
            });
    settle(sita);

    assertThat(chet.receiveAllTexts()).containsExactly("help");
  }

  @Test
  void alarmThatIsCancelledWhileItsTeamIsEmptyNeverLeaves() {
    chooseRecipients("Red");
    long id = sendAlarm("Red");
    putRows(north, createRow("Bina", "Blue", ""));
    TestEndpoint.exchangeDirectly(north, asha);

    asha.getMessenger().cancelMessage(id);
    putRows(north, createRow("Chet", "Red", ""));
    settle(bina);
    settle(bina);

    assertThat(chet.receiveAllTexts()).isEmpty();
  }

  @Test
  void formerTeammatesAcknowledgmentIsShownAfterTheAlarmIsReaddressed() {
    chooseRecipients("Red");
    long id = sendAlarm("Red");
    bina.fetch(asha.takeEnvelopes());
    bina.getMessenger().acknowledgeAlarm(id);
    putRows(north, createRow("Bina", "Blue", ""), createRow("Chet", "Red", ""));
    settle(bina, chet);

    settle(chet);

    List<SentMessage> attempts = asha.getMessenger().listSentAlarms();
    assertThat(attempts).anyMatch(attempt -> attempt.acknowledgedCount() == 1);
  }

  @Test
  void restoredAuthorDoesNotForwardAnAlarmAgain() {
    chooseRecipients("Sita");
    sendAlarm("Sita");
    settle(sita);
    var backup = asha.storage.copy();
    putRows(north, createRow("Asha", "Red", "chet"));
    settle(sita);

    restore(asha, backup);
    settle(sita);
    settle(sita);

    assertThat(chet.receiveTexts()).containsExactly("help");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredAuthorsAlarmReachesTheNextTeamOnce(boolean hasLostDiskForwarded) {
    chooseRecipients("Red");
    sendAlarm("Red");
    asha.meetCarrier();
    settle(bina);
    var backup = asha.storage.copy();
    putRows(north, createRow("Asha", "Blue", "sita"));
    if (hasLostDiskForwarded) {
      settle(bina);
    }

    restore(asha, backup);
    settle(bina);
    settle(bina);

    assertThat(chet.receiveAllTexts()).containsExactly("help");
    assertThat(asha.getOutboxStates()).contains(SentMessage.State.DELIVERED);
  }

  @Test
  void restoredAuthorLearnsOfTheAcknowledgmentOfItsLostDisksCopy() {
    chooseRecipients("Sita");
    sendAlarm("Sita");
    settle(sita);
    var backup = asha.storage.copy();
    putRows(north, createRow("Asha", "Red", "bina"));
    settle(sita);
    bina.getMessenger().acknowledgeAlarm(bina.getMessenger().receive(1).get(0).id());
    settle(sita);

    restore(asha, backup);
    // Bina's notice arrives before the restored phone has made its copy.
    inFlight.clear();
    TestEndpoint.exchangeEnvelopes(asha, bina, 12);
    assertThat(asha.getMessenger().listSentAlarms()).hasSize(1);
    settle(sita);
    settle(sita);

    assertThat(bina.receiveAllTexts()).isEmpty();
    assertThat(asha.getMessenger().listSentAlarms())
        .anyMatch(alarm -> alarm.acknowledgedCount() == 1);
  }

  @Test
  void laterAlarmWithTheSameTextIsForwardedToo() {
    chooseFormerAndPresentSupervisor();

    for (int round = 0; round < 2; round++) {
      sendAlarm("Sita");
      settle(sita);
    }

    assertThat(chet.receiveTexts()).containsExactly("help", "help");
  }

  @Test
  void copyThatExpiresFirstDoesNotEndTheForwarding() {
    chooseFormerAndPresentSupervisor();
    asha.getMessenger()
        .sendAlarm("Chet", "help".getBytes(UTF_8), 3600, null, Alarm.WITHOUT_POSITION);
    sendAlarm("Sita");

    exchangeAll(12, sita, chet);
    settle(sita);

    assertThat(chet.receiveTexts()).containsExactly("help");
  }

  @Test
  void acknowledgedAlarmThatIsDatedAheadDoesNotStopALaterOne() {
    chooseRecipients("Sita");
    clock.setWallMillis(clock.getWallMillis() + 1000L * HOUR_SECONDS);
    long id = sendAlarm("Sita");
    TestEndpoint.exchangeDirectly(asha, sita);
    sita.getMessenger().acknowledgeAlarm(id);
    TestEndpoint.exchangeDirectly(asha, sita);
    clock.setWallMillis(clock.getWallMillis() - 1000L * HOUR_SECONDS);

    sendAlarm("Sita");
    putRows(north, createRow("Asha", "Red", "chet"));
    settle(sita);
    settle(sita);

    assertThat(chet.receiveTexts()).containsExactly("help");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejoinResendsAnAlarmUnlessItIsAcknowledged(boolean isAcknowledged) {
    TestEndpoint friend = createPhone();
    asha.getMessenger()
        .acceptInvitation("Friend", friend.getMessenger().createInvitation("Asha", null));
    settle();
    removeRow(north, "asha");
    settle();
    sendAlarm("Red");
    long id = sendAlarm("Friend");
    TestEndpoint.exchangeDirectly(asha, friend);
    if (isAcknowledged) {
      friend.getMessenger().acknowledgeAlarm(id);
      TestEndpoint.exchangeDirectly(asha, friend);
    }

    rejoinNorth();

    assertThat(bina.receiveAllTexts()).hasSize(isAcknowledged ? 0 : 1);
  }

  @Test
  void rejoinResendStaysUrgentAndLeavesTheAllowance() {
    removeRow(north, "asha");
    settle();
    sendUrgentMessages("Red");
    clock.advanceSeconds(24 * HOUR_SECONDS);

    putRows(north, createRow("Asha", "Red", "sita"));
    scanCard(asha, north, "asha");
    for (int hour = 0; hour < 2 * SETTLE_HOURS && asha.getOutboxStates().size() == 3; hour++) {
      exchangeAll(1);
    }

    assertThat(asha.getMessenger().listOutbox(null, 9)).hasSize(6).allMatch(SentMessage::urgent);
    assertThatCode(() -> sendUrgentMessages("Bina")).doesNotThrowAnyException();
  }

  @Test
  void resendAfterARejoinResendHasTheOwnersTtl() {
    removeRow(north, "asha");
    settle();
    asha.send("Red", "text");
    rejoinNorth(bina);
    exchangeAll(72, bina);
    List<SentMessage> attempts = asha.getMessenger().listOutbox(null, 9);
    assertThat(attempts).hasSize(2);

    long id = asha.getMessenger().resendMessage(attempts.get(1).id(), 0);

    SentMessage resent = asha.getMessenger().findSentMessage(id);
    assertThat(resent.expirySeconds() - clock.getWallMillis() / 1000)
        .isEqualTo(Messenger.DEFAULT_TTL_SECONDS);
  }

  @Test
  void colleagueOfTwoOfficesIsReportedOnlyAfterBothDeleteTheRow() {
    putRows(south, createRow("Asha", "Green", ""), createRow("Bina", "Green", ""));
    scanCard(asha, south, "asha");
    scanCard(bina, south, "bina");
    settle();
    chooseRecipients("North", "Bina", "Green");

    removeRow(south, "asha");
    settle();
    sendAlarm("Bina");
    settle();

    assertThat(bina.receiveTexts()).containsExactly("help");
    assertThat(describeRecipients()).containsExactly("North", "Bina", "Green ROW_DELETED");

    removeRow(north, "asha");
    settle();

    assertThat(describeRecipients()).contains("Bina ROW_DELETED");
  }

  private void rejoinNorth(TestEndpoint... offline) {
    putRows(north, createRow("Asha", "Red", "sita"));
    scanCard(asha, north, "asha");
    settle(offline);
    settle(offline);
  }

  /** Takes the whole allowance of a day. */
  private void sendUrgentMessages(String name) {
    for (int index = 0; index < 3; index++) {
      asha.getMessenger()
          .send(name, "text".getBytes(UTF_8), Messenger.DEFAULT_TTL_SECONDS, null, true);
    }
  }

  @Test
  void equalAlarmsOfTwoAuthorsAreForwardedUnderDifferentIds() {
    putRows(north, createRow("Bina", "Red", "sita"));
    settle();
    for (TestEndpoint author : List.of(asha, bina)) {
      author.getMessenger().setAlarmRecipients(List.of(author.getContact("Sita").id()));
      author
          .getMessenger()
          .sendAlarm(
              "Sita",
              "help".getBytes(UTF_8),
              Messenger.DEFAULT_TTL_SECONDS,
              null,
              Alarm.WITHOUT_POSITION);
    }

    putRows(north, createRow("Asha", "Red", "chet"), createRow("Bina", "Red", "chet"));
    settle(sita);
    settle(sita);

    assertThat(chet.getMessenger().receive(10))
        .extracting(ReceivedMessage::id)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  private void chooseFormerAndPresentSupervisor() {
    putRows(north, createRow("Asha", "Red", "chet"));
    settle();
    chooseRecipients("Sita", "Chet");
  }

  @Test
  void workerOfTwoOfficesCanChooseTheFirst() {
    addRowAtSouth();

    chooseRecipients("North", "Red", "South");

    assertThat(describeRecipients()).containsExactly("North", "Red", "South");
  }

  @Test
  void revokedOfficeAndItsTeamAreReplaced() {
    chooseRecipients("North", "Red", "Sita");
    publishOffice("North", north, true);

    assertThat(describeRecipients()).startsWith("North REFUSED", "Red REFUSED");

    putRows(
        south,
        createRow("Sita", "", ""),
        createRow("Asha", "Green", "sita"),
        createRow("Bina", "Green", ""));
    scanCard(sita, south, "sita");
    scanCard(asha, south, "asha");
    scanCard(bina, south, "bina");
    settle();

    assertThat(describeRecipients()).containsExactly("South", "Green", "Sita");
  }

  @Test
  void recipientCanBeAddedBesideADepartedOne() {
    chooseRecipients("Bina");
    removeRow(north, "bina");
    settle();

    chooseRecipients("Bina", "Sita");

    assertThat(describeRecipients()).containsExactly("Bina REFUSED", "Sita");
  }

  @Test
  void teamOfARestoredPhoneWaits() {
    chooseRecipients("Red");

    restore(asha, asha.storage.copy());
    asha.runDueTasks();

    assertThat(describeRecipients()).containsExactly("Red WAITING");
  }

  @Test
  void recipientThatHasNotAnsweredForAWeekIsReported() {
    chooseRecipients("Bina", "Red", "Sita");
    asha.send("Bina", "text");

    exchangeAll(8 * 24, bina);

    assertThat(describeRecipients()).containsExactly("Bina UNANSWERED", "Red UNANSWERED", "Sita");
  }

  @Test
  void recipientsStoredAsBareIdsFollowATransfer() {
    removeRow(north, "asha");
    putRows(south, createRow("Asha", "Green", ""), createRow("Dev", "Green", ""));
    scanCard(createPhone(), south, "dev");
    scanCard(asha, south, "asha");
    settle();

    assertThat(describeBareIds("North", "Red"))
        .containsExactly("South", "Green", "North FORMER_OFFICE", "Red FORMER_OFFICE");
  }

  @Test
  void fullTeamTakesAlarmsUntilItsNextPartIsKnown() {
    chooseRecipients("Red");
    // Each round adds two facts, of the 768 after which a team takes nobody.
    for (int round = 0; north.getMessenger().findContact("Red (2)") == null; round++) {
      if (round == 382) {
        settle();
      }
      putRows(north, createRow("Chet", "", ""));
      putRows(north, createRow("Chet", "Red", ""));
    }

    for (int hour = 0; hour < SETTLE_HOURS; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      north.fetch(asha.takeEnvelopes());
      List<byte[]> envelopes = north.takeEnvelopes();
      inFlight.addAll(envelopes);
      for (byte[] envelope : envelopes) {
        asha.fetch(List.of(envelope));
        assertThat(describeRecipients()).singleElement().isIn("Red", "Red (1)", "Red (2)");
      }
    }
    sendAlarm("Red (1)");
    settle();

    assertThat(describeRecipients()).containsExactly("Red (2)");
    assertThat(bina.receiveTexts()).containsExactly("help");
  }

  private void addRowAtSouth() {
    putRows(south, createRow("Asha", "", ""));
    scanCard(asha, south, "asha");
    settle();
  }

  private long sendAlarm(String name) {
    return asha.getMessenger()
        .sendAlarm(
            name,
            "help".getBytes(UTF_8),
            Messenger.DEFAULT_TTL_SECONDS,
            null,
            Alarm.WITHOUT_POSITION);
  }

  /** Describes the recipients for choices in the format of release 0.5.0. */
  private List<String> describeBareIds(String... names) {
    long[] ids = Arrays.stream(names).mapToLong(name -> asha.getContact(name).id()).toArray();
    AlarmChoices stored =
        AlarmChoices.decode(ByteBuffer.wrap(Fields.encode(out -> Fields.putLongList(out, ids))));
    Directory directory = ((StoredMessenger) asha.getMessenger()).directory();
    return new AlarmRouter(directory, stored)
        .listTargets().stream()
            .map(
                each ->
                    directory.getName(each.contactId())
                        + (each.problem() == null ? "" : " " + each.problem()))
            .toList();
  }

  private void chooseRecipients(String... names) {
    asha.getMessenger()
        .setAlarmRecipients(Arrays.stream(names).map(name -> asha.getContact(name).id()).toList());
  }

  private List<String> describeRecipients() {
    return asha.getMessenger().listAlarmRecipients().stream()
        .map(each -> each.contact().name() + (each.isReachable() ? "" : " " + each.problem()))
        .toList();
  }
}
