package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;

/** What a team's log means once it no longer follows a worker, or no longer reaches one. */
class FormerTeammateTest extends OfficeFixture {
  @Test
  void teamsRetireHoldsAPhoneThatAnEarlierIntroductionBinds() {
    TestEndpoint sita = hire("Sita", "Red", "");
    hire("Asha", "Red", "sita");
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();
    north.getMessenger().replaceContact("Asha");
    putRows(north, createRow("Asha", "Blue", "sita"));
    TestEndpoint.exchangeDirectly(north, bina);
    inFlight.clear();

    bina.send("Red", "its digest makes Sita ask for the facts");
    settle(north);

    assertThat(sita.getContact("Asha").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }

  @Test
  void departureDoesNotSwitchBackToAPhoneInAFormerTeamsLog() {
    TestEndpoint first = hire("Asha", "Red", "");
    settle();
    north.getMessenger().replaceContact("Asha");
    scanCard(createPhone(), north, "asha");
    settle();
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();
    putRows(north, createRow("Bina", "Blue", ""));
    settle();
    north.getMessenger().replaceContact("Asha");
    scanCard(first, north, "asha");
    settle();

    removeRow(north, "asha");
    settle();

    assertThat(bina.getContact("Asha").problem()).isEqualTo(Contact.Problem.DEPARTED);
  }

  @Test
  void workerWhoHasLeftTheTeamReachesATeammatesNewPhone() {
    TestEndpoint asha = hire("Asha", "Red", "");
    hire("Bina", "Red", "");
    settle();
    asha.getMessenger().leaveGroup(asha.getContact("Red").id());
    settle();

    north.getMessenger().replaceContact("Bina");
    TestEndpoint next = scanCard(createPhone(), north, "bina");
    settle();
    asha.send("Bina", "text");
    settle();

    assertThat(describeInbox(next)).containsExactly("Asha: text");
  }

  @Test
  void movingAConnectedWorkerAddsOnlyARemoveAndABind() {
    hire("Asha", "Red", "");
    hire("Bina", "Red", "");
    settle();
    int factCount = countOfficeFacts();

    putRows(north, createRow("Asha", "Blue", ""));
    settle();

    assertThat(countOfficeFacts()).isEqualTo(factCount + 2);
  }

  private int countOfficeFacts() {
    return north.store.listIds(RecordType.FACT).length;
  }
}
