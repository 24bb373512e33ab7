package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.Test;

/** A device with a right clock that was switched off, and one whose date is wrong. */
class PowerOffTest extends GroupFixture {
  private static final int SMALL_CAPACITY_BYTES = 200_000;
  private static final String TEXT = IncompressibleText.createString(230);

  @Test
  void nightlyPowerOffDelaysTheErasureByDaysOnly() {
    importChannel();
    for (int day = 0; day < 140; day++) {
      if (day == 100) {
        alice.send("bob", "old text");
      }
      exchangeEnvelopes(8);
      powerOff(16 * HOUR_SECONDS);
      assertThat(alice.containsText("old text") || day < 100 || day > 132).isTrue();
    }
    assertThat(alice.containsText("old text")).isFalse();
  }

  @Test
  void deviceThatIsOffAtNightErasesAnUnreadMessageAfterItsRetention() {
    importChannel();
    bob.send("alice", "unread text");
    for (int day = 0; day < 43; day++) {
      exchangeEnvelopes(8);
      powerOff(16 * HOUR_SECONDS);
      assertThat(alice.containsText("unread text") || day > 31).isTrue();
    }
    assertThat(alice.containsText("unread text")).isFalse();
  }

  @Test
  void startWithALateDateEvictsNothingFromAFullOutbox() {
    fillOutbox();
    List<SentMessage.State> expectedStates = alice.getOutboxStates();
    powerOff(35 * DAY_SECONDS);
    assertRefused("store_full", () -> alice.send("bob", TEXT));
    powerOff(-35 * DAY_SECONDS);
    assertThat(alice.getOutboxStates()).isEqualTo(expectedStates);
  }

  @Test
  void messagesThatExpiredDuringAPowerOffFreeTheOutboxOnceTheDateIsConfirmed() {
    fillOutbox();
    powerOff(35 * DAY_SECONDS);
    clock.advanceSeconds(73 * HOUR_SECONDS);
    alice.runDueTasks();

    assertThat(alice.getMessenger().getOutboxUsedShare()).isZero();
    assertChannelWorks();
    alice.send("bob", TEXT);
  }

  @Test
  void dateThatIsSetTooLateEvictsNothingFromAFullOutbox() {
    fillOutbox();
    int storedCount = alice.getOutboxStates().size();
    clock.setWallMillis(clock.getWallMillis() + 35L * DAY_SECONDS * 1000);

    assertRefused("store_full", () -> alice.send("bob", TEXT));
    assertThat(alice.getOutboxStates()).hasSize(storedCount);
  }

  @Test
  void messagesWrittenAfterAClockStepFreeTheOutboxAfterTheirTtl() {
    alice = new TestEndpoint(clock, NETWORK, 1, SMALL_CAPACITY_BYTES);
    importChannel();
    stepClock(35);
    for (int period = 0; period < 3; period++) {
      alice.send("bob", TEXT);
      sendUntilRefused();
      clock.advanceSeconds(71 * HOUR_SECONDS);
      alice.runDueTasks();
      alice.restart();
      assertThat(alice.getMessenger().getOutboxUsedShare()).isGreaterThan(0.9);
      clock.advanceSeconds(2 * HOUR_SECONDS);
      alice.runDueTasks();
      assertThat(alice.getMessenger().getOutboxUsedShare()).isZero();
    }
  }

  @Test
  void secondClockStepEvictsNothingWithin72Hours() {
    alice = new TestEndpoint(clock, NETWORK, 1, SMALL_CAPACITY_BYTES);
    importChannel();
    stepClock(35);
    clock.advanceSeconds(4 * DAY_SECONDS);
    sendUntilRefused();
    List<SentMessage.State> expectedStates = alice.getOutboxStates();
    // The two steps are confirmed in the same hour.
    stepClock(26);
    clock.advanceSeconds(71 * HOUR_SECONDS);

    assertRefused("store_full", () -> alice.send("bob", TEXT));
    stepClock(-61);
    assertThat(alice.getOutboxStates()).isEqualTo(expectedStates);
  }

