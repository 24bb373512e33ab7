package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
  @ExpectedToFail(
      value = "HI6: an office tells only the workers that it has connected",
      withExceptions = AssertionError.class)
  void secondOfficeRetiresAPhoneForAColleagueThatOnlyTheFirstHasIntroduced() {
    removeBoth(north);
    putRows(south, createRow("Asha", "Blue", ""), createRow("Bina", "Green", ""));
    scanCard(asha, south, "asha");
    scanCard(bina, south, "bina");
    settle();

    south.getMessenger().replaceContact("Bina");
    settle();
    sendToAll(asha, "text");
    settle();

    assertThat(describeInbox(bina)).isEmpty();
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
