package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest extends EndpointPairFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldBackupReusesNoAddressDeliversNothingTwiceAndRecovers(boolean imported) {
    if (imported) {
      importChannel();
    } else {
      acceptInvitation();
    }
    assertChannelWorks();
    alice.send("bob", "in the backup");
    bob.fetch(alice.takeEnvelopes());
    MemoryStorage backup = bob.storage.copy();
    alice.send("bob", "after the backup");
    List<byte[]> delivered = alice.takeEnvelopes();
    bob.fetch(delivered);
    bob.send("alice", "uses an address");
    alice.fetch(bob.takeEnvelopes());
    assertThat(bob.receiveTexts()).hasSize(2);

    clock.advanceSeconds(60);
    bob.restore(backup);
    bob.fetch(delivered);
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(describeConversation(bob, "alice")).endsWith("in the backup", "after the backup");
    assertThat(listPossibleDuplicates(bob)).containsExactly("after the backup");
    assertChannelWorksAfterItsReset();
    assertThat(bob.usedAddresses).doesNotHaveDuplicates();
    assertThat(describeConversation(bob, "alice")).containsOnlyOnce("after the backup");
  }

  @Test
  void restoredHolderOfAnInvitationRepeatsItsHandshakeAtOnce() {
    // The epoch has just begun, so no timer of the next epoch is due within this test.
    clock.advanceSeconds(
        24 * HOUR_SECONDS - (int) (clock.getWallMillis() / 1000 % (24 * HOUR_SECONDS)));
    TestEndpoint holder = new TestEndpoint(clock, NETWORK, 77);
    holder
        .getMessenger()
        .acceptInvitation("alice", alice.getMessenger().createInvitation("holder"));
    holder.restore(holder.storage.copy());

    alice.fetch(holder.takeEnvelopes());

    assertThat(alice.getContact("holder").safetyNumber())
        .isEqualTo(holder.getContact("alice").safetyNumber());
  }

  @Test
  void backupOlderThanAnEarlierRecoveryRecovers() {
    importChannel();
    MemoryStorage backup = bob.storage.copy();
    for (int i = 0; i < 3; i++) {
      clock.advanceSeconds(40L * DAY_SECONDS);
      bob.restore(backup);
      exchangeEnvelopes(2);
      assertChannelWorks();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupFromDuringARecoveryRecovers(boolean direct) {
    importChannel();
    bob.restore(bob.storage);
    assertThat(bob.takeEnvelopes()).isNotEmpty();
    MemoryStorage backup = bob.storage.copy();
    clock.advanceSeconds(DAY_SECONDS / 2);
    List<byte[]> repeatedInitiation = bob.takeEnvelopes();
    assertThat(repeatedInitiation).isNotEmpty();
    alice.fetch(repeatedInitiation);

    bob.restore(backup);
    if (direct) {
      TestEndpoint.exchangeDirectly(bob, alice);
    } else {
      exchangeEnvelopes(14);
    }

    assertThat(bob.getContact("alice").state()).isEqualTo(Contact.State.ESTABLISHED);
    assertChannelWorks();
  }

  @Test
  void backupFromBeforeTheHandshakeCompletedRecovers() {
    acceptInvitation();
    MemoryStorage backup = alice.storage.copy();
    assertChannelWorks();
    alice.restore(backup);
    assertChannelWorks();
    assertThat(alice.usedAddresses).doesNotHaveDuplicates();
  }

  @Test
  void lateReplyToTheFirstHandshakeDoesNotUndoARecovery() {
    acceptInvitation();
    bob.fetch(alice.takeEnvelopes());
    List<byte[]> firstReply = bob.takeEnvelopes();
    clock.advanceSeconds(60);
    alice.restore(alice.storage);
    clock.advanceSeconds(60);
    bob.fetch(alice.takeEnvelopes());
    alice.fetch(bob.takeEnvelopes());
    alice.send("bob", "on the new keys");
    bob.fetch(alice.takeEnvelopes());
    alice.fetch(firstReply);
    exchangeEnvelopes(2 * 24);
    assertChannelWorks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryThatALostDiskAnsweredIsNotAnsweredAgain(boolean swapped) {
    importChannel();
    TestEndpoint first = swapped ? bob : alice;
    TestEndpoint second = swapped ? alice : bob;
    MemoryStorage backup = second.storage.copy();
    clock.advanceSeconds(60);
    first.restore(first.storage);
    second.fetch(first.takeEnvelopes());
    List<byte[]> lostDiskReply = second.takeEnvelopes();
    clock.advanceSeconds(60);
    second.restore(backup);
    clock.advanceSeconds(DAY_SECONDS / 2);
    second.fetch(first.takeEnvelopes());
    first.fetch(lostDiskReply);
    assertChannelWorksAfterItsReset();
  }

  @Test
  void repeatOfACompletedRecoveryFromAClockThatWasAheadIsIgnored() {
    importChannel();
    bob.restore(bob.storage);
    List<byte[]> initiation = bob.takeEnvelopes();
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + 24_000L * HOUR_SECONDS);
    List<byte[]> repeat = bob.takeEnvelopes();
    assertThat(repeat).isNotEmpty();
    clock.setWallMillis(correctMillis + 1000);
    alice.fetch(initiation);
    assertChannelWorks();
    clock.advanceSeconds(12 * HOUR_SECONDS);
    assertThat(alice.fetch(repeat)).isEqualTo(1);
    assertChannelWorks();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void recoveryOfALostDiskWhoseClockWasAheadDoesNotStallTheChannel(
      boolean swapped, boolean staleArrivesLast) {
    importChannel();
    TestEndpoint restored = swapped ? alice : bob;
    TestEndpoint contact = swapped ? bob : alice;
    MemoryStorage backup = restored.storage.copy();
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + 24_000L * HOUR_SECONDS);
    restored.restore(backup);
    List<byte[]> staleInitiation = restored.takeEnvelopes();
    clock.setWallMillis(correctMillis + 1000);
    restored.restore(backup);
    List<byte[]> initiation = restored.takeEnvelopes();
    if (staleArrivesLast) {
      contact.fetch(initiation);
      assertChannelWorks();
    }
    clock.advanceSeconds(DAY_SECONDS);
    assertThat(contact.fetch(staleInitiation)).isEqualTo(1);
    contact.fetch(initiation);
    assertRecoversWithin(MAX_ROUND_TRIPS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryAfterALostReplyConverges(boolean swapped) {
    importChannel();
    TestEndpoint restored = swapped ? alice : bob;
    TestEndpoint contact = swapped ? bob : alice;
    restored.restore(restored.storage);
    contact.fetch(restored.takeEnvelopes());
    restored.fetch(contact.takeEnvelopes());
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    assertThat(restored.takeEnvelopes()).as("the lost reply").isNotEmpty();
    clock.advanceSeconds(DAY_SECONDS);
    restored.restore(restored.storage);
    assertChannelWorksAfterItsReset();
  }

  @ParameterizedTest
  @CsvSource({"300, false", "300, true", "7200, false", "7200, true"})
  void messageFromAClockThatIsAheadIsHandedOutOnceAcrossARestore(int leadSeconds, boolean direct) {
    SettableClock fastClock = new SettableClock();
    fastClock.advanceSeconds(leadSeconds);
    alice = new TestEndpoint(fastClock, NETWORK, 1);
    importChannel();
    MemoryStorage backup = bob.storage.copy();
    alice.send("bob", "once");
    List<byte[]> envelopes = alice.takeEnvelopes();
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).containsExactly("once");

    bob.restore(backup);
    clock.advanceSeconds(3 * HOUR_SECONDS);
    fastClock.advanceSeconds(3 * HOUR_SECONDS);
    if (direct) {
      TestEndpoint.exchangeDirectly(alice, bob);
    } else {
      bob.fetch(envelopes);
    }

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(listPossibleDuplicates(bob)).containsExactly("once");
    assertThat(alice.getOutboxStates())
        .containsExactly(direct ? SentMessage.State.DELIVERED : SentMessage.State.SENT);
  }

  @Test
  void shortLivedMessageSentAfterASmallClockCorrectionStaysPending() {
    importChannel();
    clock.setWallMillis(clock.getWallMillis() - 700_000);
    alice.getMessenger().send("bob", new byte[1], 600, null);
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.QUEUED);
  }

  @Test
  void messageThatASmallClockCorrectionRevivesIsSealedAgain() {
    importChannel();
    long correctMillis = clock.getWallMillis();
    alice.getMessenger().send("bob", new byte[1], 300, null);
    clock.advanceSeconds(600);
    assertThat(alice.takeEnvelopes()).isEmpty();

    clock.setWallMillis(correctMillis);

    assertThat(alice.takeEnvelopes()).hasSize(1);
  }

  @Test
  void messageSentAfterASmallClockCorrectionIsNotRepeatedByARestore() {
    importChannel();
    MemoryStorage backup = bob.storage.copy();
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + 30_000);
    alice.runDueTasks();
    clock.setWallMillis(correctMillis);
    alice.send("bob", "once");
    List<byte[]> envelopes = alice.takeEnvelopes();
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).containsExactly("once");
    clock.advanceSeconds(1);
    bob.restore(backup);
    clock.advanceSeconds(60);
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(listPossibleDuplicates(bob)).containsExactly("once");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysOfAReplacedOrRemovedContactLeaveTheDiskAtOnce(boolean removed) {
    byte[] secret = new byte[32];
    alice.getMessenger().importChannel("bob", secret, true, 0);
    byte[] recoveryKey = Kdf.derive(secret, "driftpost recovery");
    assertThat(alice.storage.containsBytes(recoveryKey)).isTrue();
    if (removed) {
      alice.getMessenger().removeContact("bob");
    } else {
      alice.getMessenger().replaceContact("bob");
    }
    alice.storage.losePower();
    assertThat(alice.storage.containsBytes(recoveryKey)).isFalse();
  }

  @Test
  void restoreUnderAnUntrustedClockTakesEffectOnceItIsSet() {
    importChannel();
    MemoryStorage backup = bob.storage.copy();
    clock.advanceSeconds(HOUR_SECONDS);
    alice.send("bob", "once");
    List<byte[]> envelopes = alice.takeEnvelopes();
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).containsExactly("once");
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(0);
    bob.restore(backup);
    bob.restart();
    clock.setWallMillis(correctMillis);
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(listPossibleDuplicates(bob)).containsExactly("once");
    assertChannelWorksAfterItsReset();
  }

  @Test
  void restoreUnderAFutureClockRecoversOnceItIsCorrected() {
    importChannel();
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + 365_000L * DAY_SECONDS);
    bob.restore(bob.storage);
    bob.takeEnvelopes();
    clock.setWallMillis(correctMillis);
    exchangeEnvelopes(2);
    assertChannelWorks();
  }

  @Test
  void wronglyConfirmedClockRecoversByRekeying() {
    importChannel();
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + 365_000L * DAY_SECONDS);
    bob.nodeClock.update();
    clock.advanceSeconds(30L * DAY_SECONDS);
    bob.nodeClock.update();
    assertThat(bob.nodeClock.getConfirmedSeconds()).isEqualTo(clock.getWallMillis() / 1000);
    bob.runDueTasks();
    clock.setWallMillis(correctMillis + 30_000L * DAY_SECONDS);
    bob.nodeClock.confirmWallClock();
    exchangeEnvelopes(2);
    assertChannelWorks();
  }

  @Test
  void randomRestoresOnBothSidesDeliverNothingTwiceAndConverge() {
    for (int seed = 0; seed < 120; seed++) {
      Random random = new Random(seed * 7919L);
      alice = new TestEndpoint(clock, NETWORK, 1000 + seed);
      bob = new TestEndpoint(clock, NETWORK, 900_000 + seed);
      acceptInvitation();
      bob.fetch(alice.takeEnvelopes());
      TestEndpoint[] endpoints = {alice, bob};
      MemoryStorage[] backups = {alice.storage.copy(), bob.storage.copy()};
      LossyNetwork network = new LossyNetwork(alice, bob, seed);
      List<Long> receivedIds = new ArrayList<>();
      for (int step = 0; step < 12; step++) {
        int side = random.nextInt(2);
        switch (random.nextInt(4)) {
          case 0 -> backups[side] = endpoints[side].storage.copy();
          case 1 -> endpoints[side].restore(backups[side]);
          default -> endpoints[side].send(side == 0 ? "bob" : "alice", "message");
        }
        network.run(random.nextInt(12));
        receiveInto(receivedIds);
      }
      network.deliverAll();
      receiveInto(receivedIds);
      assertThat(receivedIds).as("seed %d", seed).doesNotHaveDuplicates();
      // A lost reset waits for its repeat.
      clock.advanceSeconds(2 * DAY_SECONDS);
      assertRecoversWithin(MAX_ROUND_TRIPS);
      for (TestEndpoint endpoint : endpoints) {
        assertThat(endpoint.getMessenger().listInbox(null, 99))
            .as("seed %d", seed)
            .filteredOn(message -> !message.possibleDuplicate())
            .map(ReceivedMessage::id)
            .allMatch(id -> Collections.frequency(endpoint.deliveredIds, id) == 1);
      }
      exchangeEnvelopes(RECEIPT_HOURS);
      assertThat(alice.getOutboxStates()).as("seed %d", seed).endsWith(SentMessage.State.DELIVERED);
      assertThat(bob.getOutboxStates()).as("seed %d", seed).endsWith(SentMessage.State.DELIVERED);
    }
  }

  private void receiveInto(List<Long> ids) {
    for (TestEndpoint endpoint : List.of(alice, bob)) {
      endpoint.getMessenger().receive(99).forEach(message -> ids.add(message.id()));
    }
  }
}
