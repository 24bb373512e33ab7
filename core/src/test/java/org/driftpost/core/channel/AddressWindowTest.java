package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.envelope.Envelope;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A recipient with 400 channels recognizes the envelopes that follow a long run of missing ones.
 */
@Execution(ExecutionMode.CONCURRENT)
class AddressWindowTest extends GroupFixture {
  private static final int RUN_COUNT = 1000;

  @BeforeEach
  void connect() {
    alice.disableBundles();
    bob = addContact("bob");
    createGroup(true, "bob");
    for (int index = 0; index < 398; index++) {
      bob.getMessenger().createInvitation("worker " + index);
    }
    long secondOfEpoch = clock.getWallMillis() / 1000 % Epochs.EPOCH_SECONDS;
    clock.advanceSeconds(Epochs.EPOCH_SECONDS - secondOfEpoch + 60);
    exchangeAll(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "group"})
  void messageArrivesAfterWithdrawnOnes(String recipient) {
    sendBurst(recipient, RUN_COUNT, TTL_SECONDS);
    alice.getMessenger().deleteConversation(alice.getContact(recipient).id());
    alice.send(recipient, "hello");

    bob.carry(alice.meetCarrier());

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "group"})
  void messagesArriveBetweenExpiredOnesAlsoAfterRestarts(String recipient) {
    sendBurst(recipient, RUN_COUNT, 60);
    alice.send(recipient, "first");
    sendBurst(recipient, 3 * RUN_COUNT, 60);
    alice.send(recipient, "second");
    alice.restart();
    clock.advanceSeconds(DAY_SECONDS);
    List<byte[]> envelopes = alice.meetCarrier();

    bob.carry(envelopes.subList(1, envelopes.size()));
    assertThat(bob.receiveTexts()).containsExactly("second");
    bob.restart();
    bob.carry(envelopes);

    assertThat(bob.receiveTexts()).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "group"})
  void messageArrivesAfterEnvelopesAndMarkersThatCarriersLost(String recipient) {
    for (int encounter = 0; encounter < 20; encounter++) {
      sendBurst(recipient, RUN_COUNT / 20, TTL_SECONDS);
      alice.meetCarrier();
    }
    clock.advanceSeconds(3 * HOUR_SECONDS);
    alice.send(recipient, "hello");

    bob.carry(alice.meetCarrier());

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "group"})
  void messagesArriveAfterManyErasures(String recipient) {
    sendBurst(recipient, 10, TTL_SECONDS);
    for (int border = 0; border < RUN_COUNT / 10; border++) {
      if (border % 20 == 0) {
        alice.meetCarrier();
      }
      alice.eraseEnvelopes();
      alice.endpoint.resealPending();
    }

    bob.carry(alice.meetCarrier());

    assertThat(bob.receiveTexts()).hasSize(10);
  }

  @Test
  void restartRepeatsNoMarkerOfAnEarlierDayWhoseMessagesAreAcknowledged() {
    sendBurst("bob", 20, TTL_SECONDS);
    bob.carry(alice.meetCarrier());
    exchangeAll(24);
    assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
    alice.restart();

    assertThat(alice.meetCarrier()).isEmpty();
  }

  @Test
  void markerOfPendingEnvelopesHasTheWeightAndLengthOfAReceipt() {
    sendBurst("bob", 20, TTL_SECONDS);

    assertLatestMarker(Priority.CONTROL);
  }

  @Test
  void onlyTheFirstMarkerAfterExpiredEnvelopesHasTheWeightOfAMessage() {
    sendBurst("bob", 20, 60);
    clock.advanceSeconds(HOUR_SECONDS);
    alice.send("bob", "first");
    assertLatestMarker(Priority.ORDINARY);

    clock.advanceSeconds(3 * HOUR_SECONDS);
    alice.send("bob", "second");
    assertLatestMarker(Priority.CONTROL);

    alice.restart();
    assertLatestMarker(Priority.CONTROL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markerPastANewRunHasTheWeightOfAMessageAlsoAfterARestart(boolean restartsFirst) {
    sendBurst("bob", 20, TTL_SECONDS);
    assertLatestMarker(Priority.CONTROL);
    if (restartsFirst) {
      alice.restart();
    }
    sendBurst("bob", 200, 60);
    clock.advanceSeconds(HOUR_SECONDS);
    alice.send("bob", "hello");
    if (!restartsFirst) {
      alice.restart();
    }
    assertLatestMarker(Priority.ORDINARY);

    alice.restart();
    alice.send("bob", "within the lookahead");
    assertLatestMarker(Priority.CONTROL);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "19, true"})
  void restartsLeaveAMarkerForANewRun(long hour, boolean isUrgent) {
    clock.advanceSeconds(hour * HOUR_SECONDS);
    sendBurst("bob", 20, TTL_SECONDS);
    alice.getMessenger().send("bob", new byte[1], TTL_SECONDS, null, isUrgent);
    for (int restart = 0; restart < 20; restart++) {
      alice.meetCarrier();
      alice.restart();
    }
    sendBurst("bob", RUN_COUNT, 60);
    clock.advanceSeconds(HOUR_SECONDS);
    alice.send("bob", "hello");

    bob.carry(alice.meetCarrier());

    assertThat(bob.receiveTexts()).contains("hello");
  }

  private void assertLatestMarker(Priority expected) {
    List<byte[]> envelopes = alice.meetCarrier();
    assertThat(alice.priorities).last().isEqualTo(expected);
    assertThat(envelopes.get(envelopes.size() - 1).length <= Envelope.MAX_CONTROL_BYTES)
        .isEqualTo(expected == Priority.CONTROL);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void recipientRequestsTheMarkerAndThenTheMessage(long seed) {
    alice.setSeed(100 + seed);
    bob.setSeed(200 + seed);
    sendBurst("bob", RUN_COUNT, 60);
    clock.advanceSeconds(6 * HOUR_SECONDS);
    alice.send("bob", "hello");
    List<byte[]> envelopes = alice.meetCarrier();

    // The addresses rotate from a random start, so the marker and the message take up to 3
    // requests.
    for (int request = 0; request < 3; request++) {
      bob.fetch(envelopes);
    }

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void listMessageArrivesInAMembersNewZone() {
    sendBurst("group", RUN_COUNT, 60);
    alice.meetCarrier();
    clock.advanceSeconds(2 * HOUR_SECONDS);
    bob.tripZone = 2;
    bob.send("alice", "on a trip");
    alice.fetch(bob.takeEnvelopes());
    alice.send("group", "hello");

    bob.carry(
        alice.meetCarrier().stream()
            .filter(envelope -> Envelope.getZone(envelope, 0) == 2)
            .toList());

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void handshakeArrivesAfterManyErasures() {
    TestEndpoint carol = createEndpoint();
    carol.getMessenger().acceptInvitation("bob", bob.getMessenger().createInvitation("carol"));
    carol.send("bob", "hello");
    for (int border = 0; border < 100; border++) {
      carol.eraseEnvelopes();
      carol.endpoint.resealPending();
    }

    bob.carry(carol.meetCarrier());

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void markerAddressesAreUsedOnceAndTheLastMarkerStatesTheFinalCount() {
    int initialCount = alice.usedAddresses.size();
    for (int restart = 0; restart < 40; restart++) {
      sendBurst("bob", 25, TTL_SECONDS);
      alice.meetCarrier();
      alice.restart();
      clock.advanceSeconds(HOUR_SECONDS / 2);
    }
    alice.meetCarrier();
    alice.send("bob", "hello");
    List<byte[]> envelopes = new ArrayList<>(alice.meetCarrier());
    clock.advanceSeconds(3 * HOUR_SECONDS);
    envelopes.addAll(alice.meetCarrier());

    bob.carry(envelopes);

    assertThat(bob.receiveTexts()).contains("hello");
    assertThat(alice.usedAddresses).doesNotHaveDuplicates();
    assertThat(alice.usedAddresses.size() - initialCount)
        .isGreaterThanOrEqualTo(RUN_COUNT + 1 + CountMarker.MAX_COUNT);
  }

  @Test
  void recipientWithManyChannelsTestsLaterMarkersOnceADayHasAnEnvelope() {
    TestEndpoint office = new TestEndpoint(clock, NETWORK, 77, 64_000_000);
    Messenger messenger = office.getMessenger();
    messenger.runBatch(
        () -> IntStream.range(0, 20_000).forEach(index -> messenger.createInvitation("w" + index)));
    TestEndpoint.importChannel(alice, "alice", office, "office");
    alice.send("office", "first");
    office.carry(alice.meetCarrier());
    // Each restart takes a further marker, and 20,000 channels leave an idle day six.
    for (int lostCount = 0; lostCount < 7; lostCount++) {
      sendBurst("office", 25, TTL_SECONDS);
      alice.meetCarrier();
      alice.restart();
    }
    alice.send("office", "last");

    office.carry(alice.meetCarrier());

    assertThat(office.receiveTexts()).containsExactly("first", "last");
  }

  @Test
  void markerOfAListNeedsTheOwnersSignature() {
    byte[] epochKey = new byte[32];
    byte[] ownerKey = new byte[32];
    byte[] memberKey = new byte[32];
    memberKey[0] = 1;
    byte[] publicKey = Ed25519.generatePublicKey(ownerKey);

    assertThat(CountMarker.decode(CountMarker.encode(9, epochKey, ownerKey), epochKey, publicKey))
        .isEqualTo(9);
    assertThat(CountMarker.decode(CountMarker.encode(9, epochKey, memberKey), epochKey, publicKey))
        .isNegative();
    assertThat(CountMarker.decode(CountMarker.encode(9, epochKey, null), epochKey, publicKey))
        .isNegative();
  }

  private void sendBurst(String recipient, int count, int ttlSeconds) {
    alice
        .getMessenger()
        .runBatch(
            () -> {
              for (int index = 0; index < count; index++) {
                alice.getMessenger().send(recipient, new byte[1], ttlSeconds, null);
              }
            });
  }
}
