package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Contact.Problem;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ben's phone is stolen. A report of that reaches Cai, and the phone then gets nothing. */
class ReplacementReportTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final TestEndpoint dawa = createEndpoint();

  ReplacementReportTest() {
    connect(dawa, "dawa", ben, "ben");
    connect(dawa, "dawa", cai, "cai");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "introduction", "team"})
  void reportAppliesToATeamThatIsAcceptedLater(String pendingOffer) {
    if (pendingOffer.equals("introduction")) {
      dawa.getMessenger().introduceContacts("ben", "cai");
    } else if (pendingOffer.equals("team")) {
      alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    }
    exchangeAll(1);
    reportBen(dawa);
    exchangeAll(1);
    cai.restart();
    if (!pendingOffer.equals("team")) {
      alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    }
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    cai.send("group", "to the team");

    assertBenIsHeld();
    assertThat(alice.receiveTexts()).containsExactly("to the team");
    cai.getMessenger().declineContact(cai.getContact("ben").id());
    exchangeAll(3);
    assertThat(ben.receiveTexts()).containsExactlyInAnyOrder("to the team", "door code");
  }

  @Test
  void reportAppliesToALaterIntroduction() {
    reportBen(dawa);
    exchangeAll(1);
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(1);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Problem.REPLACEMENT_REPORTED);
    cai.confirmContact("ben");
    ben.confirmContact("cai");

    assertBenIsHeld();
  }

  @Test
  void reportAppliesAfterAnUnblock() {
    connect(ben, "ben", cai, "cai");
    long benId = blockBen();
    reportBen(dawa);
    exchangeAll(1);
    cai.getMessenger().unblockContact(benId);

    assertBenIsHeld();
  }

  @Test
  void unblockRemembersADeviceThatTheOwnerHasReplaced() {
    connect(ben, "ben", cai, "cai");
    cai.getMessenger().replaceContact("ben");
    cai.getMessenger().unblockContact(blockBen());
    createGroup(false, "ben", "cai");
    cai.send("group", "to the team");
    exchangeAll(3);

    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.INVITED);
  }

  @Test
  void reportDoesNotBlockTheOwnersInvitationForTheNewDevice() {
    connect(ben, "ben", cai, "cai");
    String invitation = cai.getMessenger().replaceContact("ben");
    reportBen(dawa);
    exchangeAll(1);
    TestEndpoint newBen = createEndpoint();
    newBen.getMessenger().acceptInvitation("cai", invitation);
    newBen.send("cai", "from the new phone");
    exchangeAll(3);

    assertThat(cai.receiveTexts()).containsExactly("from the new phone");
    assertThat(cai.getContact("ben").problem()).isNull();
  }

  @Test
  void reportsSurviveCrossedPairHandshakes() {
    TestEndpoint eli = addContact("eli");
    connect(eli, "eli", ben, "ben");
    connect(eli, "eli", dawa, "dawa");
    connect(cai, "cai", ben, "ben");
    alice.getMessenger().createGroup("group", List.of("cai", "eli"), false);
    exchangeAll(1);
    acceptGroup(cai);
    acceptGroup(eli);
    reportReplacement(cai, "dawa", "eli");
    reportReplacement(eli, "ben", "cai");
    exchangeAll(4);

    assertThat(eli.getContact("dawa").problem()).isEqualTo(Problem.REPLACEMENT_REPORTED);
    assertBenIsHeld();
  }

  @Test
  void reportAndIntroductionAreRepeatedUntilTheyAreAcknowledged() {
    connect(ben, "ben", cai, "cai");
    addContact("eli");
    reportBen(dawa);
    alice.getMessenger().introduceContacts("cai", "eli");
    exchangeAll(5 * 24, cai);
    dawa.restart();
    clock.advanceSeconds(30 * DAY_SECONDS);
    exchangeAll(3);

    assertBenIsHeld();
    cai.confirmContact("eli");
    cai.getMessenger().declineContact(cai.getContact("ben").id());
    exchangeAll(8 * 24);
    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(dawa.getMessenger().getOutboxUsedShare()).isZero();
  }

  @Test
  void introductionOfAReplacedDeviceIsWithdrawn() {
    alice.getMessenger().introduceContacts("ben", "cai");
    alice.getMessenger().replaceContact("ben");
    exchangeAll(4 * 24);

    assertThat(cai.getMessenger().findContact("ben")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unblockOnlyOffersADeviceThatAThirdContactNamed(boolean arrivesBeforeBlock) {
    connect(ben, "ben", cai, "cai");
    long benId = arrivesBeforeBlock ? 0 : blockBen();
    TestEndpoint otherDevice = replaceDevice("ben");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(1);
    otherDevice.confirmContact("cai");
    benId = arrivesBeforeBlock ? blockBen() : benId;
    cai.restart();
    cai.getMessenger().unblockContact(benId);
    cai.send("ben", "for ben");
    exchangeAll(3);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Problem.REPLACEMENT_OFFERED);
    assertThat(otherDevice.receiveTexts()).isEmpty();
    cai.confirmContact("ben");
    exchangeAll(3);
    assertThat(otherDevice.receiveTexts()).containsExactly("for ben");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unblockDoesNotConfirmADeviceThatATeamNamed(boolean arrivesBeforeBlock) {
    createGroup(false, "ben", "cai");
    long benId = arrivesBeforeBlock ? 0 : blockBen();
    TestEndpoint otherDevice = replaceDevice("ben");
    exchangeAll(2);
    acceptGroup(otherDevice);
    exchangeAll(3);
    cai.getMessenger().unblockContact(arrivesBeforeBlock ? blockBen() : benId);
    cai.send("ben", "for ben");
    exchangeAll(4);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Problem.REPLACEMENT_OFFERED);
    assertThat(otherDevice.receiveTexts()).isEmpty();
    cai.confirmContact("ben");
    exchangeAll(4);
    assertThat(otherDevice.receiveTexts()).containsExactly("for ben");
  }

  @Test
  void removingAContactWhoseInvitationWasUsedBlocksNobody() {
    String invitation = ben.getMessenger().createInvitation("eli");
    createEndpoint().getMessenger().acceptInvitation("ben", invitation);
    exchangeAll(2);
    cai.getMessenger().acceptInvitation("ben", invitation);
    TestEndpoint.exchangeDirectly(ben, cai);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Problem.INVITATION_USED);
    cai.getMessenger().removeContact("ben");
    createGroup(false, "ben", "cai");
    ben.send("group", "to the team");
    exchangeAll(2);

    assertThat(cai.receiveTexts()).containsExactly("to the team");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contactWhoseInvitationWasUsedConnectsByATeamOrAnIntroduction(boolean byTeam) {
    String invitation = ben.getMessenger().createInvitation("eli");
    createEndpoint().getMessenger().acceptInvitation("ben", invitation);
    exchangeAll(2);
    cai.getMessenger().acceptInvitation("ben", invitation);
    long cancelledId = cai.send("ben", "cancelled");
    cai.getMessenger().cancelMessage(cancelledId);
    TestEndpoint.exchangeDirectly(ben, cai);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Problem.INVITATION_USED);
    assertThat(getState(cai, cancelledId)).isEqualTo(SentMessage.State.CANCELLED);
    if (byTeam) {
      createGroup(false, "ben", "cai");
    } else {
      alice.getMessenger().introduceContacts("ben", "cai");
      exchangeAll(1);
      ben.confirmContact("cai");
      cai.confirmContact("ben");
    }
    ben.send("cai", "to cai");
    cai.send("ben", "to ben");
    exchangeAll(4);

    assertThat(cai.receiveTexts()).containsExactly("to cai");
    assertThat(ben.receiveTexts()).containsExactly("to ben");
  }

  @Test
  void reportIsSentAgainAfterItsRecipientsRestore() {
    connect(ben, "ben", cai, "cai");
    MemoryStorage backup = cai.storage.copy();
    reportBen(dawa);
    exchangeAll(5 * 24);
    dawa.restart();
    restore(cai, backup);
    exchangeAll(4);

    assertBenIsHeld();
  }

  @Test
  void formerMemberThatAReportedCreatorAddsGetsNothingUntilTheReportIsDeclined() {
    connect(ben, "ben", cai, "cai");
    ben.getMessenger().createGroup("group", List.of("alice", "cai", "dawa"), false);
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    long groupId = ben.getContact("group").id();
    ben.getMessenger().setGroupMembers(groupId, List.of("alice", "cai"));
    exchangeAll(RECEIPT_HOURS);
    TestEndpoint reporter = createEndpoint();
    connect(reporter, "reporter", ben, "ben");
    connect(reporter, "reporter", cai, "cai");
    reportBen(reporter);
    exchangeAll(RECEIPT_HOURS);
    ben.getMessenger().setGroupMembers(groupId, List.of("alice", "cai", "dawa"));
    exchangeAll(2);
    acceptGroup(dawa);
    // Alice has only cai's word, and passes the new entry on.
    alice.send("group", "from alice");
    exchangeAll(2 * RECEIPT_HOURS);
    cai.restart();

    long id = cai.send("group", "from cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(dawa.receiveTexts()).isEmpty();
    assertThat(listStates(cai, id)).contains("alice DELIVERED", "dawa CANCELLED");

    cai.getMessenger().declineContact(cai.getContact("ben").id());
    cai.getMessenger().resendMessage(id);
    exchangeAll(2);
    assertThat(dawa.receiveTexts()).containsExactly("from cai");
  }

  @Test
  void deviceThatAReportedCreatorAddsIsNotConnected() {
    connect(ben, "ben", cai, "cai");
    TestEndpoint accomplice = createEndpoint();
    ben.getMessenger().createGroup("group", List.of("alice", "cai"), false);
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    reportBen(dawa);
    exchangeAll(RECEIPT_HOURS);
    connect(ben, "ben", accomplice, "eli");
    ben.getMessenger()
        .setGroupMembers(ben.getContact("group").id(), List.of("alice", "cai", "eli"));
    exchangeAll(2);
    acceptGroup(accomplice);
    // Alice has only cai's word, and passes the new entry on.
    alice.send("group", "from alice");
    exchangeAll(RECEIPT_HOURS);
    cai.send("group", "from cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("eli").state()).isEqualTo(Contact.State.INTRODUCED);
    assertThat(accomplice.receiveTexts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderOfferDoesNotDisplaceANewerOne(boolean isBlocked) {
    connect(ben, "ben", cai, "cai");
    long benId = isBlocked ? blockBen() : cai.getContact("ben").id();
    TestEndpoint secondDevice = replaceDevice("ben");
    alice.getMessenger().introduceContacts("ben", "cai");
    List<byte[]> olderOffer = alice.takeEnvelopes();
    TestEndpoint thirdDevice = replaceDevice("ben");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(1);
    inFlight.addAll(olderOffer);
    exchangeAll(1);
    if (isBlocked) {
      cai.getMessenger().unblockContact(benId);
    }
    List.of(secondDevice, thirdDevice).forEach(device -> device.confirmContact("cai"));
    cai.confirmContact("ben");
    cai.send("ben", "for ben");
    exchangeAll(4);

    assertThat(thirdDevice.receiveTexts()).containsExactly("for ben");
    assertThat(secondDevice.receiveTexts()).isEmpty();
  }

  @Test
  void teamDoesNotConnectADeviceThatAnotherIntroducerOffers() {
    dawa.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(1);
    TestEndpoint otherDevice = createEndpoint();
    otherDevice.getMessenger().acceptInvitation("dawa", dawa.getMessenger().replaceContact("ben"));
    TestEndpoint.exchangeDirectly(dawa, otherDevice);
    dawa.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(1);
    otherDevice.confirmContact("cai");
    createGroup(false, "ben", "cai");

    assertThat(otherDevice.getContact("cai").state()).isEqualTo(Contact.State.CONNECTING);
    assertThat(cai.getMessenger().listContacts())
        .filteredOn(contact -> contact.name().startsWith("ben"))
        .map(Contact::problem)
        .containsExactly(Problem.REPLACEMENT_OFFERED);
  }

  private long blockBen() {
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    return benId;
  }

  private static void reportBen(TestEndpoint reporter) {
    reportReplacement(reporter, "ben", "cai");
  }

  private void assertBenIsHeld() {
    cai.send("ben", "door code");
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Problem.REPLACEMENT_REPORTED);
    assertThat(ben.receiveTexts()).isEmpty();
  }
}
