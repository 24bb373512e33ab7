package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An invitation is used by a device that the inviter already knows. */
class LateInvitationTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void acceptedInvitationRenamesATeamsContactThatIsConnecting(int delaySeconds) {
    startTeamHandshakes();
    clock.advanceSeconds(delaySeconds);
    ben.getMessenger().acceptInvitation("Cai Wen", cai.getMessenger().createInvitation("Ben Oti"));
    cai.fetch(ben.takeEnvelopes());
    for (int meeting = 0; meeting < 2; meeting++) {
      TestEndpoint.exchangeDirectly(cai, ben);
      clock.advanceSeconds(6 * HOUR_SECONDS);
    }

    assertThat(listMemberNames(ben)).containsExactly("alice", "Cai Wen");
    assertThat(listMemberNames(cai)).containsExactly("alice", "Ben Oti");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void replacementInvitationRenamesATeamsContactThatIsConnecting(
      boolean knowsNewPhone, boolean isCarried) {
    createGroup(false, "ben", "cai");
    String invitation = cai.getMessenger().replaceContact("ben");
    TestEndpoint newPhone = replaceDevice("ben");
    TestEndpoint.exchangeDirectly(alice, newPhone);
    acceptGroup(newPhone);
    if (knowsNewPhone) {
      TestEndpoint.exchangeDirectly(alice, cai);
    }
    clock.advanceSeconds(1);
    newPhone.getMessenger().acceptInvitation("Cai Wen", invitation);
    if (isCarried) {
      cai.fetch(newPhone.takeEnvelopes());
    }
    for (int meeting = 0; meeting < 3; meeting++) {
      clock.advanceSeconds(1);
      TestEndpoint.exchangeDirectly(newPhone, cai);
    }

    assertThat(listMemberNames(newPhone)).containsExactly("alice", "Cai Wen");
  }

  @Test
  void factAboutAnotherInvitationDoesNotAnswerAWithdrawnOne() {
    startTeamHandshakes();
    ben.getMessenger().acceptInvitation("Cai Wen", cai.getMessenger().createInvitation("Ben Oti"));
    exchangeAll(RECEIPT_HOURS);
    String withdrawn = cai.getMessenger().createInvitation("unused");
    cai.getMessenger().removeContact("unused");

    ben.getMessenger().acceptInvitation("Mallory", withdrawn);
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(ben)).containsExactly("alice", "Cai Wen");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void excludedDeviceNeedsConsentToUseAnEarlierInvitation(boolean blocks, boolean accepts) {
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("ben 2"));
    excludeBen(blocks);
    alice.restart();
    alice.send("ben 2", "secret");
    exchangeAll(4);
    assertThat(ben.receiveAllTexts()).isEmpty();
    assertThat(alice.getContact("ben 2").problem()).isEqualTo(Contact.Problem.RECONNECT_REQUESTED);

