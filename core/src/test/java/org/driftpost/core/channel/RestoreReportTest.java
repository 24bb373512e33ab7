package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What both sides learn of a restore, and what becomes of the device that was copied. */
class RestoreReportTest extends EndpointPairFixture {
  @BeforeEach
  void connect() {
    importChannel();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothSidesAreToldAndOneActionRepeatsTheLostMessages(boolean direct) {
    MemoryStorage backup = bob.storage.copy();
    List<String> texts = sendNumbers();
    exchange(false);
    bob.restore(backup);

    exchange(direct);

    assertThat(describeConversation(bob, "alice")).containsExactly("gap of 200");
    assertThat(alice.getContact("bob").restoredSeconds()).isPositive();
    assertThat(alice.resendRefusedMessages("bob")).isEqualTo(200);
    alice.restart();
    exchange(direct);
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(bob.receiveAllTexts()).isEqualTo(texts);
    assertThat(bob.getContact("alice").missingCount()).isZero();
    assertThat(alice.getMessenger().listConversations(0).conversations().get(0).refusedCount())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesInTransitArriveByThemselvesAsPossibleDuplicates(boolean direct) {
    List<String> texts = sendNumbers();
    alice.takeEnvelopes();
    bob.restore(bob.storage);

    exchange(direct);

    assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
    assertThat(bob.getMessenger().getInboxStatus().possibleDuplicateCount()).isEqualTo(200);
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(bob.receiveAllTexts()).isEqualTo(texts);
    assertThat(bob.getMessenger().getInboxStatus().possibleDuplicateCount()).isZero();
  }

  @Test
  void queryIsRenewedWhenItsOldestMessageCanNoLongerBeResent() {
    alice.send("bob", "old");
    exchangeEnvelopes(RECEIPT_HOURS);
    clock.advanceSeconds((Messenger.MAX_RESEND_DAYS - 2) * DAY_SECONDS);
    MemoryStorage backup = bob.storage.copy();
    alice.send("bob", "lost");
    exchangeEnvelopes(RECEIPT_HOURS);
    bob.restore(backup);
    alice.fetch(bob.takeEnvelopes());
    alice.takeEnvelopes();

    for (int hour = 0; hour < 24; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      alice.nodeClock.update();
      assertThat(alice.endpoint.checkReconciled()).isTrue();
    }
  }

  private List<String> sendNumbers() {
    List<String> texts = IntStream.range(0, 200).mapToObj(Integer::toString).toList();
    texts.forEach(text -> alice.send("bob", text));
    return texts;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageThatHadNotLeftItsSenderIsDeliveredAfterARestore(boolean direct) {
    alice.send("bob", "before the restore");
    clock.advanceSeconds(HOUR_SECONDS);
    bob.restore(bob.storage);
    alice.fetch(bob.takeEnvelopes());
    exchange(direct);
    assertThat(bob.receiveTexts()).containsExactly("before the restore");
  }

  @Test
  void directEncounterDeliversWhatWasWrittenJustAfterTheRestore() {
    bob.restore(bob.storage);
    clock.advanceSeconds(2);
    alice.send("bob", "just after");

    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.receiveTexts()).containsExactly("just after");
  }

  @Test
  void restoreOnAFullDiskWaitsForFreeSpace() {
    bob.diskFull = true;
    bob.restore(bob.storage);
    bob.restart();
    assertThat(bob.takeEnvelopes()).isEmpty();
    bob.diskFull = false;
    exchangeEnvelopes(2);
    assertChannelWorks();
  }

  @Test
  void originalThatKeepsRunningIsStoppedAndCanTakeTheChannelBack() {
    TestEndpoint original = bob;
    bob = startCopy(original);
    alice.fetch(bob.takeEnvelopes());
    alice.send("bob", "after the first evidence");
    List<byte[]> envelopes = alice.takeEnvelopes();
    original.fetch(envelopes);
    bob.fetch(envelopes);
    TestEndpoint.exchangeDirectly(alice, original);
    original.restart();

    assertThat(original.deliveredIds).isEmpty();
    assertThat(bob.receiveTexts()).containsExactly("after the first evidence");
    assertThat(original.getContact("alice").problem()).isEqualTo(Contact.Problem.SUPERSEDED);
    assertRefused("contact_blocked", () -> original.send("alice", "x"));
    assertChannelWorks();

    TestEndpoint copy = bob;
    bob = original;
    bob.confirmContact("alice");
    exchangeEnvelopes(24);
    assertChannelWorks();
    alice.send("bob", "for the original");
    TestEndpoint.exchangeDirectly(alice, copy);
    assertThat(copy.receiveTexts()).isEmpty();
  }

  @Test
  void originalIsStoppedAlsoIfTheCopyRecoveredInOneEncounter() {
    TestEndpoint original = bob;
    bob = startCopy(original);
    alice.send("bob", "sealed for both");
    TestEndpoint.exchangeDirectly(alice, bob);
    original.fetch(alice.takeEnvelopes());
    assertThat(bob.deliveredIds).hasSize(1);
    assertThat(original.deliveredIds).isEmpty();
    assertThat(original.getContact("alice").problem()).isEqualTo(Contact.Problem.SUPERSEDED);
  }

  @Test
  void ofTwoRunningRestoresOnlyOneKeepsTheChannel() {
    TestEndpoint second = startCopy(bob);
    bob.restore(bob.storage);
    exchangeEnvelopes(2);
    for (int hour = 0; hour < 48; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      List<byte[]> envelopes = alice.takeEnvelopes();
      for (TestEndpoint device : List.of(bob, second)) {
        device.fetch(envelopes);
        alice.fetch(device.takeEnvelopes());
      }
    }
    alice.send("bob", "once");
    List<byte[]> envelopes = alice.takeEnvelopes();
    List.of(bob, second).forEach(device -> device.fetch(envelopes));
    assertThat(bob.deliveredIds.size() + second.deliveredIds.size()).isEqualTo(1);
  }

  private void exchange(boolean direct) {
    if (!direct) {
      exchangeEnvelopes(2 * RECEIPT_HOURS);
    }
    for (int round = 0; direct && round < 3; round++) {
      TestEndpoint.exchangeDirectly(alice, bob);
    }
  }
}
