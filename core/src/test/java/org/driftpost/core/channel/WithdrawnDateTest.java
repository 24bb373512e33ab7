package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Alice's date is wrong for a moment, and nothing waits for that date after the correction. */
class WithdrawnDateTest extends GroupFixture {
  @ParameterizedTest
  @CsvSource({"1, false", "365, false", "365, true"})
  void removalThatWasSealedUnderALateDateArrives(int dayCount, boolean restarts) {
    TestEndpoint ben = addContact("ben");
    addContact("cai");
    createGroup(false, "ben", "cai");
    stepDate(dayCount);
    setMembers("ben");
    alice.takeEnvelopes();
    clock.setWallMillis(clock.getWallMillis() - dayCount * 1000L * DAY_SECONDS);
    if (restarts) {
      alice.restart();
    }
    exchangeAll(1);
    assertThat(listMemberNames(ben)).doesNotContain("cai");
  }

  @Test
  void longLivedMessageThatWasSealedAgainUnderALateDateArrives() {
    TestEndpoint ben = addContact("ben");
    alice.getMessenger().send("ben", "text".getBytes(UTF_8), 14 * DAY_SECONDS, null);
    stepDate(10);
    alice.takeEnvelopes();
    stepDate(-10);
    exchangeAll(1);
    assertThat(ben.receiveTexts()).containsExactly("text");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "365, false", "1, true", "3, true", "365, true"})
  void messagesThatWereWrittenUnderALateDateArriveInOrder(int dayCount, boolean isList) {
    TestEndpoint ben = addContact("ben");
    createGroup(isList, "ben");
    alice.send("group", "0");
    stepDate(dayCount);
    long privateId = alice.send("ben", "private");
    List.of("1", "2", "3", "4").forEach(text -> alice.send("group", text));
    inFlight.addAll(alice.takeEnvelopes());
    stepDate(-dayCount);
    alice.restart();
    alice.send("group", "5");
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeConversation(ben, "group")).containsExactly("0", "1", "2", "3", "4", "5");
    assertThat(describeConversation(ben, "alice")).containsExactly("private");
    assertThat(listPossibleDuplicates(ben)).isEmpty();
    assertThat(getState(alice, privateId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void messageThatWasWrittenUnderALateDateExpiresAfterItsTtl() {
    addContact("ben");
    stepDate(40);
    long messageId = alice.send("ben", "text");
    stepDate(-40);
    for (int day = 0; day < 42; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      alice.takeEnvelopes();
      SentMessage sent = alice.getMessenger().findSentMessage(messageId);
      assertThat(sent != null && sent.state() == SentMessage.State.SENT).isEqualTo(day < 2);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, false", "10, false", "10, true"})
  void messageThatHasExpiredUnderALateDateStaysExpired(int dayCount, boolean restarts) {
    TestEndpoint ben = addContact("ben");
    stepDate(365);
    alice.getMessenger().send("ben", "text".getBytes(UTF_8), HOUR_SECONDS, null);
    for (int day = 0; day < dayCount; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      alice.runDueTasks();
    }
    alice.send("ben", "pending");
    clock.setWallMillis(clock.getWallMillis() - 365 * 1000L * DAY_SECONDS);
    if (restarts) {
      alice.restart();
    }
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).containsExactly("pending");
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/XD1.md", withExceptions = AssertionError.class)
  void correctionInTwoStepsRevivesNoMessage() {
    TestEndpoint ben = addContact("ben");
    stepDate(365);
    alice.send("ben", "text");
    for (int day = 0; day < 4; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      alice.runDueTasks();
    }
    alice.takeEnvelopes();
    stepDate(-364);
    stepDate(-1);
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void downtimeAfterACorrectionRevivesNoMessage() {
    TestEndpoint ben = addContact("ben");
    stepDate(3);
    checkThatDowntimeRevivesNoMessage(ben);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/TT6.md", withExceptions = AssertionError.class)
  void downtimeAfterTheCorrectionOfAWrongStartRevivesNoMessage() {
    TestEndpoint ben = addContact("ben");
    clock.setWallMillis(clock.getWallMillis() + 3 * 1000L * DAY_SECONDS);
    alice.restart();
    checkThatDowntimeRevivesNoMessage(ben);
  }

  private void checkThatDowntimeRevivesNoMessage(TestEndpoint ben) {
    alice.getMessenger().send("ben", "text".getBytes(UTF_8), 6 * HOUR_SECONDS, null);
    stepDate(-3);
    alice.send("ben", "commit");
    clock.setWallMillis(clock.getWallMillis() + 3 * 1000L * DAY_SECONDS);
    alice.restart();
    exchangeAll(1);
    assertThat(ben.receiveTexts()).doesNotContain("text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dateThatIsSetBackByMistakeEndsNoMessage(boolean hasLeft) {
    TestEndpoint ben = addContact("ben");
    clock.setWallMillis(clock.getWallMillis() + 10_000L * DAY_SECONDS);
    alice.restart();
    alice.send("ben", "text");
    stepDate(-8);
    if (hasLeft) {
      alice.takeEnvelopes();
    }
    alice.restart();
    stepDate(8);
    exchangeAll(1);
    assertThat(ben.receiveTexts()).containsExactly("text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listMessageThatEndsUnderAnUntrustedClockNeverLeaves(boolean isDeleted) {
    addContact("ben");
    createGroup(true, "ben");
    long messageId = alice.send("group", "text");
    assertThat(alice.envelopes).isNotEmpty();
    stepDate(-3650);
    if (isDeleted) {
      alice.getMessenger().deleteMessage(messageId);
    } else {
      alice.getMessenger().cancelMessage(messageId);
    }
    assertThat(alice.envelopes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void laterMemberCannotOpenAListMessageThatWasSealedUnderALateDate(int dayCount) {
    addContact("ben");
    TestEndpoint cai = addContact("cai");
    createGroup(true, "ben");
    stepDate(dayCount);
    alice.send("group", "text");
    List<byte[]> envelopes = alice.takeEnvelopes();
    stepDate(-dayCount);
    setMembers("ben", "cai");
    exchangeAll(dayCount * 24);
    cai.fetch(envelopes);
    assertThat(cai.receiveTexts()).isEmpty();
  }

  @Test
  void receiptThatWasScheduledUnderALateDateLeavesInTime() {
    TestEndpoint ben = addContact("ben");
    exchangeAll(RECEIPT_HOURS);
    long messageId = ben.send("alice", "text");
    List<byte[]> envelopes = ben.takeEnvelopes();
    stepDate(2);
    alice.fetch(envelopes);
    stepDate(-2);
    exchangeAll(RECEIPT_HOURS);
    assertThat(getState(ben, messageId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void lateDateDoesNotEndTheWaitOfARestoredMember() {
    TestEndpoint ben = addContact("ben");
    createGroup(false, "ben");
    restore(ben, ben.storage.copy());
    ben.runDueTasks();
    stepDate(5);
    ben.runDueTasks();
    stepDate(-5);
    long messageId = ben.send("group", "text");
    ben.takeEnvelopes();
    assertThat(getState(ben, messageId)).isEqualTo(SentMessage.State.QUEUED);
  }

  @Test
  @ExpectedToFail(
      value = "CK4: the backup lacks the order key that the late date has set",
      withExceptions = AssertionError.class)
  void messageAfterARestoreFollowsOneFromALateDate() {
    TestEndpoint ben = addContact("ben");
    MemoryStorage backup = alice.storage.copy();
    stepDate(40);
    alice.send("ben", "first");
    stepDate(-40);
    exchangeAll(1);
    restore(alice, backup);
    alice.send("ben", "second");
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeConversation(ben, "alice")).containsExactly("first", "second");
  }

  @Test
  void secondInvitationConnectsAfterAHandshakeFromALateDate() {
    SettableClock bobClock = new SettableClock(clock.getWallMillis());
    bob = new TestEndpoint(bobClock, NETWORK, 2);
    acceptInvitation();
    bob.fetch(alice.takeEnvelopes());
    bobClock.setWallMillis(clock.getWallMillis() + 18_000L * HOUR_SECONDS);
    alice.fetch(bob.takeEnvelopes());
    bobClock.setWallMillis(clock.getWallMillis());
    bob.fetch(alice.takeEnvelopes());

    alice.getMessenger().acceptInvitation("bob2", bob.getMessenger().createInvitation("alice2"));
    for (int round = 0; round < 4; round++) {
      clock.advanceSeconds(60);
      bobClock.advanceSeconds(60);
      bob.fetch(alice.takeEnvelopes());
      alice.fetch(bob.takeEnvelopes());
    }
    bob.send(bob.getMessenger().listContacts().get(0).name(), "text");
    alice.fetch(bob.takeEnvelopes());

    assertThat(alice.receiveAllTexts()).containsExactly("text");
  }

  @ParameterizedTest
  @CsvSource({"24, true", "47, true", "24, false"})
  void messageFromAClockThatStaysAheadIsShownAtOnce(int leadHours, boolean meetsDirectly) {
    SettableClock bobClock = new SettableClock(clock.getWallMillis());
    bob = new TestEndpoint(bobClock, NETWORK, 2);
    importChannel();
    bobClock.setWallMillis(clock.getWallMillis() + leadHours * 1000L * HOUR_SECONDS);
    List<String> texts = IntStream.range(0, 12).mapToObj(Integer::toString).toList();
    for (String text : texts) {
      bob.send("alice", text);
      if (meetsDirectly) {
        TestEndpoint.exchangeDirectly(alice, bob);
      } else {
        alice.carry(bob.takeEnvelopes());
      }
    }
    assertThat(alice.receiveTexts()).isEqualTo(texts);
  }

  @Test
  void envelopeThatSeemedExpiredUnderALateDateOpensAfterTheCorrection() {
    importChannel();
    bob.getMessenger().send("alice", "text".getBytes(UTF_8), DAY_SECONDS, null);
    List<byte[]> envelopes = bob.takeEnvelopes();
    stepDate(2);
    alice.carry(envelopes);
    stepDate(-2);
    alice.carry(envelopes);
    assertThat(alice.receiveTexts()).containsExactly("text");
  }

  @Test
  void memberThatHasAMessageFromALateDateListsItBeforeTheNext() {
    SettableClock authorClock = new SettableClock(clock.getWallMillis());
    alice = new TestEndpoint(authorClock, NETWORK, 1);
    endpoints.set(0, alice);
    TestEndpoint ben = addContact("ben");
    alice.getMessenger().createGroup("group", List.of("ben"), false);
    meetAll();
    acceptGroup(ben);
    meetAll();
    authorClock.setWallMillis(clock.getWallMillis() + 47_000L * HOUR_SECONDS);
    alice.send("group", "first");
    ben.carry(alice.takeEnvelopes());
    authorClock.setWallMillis(clock.getWallMillis());
    alice.send("group", "second");

    meetAll();

    assertThat(describeConversation(ben, "group")).containsExactly("first", "second");
  }

  private void stepDate(int dayCount) {
    alice.runDueTasks();
    clock.setWallMillis(clock.getWallMillis() + dayCount * 1000L * DAY_SECONDS);
    alice.runDueTasks();
  }
}
