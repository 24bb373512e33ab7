package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.contact.AlarmChoices;
import org.driftpost.core.channel.contact.AlarmRouter;
import org.driftpost.core.channel.messenger.StoredMessenger;
import org.driftpost.core.channel.wire.Fields;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Asha and Bina are in the team Red, Chet is in Blue, and Sita supervises Asha. */
class AlarmRecipientTest extends OfficeFixture {
  private TestEndpoint sita;
  private TestEndpoint asha;
  private TestEndpoint bina;

  @BeforeEach
  void hireStaff() {
    sita = hire("Sita", "", "");
    asha = hire("Asha", "Red", "sita");
    bina = hire("Bina", "Red", "");
    hire("Chet", "Blue", "");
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
  void transferReplacesWhatTheNextOfficeHasAndReportsTheRest() {
    chooseRecipients("North", "Sita", "Bina");

    removeRow(north, "asha");
    putRows(south, createRow("Asha", "", "dev"), createRow("Dev", "", ""));
    scanCard(createPhone(), south, "dev");
    scanCard(asha, south, "asha");

    assertThat(describeRecipients())
        .containsExactly("North FORMER_OFFICE", "Sita FORMER_OFFICE", "Bina FORMER_OFFICE");

    settle();
    chooseRecipients("South", "Dev", "Bina");

    assertThat(describeRecipients()).containsExactly("South", "Dev", "Bina FORMER_OFFICE");
  }

  @Test
  void workerOfTwoOfficesCanChooseTheFirst() {
    putRows(south, createRow("Asha", "", ""));
    scanCard(asha, south, "asha");
    settle();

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
    long[] ids = {asha.getContact("North").id(), asha.getContact("Red").id()};
    removeRow(north, "asha");
    putRows(south, createRow("Asha", "Green", ""), createRow("Dev", "Green", ""));
    scanCard(createPhone(), south, "dev");
    scanCard(asha, south, "asha");
    settle();

    AlarmChoices stored =
        AlarmChoices.decode(ByteBuffer.wrap(Fields.encode(out -> Fields.putLongList(out, ids))));

    assertThat(
            new AlarmRouter(((StoredMessenger) asha.getMessenger()).directory(), stored)
                .listTargets())
        .containsExactly(
            new AlarmRouter.Target(asha.getContact("South").id(), null),
            new AlarmRouter.Target(asha.getContact("Green").id(), null));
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
    asha.getMessenger()
        .sendAlarm(
            "Red (1)",
            "help".getBytes(UTF_8),
            Messenger.DEFAULT_TTL_SECONDS,
            null,
            Alarm.WITHOUT_POSITION);
    settle();

    assertThat(describeRecipients()).containsExactly("Red (2)");
    assertThat(bina.receiveTexts()).containsExactly("help");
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
