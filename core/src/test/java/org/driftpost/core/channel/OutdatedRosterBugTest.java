package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known bugs of authors whose roster may be outdated. Only each last assertion fails. */
class OutdatedRosterBugTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void messageReachesAMemberThatItsAuthorHadNotHeardOf() {
    createGroup(false, "ben");
    setMembers("ben", "cai");
    exchangeAll(2, ben);
    acceptGroup(cai);
    ben.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(alice.receiveTexts()).containsExactly("hello");

    assertThat(cai.receiveTexts()).containsExactly("hello");
  }

  @Test
  void memberThatPrecedesOnlyTheUnconfirmedDateIsListedAsMissed() {
    createGroup(false, "ben");
    clock.setWallMillis(clock.getWallMillis() + 8000L * HOUR_SECONDS);
    setMembers("ben", "cai");
    exchangeAll(2, ben);
    acceptGroup(cai);
    long messageId = ben.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);
    ben.restart();

    ben.getMessenger().resendMessage(messageId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
  }

  @Test
  void authorsDateAheadGivesALaterMemberNoEarlierMessage() {
    createGroup(false, "ben");
    clock.setWallMillis(clock.getWallMillis() + 6000L * HOUR_SECONDS);
    ben.send("group", "earlier");
    clock.setWallMillis(clock.getWallMillis() - 6000L * HOUR_SECONDS);
    setMembers("ben", "cai");
    exchangeAll(2);
    acceptGroup(cai);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(alice.receiveTexts()).containsExactly("earlier");
    assertThat(cai.receiveTexts()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "only the absent creator may know of a removal that the backup lacks",
      withExceptions = AssertionError.class)
  void restoredMembersMessageDoesNotWaitForAnAbsentCreator() {
    createGroup(false, "ben", "cai");
    restore(ben, ben.storage.copy());
    ben.send("group", "hello");
    exchangeAll(18, alice);
    List<String> earlyTexts = cai.receiveTexts();
    exchangeAll(12, alice);
    assertThat(describeConversation(cai, "group")).containsExactly("hello");

    assertThat(earlyTexts).containsExactly("hello");
  }
}
