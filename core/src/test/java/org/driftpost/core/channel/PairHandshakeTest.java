package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pair handshake must neither wait for a timeout, nor restart a working channel. */
class PairHandshakeTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final long benId = alice.getContact("ben").id();

  @Test
  void unblockInTheSecondOfTheLastPacketConnects() {
    exchangeAll(1);
    alice.getMessenger().removeContact("ben");
    alice.getMessenger().unblockContact(benId);
    // The new session has no exception for the second of an invitation's handshake.
    TestEndpoint.exchangeDirectly(alice, ben);
    assertEstablished();
    alice.takeEnvelopes();

    alice.getMessenger().removeContact("ben");
    alice.getMessenger().unblockContact(benId);
    for (int roundTrip = 0; roundTrip < 2; roundTrip++) {
      ben.fetch(alice.takeEnvelopes());
      alice.fetch(ben.takeEnvelopes());
      clock.advanceSeconds(1);
    }

    assertEstablished();
  }

  /**
   * Either side starts the exchange, so the higher key's early chain is answered in both orders.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crossedHandshakesFinishOnADirectLink(boolean benStarts) {
    TestEndpoint cai = addContact("cai");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(2);
    ben.confirmContact("cai");
    cai.confirmContact("ben");
    ben.send("cai", "to cai");
    cai.send("ben", "to ben");
    clock.advanceSeconds(HOUR_SECONDS);

    TestEndpoint.exchangeDirectly(benStarts ? ben : cai, benStarts ? cai : ben);

    assertThat(ben.receiveTexts()).containsExactly("to ben");
    assertThat(cai.receiveTexts()).containsExactly("to cai");
    assertThat(ben.getContact("cai").state()).isEqualTo(Contact.State.ESTABLISHED);
    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void unblockFindsAContactThatMovedDuringTheBlock() {
    exchangeAll(1);
    alice.getMessenger().removeContact("ben");
    ben.homeZone = 2;
    exchangeAll(1);

    alice.getMessenger().unblockContact(benId);
    alice.restart();
    exchangeAll(3);

    assertEstablished();
  }

  @Test
  void unblockFindsAContactThatMovesBeforeTheHandshakeArrives() {
    exchangeAll(1);
    alice.getMessenger().removeContact("ben");
    alice.getMessenger().unblockContact(benId);
    exchangeAll(1, ben);

    ben.homeZone = 2;
    inFlight.clear();
    exchangeAll(24);

    assertEstablished();
  }

  @Test
  void answerFollowsAnInitiatorThatHasMovedSinceItsFirstAttempt() {
    exchangeAll(1);
    blockAndUnblock(alice);
    List<byte[]> firstAttempt = alice.takeEnvelopes();
    int handshakeLength = firstAttempt.get(0).length;
    ben.fetch(firstAttempt);
    ben.takeEnvelopes();

    alice.homeZone = 2;
    List<byte[]> handshakes = new ArrayList<>();
    for (int hour = 0; hour < 72 && handshakes.isEmpty(); hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      handshakes.addAll(alice.takeEnvelopes());
      // Her zone updates, which are shorter, are lost.
      handshakes.removeIf(
          envelope ->
              envelope.length < handshakeLength || Envelope.getZone(envelope, 0) != ben.homeZone);
    }
    ben.takeEnvelopes();
    ben.fetch(handshakes);
    clock.advanceSeconds(HOUR_SECONDS);

    assertThat(handshakes).isNotEmpty();
    assertThat(ben.takeEnvelopes())
        .extracting(envelope -> Envelope.getZone(envelope, 0))
        .contains(alice.homeZone);
  }

  @Test
  void handshakeThatNoPeerTakesAfterARestartMovesToAnotherAddress() {
    exchangeAll(1);
    alice.getMessenger().removeContact("ben");
    alice.getMessenger().unblockContact(benId);
    clock.advanceSeconds(1);
    alice.runDueTasks();
    List<Long> occupiedAddresses = List.copyOf(alice.usedAddresses);
    alice.restart();

    TestEndpoint.exchangeDirectly(alice, createEndpoint());
    clock.advanceSeconds(60);
    ben.fetch(
        alice.takeEnvelopes().stream()
            .filter(envelope -> !occupiedAddresses.contains(Envelope.getAddress(envelope, 0)))
            .toList());
    alice.fetch(ben.takeEnvelopes());

    assertEstablished();
  }

  @Test
  void probeFromAClockThatWasAheadStartsOnlyOneHandshake() {
    // The copy's reset is unanswered, and so is followed by a probe.
    TestEndpoint ahead =
        new TestEndpoint(new SettableClock(clock.getWallMillis() + 3_600_000), NETWORK, 99);
    ahead.restore(ben.storage);
    ahead.takeEnvelopes();
    ahead.clock.advanceSeconds(3 * HOUR_SECONDS);
    List<byte[]> probes = ahead.takeEnvelopes();
    clock.advanceSeconds(60);
    alice.getMessenger().removeContact("ben");
    alice.getMessenger().unblockContact(benId);
    exchangePromptly();
    alice.fetch(probes);
    assertThat(alice.getContact("ben").state()).isEqualTo(Contact.State.CONNECTING);
    exchangePromptly();
    assertEstablished();

    alice.restart();
    alice.fetch(probes);

    assertEstablished();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handshakeThatFollowsAnAnswerAndArrivesBeforeItIsAnswered(boolean swapsRoles) {
    TestEndpoint initiator = swapsRoles ? ben : alice;
    TestEndpoint responder = swapsRoles ? alice : ben;
    blockAndUnblock(initiator);
    responder.fetch(initiator.takeEnvelopes());
    List<byte[]> answer = responder.takeEnvelopes();
    blockAndUnblock(responder);

    initiator.fetch(responder.takeEnvelopes());
    initiator.eraseEnvelopes();
    initiator.carry(answer);
    initiator.eraseEnvelopes();
    TestEndpoint.exchangeEnvelopes(initiator, responder, 2 * RECEIPT_HOURS);

    assertEstablished();
    assertThat(ben.getContact("alice").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handshakeOfARestoredDeviceThatPrecedesItsLostDisksResetIsAnswered(boolean swapsRoles) {
    TestEndpoint initiator = swapsRoles ? ben : alice;
    TestEndpoint restored = swapsRoles ? alice : ben;
    restore(restored, restored.storage.copy());
    MemoryStorage backup = restored.storage.copy();
    blockAndUnblock(initiator);
    // A node that was restored recently answers with a reset.
    restored.fetch(initiator.takeEnvelopes());
    List<byte[]> answer = restored.takeEnvelopes();
    restore(restored, backup);
    blockAndUnblock(restored);

    initiator.fetch(restored.takeEnvelopes());
    initiator.eraseEnvelopes();
    initiator.carry(answer);
    TestEndpoint.exchangeEnvelopes(initiator, restored, 2 * RECEIPT_HOURS);

    assertEstablished();
    assertThat(ben.getContact("alice").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void oldHandshakeThatArrivesAgainDoesNotDelayAResend() {
    blockAndUnblock(ben);
    List<byte[]> handshakes = ben.takeEnvelopes();
    alice.fetch(handshakes);
    exchangePromptly();
    clock.advanceSeconds(2 * DAY_SECONDS);
    exchangePromptly();
    for (int restart = 0; restart < 4; restart++) {
      alice.restart();
      alice.fetch(handshakes);
    }
    alice.send("ben", "lost once");
    alice.takeEnvelopes();

    TestEndpoint.exchangeEnvelopes(alice, ben, 2 * RECEIPT_HOURS + 24);

    assertThat(ben.receiveTexts()).containsExactly("lost once");
  }

  private void blockAndUnblock(TestEndpoint endpoint) {
    clock.advanceSeconds(60);
    Contact contact = endpoint.getMessenger().listContacts().get(0);
    endpoint.getMessenger().removeContact(contact.name());
    endpoint.getMessenger().unblockContact(contact.id());
  }

  private void exchangePromptly() {
    for (int roundTrip = 0; roundTrip < MAX_ROUND_TRIPS; roundTrip++) {
      clock.advanceSeconds(60);
      ben.fetch(alice.takeEnvelopes());
      alice.fetch(ben.takeEnvelopes());
    }
  }

  private void assertEstablished() {
    assertThat(alice.getContact("ben").state()).isEqualTo(Contact.State.ESTABLISHED);
  }
}
