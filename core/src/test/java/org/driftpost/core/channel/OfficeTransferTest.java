package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Asha and Bina start as teammates at North, and get rows at South. */
class OfficeTransferTest extends OfficeFixture {
  private TestEndpoint asha;
  private TestEndpoint bina;

  @BeforeEach
  void createTeamAtNorth() {
    asha = hire("Asha", "Red", "");
    bina = hire("Bina", "Red", "");
    settle();
  }

  @Test
  void secondOfficeReplacesAPhoneThatTheFirstHasIntroduced() {
    removeBoth(north);
    addBothAtSouth();

    south.getMessenger().replaceContact("Bina");
    TestEndpoint next = scanCard(createPhone(), south, "bina");
    settle();
    sendToAll(asha, "text");
    settle();

    assertThat(describeInbox(bina)).isEmpty();
    assertThat(describeInbox(next)).containsExactlyInAnyOrder("Asha: text", "Blue: text");
  }

  @Test
  void bindOfAFormerOfficeDoesNotOverrideADeparture() {
    removeBoth(north);
    addBothAtSouth();

    removeRow(south, "bina");
    settle();
    sendToAll(asha, "text");
    settle();

    assertThat(asha.getContact("Bina").problem()).isEqualTo(Contact.Problem.DEPARTED);
    assertThat(describeInbox(bina)).isEmpty();
  }

  @Test
  void departureFromTheFirstOfficeEndsOnceTheSecondAnswers() {
    addBothAtSouth();

    removeRow(north, "bina");
    settle();
    asha.send("Bina", "text");
    settle();

    assertThat(describeInbox(bina)).containsExactly("Asha: text");
  }

  @Test
  void departureFromTheSecondOfficeEndsOnceTheFirstAnswers() {
    addBothAtSouth();

    removeRow(south, "bina");
    settle();
    asha.restart();
    asha.send("Bina", "private");
    asha.send("Red", "team");
    settle();

    assertThat(describeInbox(bina)).containsExactlyInAnyOrder("Asha: private", "Red: team");
  }

  @Test
  void laterBindOfAnOfficeThatBothHaveLeftDoesNotOverrideADeparture() {
    addBothAtSouth();
    removeBoth(south);

    removeRow(north, "bina");
    settle();

    assertThat(asha.getContact("Bina").problem()).isEqualTo(Contact.Problem.DEPARTED);
  }

  @Test
  void officeReplacesAPhoneThatAColleagueHasIntroducedFirst() {
    TestEndpoint chet = hire("Chet", "Blue", "");
    connect(asha, "Asha", chet, "Chet");
    settle();
    asha.getMessenger().introduceContacts("Bina", "Chet");
    settle();
    bina.confirmContact("Chet");
    chet.confirmContact("Bina");
    putRows(north, createRow("Chet", "Red", ""));
    settle();

    north.getMessenger().replaceContact("Chet");
    TestEndpoint next = scanCard(createPhone(), north, "chet");
    settle();
    bina.send("Chet", "text");
    settle();

    assertThat(describeInbox(chet)).isEmpty();
    assertThat(describeInbox(next)).containsExactly("Bina: text");
  }

  @Test
  void secondOfficeReplacesAPhoneForAColleagueInAnotherTeam() {
    moveToSeparateTeams();

    south.restart();
    south.getMessenger().replaceContact("Bina");
    TestEndpoint next = scanCard(createPhone(), south, "bina");
    settle();
    asha.send("Bina", "text");
    asha.confirmContact("Bina");
    settle();
    next.send("Asha", "reply");
    settle();

    assertThat(describeInbox(bina)).isEmpty();
    assertThat(describeInbox(next)).containsExactly("Asha: text");
    assertThat(describeInbox(asha)).containsExactly("Bina: reply");
  }

  @Test
  void secondOfficeReportsADepartureToAColleagueInAnotherTeam() {
    moveToSeparateTeams();

    removeRow(south, "bina");
    settle();

    assertThat(asha.getContact("Bina").problem()).isEqualTo(Contact.Problem.DEPARTED);
  }

  @Test
  void colleaguesInSeparateTeamsStayConnectedIfBothPhonesAreReplaced() {
    moveToSeparateTeams();

    south.getMessenger().replaceContact("Asha");
    south.getMessenger().replaceContact("Bina");
    TestEndpoint nextAsha = scanCard(createPhone(), south, "asha");
    TestEndpoint nextBina = scanCard(createPhone(), south, "bina");
    settle();
    nextAsha.send("Bina", "text");
    settle();

    assertThat(describeInbox(nextBina)).containsExactly("Asha: text");
  }

  @Test
  void colleagueThatTransfersLaterLearnsOfAnEarlierReplacement() {
    removeBoth(north);
    addAtSouth(bina, "Bina", "Green");
    south.getMessenger().replaceContact("Bina");
    TestEndpoint next = scanCard(createPhone(), south, "bina");
    settle();

    addAtSouth(asha, "Asha", "Blue");
    asha.send("Bina", "text");
    asha.confirmContact("Bina");
    settle();

    assertThat(describeInbox(bina)).isEmpty();
    assertThat(describeInbox(next)).containsExactly("Asha: text");
  }

