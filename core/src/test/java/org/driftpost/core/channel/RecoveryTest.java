package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Recovery has a deadline in round trips, whatever came before it. */
class RecoveryTest extends EndpointPairFixture {
  @BeforeEach
  void connect() {
    importChannel();
  }

  @Test
  void restoreOnTheDayOfTheContactsRestoreSendsAtOnce() {
    alice.restore(alice.storage);
    exchangeEnvelopes(3);
    bob.restore(bob.storage);
    bob.getMessenger().send("alice", new byte[1], 4 * HOUR_SECONDS, null);

    alice.fetch(bob.takeEnvelopes());

    assertThat(alice.deliveredIds).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"6, 1", "100, 4"})
  void repeatOfALostResetIsNoticedAmongManyContacts(int contactCount, int announcementCount) {
    for (int index = 0; index < contactCount; index++) {
      alice
          .getMessenger()
          .importChannel("c" + index, Arrays.copyOf(Pack.intToBigEndian(index), 32), true, 0);
    }
    bob.restore(bob.storage);
    bob.takeEnvelopes();
    clock.advanceSeconds(9 * HOUR_SECONDS);
    bob.send("alice", "after the lost reset");
    List<byte[]> envelopes = bob.takeEnvelopes();

    for (int announcement = 0; announcement < announcementCount; announcement++) {
      alice.fetch(envelopes);
    }

    assertThat(alice.receiveTexts()).containsExactly("after the lost reset");
  }

  @ParameterizedTest
  @CsvSource({"2, true", "4, true", "9, true", "4, false", "9, false"})
  void newestMessageArrivesAfterUnansweredRestores(int restoreCount, boolean newBackups) {
    MemoryStorage backup = bob.storage.copy();
    for (int index = 0; index < restoreCount; index++) {
      bob.takeEnvelopes();
      clock.advanceSeconds(60);
      bob.restore(newBackups ? bob.storage : backup);
    }
    bob.send("alice", "newest");

    alice.fetch(bob.takeEnvelopes());

    assertThat(alice.receiveTexts()).containsExactly("newest");
    assertRecoversWithin(2);
  }

  @Test
  void resetAtAnAddressThatALostDiskUsedIsAccepted() {
    MemoryStorage backup = bob.storage.copy();
    for (int index = 0; index <= SendChain.RECOVERY_INDEX_COUNT; index++) {
      clock.advanceSeconds(60);
      bob.restore(backup);
      bob.send("alice", "restore " + index);
      List<byte[]> envelopes = bob.takeEnvelopes();

      assertThat(alice.fetch(envelopes)).isEqualTo(2);
      assertThat(alice.fetch(envelopes)).isZero();
      assertThat(alice.receiveTexts()).containsExactly("restore " + index);
    }
  }

  @Test
  void resetMovesUntilACarrierOfEveryLostDisksResetTakesIt() {
    TestEndpoint carrier = new TestEndpoint(clock, NETWORK, 3);
    MemoryStorage backup = bob.storage.copy();
    for (int index = 0; index < SendChain.RECOVERY_INDEX_COUNT; index++) {
      bob.restore(bob.storage);
      bob.takeEnvelopes();
    }
    List<Long> heldAddresses = List.copyOf(bob.usedAddresses);
    bob.restore(backup);

    for (int encounter = 0; encounter < SendChain.RECOVERY_INDEX_COUNT; encounter++) {
      TestEndpoint.exchangeDirectly(bob, carrier);
      assertThat(bob.envelopes)
          .hasSize(encounter == 0 ? 1 : 2)
          .first()
          .matches(envelope -> heldAddresses.contains(Envelope.getAddress(envelope, 0)));
      clock.advanceSeconds(120);
    }
    List<byte[]> envelopes = bob.takeEnvelopes();

    assertThat(envelopes)
        .hasSize(2)
        .allMatch(envelope -> !heldAddresses.contains(Envelope.getAddress(envelope, 0)));
    assertThat(alice.fetch(envelopes)).isEqualTo(1);
    assertRecoversWithin(1);
  }

  @Test
  void answerArrivesAfterTheRecoveryAddressesAreExhausted() {
    for (int index = 0; index < 2 * SendChain.RECOVERY_INDEX_COUNT; index++) {
      alice.restore(alice.storage);
      alice.takeEnvelopes();
    }
    List<Long> heldAddresses = List.copyOf(alice.usedAddresses);
    bob.restore(bob.storage);
    alice.fetch(bob.takeEnvelopes());
    alice.send("bob", "answered");
    List<byte[]> envelopes = new ArrayList<>(alice.takeEnvelopes());
    envelopes.removeIf(envelope -> heldAddresses.contains(Envelope.getAddress(envelope, 0)));

    bob.fetch(envelopes);
    bob.fetch(envelopes);

    assertThat(bob.getMessenger().listInbox("alice", 10))
        .anyMatch(
            message ->
                new String(message.text(), java.nio.charset.StandardCharsets.UTF_8)
                    .equals("answered"));
  }

  @Test
  void answerToACompletedResetArrivesAfterTheRecoveryAddressesAreExhausted() {
    MemoryStorage backup = alice.storage.copy();
    bob.restore(bob.storage);
    List<byte[]> request = bob.takeEnvelopes();
    alice.fetch(request);
    exchangeEnvelopes(3);
    for (int index = 0; index < SendChain.RECOVERY_INDEX_COUNT; index++) {
      alice.restore(index == 0 ? backup : alice.storage);
      alice.takeEnvelopes();
    }
    alice.fetch(request);
    clock.advanceSeconds(1);

    assertThat(bob.fetch(alice.takeEnvelopes())).isPositive();
  }

  @Test
  void restoreAvoidsTheRecoveryAddressesThatItsBackupUsed() {
    for (int index = 0; index < SendChain.RECOVERY_INDEX_COUNT; index++) {
      bob.restore(bob.storage);
      bob.takeEnvelopes();
    }

    assertThat(bob.usedAddresses).hasSize(SendChain.RECOVERY_INDEX_COUNT).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {-600, 0, 600})
  void crossedAndRepeatedRestoresConvergeInEveryOrderOfArrival(int clockStepSeconds) {
    MemoryStorage[] backups = {alice.storage.copy(), bob.storage.copy()};
    for (int schedule = 0; schedule < 1 << 6; schedule++) {
      clock.advanceSeconds(DAY_SECONDS);
      List<byte[]> delayed = new ArrayList<>();
      for (int step = 0; step < 3; step++) {
        int side = (schedule >> (2 * step)) & 1;
        TestEndpoint restored = side == 0 ? alice : bob;
        clock.setWallMillis(clock.getWallMillis() + clockStepSeconds * 1000L);
        restored.restore(backups[side]);
        if (((schedule >> (2 * step)) & 2) == 0) {
          delayed.addAll(restored.takeEnvelopes());
        } else {
          (side == 0 ? bob : alice).fetch(restored.takeEnvelopes());
          restored.fetch((side == 0 ? bob : alice).takeEnvelopes());
        }
      }
      clock.advanceSeconds(HOUR_SECONDS);
      alice.fetch(delayed);
      bob.fetch(delayed);

      assertRecoversWithin(MAX_ROUND_TRIPS);
    }
  }

  @Test
  void messageThatMayHaveLeftAfterTheBackupCannotBeCancelled() {
    long id = alice.send("bob", "once");
    MemoryStorage backup = alice.storage.copy();
    bob.fetch(alice.takeEnvelopes());
    alice.restore(backup);

    assertRefused("already_sent", () -> alice.getMessenger().cancelMessage(id));
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(bob.receiveTexts()).containsExactly("once");
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contactAddedJustAfterARestoreIsNotRefused(boolean restoredInvites) {
    TestEndpoint carol = new TestEndpoint(clock, NETWORK, 3);
    bob.restore(bob.storage);
    clock.advanceSeconds(120);
    if (restoredInvites) {
      carol.getMessenger().acceptInvitation("bob", bob.getMessenger().createInvitation("carol"));
    } else {
      bob.getMessenger().acceptInvitation("carol", carol.getMessenger().createInvitation("bob"));
    }
    carol.send("bob", "first");
    carol.restart();

    carol.fetch(bob.takeEnvelopes());
    bob.fetch(carol.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("first");
  }

  @Test
  void messageShownBeforeARestoreIsNotRepeatedOnANewChannel() {
    alice = new TestEndpoint(clock, NETWORK, 3);
    bob = new TestEndpoint(clock, NETWORK, 4);
    MemoryStorage backup = bob.storage.copy();
    acceptInvitation();
    exchangeEnvelopes(RECEIPT_HOURS);
    alice.send("bob", "once");
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).containsExactly("once");
    bob.restore(backup);

    bob.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("bob"));
    exchangeEnvelopes(RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(bob.receiveAllTexts()).containsExactly("once");
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
  }

  @Test
  void replacedDeviceCannotOpenWhatFollowsTheReset() {
    TestEndpoint original = bob;
    bob = startCopy(original);
    alice.fetch(bob.takeEnvelopes());
    alice.takeEnvelopes();
    alice.send("bob", "for the copy");

    assertThat(original.fetch(alice.takeEnvelopes())).isZero();

    // The original has missed its notice, and its own reset must not take the channel back.
    original.getInternals().getSession("alice").enter(Session.State.STALE);
    original.endpoint.resealPending();
    TestEndpoint.exchangeEnvelopes(alice, original, 2);
    assertThat(original.getContact("alice").problem()).isEqualTo(Contact.Problem.SUPERSEDED);
  }

  @ParameterizedTest
  @ValueSource(longs = {25_000, 1_000_000})
  void oneDirectRoundRecoversAndDelivers(long bytesPerSecond) {
    alice.bytesPerSecond = bytesPerSecond;
    bob.bytesPerSecond = bytesPerSecond;
    bob.restore(bob.storage);
    alice.send("bob", IncompressibleText.createString(230));
    bob.send("alice", "short");

    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(bob.receiveTexts()).hasSize(1);
    assertThat(alice.receiveTexts()).containsExactly("short");
  }

  @Test
  void repeatOfAnAnswerAvoidsTheAddressesOfRequests() {
    MemoryStorage backup = alice.storage.copy();
    Set<Long> occupied = new HashSet<>();
    while (occupied.size() < SendChain.RECOVERY_INDEX_COUNT) {
      clock.advanceSeconds(1);
      alice.restore(backup);
      alice.takeEnvelopes().forEach(envelope -> occupied.add(Envelope.getAddress(envelope, 0)));
    }
    bob.restore(bob.storage);
    clock.advanceSeconds(1);
    alice.restore(backup);
    alice.fetch(bob.takeEnvelopes());
    List<byte[]> answers = alice.takeEnvelopes();
    for (int repeat = 0; repeat < 2; repeat++) {
      alice.endpoint.resealPending();
      answers.addAll(alice.takeEnvelopes());
    }
    answers.removeIf(envelope -> occupied.contains(Envelope.getAddress(envelope, 0)));

    bob.fetch(answers);

    assertThat(bob.getContact("alice").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void refusalOutlivesTheWithdrawnEnvelopeThatHeldIt() {
    MemoryStorage backup = bob.storage.copy();
    long id = alice.send("bob", "text");
    exchangeEnvelopes(RECEIPT_HOURS);
    bob.restore(backup);
    clock.advanceSeconds(1);
    alice.fetch(bob.takeEnvelopes());
    // It refuses the ID that alice's query names.
    bob.fetch(alice.takeEnvelopes());

    bob.getMessenger().cancelMessage(bob.send("alice", "cancelled"));
    for (int hour = 0; hour < RECEIPT_HOURS; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      alice.fetch(bob.takeEnvelopes());
    }

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isOne();
  }

  @Test
  void answersOfOneDayHaveDistinctAddresses() {
    int count = SendChain.RECOVERY_INDEX_COUNT + SendChain.ANSWER_INDEX_COUNT;
    MemoryStorage backup = bob.storage.copy();
    Set<Long> resetAddresses = new HashSet<>();
    int overflowCount = 0;
    for (int restore = 0; restore < count; restore++) {
      clock.advanceSeconds(1);
      bob.restore(backup);
      // Once earlier resets crowd the window, an answer has a second copy at an overflow address.
      overflowCount += resetAddresses.size() >= SendChain.CROWDED_INDEX_COUNT ? 1 : 0;
      List<byte[]> resets = bob.takeEnvelopes();
      resets.forEach(reset -> resetAddresses.add(Envelope.getAddress(reset, 0)));
      alice.fetch(resets);
    }

    assertThat(alice.usedAddresses).hasSize(count + overflowCount).doesNotHaveDuplicates();
  }

  @Test
  void recoveryPassesACarrierThatHoldsAnEarlierResetAtEachSharedAddress() {
    TestEndpoint bystander = new TestEndpoint(clock, NETWORK, 3);
    MemoryStorage backup = bob.storage.copy();
    Map<Long, byte[]> carried = new LinkedHashMap<>();
    for (int restore = 0; restore < 30; restore++) {
      bob.restore(backup);
      bob.send("alice", "restore " + restore);
      for (int encounter = 0; encounter < 2 * MAX_ROUND_TRIPS; encounter++) {
        for (TestEndpoint endpoint : List.of(bob, alice)) {
          TestEndpoint.exchangeDirectly(endpoint, bystander);
          for (byte[] envelope : endpoint.envelopes) {
            long address = Envelope.getAddress(envelope, 0);
            if (carried.putIfAbsent(address, envelope) == null) {
              endpoint.endpoint.handleEnvelopeSent(address);
            }
          }
          endpoint.carry(List.copyOf(carried.values()));
        }
        clock.advanceSeconds(120);
      }

      assertThat(alice.receiveTexts()).containsExactly("restore " + restore);
    }
  }

  @Test
  void restoredNodeDoesNotTakeAResetUnderANewerKeyForTheContactsRestore() {
    MemoryStorage backup = bob.storage.copy();
    for (int day = 0; day < 7; day++) {
      alice.send("bob", "order");
      exchangeEnvelopes(24);
    }
    List<byte[]> envelopes = new ArrayList<>();
    for (int day = 0; day < 12; day++) {
      alice.send("bob", "order");
      clock.advanceSeconds(DAY_SECONDS);
      envelopes.addAll(alice.takeEnvelopes());
    }
    bob.restore(backup);

    assertThat(bob.fetch(envelopes)).isPositive();

    assertThat(bob.getContact("alice").problem()).isNull();
    exchangeEnvelopes(RECEIPT_HOURS);
    assertChannelWorks();
  }

  @Test
  @ExpectedToFail(
      value = "a restored node cannot know which address its lost disk used that day",
      withExceptions = AssertionError.class)
  void restoresOfOneBackupUseDistinctAddresses() {
    MemoryStorage backup = bob.storage.copy();
    for (int restore = 0; restore <= SendChain.RECOVERY_INDEX_COUNT; restore++) {
      bob.restore(backup);
      bob.takeEnvelopes();
    }

    assertThat(bob.usedAddresses).doesNotHaveDuplicates();
  }
}
