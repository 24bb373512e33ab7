package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys heal: a copy of a store stops working while the owner's traffic continues. */
class KeyUpdateTest extends EndpointPairFixture {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void copyOfAStoreNeitherReadsNorSendsTwoWeeksLater(boolean direct, boolean oneWay) {
    acceptInvitation();
    exchangeEnvelopes(RECEIPT_HOURS);
    TestEndpoint copy = new TestEndpoint(clock, NETWORK, 3);
    copy.storage = bob.storage.copy();
    copy.restart();
    for (int day = 0; day < 14; day++) {
      exchangeForADay(direct, oneWay);
      copy.runDueTasks();
    }
    alice.receiveTexts();

    copy.send("alice", "from the copy");
    alice.send("bob", "for the owner");
    TestEndpoint.exchangeDirectly(alice, copy);
    TestEndpoint.exchangeEnvelopes(alice, copy, 2);
    assertThat(copy.deliveredIds).isEmpty();
    assertThat(alice.receiveTexts()).isEmpty();
    assertThat(alice.counters.get(Counter.MESSAGES_RESENT)).isZero();
  }

  @Test
  void backupOfTwoWeeksRecoversByItself() {
    importChannel();
    MemoryStorage backup = bob.storage.copy();
    for (int day = 0; day < 14; day++) {
      exchangeForADay(true, false);
    }
    bob.restore(backup);
    exchangeEnvelopes(2);
    assertChannelWorks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderBackupRecoversOnlyIfTheContactConfirmsIt(boolean confirmed) {
    importChannel();
    for (int day = 0; day < 7; day++) {
      exchangeForADay(true, false);
    }
    TestEndpoint owner = bob;
    MemoryStorage backup = bob.storage.copy();
    for (int day = 0; day < 21; day++) {
      exchangeForADay(true, false);
    }
    alice.receiveTexts();
    bob = new TestEndpoint(clock, NETWORK, 3);
    bob.restore(backup);
    bob.send("alice", "from the backup");
    clock.advanceSeconds(HOUR_SECONDS);
    alice.send("bob", "to the contact");
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(alice.receiveTexts()).isEmpty();
    assertThat(bob.deliveredIds).isEmpty();
    assertThat(alice.getContact("bob").problem()).isEqualTo(Contact.Problem.RESTORE_UNCONFIRMED);

    if (confirmed) {
      alice.confirmContact("bob");
      exchangeEnvelopes(RECEIPT_HOURS);
      assertThat(alice.receiveTexts()).containsExactly("from the backup");
      // A copy has left for the incarnation that went on running.
      assertThat(bob.receiveTexts()).isEmpty();
      assertThat(bob.receiveAllTexts()).containsExactly("to the contact");
    } else {
      alice.getMessenger().declineContact(alice.getContact("bob").id());
      exchangeEnvelopes(24);
      bob = owner;
      TestEndpoint.exchangeDirectly(alice, bob);
    }
    assertThat(alice.getContact("bob").problem()).isNull();
    assertChannelWorks();
  }

  @Test
  void lossReorderingAndPowerLossesDoNotStallTheUpdates() {
    for (int seed = 0; seed < 6; seed++) {
      alice = new TestEndpoint(clock, NETWORK, 100 + seed);
      bob = new TestEndpoint(clock, NETWORK, 200 + seed);
      importChannel();
      LossyNetwork network = new LossyNetwork(alice, bob, seed);
      for (int step = 0; step < 60; step++) {
        (step % 3 == 0 ? bob : alice).send(step % 3 == 0 ? "alice" : "bob", "message");
        network.run(12);
      }
      exchangeEnvelopes(72);
      assertThat(alice.getInternals().getSession("bob").getUpdateCount())
          .as("seed %d", seed)
          .isGreaterThanOrEqualTo(4);
      assertChannelWorks();
    }
  }

  @Test
  void channelRecoversFromAnUndetectedRollbackAcrossAnUpdate() {
    importChannel();
    MemoryStorage image = bob.storage.copy();
    for (int day = 0; day < 12; day++) {
      exchangeForADay(true, false);
    }
    bob.storage = image;
    bob.restart();
    for (int day = 0; day < 12; day++) {
      exchangeForADay(false, false);
    }
    if (bob.getContact("alice").problem() == Contact.Problem.RESTORE_UNCONFIRMED) {
      bob.confirmContact("alice");
    }
    if (alice.getContact("bob").problem() == Contact.Problem.RESTORE_UNCONFIRMED) {
      alice.confirmContact("bob");
    }
    exchangeEnvelopes(72);
    assertChannelWorks();
  }

  @Test
  void channelThatNeverHearsBackDeliversForYears() {
    importChannel();
    for (int week = 0; week < 110; week++) {
      clock.advanceSeconds(7 * DAY_SECONDS);
      alice.send("bob", "report");
      bob.fetch(alice.takeEnvelopes());
      bob.takeEnvelopes();
    }
    assertThat(bob.deliveredIds).hasSize(110);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void updateUnderAConfirmedLeadKeepsTheKeysOfTheCorrectDate(int leadDays) {
    SettableClock bobClock = new SettableClock();
    bob = new TestEndpoint(bobClock, NETWORK, 2);
    importChannel();
    bobClock.setWallMillis(clock.getWallMillis() + leadDays * 1000L * DAY_SECONDS);
    deliverKeyShareToBob();

    bobClock.setWallMillis(clock.getWallMillis());

    assertDeliversAfterUpdate();
  }

  @Test
  void updateOfANodeThatWasCreatedUnderALeadKeepsTheKeysOfTheContactsDate() {
    long leadMillis = clock.getWallMillis() + 2000L * DAY_SECONDS;
    alice = new TestEndpoint(new SettableClock(leadMillis), NETWORK, 1);
    bob = new TestEndpoint(new SettableClock(leadMillis), NETWORK, 2);
    importChannel();
    alice.clock.setWallMillis(clock.getWallMillis());
    alice.nodeClock.confirmWallClock();
    deliverKeyShareToBob();

    bob.clock.setWallMillis(alice.clock.getWallMillis());
    bob.nodeClock.confirmWallClock();
    bob.store.commit();

    assertDeliversAfterUpdate();
  }

  /** Runs both endpoints for 8 days, after which a key update is due and a lead is confirmed. */
  private void deliverKeyShareToBob() {
    for (int hour = 0; hour < 8 * 24; hour++) {
      for (TestEndpoint endpoint : List.of(alice, bob)) {
        endpoint.runDueTasks();
        endpoint.clock.advanceSeconds(HOUR_SECONDS);
      }
    }
    alice.runDueTasks();
    alice.send("bob", "share");
    bob.fetch(alice.takeEnvelopes());
  }

  private void assertDeliversAfterUpdate() {
    bob.restart();
    bob.send("alice", "share");
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(alice.getInternals().getSession("bob").getUpdateCount()).isEqualTo(1);

    alice.send("bob", "after the update");
    bob.fetch(alice.takeEnvelopes());

    assertThat(bob.receiveTexts()).contains("after the update");
  }

  private void exchangeForADay(boolean direct, boolean oneWay) {
    alice.send("bob", "to bob");
    if (!oneWay) {
      bob.send("alice", "to alice");
    }
    if (direct) {
      TestEndpoint.exchangeDirectly(alice, bob);
      clock.advanceSeconds(DAY_SECONDS);
    } else {
      exchangeEnvelopes(24);
    }
  }
}
