package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the replacement of a member's device does to another member's contacts. */
class ReplacedMemberTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final TestEndpoint eli = addContact("eli");

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
  void blockedCreatorsLatestReplacementIsOffered(boolean isContact, int replacementCount) {
    createGroup(false, "ben", "cai", "eli");
    cai.getMessenger().removeContact("alice");
    TestEndpoint newPhone = ben;
    for (int count = 0; count < replacementCount; count++) {
      newPhone = replaceDevice("ben");
      if (isContact && count == 0) {
        connect(newPhone, "ben new", cai, "cai");
      }
      propagateRoster();
    }
    cai.restart();
    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isNotNull();
    assertThat(ben.receiveTexts()).doesNotContain("private");

    if (isContact && replacementCount == 2) {
      // The third device is offered in place of the second.
      assertThat(cai.getContact("ben new").problem())
          .isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    }
    cai.confirmContact("ben");
    cai.send("group", "to the team");
    exchangeAll(RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts()).contains("private", "to the team");
    assertThat(cai.getMessenger().findContact("ben").problem()).isNull();
  }

  @Test
  void reportedCreatorsReplacementHasNoEffect() {
    createGroup(false, "ben", "cai", "eli");
    cai.getMessenger().replaceContact("alice");
    TestEndpoint newPhone = replaceDevice("ben");
    propagateRoster();
    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("group").problem()).isEqualTo(Contact.Problem.ROSTER_FROZEN);
    assertThat(ben.receiveTexts()).contains("private");
    assertThat(newPhone.receiveTexts()).isEmpty();
  }

  @Test
  void blockedCreatorsReplacementHoldsTheContactUntilTheDecline() {
    createGroup(false, "ben", "cai", "eli");
    cai.getMessenger().removeContact("alice");
    TestEndpoint newPhone = replaceDevice("ben");
    propagateRoster();
    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    assertThat(ben.receiveTexts()).isEmpty();

    cai.getMessenger().declineContact(cai.getContact("ben").id());
    cai.restart();
    propagateRoster();

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(ben.receiveTexts()).containsExactly("private");
    assertThat(newPhone.receiveTexts()).doesNotContain("private");
  }

  @Test
  void blockedCreatorsReplacementHoldsTheContactWhoseDeviceJoinsAsAnotherMember() {
    createGroup(false, "ben", "cai", "eli");
    cai.getMessenger().removeContact("alice");
    replaceDevice("ben");
    connect(alice, "alice", ben, "dawa");
    setMembers("ben", "cai", "eli", "dawa");
    propagateRoster();

    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNotNull();
    assertThat(ben.receiveTexts()).doesNotContain("private");
  }

  @ParameterizedTest
  @CsvSource({"dawa, ben", "Ben, ben new", "neighbor, ben new"})
  void firstDevicesContactIsHeldWhateverItsName(String firstDeviceName, String newDeviceName) {
    createGroup(false, "ben");
    TestEndpoint newPhone = replaceDevice("ben");
    exchangeAndAcceptGroup();
    connect(ben, firstDeviceName, cai, "cai");
    connect(newPhone, newDeviceName, cai, "cai");
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    newPhone.send("group", "before the acceptance");
    exchangeAll(RECEIPT_HOURS);

    cai.restart();
    acceptGroup(cai);
    exchangeAll(4 * RECEIPT_HOURS);

    assertThat(cai.getContact(firstDeviceName).problem())
        .isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    assertThat(cai.getContact(newDeviceName).problem()).isNull();
    assertThat(listMemberNames(cai)).containsExactlyInAnyOrder("alice", newDeviceName);
    assertThat(describeInbox(cai)).containsExactly("group: before the acceptance");
  }

  @Test
  void nextHolderOfTheFirstDeviceKeepsItIfTheNewDeviceIsNoContact() {
    createGroup(false, "ben");
    TestEndpoint newPhone = replaceDevice("ben");
    exchangeAndAcceptGroup();
    connect(ben, "dawa", cai, "cai");
    String safetyNumber = cai.getContact("dawa").safetyNumber();

    setMembers("ben", "cai");
    exchangeAndAcceptGroup();
    cai.send("dawa", "private");
    exchangeAll(2);
    assertThat(cai.getContact("dawa").safetyNumber())
        .as("of the offered device")
        .isEqualTo(newPhone.getContact("cai").safetyNumber());
    cai.getMessenger().declineContact(cai.getContact("dawa").id());
    assertThat(cai.getContact("dawa").safetyNumber()).isEqualTo(safetyNumber);
    exchangeAll(2);

    assertThat(ben.receiveTexts()).containsExactly("private");
    assertThat(newPhone.receiveTexts()).isEmpty();
    assertThat(listMemberNames(cai)).containsExactly("alice", "ben");
  }

  @ParameterizedTest
  @CsvSource({
    "false, 0, false", "false, 4, false", "false, 4, true",
    "true, 0, false", "true, 4, false", "true, 4, true"
  })
  void confirmationKeepsTheSessionOfAnOfferedContact(
      boolean byTeam, int keyPeriodCount, boolean deletesHistory) {
    connect(ben, "ben", cai, "cai");
    if (byTeam) {
      createGroup(false, "ben", "cai");
    }
    ben.send("cai", "from the old phone");
    cai.send("ben", "to the old phone");
    exchangeAll(RECEIPT_HOURS + 2);
    TestEndpoint newPhone = createEndpoint();
    connect(newPhone, "ben new", cai, "cai");
    for (int period = 0; period <= keyPeriodCount; period++) {
      exchangeAll(period == 0 ? 0 : 6 * 24);
      for (int turn = 0; turn < 3; turn++) {
        cai.send("ben new", "earlier");
        newPhone.send("cai", "earlier");
        exchangeAll(1);
      }
    }
    newPhone.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    TestEndpoint.exchangeDirectly(alice, newPhone);
    if (!byTeam) {
      alice.getMessenger().introduceContacts("ben", "cai");
    }
    exchangeAndAcceptGroup();
    List.of(ben, cai, newPhone).forEach(TestEndpoint::receiveTexts);
    if (deletesHistory) {
      cai.getMessenger().deleteConversation(cai.getContact("ben new").id());
    }
    cai.send("ben", "held");
    cai.send("ben new", "in transit");
    long teamMessageId = byTeam ? cai.send("group", "to the team") : 0;
    newPhone.send("cai", "in transit");
    exchangeAll(1, newPhone);
    cai.send("ben new", "queued");

    cai.confirmContact("ben");
    assertThat(cai.getContact("ben new").state()).isEqualTo(Contact.State.ESTABLISHED);
    if (deletesHistory) {
      cai.restart();
    }
    cai.send("ben new", "later");
    newPhone.send("cai", "later");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts())
        .filteredOn(text -> !text.equals("to the team"))
        .containsExactlyInAnyOrder("in transit", "queued", "held", "later");
    assertThat(cai.receiveTexts()).containsExactlyInAnyOrder("in transit", "later");
    assertThat(ben.receiveTexts()).isEmpty();
    if (byTeam) {
      assertThat(getState(cai, teamMessageId)).isEqualTo(SentMessage.State.DELIVERED);
    }
    assertThat(List.of(cai.getContact("ben new"), newPhone.getContact("cai")))
        .allMatch(contact -> contact.problem() == null && contact.missingCount() == 0);
    for (TestEndpoint endpoint : List.of(cai, newPhone)) {
      assertThat(endpoint.getMessenger().listOutbox(null, Integer.MAX_VALUE))
          .allMatch(message -> message.state() == SentMessage.State.DELIVERED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "ben new", "ben,ben new"})
  void listsAndARestoreWorkOnTheKeptSession(String memberNames) {
    connect(ben, "ben", cai, "cai");
    TestEndpoint newPhone = replaceDevice("ben");
    connect(newPhone, "ben new", cai, "cai");
    cai.getMessenger().createGroup("group", List.of(memberNames.split(",", -1)), true);
    newPhone.getMessenger().createGroup("news", List.of("cai"), true);
    cai.send("ben", "to the old phone");
    exchangeAndAcceptGroup();
    cai.confirmContact("news");
    MemoryStorage backup = newPhone.storage.copy();
    exchangeAll(1);
    cai.send("ben new", "to the new phone");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    cai.confirmContact("ben");
    exchangeAndAcceptGroup();
    cai.send("group", "to the list");
    newPhone.send("news", "from the list");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts()).containsExactly("to the new phone", "to the list");
    assertThat(cai.receiveTexts()).containsExactly("from the list");
    assertThat(describeInbox(ben)).containsExactly("cai: to the old phone");

    inFlight.clear();
    restore(newPhone, backup);
    exchangeAll(4 * RECEIPT_HOURS);
    assertThat(cai.getMessenger().listOutbox("ben new", Integer.MAX_VALUE))
        .filteredOn(message -> message.refusedCount() > 0)
        .map(message -> new String(message.text(), UTF_8))
        .containsExactly("to the new phone");
  }

  @Test
  void contactWorksAfterAKillDuringTheMergeOfAConfirmation() {
    TestEndpoint dana = new TestEndpoint(clock, NETWORK, 99, 400_000);
    endpoints.add(dana);
    connect(alice, "alice", dana, "dana");
    connect(ben, "ben", dana, "dana");
    TestEndpoint newPhone = replaceDevice("ben");
    connect(newPhone, "ben new", dana, "dana");
    for (int index = 0; index < 1000; index++) {
      newPhone.send("dana", IncompressibleText.createString(200));
      dana.send("ben new", IncompressibleText.createString(200));
      TestEndpoint.exchangeDirectly(dana, newPhone);
    }
    alice.getMessenger().introduceContacts("ben", "dana");
    exchangeAll(RECEIPT_HOURS);
    // Carried copies fill a real store, and leave too little to stage the whole merge.
    byte[] filler = new byte[200];
    while (dana.store.getLiveBytes() + 10_000 < dana.store.getLiveLimitBytes()) {
      dana.store.insert(RecordType.PEER_HISTORY, filler, 0, filler.length, 0);
      dana.store.commit();
    }
    MemoryStorage offered = dana.storage.copy();

    boolean isConfirmed = false;
    for (int operationCount = 0; !isConfirmed; operationCount++) {
      dana.storage = offered.copy();
      dana.restart();
      dana.storage.failAfter(operationCount);
      try {
        dana.confirmContact("ben");
        isConfirmed = true;
      } catch (StorageException killed) {
        // The next start sees what had reached the disk.
      }
      dana.storage = dana.storage.copy();
      dana.restart();

      assertThat(dana.send("ben", "after the kill")).isNotZero();
    }
  }

  @Test
  void cancelledPrivateMessageBlocksNoDirectTeamMessage() {
    connect(ben, "ben", cai, "cai");
    createGroup(false, "ben", "cai");
    TestEndpoint newPhone = replaceDevice("ben");
    exchangeAll(2);
    acceptGroup(newPhone);
    exchangeAll(RECEIPT_HOURS);
    newPhone.getMessenger().cancelMessage(newPhone.send("cai", "cancelled"));
    clock.advanceSeconds(1);
    newPhone.send("group", "to the team");

    meetAll(alice, ben, eli);

    assertThat(cai.receiveTexts()).containsExactly("to the team");
  }

  private void exchangeAndAcceptGroup() {
    exchangeAll(2);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
  }

  /** Eli passes the entries on to a member that has no channel to the creator. */
  private void propagateRoster() {
    exchangeAndAcceptGroup();
    eli.send("group", "carries the new digest");
    exchangeAll(2 * RECEIPT_HOURS);
  }
}