    if (accepts) {
      alice.confirmContact("ben 2");
    } else {
      alice.getMessenger().declineContact(alice.getContact("ben 2").id());
    }
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveAllTexts()).isEqualTo(accepts ? List.of("secret") : List.of());
    assertThat(alice.getContact("ben 2").problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludedDeviceNeedsNoConsentToUseALaterInvitation(boolean blocks) {
    excludeBen(blocks);
    String invitation = alice.getMessenger().createInvitation("ben 2");
    alice.getMessenger().replaceContact("cai");
    ben.getMessenger().acceptInvitation("alice", invitation);
    alice.send("ben 2", "hello");
    exchangeAll(4);

    assertThat(ben.receiveTexts()).containsExactly("hello");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void newContactAfterABlockShowsNoGap(boolean isBlockedByAuthor, boolean isInvitedByAuthor) {
    alice.send("ben", "before");
    exchangeAll(RECEIPT_HOURS);
    alice.send("ben", "queued");
    if (isBlockedByAuthor) {
      alice.getMessenger().removeContact("ben");
    } else {
      alice.getMessenger().cancelMessage(alice.send("ben", "cancelled"));
      ben.getMessenger().deleteConversation(ben.getContact("alice").id());
      ben.getMessenger().removeContact("alice");
    }
    exchangeAll(5 * 24);

    if (isInvitedByAuthor) {
      connect(alice, "alice", ben, "ben 2");
    } else {
      connect(ben, "ben 2", alice, isBlockedByAuthor ? "alice 2" : "alice");
    }
    alice.send("ben 2", "after");
    exchangeAll(RECEIPT_HOURS);

    String name = isBlockedByAuthor && !isInvitedByAuthor ? "alice 2" : "alice";
    // Only a message that was sent during the block, and has expired, is missing.
    assertThat(describeConversation(ben, name))
        .isEqualTo(isBlockedByAuthor ? List.of("before", "after") : List.of("gap of 1", "after"));
  }

  @Test
  void newContactShowsNoGapForMessagesOfABlockedOneThatIsForgotten() {
    alice.send("ben", "before");
    exchangeAll(RECEIPT_HOURS);
    long blockedId = ben.getContact("alice").id();
    ben.getMessenger().removeContact("alice");
    ben.getMessenger().deleteConversation(blockedId);
    exchangeAll(3 * 24);
    ben.restart();

    connect(ben, "ben", alice, "alice");
    alice.send("ben", "after");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(ben, "alice")).containsExactly("after");
  }

  /** The recipient answers the handshake of the earlier message last (GR95). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesOfOneSecondKeepTheirOrderAcrossHandshakes(boolean isReversed) {
    TestEndpoint dan = createEndpoint();
    dan.getMessenger().acceptInvitation("ben", ben.getMessenger().createInvitation("dan"));
    dan.send("ben", "first");
    List<byte[]> first = dan.takeEnvelopes();
    dan.getMessenger().removeContact("ben");
    dan.getMessenger().acceptInvitation("ben", ben.getMessenger().createInvitation("dan 2"));
    dan.send("ben", "second");
    List<byte[]> second = dan.takeEnvelopes();

    ben.fetch(isReversed ? second : first);
    ben.fetch(isReversed ? first : second);

    assertThat(describeConversation(ben, isReversed ? "dan" : "dan 2"))
        .containsExactly("first", "second");
  }

  @Test
  void lateAnswerDoesNotTakeANameThatAnotherContactHasHadSince() {
    alice.getMessenger().acceptInvitation("nurse", ben.getMessenger().createInvitation("alice 2"));
    alice.getMessenger().renameContact(alice.getContact("cai").id(), "nurse");
    alice.getMessenger().renameContact(alice.getContact("nurse").id(), "cai");

    exchangeAll(4);

    assertThat(alice.getMessenger().listContacts())
        .map(Contact::name)
        .containsExactly("ben", "cai");
  }

  @Test
  void cancellationThatABlockHasOvertakenLeavesNoGap() {
    alice.getMessenger().cancelMessage(alice.send("ben", "cancelled"));
    alice.takeEnvelopes();
    alice.send("ben", "before");
    ben.fetch(alice.takeEnvelopes());
    assertThat(describeConversation(ben, "alice")).containsExactly("gap of 1", "before");
    alice.getMessenger().removeContact("ben");

    connect(alice, "alice", ben, "ben 2");
    alice.send("ben 2", "after");
    exchangeAll(5 * 24);

    assertThat(describeConversation(ben, "alice")).containsExactly("before", "after");
  }

  private void excludeBen(boolean blocks) {
    if (blocks) {
      alice.getMessenger().removeContact("ben");
    } else {
      alice.getMessenger().replaceContact("ben");
    }
  }

  private void startTeamHandshakes() {
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    for (TestEndpoint member : List.of(ben, cai)) {
      TestEndpoint.exchangeDirectly(alice, member);
      acceptGroup(member);
    }
  }
}
