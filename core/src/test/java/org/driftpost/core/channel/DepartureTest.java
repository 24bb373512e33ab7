package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.AlarmRecipient;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Removed rows, stolen cards, and stolen and restored offices. */
class DepartureTest extends OfficeFixture {
  private TestEndpoint sita;
  private TestEndpoint asha;
  private TestEndpoint bina;
  private TestEndpoint chet;

  @BeforeEach
  void hireTeam() {
    sita = hire("Sita", "", "");
    asha = hire("Asha", "Red", "sita");
    bina = hire("Bina", "Red", "sita");
    chet = hire("Chet", "Red", "sita");
    settle();
  }

  private void assertIsolated(TestEndpoint departed, TestEndpoint... others) {
    sendToAll(departed, "from the departed");
    Arrays.stream(others).forEach(other -> sendToAll(other, "from the staff"));
    settle();
    meetAll();
    assertThat(describeInbox(departed)).isEmpty();
    for (TestEndpoint other : others) {
      assertThat(describeInbox(other)).isNotEmpty().noneMatch(line -> line.contains("departed"));
    }
  }

  @Test
  void removedPhoneReachesNoTeamListOrColleague() {
    removeRow(north, "asha");
    settle();

    assertIsolated(asha, north, sita, bina, chet);
    assertThat(describeContacts(bina)).contains("Asha DEPARTED", "Chet");
    assertThatThrownBy(() -> sita.send("Asha", "text"))
        .hasMessageContaining("removed it from the staff");
  }

  @Test
  void departedSupervisorIsNoReachableAlarmRecipient() {
    Messenger messenger = asha.getMessenger();
    messenger.setAlarmRecipients(
        List.of(messenger.findContact("Sita").id(), messenger.findContact("Red").id()));
    assertThat(messenger.listAlarmRecipients())
        .map(AlarmRecipient::isReachable)
        .containsExactly(true, true);

    removeRow(north, "sita");
    settle();

    assertThat(messenger.listAlarmRecipients())
        .map(AlarmRecipient::isReachable)
        .containsExactly(false, true);
  }

  @Test
  void formerTeammatesAndAFormerSupervisorLearnOfTheDeparture() {
    putRows(north, createRow("Bina", "Blue", "sita"), createRow("Asha", "Green", ""));
    settle();
    TestEndpoint dev = hire("Dev", "Red", "");
    settle();

    removeRow(north, "asha");
    settle();

    assertIsolated(asha, north, sita, bina, chet, dev);
    assertThat(dev.getMessenger().findContact("Asha")).isNull();
  }

  @Test
  void returningWorkerKeepsTheConversationsOnTheSameOrANewPhone() {
    north.getMessenger().getOffice().removeStaff(List.of("asha", "bina"));
    settle();

    putRows(north, createRow("Asha", "Red", "sita"), createRow("Bina", "Red", "sita"));
    scanCard(asha, north, "asha");
    TestEndpoint newPhone = scanCard(createPhone(), north, "bina");
    settle();
    settle();
    chet.send("Red", "welcome");
    asha.send("Sita", "back");
    settle();

    assertThat(describeContacts(chet))
        .containsExactly("All", "Asha", "Bina", "North", "Red", "Sita");
    assertThat(describeContacts(asha))
        .containsExactly("All", "Bina", "Chet", "North", "Red", "Sita");
    assertThat(describeInbox(asha)).containsExactly("Red: welcome");
    assertThat(describeInbox(newPhone)).containsExactly("Red: welcome");
    assertThat(describeInbox(bina)).isEmpty();
    assertThat(describeInbox(sita)).containsExactly("Asha: back");
  }

  @Test
  void whatADepartedWorkerWroteNeverArrivesAsTheSuccessors() {
    removeRow(north, "asha");
    putRows(north, createRow("Dev", "Red", "sita"));
    settle();
    sendToAll(asha, "from the departed");
    assertThatThrownBy(() -> scanCard(asha, north, "dev")).hasMessageContaining("wipe it");

    asha.getMessenger().removeContact("North");
    assertThatThrownBy(() -> scanCard(asha, north, "dev")).hasMessageContaining("wipe it");
    settle();

    assertIsolated(asha, north, sita, bina);
  }

