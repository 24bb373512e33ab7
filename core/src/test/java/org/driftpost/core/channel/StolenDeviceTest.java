package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.Test;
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
  @ExpectedToFail(
      value = "an introduction lists a replaced device that has become another person's",
      withExceptions = AssertionError.class)
  void introductionLeavesTheNextHolderOfAReplacedDeviceAlone() {
    replaceDevice("ben");
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("dawa"));
    exchangeAll(4);
    createGroup(false, "cai", "dawa");
    assertThat(cai.getContact("dawa").state()).isEqualTo(Contact.State.ESTABLISHED);

    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);

    assertThat(cai.getContact("dawa").problem()).isNull();
  }
}
