package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest extends EndpointPairFixture {
  @BeforeEach
  void connect() {
    importChannel();
  }

  @Test
  void onlyAReceiptSetsDelivered() {
    alice.send("bob", "hello");
    alice.restart();
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.QUEUED);
    List<byte[]> envelopes = alice.takeEnvelopes();
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.SENT);
    bob.fetch(envelopes);
    bob.restart();
    assertThat(bob.takeEnvelopes()).as("a receipt waits for its privacy delay").isEmpty();
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
  }

  @Test
  void lateReceiptTurnsUnconfirmedIntoDelivered() {
    alice.getMessenger().send("bob", new byte[1], HOUR_SECONDS, null);
    bob.fetch(alice.takeEnvelopes());
    clock.advanceSeconds(DAY_SECONDS);
    alice.restart();
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.UNCONFIRMED);
    alice.fetch(bob.takeEnvelopes());
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
  }

  @Test
  void receiptsRideOnReverseTraffic() {
    alice.send("bob", "one");
    alice.send("bob", "two");
    bob.fetch(alice.takeEnvelopes());
    bob.send("alice", "answer");
    clock.advanceSeconds(DAY_SECONDS / 2);
    alice.fetch(bob.takeEnvelopes());
    assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
    assertThat(bob.counters.get(Counter.RECEIPTS_SENT)).isZero();
  }

  @Test
  void lostMessageIsResentAtAFreshAddress() {
    alice.send("bob", "hello");
    alice.takeEnvelopes();
    exchangeEnvelopes(60);
    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(alice.counters.get(Counter.MESSAGES_RESENT)).isEqualTo(1);
    assertThat(alice.usedAddresses).doesNotHaveDuplicates();
  }

  @Test
  void redeliveryJustBeforeExpiryAfterHeavyTrafficAndARestartIsDropped() {
    alice.disableBundles();
    long id = alice.send("bob", "first");
    List<byte[]> original = alice.takeEnvelopes();
    TestEndpoint.exchangeDirectly(alice, bob, 5);
    assertThat(bob.receiveTexts()).containsExactly("first");
    clock.advanceSeconds(60 * HOUR_SECONDS);
    List<byte[]> resent = alice.takeEnvelopes();
    assertThat(resent).hasSize(1);
    for (int i = 0; i < 1000; i++) {
      alice.send("bob", "traffic");
    }
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).hasSize(1000);
    clock.advanceSeconds(12 * HOUR_SECONDS - 1);
    bob.restart();
    assertThat(bob.fetch(original) + bob.fetch(resent)).isEqualTo(1);
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(bob.deliveredIds).containsOnlyOnce(id);
  }

  @Test
  void nothingIsDeliveredOrHandedOutAtExpiry() {
    alice.getMessenger().send("bob", new byte[1], 60, null);
    bob.fetch(alice.takeEnvelopes());
    alice.getMessenger().send("bob", new byte[1], 60, null);
    clock.advanceSeconds(60);
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.deliveredIds).hasSize(1);
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(bob.getMessenger().listInbox(null, 9)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"60, 54", "259200, 258300"})
  void deliveryEndsEarlyToAllowForASlowClock(int ttlSeconds, int deadlineSeconds) {
    alice.disableBundles();
    alice.getMessenger().send("bob", new byte[1], ttlSeconds, null);
    alice.getMessenger().send("bob", new byte[1], ttlSeconds, null);
    List<byte[]> envelopes = alice.takeEnvelopes();
    clock.advanceSeconds(deadlineSeconds - 1);
    bob.fetch(envelopes.subList(0, 1));
    clock.advanceSeconds(1);
    bob.fetch(envelopes);
    assertThat(bob.deliveredIds).hasSize(1);
    assertThat(bob.receiveTexts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 63", "30, 63", "31, 72", "49, 82", "102, 135", "103, 150", "230, 265"})
  void incompressibleMessageTakes33BytesMoreThanItsText(int textBytes, int envelopeBytes) {
    alice.getMessenger().send("bob", new SeededRandom(1).nextBytes(textBytes), TTL_SECONDS, null);
    assertThat(alice.takeEnvelopes().get(0)).hasSize(envelopeBytes);
  }

  @Test
  void erasedEnvelopesAreSealedAgainAtNewAddresses() {
    alice.send("bob", "hello");
    alice.takeEnvelopes();
    alice.endpoint.resealPending();
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(alice.usedAddresses).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void listingChangesNothingAndReceiveHandsOutOnce() {
    alice.send("bob", "one");
    alice.send("bob", "two");
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.getMessenger().listInbox("alice", 9)).hasSize(2);
    assertThat(bob.getMessenger().listInbox("other", 9)).isEmpty();
    assertThat(bob.getMessenger().receive(1)).hasSize(1);
    bob.restart();
    assertThat(bob.receiveTexts()).containsExactly("two");
    assertThat(bob.getMessenger().listInbox(null, 1).get(0).text()).asString().isEqualTo("two");
  }

  @Test
  void alteredEnvelopeDoesNotRetireItsAddress() {
    alice.send("bob", "hello");
    byte[] envelope = alice.takeEnvelopes().get(0);
    for (int position = 1; position < envelope.length; position++) {
      byte[] altered = envelope.clone();
      altered[position] ^= 1;
      assertThat(bob.endpoint.acceptEnvelope(altered, 0)).isFalse();
    }
    assertThat(bob.endpoint.acceptEnvelope(envelope, 0)).isTrue();
    assertThat(bob.endpoint.acceptEnvelope(envelope, 0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "ж", "€", "😀"})
  void byteLimitAppliesToEveryCharacterWidth(String character) {
    int width = character.getBytes(UTF_8).length;
    String text = character.repeat(230 / width) + "a".repeat(230 % width);
    assertThatThrownBy(() -> alice.send("bob", text + "a"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("231 bytes");
    alice.send("bob", text);
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).containsExactly(text);
  }

  @Test
  void largestPacketFitsTheLargestEnvelope() {
    alice.tripZone = 1;
    alice.getMessenger().send("bob", IncompressibleText.createBytes(230), TTL_SECONDS - 1, null);
    alice.takeEnvelopes();
    exchangeEnvelopes(60);
    assertThat(bob.deliveredIds).hasSize(1);
  }

  @Test
  void headerExpiryIsRandomizedWithinTheSlack() {
    alice.disableBundles();
    long expirySeconds = clock.getWallMillis() / 1000 + TTL_SECONDS;
    for (int i = 0; i < 50; i++) {
      alice.send("bob", "x");
    }
    List<Long> slacks =
        alice.takeEnvelopes().stream()
            .map(envelope -> Envelope.getExpirySeconds(envelope, 0) - expirySeconds)
            .distinct()
            .toList();
    assertThat(slacks)
        .hasSizeGreaterThan(2)
        .allMatch(slack -> slack >= 0 && slack <= Envelope.MAX_EXPIRY_SLACK_SECONDS);
  }

  @Test
  void idempotencyKeyReturnsTheFirstIdAfterARestart() {
    long id = alice.getMessenger().send("bob", new byte[1], 60, "key");
    alice.restart();
    assertThat(alice.getMessenger().send("bob", new byte[1], 60, "key")).isEqualTo(id);
    assertThat(alice.getOutboxStates()).hasSize(1);
  }

  @Test
  void runOfLossesDoesNotDesynchronizeTheChannel() {
    alice.disableBundles();
    for (int i = 0; i < 3000; i++) {
      alice.getMessenger().send("bob", new byte[1], 60, null);
    }
    alice.send("bob", "after the losses");
    List<byte[]> envelopes = alice.takeEnvelopes();
    bob.fetch(envelopes.subList(3000, 3001));
    exchangeEnvelopes(60);
    assertThat(bob.receiveTexts()).containsExactly("after the losses");
  }

  @Test
  void channelSurvivesAYearOfSilence() {
    clock.advanceSeconds(365L * DAY_SECONDS);
    assertChannelWorks();
  }

  @Test
  void oldEpochKeysLeaveTheDisk() {
    byte[] secret = NetworkFixtures.createKey(9);
    alice.getMessenger().importChannel("other", secret, true, 0);
    byte[] firstKey =
        Kdf.derive(Kdf.derive(secret, "driftpost import initiator"), "driftpost final");
    assertThat(alice.storage.containsBytes(firstKey)).isTrue();
    clock.advanceSeconds(3 * DAY_SECONDS);
    alice.runDueTasks();
    assertThat(alice.storage.containsBytes(firstKey)).isFalse();
  }

  @Test
  void clockAYearAheadAndCorrectedLosesNothingAndReusesNoAddress() {
    alice.send("bob", "before");
    List<byte[]> envelopes = alice.takeEnvelopes();
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + 365_000L * DAY_SECONDS);
    alice.send("bob", "during");
    alice.runDueTasks();
    bob.fetch(envelopes);
    clock.setWallMillis(correctMillis);
    alice.restart();
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).containsExactly("before");
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).containsExactly("during");
    assertChannelWorks();
    assertThat(alice.usedAddresses).doesNotHaveDuplicates();
  }

  @Test
  void untrustedClockNeitherSendsNorDelivers() {
    alice.send("bob", "hello");
    List<byte[]> envelopes = alice.takeEnvelopes();
    clock.setWallMillis(0);
    assertThatThrownBy(() -> alice.send("bob", "x")).hasMessageContaining("clock");
    bob.runDueTasks();
    assertThat(bob.endpoint.acceptEnvelope(envelopes.get(0), 0)).isFalse();
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.deliveredIds).isEmpty();
  }
}
