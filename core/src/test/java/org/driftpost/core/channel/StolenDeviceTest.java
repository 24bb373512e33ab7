package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An earlier decision or another team must not undo what a node knows of a replaced device. */
class StolenDeviceTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void delayedOfferAfterADeclinedReportHoldsTheDevice() {
    connect(ben, "ben", cai, "cai");
    reportReplacement(alice, "ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    cai.getMessenger().declineContact(cai.getContact("ben").id());
    replaceDevice("ben");

    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(4 * 24, cai);
    inFlight.clear();
    exchangeAll(4 * 24);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @Test
  void anotherTeamDoesNotMakeAThiefsAdditionARecipient() {
    TestEndpoint mallory = addContact("mallory");
    createGroup(false, "ben", "cai");
    connect(ben, "ben", mallory, "mallory");
    cai.getMessenger().replaceContact("alice");
    setMembers("ben", "cai", "mallory");
    exchangeAll(2);
    acceptGroup(mallory);
    ben.send("group", "carries the new digest");
    exchangeAll(2 * RECEIPT_HOURS);
    ben.getMessenger().createGroup("football", List.of("cai", "mallory"), false);
    exchangeAll(2);
    cai.confirmContact("football");
    mallory.confirmContact("football");
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("mallory").state()).isEqualTo(Contact.State.ESTABLISHED);
    cai.restart();

    cai.send("group", "confidential");
    exchangeAll(2);

    assertThat(ben.receiveTexts()).contains("confidential");
    assertThat(mallory.receiveTexts()).doesNotContain("confidential");
  }

  @Test
  void introductionLeavesTheNextHolderOfAReplacedDeviceAlone() {
    replaceDevice("ben");
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("dawa"));
    exchangeAll(4);
    createGroup(false, "cai", "dawa");
    assertThat(cai.getContact("dawa").state()).isEqualTo(Contact.State.ESTABLISHED);

    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);

    assertThat(cai.getContact("dawa").problem()).isNull();
    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.INTRODUCED);
  }

  @Test
  void introductionReplacesAReusedDeviceThatIsStillItsFormerHoldersContact() {
    connect(ben, "ben", cai, "cai");
    replaceDevice("ben");
    connect(alice, "alice", ben, "dawa");
    createGroup(false, "cai", "dawa");

    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @Test
  @ExpectedToFail(
      value = "without a roster, the recipient does not know that the introducer reuses the device",
      withExceptions = AssertionError.class)
  void introductionLeavesANextHolderOutsideTeamsAlone() {
    replaceDevice("ben");
    connect(alice, "alice", ben, "dawa");
    connect(ben, "dawa", cai, "cai");

    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);

    assertThat(cai.getContact("dawa").problem()).isNull();
  }

  @Test
  void delayedReportAfterADeclinedOneHoldsTheDevice() {
    connect(ben, "ben", cai, "cai");
    reportReplacement(alice, "ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    declineReplacementOfBen();
    cai.restart();
    exchangeAll(1);

    alice
        .getMessenger()
        .reportReplacement(alice.getContact("ben").id(), alice.getContact("cai").id());
    exchangeAll(7 * 24, cai);
    inFlight.clear();
    exchangeAll(4 * 24);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }

  @Test
  void reportThatIsRenewedSeveralTimesStaysDeclined() {
    connect(ben, "ben", cai, "cai");
    reportReplacement(alice, "ben", "cai");
    exchangeAll(1);
    declineReplacementOfBen();
    cai.restart();

    exchangeAll(10 * 24, cai);
    exchangeAll(4 * 24);

    assertThat(cai.getContact("ben").problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "dawa", "ben dawa", "dawa ben"})
  void blocksOfBothHoldersOfAReusedDeviceCanBeUndone(String removals) {
    createGroup(false, "ben", "cai");
    TestEndpoint newPhone = replaceDevice("ben");
    connect(alice, "alice", ben, "dawa");
    exchangeAll(4);
    setMembers("ben", "cai", "dawa");
    exchangeAll(RECEIPT_HOURS);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
    List<String> names = List.of(removals.split(" ", -1));
    List<Long> ids = names.stream().map(name -> cai.getContact(name).id()).toList();

    names.forEach(cai.getMessenger()::removeContact);
    exchangeAll(2);
    cai.restart();

    assertThat(cai.getMessenger().listBlockedContacts())
        .map(Contact::id)
        .containsExactlyInAnyOrderElementsOf(ids);
    ids.forEach(cai.getMessenger()::unblockContact);
    exchangeAll(RECEIPT_HOURS);
    cai.confirmContact("ben");
    cai.send("ben", "for ben");
    cai.send("dawa", "for dawa");
    cai.send("group", "for all");
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(newPhone.receiveTexts()).containsExactlyInAnyOrder("for ben", "for all");
    assertThat(ben.receiveTexts()).containsExactlyInAnyOrder("for dawa", "for all");
  }

  private void declineReplacementOfBen() {
    cai.getMessenger().declineContact(cai.getContact("ben").id());
  }
}