  @Test
  void newCardReplacesOneThatIsStillConnecting() {
    putRows(north, createRow("Dev", "Red", ""));
    TestEndpoint dev = scanCard(createPhone(), north, "dev");
    north.getMessenger().replaceContact("Dev");

    scanCard(dev, north, "dev");
    settle();

    assertThat(describeContacts(dev)).contains("North", "Red", "Asha");
  }

  @Test
  void restoredOfficeLearnsFromColleaguesThatAPhoneWithoutATeamWasReplaced() {
    MemoryStorage backup = north.storage.copy();
    north.getMessenger().replaceContact("Sita");
    TestEndpoint newPhone = scanCard(createPhone(), north, "sita");
    settle();
    restore(north, backup);

    TestEndpoint dev = hire("Dev", "", "sita");
    exchangeAll(SETTLE_HOURS, asha, bina, chet);
    settle();

    assertThat(north.getContact("Sita").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    assertThat(north.getContact("Sita").replacementReportedBy()).isIn("Asha", "Bina", "Chet");
    assertThat(describeContacts(dev)).contains("Sita REPLACEMENT_REPORTED");
    north.confirmContact("Sita");
    exchangeAll(4 * 24);
    assertIsolated(sita, north, newPhone, asha, dev);
    assertThat(describeContacts(dev)).containsExactly("All", "North", "Sita");
  }

  @Test
  void unusedCardIsWorthlessOnceReplacedOrRemoved() {
    putRows(north, createRow("Dev", "Red", "sita"), createRow("Esha", "Red", "sita"));
    String replacedCard = getWorker(north, "dev").card();
    String removedCard = getWorker(north, "esha").card();
    north.getMessenger().replaceContact("Dev");
    removeRow(north, "esha");

    for (String card : List.of(replacedCard, removedCard)) {
      TestEndpoint thief = createPhone();
      thief.getMessenger().acceptInvitation("", card);
      settle();
      assertThat(describeContacts(thief))
          .containsExactly(
              card.equals(replacedCard) ? "North INVITATION_USED" : "North CONNECTING");
    }
    assertThat(describeContacts(bina)).doesNotContain("Dev", "Esha");
  }

  @Test
  void workerLearnsThatAThiefHasUsedTheCardAndANewOneEndsThat() {
    putRows(north, createRow("Dev", "Red", "sita"));
    String card = getWorker(north, "dev").card();
    TestEndpoint thief = scanCard(createPhone(), north, "dev");
    settle();
    TestEndpoint dev = createPhone();
    dev.getMessenger().acceptInvitation("", card);
    settle();
    assertThat(describeContacts(dev)).containsExactly("North INVITATION_USED");

    north.getMessenger().replaceContact("Dev");
    scanCard(dev, north, "dev");
    settle();
    settle();

    assertIsolated(thief, north, sita, bina, dev);
  }

  @Test
  void revokedOfficeChangesNothingAndWhatItsThiefHasAddedIsCutOff() {
    TestEndpoint earlyThief = hire("Mallory", "Red", "sita");
    north.getMessenger().replaceContact("Chet");
    TestEndpoint impostor = scanCard(createPhone(), north, "chet");
    settle();
    settle();
    NetworkFile outdated = network;
    publishOffice("North", north, true);
    List.of(north, earlyThief, impostor).forEach(stolen -> stolen.installNetwork(outdated));

    TestEndpoint lateThief = createEndpoint();
    lateThief.installNetwork(outdated);
    putRows(north, createRow("Trudy", "Red", "sita"));
    scanCard(lateThief, north, "trudy");
    settle();
    List.of(north, earlyThief, impostor, lateThief).forEach(stolen -> sendToAll(stolen, "forged"));
    List.of(asha, bina, sita).forEach(worker -> sendToAll(worker, "secret"));
    settle();
    meetAll();

    assertThat(describeContacts(asha))
        .containsExactly(
            "All OFFICE_REVOKED",
            "Bina INTRODUCER_REVOKED",
            "Chet INTRODUCER_REVOKED",
            "Mallory INTRODUCER_REVOKED",
            "North OFFICE_REVOKED",
            "Red OFFICE_REVOKED",
            "Sita INTRODUCER_REVOKED");
    List.of(asha, bina, sita).forEach(worker -> assertThat(describeInbox(worker)).isEmpty());
    for (TestEndpoint stolen : List.of(north, earlyThief, impostor, lateThief)) {
      assertThat(describeInbox(stolen)).noneMatch(line -> line.contains("secret"));
    }
  }

  @Test
  void revocationKeepsTheColleaguesAndTheTeamFromBeforeTheTheft() {
    settle();
    clock.advanceSeconds(1);
    long theftSeconds = clock.getWallMillis() / 1000;
    TestEndpoint thief = hire("Mallory", "Red", "sita");
    north.getMessenger().replaceContact("Chet");
    TestEndpoint impostor = scanCard(createPhone(), north, "chet");
    settle();
    settle();
    NetworkFile outdated = network;
    publishOffice("North", north, true, theftSeconds);
    List.of(north, thief, impostor).forEach(stolen -> stolen.installNetwork(outdated));

    List.of(north, thief, impostor).forEach(stolen -> sendToAll(stolen, "forged"));
    long alarmId =
        asha.getMessenger()
            .sendAlarm(
                "Red", new byte[] {'!'}, Messenger.DEFAULT_TTL_SECONDS, null, new Alarm(null));
    asha.send("Sita", "private");
    settle();
    meetAll();

    assertThat(describeContacts(asha))
        .containsExactly(
            "All OFFICE_REVOKED",
            "Bina",
            "Chet INTRODUCER_REVOKED",
            "Mallory INTRODUCER_REVOKED",
            "North OFFICE_REVOKED",
            "Red",
            "Sita");
    assertThat(describeInbox(bina)).containsExactly("Red: !");
    assertThat(describeInbox(sita))
        .contains("Asha: private")
        .noneMatch(line -> line.contains("forged"));
    assertThat(describeInbox(asha)).isEmpty();
    assertThat(listStates(asha, alarmId)).contains("Bina DELIVERED", "Mallory CANCELLED");
    for (TestEndpoint stolen : List.of(north, thief, impostor)) {
      assertThat(describeInbox(stolen)).allMatch(line -> line.contains("forged"));
    }
  }

  @Test
  void thiefsRemovalDoesNotReachAPhoneThatHasTheRevocation() {
    settle();
    clock.advanceSeconds(1);
    NetworkFile outdated = network;
    publishOffice("North", north, true, clock.getWallMillis() / 1000);
    List.of(north, bina).forEach(endpoint -> endpoint.installNetwork(outdated));
    removeRow(north, "chet");
    settle();
    asha.send("Red", "makes Bina pass the removal on");
    settle();
    settle();

    asha.send("Red", "hello");
    settle();

    assertThat(describeInbox(chet)).contains("Red: hello");
  }

  @Test
  void anotherOfficeTakesOverByNewCardsAndTheOwnerCanKeepAContactMeanwhile() {
    putRows(north, createRow("Dev", "", ""));
    String unusedCard = getWorker(north, "dev").card();
    publishOffice("North", north, true);
    assertThatThrownBy(() -> createPhone().getMessenger().acceptInvitation("", unusedCard))
        .hasMessageContaining("revoked");
    assertThatThrownBy(() -> putRows(north, createRow("Esha", "", "")))
        .hasMessageContaining("revoked");
    asha.confirmContact("Sita");
    sita.confirmContact("Asha");
    asha.send("Sita", "kept");
    asha.send("Bina", "waited");
    settle();
    assertThat(describeInbox(sita)).containsExactly("Asha: kept");

    putRows(south, createRow("Asha", "Blue", ""), createRow("Bina", "Blue", ""));
    scanCard(asha, south, "asha");
    scanCard(bina, south, "bina");
    settle();
    settle();

    assertThat(describeInbox(bina)).containsExactly("Asha: waited");
    assertThat(describeContacts(bina)).contains("Asha", "Blue", "Chet INTRODUCER_REVOKED");
    removeRow(south, "asha");
    settle();
    assertThat(describeContacts(bina)).contains("Asha DEPARTED");
  }

  @Test
  void repeatedReplacementAfterARestoreVoidsTheNewPhoneUntilItUsesTheNewCard() {
    TestEndpoint teammate = hire("Ana", "Green", "");
    hire("Eli", "Green", "");
    settle();
    MemoryStorage backup = north.storage.copy();
    north.getMessenger().replaceContact("Eli");
    TestEndpoint newPhone = scanCard(createPhone(), north, "eli");
    settle();
    restore(north, backup);

    north.getMessenger().replaceContact("Eli");
    north.getMessenger().getOffice().finishSync();
    exchangeAll(4 * 24);
    assertThat(describeContacts(teammate)).contains("Eli REPLACEMENT_REPORTED");

    scanCard(newPhone, north, "eli");
    settle();
    teammate.send("Green", "team");
    north.send("Eli", "office");
    settle();
    assertThat(newPhone.receiveAllTexts()).containsExactlyInAnyOrder("team", "office");
  }

  @Test
  void restoredOfficeIssuesNothingBeforeTheNextSync() {
    putRows(north, createRow("Dev", "Red", "sita"));
    MemoryStorage backup = north.storage.copy();
    north.getMessenger().getOffice().removeStaff(List.of("asha", "dev"));
    settle();
    restore(north, backup);
    assertThat(north.getMessenger().getOffice().getState()).isEqualTo(Office.State.AWAITING_SYNC);

    TestEndpoint dev = scanCard(createPhone(), north, "dev");
    north.send("All", "early");
    settle();
    north.confirmContact("Dev");
    for (int index = 0; index < 8; index++) {
      settle();
    }
    assertThat(describeContacts(dev)).containsExactly("North");
    assertThat(describeContacts(bina)).contains("Asha DEPARTED").doesNotContain("Dev");
    assertThat(describeInbox(bina)).isEmpty();
    assertThatThrownBy(() -> north.getMessenger().introduceContacts("Dev", "Bina"))
        .hasMessageContaining("next staff sync");

    north.getMessenger().getOffice().removeStaff(List.of("asha", "dev"));
    putRows(north);
    settle();

    assertIsolated(asha, north, sita, bina, chet);
    assertThat(describeInbox(dev)).isEmpty();
  }

  @Test
  void restoredOfficeRecoversLaterWorkersPhonesAndTeamsFromItsOwnFacts() {
    MemoryStorage backup = north.storage.copy();
    north.getMessenger().replaceContact("Chet");
    TestEndpoint newChet = scanCard(createPhone(), north, "chet");
    putRows(north, createRow("Bina", "Blue", "sita"));
    TestEndpoint dev = hire("Dev", "Blue", "");
    TestEndpoint esha = hire("Esha", "Red", "");
    settle();
    settle();
    restore(north, backup);
    settle();

    putRows(north, createRow("Bina", "Blue", "sita"), createRow("Dev", "Blue", ""));
    for (int index = 0; index < 8; index++) {
      settle();
    }

    assertThat(describeContacts(north))
        .containsExactly("All", "Asha", "Bina", "Blue", "Chet", "Dev", "Red", "Sita");
    assertThat(describeContacts(dev)).containsExactly("All", "Bina", "Blue", "North");
    assertIsolated(esha, north, sita, asha, bina, newChet, dev);
    assertThat(describeInbox(dev)).contains("All: from the staff", "Blue: from the staff");
    assertThat(describeInbox(newChet)).contains("All: from the staff", "Red: from the staff");
    assertThat(describeInbox(chet)).isEmpty();
  }

  @Test
  void teamMessageThatAWorkerWroteBeforeReturningArrives() {
    removeRow(north, "asha");
    settle();
    asha.send("Bina", "private");
    asha.send("Red", "to the team");

    putRows(north, createRow("Asha", "Red", "sita"));
    scanCard(asha, north, "asha");
    settle();
    settle();

    assertThat(bina.receiveTexts()).containsExactlyInAnyOrder("private", "to the team");
  }
}