  @Test
  void fullInboxErasesNoUnreadMessageByADate() {
    alice = new TestEndpoint(clock, NETWORK, 1, SMALL_CAPACITY_BYTES);
    importChannel();
    for (int i = 0; i < 400; i++) {
      bob.send("alice", TEXT);
    }
    exchangeEnvelopes(1);
    assertThat(alice.deliveredIds).hasSizeLessThan(400);
    int unreadCount = alice.getMessenger().getUnreadCount();
    powerOff(35 * DAY_SECONDS);
    long messageId = bob.getMessenger().send("alice", TEXT.getBytes(UTF_8), 7 * DAY_SECONDS, null);
    exchangeEnvelopes(4 * 24);
    assertThat(alice.deliveredIds).doesNotContain(messageId);
    assertThat(alice.getMessenger().getUnreadCount()).isEqualTo(unreadCount);
    clock.advanceSeconds(31 * DAY_SECONDS);
    messageId = bob.send("alice", TEXT);
    exchangeEnvelopes(1);
    assertThat(alice.deliveredIds).contains(messageId);
  }

  @Test
  void contactThatAnswersDailyIsNeverUnansweredAfterAPowerOff() {
    importChannel();
    assertChannelWorks();
    powerOff(14 * DAY_SECONDS);
    for (int hour = 0; hour < 16 * 24; hour++) {
      alice.send("bob", "report");
      clock.advanceSeconds(HOUR_SECONDS);
      List<byte[]> envelopes = alice.takeEnvelopes();
      assertThat(alice.getContact("bob").problem()).isNull();
      assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
      bob.fetch(envelopes);
      alice.fetch(bob.takeEnvelopes());
    }
  }

  @Test
  void listMessageThatExpiredDuringAPowerOffIsNotSealedAgain() {
    TestEndpoint ben = addContact("ben");
    createGroup(true, "ben");
    for (int i = 0; i < 20; i++) {
      alice.send("group", "announcement " + i);
    }
    alice.takeEnvelopes();
    powerOff(5 * DAY_SECONDS);
    int sealedCount = alice.usedAddresses.size();
    ben.tripZone = 1;
    exchangeAll(2);

    assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.UNCONFIRMED);
    assertThat(alice.usedAddresses).hasSizeLessThan(sealedCount + 20);
  }

  @Test
  void lateDateThatIsConfirmedErasesNoUnreadAndNoPendingMessage() {
    importChannel();
    bob.send("alice", "unread");
    exchangeEnvelopes(1);
    long messageId =
        alice.getMessenger().send("bob", "pending".getBytes(UTF_8), 14 * DAY_SECONDS, null);
    powerOff(100 * DAY_SECONDS);
    for (int day = 0; day < 6; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      powerOff(0);
    }
    powerOff(-100 * DAY_SECONDS);
    alice.runDueTasks();
    assertThat(describeConversation(alice, "bob")).containsExactly("unread", "pending");
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(getState(alice, messageId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  private void fillOutbox() {
    alice = new TestEndpoint(clock, NETWORK, 1, SMALL_CAPACITY_BYTES);
    importChannel();
    sendUntilRefused();
  }

  private void stepClock(long dayCount) {
    alice.runDueTasks();
    clock.setWallMillis(clock.getWallMillis() + dayCount * DAY_SECONDS * 1000);
    alice.runDueTasks();
  }

  private void sendUntilRefused() {
    assertRefused(
        "store_full",
        () -> {
          for (int i = 0; i < 10_000; i++) {
            alice.send("bob", TEXT);
          }
        });
    alice.takeEnvelopes();
  }

  /** The time passes without uptime. */
  private void powerOff(int seconds) {
    alice.runDueTasks();
    clock.setWallMillis(clock.getWallMillis() + seconds * 1000L);
    alice.restart();
  }
}
