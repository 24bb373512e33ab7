package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Messenger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code SentMessage.canResend} agrees with the result of {@code resendMessage}. */
class CanResendTest extends GroupFixture {
  @Test
  void isTrueUntilTheMessageIsResent() {
    addContact("bob");
    long id = sendExpiredMessage(alice, "bob");

    long resendId = alice.getMessenger().resendMessage(id);

    assertThat(canResend(alice, id)).isFalse();
    assertThat(canResend(alice, resendId)).isFalse();
  }

  @Test
  void isFalseForARemovedContact() {
    addContact("bob");
    long id = sendExpiredMessage(alice, "bob");

    alice.getMessenger().removeContact("bob");

    assertResendRefused("unknown_contact", alice, id);
  }

  @Test
  void isFalseAfterTheMaximumAge() {
    addContact("bob");
    long id = alice.send("bob", "hello");
    clock.advanceSeconds(Messenger.MAX_RESEND_DAYS * DAY_SECONDS);
    assertThat(canResend(alice, id)).isTrue();

    clock.advanceSeconds(1);

    assertResendRefused("resend_too_late", alice, id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isFalseWhileTheGroupHasNoOtherMember(boolean announceOnly) {
    addContact("bob");
    createGroup(announceOnly, "bob");
    long id = sendExpiredMessage(alice, "group");

    alice.getMessenger().removeContact("bob");

    assertResendRefused("contact_blocked", alice, id);
  }

  @Test
  void isFalseWhileTheAuthorIsRemovedFromTheTeam() {
    TestEndpoint author = addContact("bob");
    addContact("carol");
    createGroup(false, "bob", "carol");
    long id = sendExpiredMessage(author, "group");

    setMembers("carol");
    exchangeAll(RECEIPT_HOURS);
    assertResendRefused("contact_blocked", author, id);

    setMembers("bob", "carol");
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(author);
    assertThat(canResend(author, id)).isTrue();
    author.getMessenger().resendMessage(id);
  }

  private long sendExpiredMessage(TestEndpoint sender, String name) {
    long id = sender.send(name, "hello");
    clock.advanceSeconds(4 * DAY_SECONDS);
    assertThat(canResend(sender, id)).isTrue();
    return id;
  }

  private static void assertResendRefused(String code, TestEndpoint sender, long id) {
    assertThat(canResend(sender, id)).isFalse();
    assertRefused(code, () -> sender.getMessenger().resendMessage(id));
  }

  private static boolean canResend(TestEndpoint sender, long id) {
    return sender.getMessenger().findSentMessage(id).canResend();
  }
}
