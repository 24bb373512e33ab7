package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A removed contact stays removed until the owner undoes that, and can then reconnect. */
class BlockTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void removedContactsUnsentHandshakeDoesNotUseTheInvitationUp() {
    String invitation = ben.getMessenger().createInvitation("dawa");
    cai.getMessenger().acceptInvitation("ben", invitation);
    cai.getMessenger().removeContact("ben");
    exchangeAll(2);

    assertThat(ben.getContact("dawa").state()).isEqualTo(Contact.State.INVITED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTeamIntroductionOrNewDeviceBringsARemovedContactBack(boolean deletesHistory) {
    addContact("dawa");
    createGroup(false, "ben", "cai");
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    if (deletesHistory) {
      cai.getMessenger().deleteConversation(benId);
    }
    cai.restart();
    setMembers("ben", "cai", "dawa");
    alice.getMessenger().introduceContacts("ben", "cai");
    ben.send("group", "abuse");
    ben.send("cai", "abuse");
    exchangeAll(RECEIPT_HOURS);
    TestEndpoint newBen = replaceDevice("ben");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);
    acceptGroup(newBen);
    newBen.send("group", "abuse");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeInbox(cai)).isEmpty();
    assertThat(cai.getMessenger().listContacts())
        .extracting(Contact::name)
        .containsExactly("alice", "dawa", "group");
    assertThat(cai.getMessenger().listBlockedContacts())
        .extracting(Contact::id)
        .containsExactly(benId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "team", "introduction"})
  void unblockedContactReconnectsWithItsHistory(String offer) {
    connect(ben, "ben", cai, "cai");
    ben.send("cai", "before");
    exchangeAll(1);
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    if (offer.equals("team")) {
      createGroup(false, "ben", "cai");
    } else if (offer.equals("introduction")) {
      alice.getMessenger().introduceContacts("ben", "cai");
    }
    exchangeAll(1);
    cai.getMessenger().unblockContact(benId);
    exchangeAll(3);
    ben.send("cai", "after");
    cai.send("ben", "answer");
    exchangeAll(1);

    assertThat(describeConversation(cai, "ben")).containsExactly("before", "answer", "after");
    assertThat(describeConversation(ben, "cai")).containsExactly("before", "after", "answer");
    assertThat(ben.getContact("cai").problem()).isNull();
    assertThat(cai.getMessenger().listBlockedContacts()).isEmpty();
    assertRefused("nothing_pending", () -> cai.getMessenger().unblockContact(benId));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void backupFromBeforeAnUnblockReconnects(boolean restoresBlocker, boolean keepsEnvelopes) {
    connect(ben, "ben", cai, "cai");
    TestEndpoint restored = restoresBlocker ? cai : ben;
    var backup = restored.storage.copy();
    // The restored node can open this notice, which does not prove that the channel still works.
    TestEndpoint other = restoresBlocker ? ben : cai;
    other.getMessenger().cancelMessage(other.send(restoresBlocker ? "cai" : "ben", "cancelled"));
    inFlight.addAll(other.takeEnvelopes());
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    exchangeAll(1);
    cai.getMessenger().unblockContact(benId);
    exchangeAll(3);
    if (!keepsEnvelopes) {
      inFlight.clear();
    }
    restore(restored, backup);
    restored.fetch(inFlight);
    exchangeAll(6);
    ben.send("cai", "question");
    cai.send("ben", "answer");
    exchangeAll(2);

    assertThat(describeInbox(cai)).containsExactly("ben: question");
    assertThat(describeInbox(ben)).containsExactly("cai: answer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRepliesToAPairHandshakeGiveBothSidesTheSameKeys(boolean swapsKeys) {
    TestEndpoint ben = swapsKeys ? this.cai : this.ben;
    TestEndpoint cai = swapsKeys ? this.ben : this.cai;
    connect(ben, "ben", cai, "cai");
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    exchangeAll(1);
    cai.getMessenger().unblockContact(benId);
    ben.fetch(cai.takeEnvelopes());
    List<byte[]> initiations = new ArrayList<>();
    List<byte[]> replies = new ArrayList<>();
    while (replies.size() < 5) {
      replies.addAll(ben.takeEnvelopes());
      initiations.addAll(cai.takeEnvelopes());
      clock.advanceSeconds(HOUR_SECONDS);
    }
    ben.fetch(initiations);
    cai.fetch(replies);
    exchangeAll(3);

    ben.send("cai", "question");
    cai.send("ben", "answer");
    exchangeAll(2);
    assertThat(describeInbox(cai)).containsExactly("ben: question");
    assertThat(describeInbox(ben)).containsExactly("cai: answer");
  }

  @Test
  void restoredNodeThatAnswersAPairHandshakeAgainShowsNothingTwice() {
    connect(ben, "ben", cai, "cai");
    MemoryStorage backup = ben.storage.copy();
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    exchangeAll(1);
    cai.getMessenger().unblockContact(benId);
    cai.send("ben", "once");
    inFlight.addAll(cai.takeEnvelopes());
    ben.fetch(inFlight);
    assertThat(ben.receiveTexts()).containsExactly("once");

    restore(ben, backup);
    clock.advanceSeconds(12 * HOUR_SECONDS);
    ben.fetch(cai.takeEnvelopes());
    ben.fetch(inFlight);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void unblockInTheSecondOfTheFirstHandshakeReconnectsAtOnce() {
    cai.getMessenger().acceptInvitation("ben", ben.getMessenger().createInvitation("cai"));
    ben.fetch(cai.takeEnvelopes());
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    cai.getMessenger().unblockContact(benId);
    ben.fetch(cai.takeEnvelopes());
    cai.fetch(ben.takeEnvelopes());

    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void contactsConnectIfEachMissedAnotherIntroduction() {
    alice.getMessenger().introduceContacts("ben", "cai");
    cai.fetch(alice.takeEnvelopes());
    clock.advanceSeconds(4 * DAY_SECONDS);
    alice.getMessenger().introduceContacts("cai", "ben");
    ben.fetch(alice.takeEnvelopes());
    ben.confirmContact("cai");
    cai.confirmContact("ben");
    exchangeAll(3, alice);

    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void cancelledMessageThatARestoreRevivesIsNotShownBesideItsResend() {
    connect(ben, "ben", cai, "cai");
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    exchangeAll(1);
    long id = ben.send("cai", "once");
    MemoryStorage backup = ben.storage.copy();
    ben.getMessenger().cancelMessage(id);
    cai.getMessenger().unblockContact(benId);
    exchangeAll(3);
    ben.getMessenger().resendMessage(id);
    exchangeAll(1);

    restore(ben, backup);
    exchangeAll(RECEIPT_HOURS + 6);

    assertThat(getState(ben, id)).isEqualTo(SentMessage.State.DELIVERED);
    assertThat(describeInbox(cai)).containsExactly("ben: once");
  }

  @Test
  void contactsConnectWhicheverOfTwoIntroductionsEachSawLast() {
    alice.getMessenger().introduceContacts("ben", "cai");
    List<byte[]> first = alice.takeEnvelopes();
    alice.getMessenger().introduceContacts("ben", "cai");
    List<byte[]> second = alice.takeEnvelopes();
    List.of(first, second).forEach(ben::fetch);
    List.of(second, first).forEach(cai::fetch);
    ben.confirmContact("cai");
    cai.confirmContact("ben");
    ben.send("cai", "hello");
    exchangeAll(3);
    assertThat(describeInbox(cai)).containsExactly("ben: hello");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staticKeyAloneTakesNoChannelThatAnOldBackupCouldNot(boolean confirmed) {
    connect(ben, "ben", cai, "cai");
    MemoryStorage stolen = cai.storage.copy();
    for (int day = 0; day < 25; day++) {
      ben.send("cai", "daily");
      cai.send("ben", "daily");
      exchangeAll(24, alice);
    }
    TestEndpoint copy = createEndpoint();
    restore(copy, stolen);
    long benId = copy.getContact("ben").id();
    copy.getMessenger().removeContact("ben");
    copy.getMessenger().unblockContact(benId);
    exchangeAll(3, alice);
    assertThat(ben.getContact("cai").problem()).isEqualTo(Contact.Problem.RECONNECT_REQUESTED);

    if (confirmed) {
      ben.confirmContact("cai");
    } else {
      ben.getMessenger().declineContact(ben.getContact("cai").id());
    }
    ben.send("cai", "secret");
    exchangeAll(48, alice);
    assertThat(ben.getContact("cai").problem()).isNull();
    assertThat(describeInbox(confirmed ? copy : cai)).contains("ben: secret");
    assertThat(describeInbox(confirmed ? cai : copy)).doesNotContain("ben: secret");
  }

  @Test
  void deletingARemovedContactsHistoryErasesItsName() {
    TestEndpoint informant = createEndpoint();
    connect(cai, "cai", informant, "an informant");
    TestEndpoint friend = createEndpoint();
    connect(informant, "informant", friend, "friend");
    informant.getMessenger().introduceContacts("cai", "friend");
    cai.fetch(informant.takeEnvelopes());
    cai.confirmContact("friend");
    long id = cai.getContact("an informant").id();
    cai.getMessenger().removeContact("an informant");
    cai.getMessenger().deleteConversation(id);
    assertThat(cai.containsText("an informant")).isFalse();
    assertThat(cai.getMessenger().listBlockedContacts())
        .extracting(Contact::id)
        .containsExactly(id);
  }

  @Test
  void restoredNodeTakesAnIntroductionThatMayBeADuplicate() {
    MemoryStorage backup = ben.storage.copy();
    alice.getMessenger().introduceContacts("ben", "cai");
    inFlight.addAll(alice.takeEnvelopes());
    restore(ben, backup);
    exchangeAll(3);
    assertThat(ben.getContact("cai").state()).isEqualTo(Contact.State.INTRODUCED);
  }

  @Test
  void lateReportOfAReplacementKeepsTheOfferOfTheNewDevice() {
    connect(ben, "ben", cai, "cai");
    replaceDevice("ben");
    alice
        .getMessenger()
        .reportReplacement(alice.getContact("ben").id(), alice.getContact("cai").id());
    List<byte[]> report = alice.takeEnvelopes();
    alice.getMessenger().introduceContacts("ben", "cai");
    cai.fetch(alice.takeEnvelopes());
    cai.fetch(report);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unblockedMemberGetsNoTeamMessageThatWaitedDuringItsBlock(boolean catchesUp) {
    alice.disableBundles();
    connect(ben, "ben", cai, "cai");
    long benId = cai.getContact("ben").id();
    if (catchesUp) {
      createGroup(false, "ben", "cai");
      restore(cai, cai.storage.copy());
    } else {
      alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
      inFlight.addAll(alice.takeEnvelopes());
      for (int index = 0; cai.getMessenger().findContact("group") == null; index++) {
        cai.fetch(inFlight.subList(index, index + 1));
      }
      acceptGroup(cai);
    }
    cai.send("group", "not for ben");
    cai.getMessenger().removeContact("ben");
    cai.getMessenger().unblockContact(benId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeInbox(alice)).containsExactly("group: not for ben");
    assertThat(describeInbox(ben)).isEmpty();
  }

  @Test
  void replyFromALostDiskDoesNotLeaveAPairWithDifferentKeys() {
    connect(ben, "ben", cai, "cai");
    MemoryStorage backup = ben.storage.copy();
    long benId = cai.getContact("ben").id();
    cai.getMessenger().removeContact("ben");
    exchangeAll(1);
    cai.getMessenger().unblockContact(benId);
    ben.fetch(cai.takeEnvelopes());
    List<byte[]> lostDisksReply = ben.takeEnvelopes();
    restore(ben, backup);
    exchangeAll(24, ben);
    ben.takeEnvelopes();
    ben.fetch(inFlight);
    cai.fetch(lostDisksReply);
    exchangeAll(6);
    cai.send("ben", "hello");
    exchangeAll(2);
    assertThat(describeInbox(ben)).containsExactly("cai: hello");
  }
}
