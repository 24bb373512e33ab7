package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A team and one of its members have replaced ben's first device by different ones. */
class CompetingDeviceTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final TestEndpoint caisChoice = createEndpoint();
  private final TestEndpoint teamsChoice = replaceDevice("ben");

  @BeforeEach
  void connectFirstDevice() {
    connect(ben, "ben", cai, "cai");
  }

  @Test
  void acceptedDeviceGetsTheHeldMessages() {
    createTeamAfterReplacement();
    teamsChoice.send("group", "from ben");

    cai.confirmContact("ben");
    cai.send("group", "from cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(teamsChoice.receiveTexts()).containsExactlyInAnyOrder("private", "from cai");
    assertThat(cai.receiveTexts()).containsExactly("from ben");
    assertThat(caisChoice.receiveTexts()).isEmpty();
  }

  @Test
  void declinedDeviceIsNotOfferedAgain() {
    createTeamAfterReplacement();

    cai.getMessenger().declineContact(cai.getContact("ben").id());
    cai.restart();
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(caisChoice.receiveTexts()).containsExactly("private");
  }

  @Test
  void offerEndsWhenTheTeamNamesTheContactsDevice() {
    createTeamAfterReplacement();

    caisChoice.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(caisChoice.receiveTexts()).containsExactly("private");
  }

  @Test
  void entryFromBeforeTheOwnersReplacementHoldsNothing() {
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(2);
    replaceContactOfCai();

    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
  }

  @Test
  void offerEndsWhenTheTeamRevokesItsDevice() {
    createTeamAfterReplacement();

    alice.getMessenger().replaceContact("ben");
    exchangeAll(RECEIPT_HOURS);
    cai.restart();

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(caisChoice.receiveTexts()).containsExactly("private");
    assertThat(teamsChoice.receiveTexts()).isEmpty();
  }

  @Test
  void offerAfterRejoiningEndsWhenTheTeamRevokesItsDevice() {
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);
    createGroup(false, "ben", "cai");
    replaceContactOfCai();
    cai.getMessenger().removeContact("group");
    exchangeAll(RECEIPT_HOURS);
    replaceDevice("ben");
    setMembers("ben", "cai");
    exchangeAll(2);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);

    alice.getMessenger().replaceContact("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
  }

  @Test
  void nextDeviceAfterARevocationIsOffered() {
    createTeamAfterReplacement();
    String invitation = alice.getMessenger().replaceContact("ben");
    exchangeAll(RECEIPT_HOURS);

    createEndpoint().getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @Test
  void deviceOfTheFirstDevicesNextHolderIsNotOffered() {
    replaceContactOfCai();
    connect(alice, "alice", ben, "dawa");
    replaceDevice("dawa");
    createGroup(false, "dawa", "cai");

    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(caisChoice.receiveTexts()).containsExactly("private");
  }

  @Test
  void competingDeviceIsOfferedForAContactWithAnotherName() {
    replaceContactOfCai();
    cai.getMessenger().renameContact(cai.getContact("ben").id(), "Ben Smith");

    createGroup(false, "ben", "cai");

    assertThat(cai.getContact("Ben Smith").problem())
        .isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  private void replaceContactOfCai() {
    caisChoice.getMessenger().acceptInvitation("cai", cai.getMessenger().replaceContact("ben"));
    TestEndpoint.exchangeDirectly(cai, caisChoice);
  }

  private void createTeamAfterReplacement() {
    replaceContactOfCai();
    createGroup(false, "ben", "cai");
    cai.send("ben", "private");
    exchangeAll(2);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }
}
