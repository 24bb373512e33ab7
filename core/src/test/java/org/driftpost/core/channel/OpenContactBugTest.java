package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known bugs of contacts and teams. Only each test's last assertion fails. */
class OpenContactBugTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void mergeKeepsTheOrderOfWriting() {
    String invitation = alice.getMessenger().createInvitation("ben 2");
    alice.send("ben 2", "first");
    clock.advanceSeconds(2);
    alice.send("ben", "second");
    ben.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(4);

    assertThat(describeConversation(ben, "alice")).containsExactly("first", "second");
  }

  @Test
  @ExpectedToFail(
      value = "GR32: within one second, each contact's own numbers order its messages",
      withExceptions = AssertionError.class)
  void mergeKeepsTheOrderOfWritingWithinOneSecond() {
    String invitation = alice.getMessenger().createInvitation("ben 2");
    alice.send("ben", "first");
    alice.send("ben", "second");
    alice.send("ben 2", "third");
    ben.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(4);

    assertThat(describeConversation(ben, "alice")).containsExactly("first", "second", "third");
  }

  @Test
  @ExpectedToFail(
      value = "GR112: no node knows that the phone has passed to another person",
      withExceptions = AssertionError.class)
  void phoneThatIsPassedOnWithoutAReplacementShowsItsNextUser() {
    TestEndpoint phone = createEndpoint();
    connect(phone, "former user", cai, "cai");
    connect(alice, "alice", phone, "next user");
    createGroup(false, "cai", "next user");

    phone.send("group", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getMessenger().listInbox(null, 1))
        .extracting(ReceivedMessage::author)
        .containsExactly("next user");
  }

  @Test
  void expiredMessageToASecondInvitationOfAKnownDeviceShowsAGap() {
    alice.getMessenger().removeContact("ben");
    String invitation = alice.getMessenger().createInvitation("ben");
    alice.getMessenger().send("ben", new byte[] {'1'}, HOUR_SECONDS, null);
    alice.send("ben", "second");
    clock.advanceSeconds(2 * HOUR_SECONDS);

    ben.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(ben, "alice")).containsExactly("gap of 1", "second");
  }

  @Test
  void returnedDeviceIsOffered() {
    connect(ben, "ben", cai, "cai");
    replaceDevice("ben");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    cai.confirmContact("ben");
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  /** Introduces ben to cai, restores alice from before that, and introduces ben's replacement. */
  private TestEndpoint introduceReplacementAfterRestore() {
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    ben.confirmContact("cai");
    cai.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);
    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS);
    TestEndpoint replacement = replaceDevice("ben");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    return replacement;
  }

  @Test
  void replacementIsOfferedAfterARestoreHasLostTheFirstIntroduction() {
    introduceReplacementAfterRestore();

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @Test
  void invitationConnectsAReplacementAfterARestoreHasLostTheFirstIntroduction() {
    TestEndpoint replacement = introduceReplacementAfterRestore();
    replacement.confirmContact("cai");
    exchangeAll(RECEIPT_HOURS);

    replacement.getMessenger().acceptInvitation("cai", cai.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);
    cai.send("ben", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(replacement.receiveTexts()).containsExactly("hello");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void memberRestoredWithoutTheTeamGetsWhatAnEarlierMemberWroteBeforeLeaving() {
    MemoryStorage backup = cai.storage.copy();
    createGroup(false, "ben");
    setMembers("ben", "cai");
    exchangeAll(2);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);
    restore(cai, backup);
    ben.send("group", "goodbye");
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
    exchangeAll(2, cai);
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(cai);
    exchangeAll(48);
    assertThat(alice.receiveTexts()).containsExactly("goodbye");
    assertThat(listMemberNames(cai)).containsExactly("alice");

    assertThat(cai.receiveAllTexts()).containsExactly("goodbye");
  }

  @Test
  @ExpectedToFail(
      value = "nothing in an invitation of the same day suggests a move",
      withExceptions = AssertionError.class)
  void invitationOfAMovedInviterConnectsWithoutATimeout() {
    String invitation = ben.getMessenger().createInvitation("cai");
    ben.homeZone = 2;
    cai.getMessenger().acceptInvitation("ben", invitation);
    exchangeAll(2 * MAX_ROUND_TRIPS);

    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void membersSeeEachOthersWholeName() {
    String name = "क".repeat(30);
    alice.getMessenger().renameContact(alice.getContact("ben").id(), name);
    alice.getMessenger().createGroup("group", List.of(name, "cai"), false);
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS + 2);

    assertThat(cai.getMessenger().listContacts()).extracting(Contact::name).contains(name);
  }
}