  @Test
  void contactDoesNotFollowTheCardOfANamesake() {
    addAtSouth(asha, "Asha", "Blue");
    addAtSouth(bina, "Bina", "Green");

    south.getMessenger().replaceContact("Bina");
    TestEndpoint namesake = scanCard(createPhone(), south, "bina");
    settle();
    asha.send("Bina", "text");
    settle();

    assertThat(describeInbox(namesake)).isEmpty();
    assertThat(asha.getContact("Bina").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @Test
  void contactDoesNotFollowTheCardThatItsPhoneHasUsedByMistake() {
    removeBoth(north);
    addAtSouth(asha, "Asha", "Blue");
    addAtSouth(bina, "Chet", "Green");

    south.getMessenger().replaceContact("Chet");
    TestEndpoint chet = scanCard(createPhone(), south, "chet");
    settle();
    asha.send("Bina", "text");
    settle();

    assertThat(describeInbox(chet)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherOfficeDoesNotWaiveAReplacementThatADepartureFollows(boolean precedesUpgrade) {
    TestEndpoint chet = hire("Chet", "", "asha");
    settle();
    addAtSouth(asha, "Asha", "Blue");
    addAtSouth(chet, "Chet", "Blue");

    north.getMessenger().replaceContact("Chet");
    if (precedesUpgrade) {
      removeRetireTimes(north);
    }
    settle();
    asha.send("Chet", "text");
    removeRow(north, "chet");
    settle();

    assertThat(describeInbox(chet)).isEmpty();
  }

  @Test
  void otherOfficeDoesNotWaiveAReplacementThatIsFirstReportedAfterTheDeparture() {
    addAtSouth(bina, "Bina", "Green");
    south.getMessenger().replaceContact("Bina");
    removeRow(south, "bina");
    addAtSouth(asha, "Asha", "Blue");

    sendToAll(asha, "text");
    settle();

    assertThat(describeInbox(bina)).isEmpty();
  }

  @Test
  void memberOfAWorkersOwnTeamLearnsOfADepartureAndOfTheReturn() {
    TestEndpoint chet = hire("Chet", "Blue", "asha");
    settle();
    asha.getMessenger().createGroup("group", List.of("Bina", "Chet"), false);
    settle();
    List.of(bina, chet).forEach(GroupFixture::acceptGroup);
    settle();

    removeRow(north, "chet");
    settle();
    assertThat(bina.getContact("Chet").problem()).isEqualTo(Contact.Problem.DEPARTED);

    putRows(north, createRow("Chet", "Blue", "asha"));
    scanCard(chet, north, "chet");
    settle();
    assertThat(bina.getContact("Chet").problem()).isNull();
  }

  @Test
  void foundPhoneIsNotHeldByTheTeamOfAReplacedCreator() {
    assertFoundPhoneIsReachable(hire("Chet", "Red", ""));
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/CO8.md", withExceptions = AssertionError.class)
  void foundPhoneIsNotHeldForAMemberThatKnowsItOnlyFromTheTeam() {
    assertFoundPhoneIsReachable(hire("Chet", "Blue", "asha"));
  }

  private void assertFoundPhoneIsReachable(TestEndpoint chet) {
    settle();
    asha.getMessenger().createGroup("group", List.of("Bina", "Chet"), false);
    settle();
    List.of(bina, chet).forEach(GroupFixture::acceptGroup);
    settle();
    north.getMessenger().replaceContact("Chet");
    settle();
    north.getMessenger().replaceContact("Asha");
    scanCard(createPhone(), north, "asha");
    settle();

    scanCard(chet, north, "chet");
    settle();
    bina.send("Chet", "text");
    settle();

    assertThat(bina.getContact("Chet").problem()).isNull();
    assertThat(describeInbox(chet)).containsExactly("Bina: text");
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/PG129.md", withExceptions = AssertionError.class)
  void messageToAWorkersOwnTeamDoesNotAwaitADepartedMember() {
    TestEndpoint chet = hire("Chet", "Blue", "asha");
    settle();
    asha.getMessenger().createGroup("group", List.of("Bina", "Chet"), false);
    settle();
    List.of(bina, chet).forEach(GroupFixture::acceptGroup);
    removeRow(north, "chet");
    settle();

    long messageId = bina.send("group", "text");
    settle();

    assertThat(getState(bina, messageId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  /** Rewrites each stored unsigned Retire as release 0.5.0 has issued it, and restarts. */
  private static void removeRetireTimes(TestEndpoint office) {
    office.runDueTasks();
    for (int recordId : office.store.listIds(RecordType.FACT)) {
      byte[] body = new byte[office.store.getLength(recordId)];
      office.store.read(recordId, body, 0);
      Fact fact = Fact.decodeStored(ByteBuffer.wrap(body, 1, body.length - 1));
      if (fact.isRetire() && !fact.isSigned()) {
        byte[] content = fact.encode();
        office.store.replace(
            recordId,
            Fields.encode(
                output -> {
                  output.put(body[0]).putLong(fact.getLog().issuerId());
                  Fields.putVariable(
                      output, Arrays.copyOf(content, content.length - Integer.BYTES));
                  // No signature follows, and the fact is local.
                  output.put((byte) 0).put((byte) 1);
                }));
      }
    }
    office.store.commit();
    office.restart();
  }

  private void moveToSeparateTeams() {
    removeBoth(north);
    addAtSouth(asha, "Asha", "Blue");
    addAtSouth(bina, "Bina", "Green");
  }

  private void addAtSouth(TestEndpoint phone, String name, String team) {
    StaffEntry row = createRow(name, team, "");
    putRows(south, row);
    scanCard(phone, south, row.id());
    settle();
  }

  private void addBothAtSouth() {
    putRows(south, createRow("Asha", "Blue", ""), createRow("Bina", "Blue", ""));
    scanCard(asha, south, "asha");
    scanCard(bina, south, "bina");
    settle();
  }

  /** Neither phone is told of the other's departure. */
  private static void removeBoth(TestEndpoint office) {
    office.getMessenger().getOffice().removeStaff(List.of("asha", "bina"));
  }
}
