package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @CsvSource({"dawa, 0", "Dawa, 0", "neighbor, 0", "dawa, 7"})
  void introductionAsksAboutANextHolderOutsideTeamsWhateverItsName(
      String holderName, int delayDays) {
    replaceDevice("ben");
    connect(alice, "alice", ben, "dawa");
    connect(ben, holderName, cai, "cai");

    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(delayDays * 24, cai);
    exchangeAll(2);

    assertThat(cai.getContact(holderName).problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    cai.getMessenger().declineContact(cai.getContact(holderName).id());
    assertThat(cai.getContact(holderName).problem()).isNull();
    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.INTRODUCED);
  }

  @Test
  void introductionOfARenamedMemberHoldsItsReplacedDevice() {
    createGroup(false, "ben", "cai");
    alice.getMessenger().leaveGroup(alice.getContact("group").id());
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().renameContact(alice.getContact("ben").id(), "Ben Mollel");
    replaceDevice("Ben Mollel");

    alice.getMessenger().introduceContacts("Ben Mollel", "cai");
    exchangeAll(2);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thiefsReplacementOfAMemberGetsNothingOnceItIsAContact(boolean byTeam) {
    TestEndpoint dawa = addContact("dawa");
    createGroup(false, "ben", "cai", "dawa");
    cai.getMessenger().replaceContact("alice");
    TestEndpoint mallory = replaceDevice("ben");
    connect(dawa, "dawa", mallory, "mallory");
    exchangeAll(2);
    acceptGroup(mallory);
    dawa.send("group", "carries the new digest");
    exchangeAll(2 * RECEIPT_HOURS);
    cai.send("group", "waiting");
    if (byTeam) {
      dawa.getMessenger().createGroup("football", List.of("cai", "mallory"), false);
      exchangeAll(2);
      cai.confirmContact("football");
      mallory.confirmContact("football");
    } else {
      connect(cai, "cai 2", mallory, "mallory");
    }
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("mallory").state()).isEqualTo(Contact.State.ESTABLISHED);
    cai.restart();

    cai.send("group", "confidential");
    exchangeAll(2);

    assertThat(dawa.receiveTexts()).contains("waiting", "confidential");
    assertThat(mallory.receiveTexts()).isEmpty();
  }

  @Test
  void blockOfANextHolderCoversTheFormerHoldersNewDeviceUntilAnInvitation() {
    TestEndpoint newPhone = replaceDevice("ben");
    connect(alice, "alice", ben, "dawa");
    connect(ben, "dawa", cai, "cai");
    cai.getMessenger().removeContact("dawa");

    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);

    assertThat(cai.getMessenger().listContacts()).map(Contact::name).containsExactly("alice");
    connect(cai, "cai", newPhone, "ben");
    cai.send("ben", "hello");
    exchangeAll(2);
    assertThat(newPhone.receiveTexts()).containsExactly("hello");
    assertThat(cai.getMessenger().listBlockedContacts()).map(Contact::name).containsExactly("dawa");
  }

  @Test
  void introductionWithTheLongestNameAndThreeReusedDevicesIsRepeated() {
    for (TestEndpoint device = ben; endpoints.size() < 6; ) {
      TestEndpoint nextDevice = replaceDevice("ben");
      connect(alice, "alice", device, "holder " + endpoints.size());
      device = nextDevice;
    }
    connect(ben, "holder 4", cai, "cai");
    String name = "क".repeat(64);
    alice.getMessenger().renameContact(alice.getContact("ben").id(), name);

    alice.getMessenger().introduceContacts(name, "cai");
    exchangeAll(7 * 24, cai);
    exchangeAll(2);

    cai.getMessenger().declineContact(cai.getContact("holder 4").id());
    assertThat(cai.getMessenger().listContacts())
        .hasSize(3)
        .allMatch(contact -> contact.problem() == null);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void introductionOffersANewDeviceThatIsAlreadyAContact(boolean isPending, boolean peerAccepts) {
    connect(ben, "ben", cai, "cai");
    TestEndpoint newPhone = replaceDevice("ben");
    if (isPending) {
      TestEndpoint introducer = createEndpoint();
      connect(introducer, "eli", cai, "cai");
      connect(introducer, "eli", newPhone, "ben new");
      introducer.getMessenger().introduceContacts("ben new", "cai");
      exchangeAll(2);
    } else {
      connect(newPhone, "ben new", cai, "cai");
    }
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);
    if (isPending && peerAccepts) {
      newPhone.confirmContact("cai");
      exchangeAll(2);
    }
    cai.send("ben", "waiting");
    cai.restart();
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);

    cai.confirmContact("ben");
    if (isPending && !peerAccepts) {
      newPhone.confirmContact("cai");
    }
    newPhone.send("cai", "from the new phone");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getMessenger().findContact("ben"))
        .isEqualTo(cai.getMessenger().findContact("ben new"))
        .isEqualTo(cai.getContact(isPending ? "ben" : "ben new"));
    assertThat(newPhone.receiveTexts()).containsExactly("waiting");
    assertThat(cai.receiveTexts()).containsExactly("from the new phone");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void teamOffersANewDeviceThatIsAlreadyAContact(boolean joinsLater, boolean accepts) {
    connect(ben, "ben", cai, "cai");
    createGroup(false, joinsLater ? new String[] {"ben"} : new String[] {"ben", "cai"});
    TestEndpoint newPhone = replaceDevice("ben");
    connect(newPhone, "ben new", cai, "cai");
    setMembers("ben", "cai");
    exchangeAll(2);
    endpoints.forEach(GroupFixture::acceptGroup);
    cai.send("ben", "private");
    cai.send("group", "to the team");
    exchangeAll(RECEIPT_HOURS);
    cai.restart();
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(newPhone.receiveTexts()).containsExactly("to the team");

    if (accepts) {
      cai.confirmContact("ben");
    } else {
      declineReplacementOfBen();
    }
    cai.send("group", "to the team again");
    exchangeAll(RECEIPT_HOURS);

    assertThat((accepts ? newPhone : ben).receiveTexts()).contains("private");
    assertThat((accepts ? ben : newPhone).receiveTexts())
        .isEqualTo(accepts ? List.of() : List.of("to the team again"));
    assertThat(cai.getMessenger().listContacts()).allMatch(contact -> contact.problem() == null);
  }

  @Test
  void teamHoldsAMemberWhoseNewDeviceIsBlocked() {
    createGroup(false, "ben", "cai");
    TestEndpoint newPhone = replaceDevice("ben");
    connect(newPhone, "ben new", cai, "cai");
    cai.getMessenger().removeContact("ben new");

    exchangeAll(2);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }

  @Test
  void delayedOfferIsNotDroppedForTheDeclinedReportOfAnEarlierDevice() {
    connect(ben, "ben", cai, "cai");
    reportReplacement(alice, "ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    declineReplacementOfBen();
    replaceDevice("ben")
        .getMessenger()
        .acceptInvitation("cai", cai.getMessenger().replaceContact("ben"));
    exchangeAll(4);
    replaceDevice("ben");

    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(7 * 24, cai);
    exchangeAll(2);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void additionOfABlockedCreatorGetsNothingUntilTheUnblock(boolean isContact) {
    TestEndpoint mallory = addContact("mallory");
    if (isContact) {
      connect(mallory, "mallory", cai, "cai");
    }
    createGroup(false, "ben", "cai");
    long creatorId = cai.getContact("alice").id();
    cai.getMessenger().removeContact("alice");
    setMembers("ben", "cai", "mallory");
    exchangeAll(2);
    acceptGroup(mallory);
    ben.send("group", "carries the new digest");
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(listMemberNames(cai)).contains("mallory");
    cai.restart();

    cai.send("group", "confidential");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).contains("confidential");
    assertThat(mallory.receiveTexts()).doesNotContain("confidential");

    cai.getMessenger().unblockContact(creatorId);
    cai.send("group", "after the unblock");
    exchangeAll(RECEIPT_HOURS);
    assertThat(mallory.receiveTexts()).contains("after the unblock");
  }

  @Test
  void teamOfABlockedCreatorConnectsNoMemberWithoutAnAcceptance() {
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(1);
    cai.getMessenger().removeContact("alice");
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(4);
    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.INTRODUCED);

    cai.confirmContact("ben");
    cai.send("group", "hello");
    exchangeAll(4);

    assertThat(ben.receiveTexts()).containsExactly("hello");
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportAfterAnUnblockHoldsTheDeviceIfItFollowsTheDecline(boolean reportsAgain) {
    connect(ben, "ben", cai, "cai");
    reportReplacement(alice, "ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    declineReplacementOfBen();
    exchangeAll(1);
    long caiId = alice.getContact("cai").id();
    if (reportsAgain) {
      alice.getMessenger().reportReplacement(alice.getContact("ben").id(), caiId);
    }

    alice.getMessenger().removeContact("cai");
    alice.restart();
    exchangeAll(1);
    alice.getMessenger().unblockContact(caiId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem())
        .isEqualTo(reportsAgain ? Contact.Problem.REPLACEMENT_REPORTED : null);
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

  @Test
  void thiefsAdditionGetsNothingFromAMemberWithoutTheReport() {
    TestEndpoint mallory = addContact("mallory");
    createGroup(false, "ben", "cai");
    cai.getMessenger().replaceContact("alice");
    setMembers("ben", "cai", "mallory");
    exchangeAll(2);
    acceptGroup(mallory);

    ben.send("group", "confidential");
    exchangeAll(RECEIPT_HOURS);

    assertThat(mallory.receiveTexts()).isEmpty();
  }

  @Test
  void memberThatKnowsOfTheTheftIgnoresTheThiefsRemoval() {
    addContact("dawa");
    createGroup(false, "ben", "cai", "dawa");
    cai.getMessenger().replaceContact("alice");
    setMembers("ben", "cai");
    exchangeAll(2);

    ben.send("group", "carries the new digest");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(cai)).contains("dawa");
  }

  private void declineReplacementOfBen() {
    cai.getMessenger().declineContact(cai.getContact("ben").id());
  }
}
