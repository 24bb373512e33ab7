package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.channel.api.SentMessage.State.CANCELLED;
import static org.driftpost.core.channel.api.SentMessage.State.DELIVERED;
import static org.driftpost.core.channel.api.SentMessage.State.QUEUED;
import static org.driftpost.core.channel.api.SentMessage.State.SENT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several items in one envelope. */
class BundleTest extends EndpointPairFixture {
  @BeforeEach
  void connect() {
    importChannel();
  }

  @Test
  void burstLeavesInOneEnvelopeAndArrivesInOrderWithoutAMarker() {
    List<String> texts = IntStream.range(0, 12).mapToObj(index -> "text " + index).toList();
    for (String text : texts) {
      alice.send("bob", text);
      clock.advanceSeconds(200);
    }
    List<byte[]> envelopes = alice.meetCarrier();

    assertThat(envelopes).hasSize(1);
    assertThat(alice.getOutboxStates()).containsOnly(SENT);
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).isEqualTo(texts);
    applyVaccines(bob, alice);
    assertThat(alice.getOutboxStates()).containsOnly(DELIVERED);
  }

  @Test
  void itemStaysAloneIfTheEnvelopeHasLeftOrEndsAnHourEarlierOrOneIsUrgent() {
    alice.send("bob", "left");
    assertThat(alice.takeEnvelopes()).hasSize(1);
    alice.send("bob", "early");
    clock.advanceSeconds(HOUR_SECONDS + 1);
    alice.send("bob", "late");
    alice.getMessenger().send("bob", "urgent".getBytes(UTF_8), TTL_SECONDS, null, true);
    alice.send("bob", "after the urgent one");

    assertThat(bob.fetch(alice.takeEnvelopes())).isEqualTo(4);
    assertThat(bob.deliveredIds).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationSealsTheRestAtAFreshAddress(boolean restarts) {
    alice.send("bob", "first");
    long id = alice.send("bob", "cancelled");
    alice.send("bob", "third");
    long address = Envelope.getAddress(alice.envelopes.get(0), 0);
    if (restarts) {
      alice.restart();
    }
    alice.getMessenger().cancelMessage(id);

    assertThat(alice.getOutboxStates()).containsExactly(QUEUED, CANCELLED, QUEUED);
    List<byte[]> envelopes = alice.takeEnvelopes();
    assertThat(envelopes).noneMatch(envelope -> Envelope.getAddress(envelope, 0) == address);
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).containsExactly("first", "third");
    assertThat(describeConversation(bob, "alice")).containsExactly("first", "third");
  }

  @Test
  void departureAfterARestartMarksEveryItem() {
    alice.send("bob", "first");
    alice.send("bob", "second");
    alice.restart();

    assertThat(alice.takeEnvelopes()).hasSize(1);
    assertThat(alice.getOutboxStates()).containsExactly(SENT, SENT);
  }

  @Test
  void expiredItemWithholdsTheVaccineAndCausesNoNewEnvelope() {
    alice.getMessenger().send("bob", "short".getBytes(UTF_8), 5 * HOUR_SECONDS, null);
    alice.getMessenger().send("bob", "long".getBytes(UTF_8), 6 * HOUR_SECONDS, null);
    List<byte[]> envelopes = alice.takeEnvelopes();
    clock.advanceSeconds(5 * HOUR_SECONDS + 1);

    assertThat(alice.takeEnvelopes()).isEmpty();
    assertThat(bob.fetch(envelopes)).isEqualTo(1);
    assertThat(bob.receiveTexts()).containsExactly("long");
    assertThat(bob.vaccines).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directDeliveryVaccinatesNoEnvelopeWithAnItemThatHasExpired(boolean restarts) {
    alice.getMessenger().send("bob", "short".getBytes(UTF_8), 5 * HOUR_SECONDS, null);
    alice.getMessenger().send("bob", "long".getBytes(UTF_8), 6 * HOUR_SECONDS, null);
    long address = Envelope.getAddress(alice.takeEnvelopes().get(0), 0);
    clock.advanceSeconds(5 * HOUR_SECONDS + 1);
    alice.runDueTasks();
    if (restarts) {
      alice.restart();
    }
    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(bob.receiveTexts()).containsExactly("long");
    assertThat(Stream.concat(alice.vaccines.stream(), bob.vaccines.stream()))
        .noneMatch(vaccine -> Vaccine.computeAddress(vaccine, 0) == address);
  }

  @Test
  void itemThatAFullInboxDefersArrivesLaterFromTheSameEnvelope() {
    bob = new TestEndpoint(clock, NETWORK, 3, 200_000);
    alice = new TestEndpoint(clock, NETWORK, 4);
    importChannel();
    List<byte[]> envelopes;
    int sentCount = 0;
    do {
      bob.vaccines.clear();
      for (int count = 0; count < 7; count++) {
        alice.send("bob", sentCount++ + IncompressibleText.createString(20));
      }
      envelopes = alice.takeEnvelopes();
    } while (bob.fetch(envelopes) == 1);

    assertThat(bob.vaccines).isEmpty();
    assertThat(bob.receiveTexts()).hasSizeBetween(sentCount - 6, sentCount - 1);
    assertThat(bob.fetch(envelopes)).isEqualTo(1);
    assertThat(bob.deliveredIds).hasSize(sentCount).doesNotHaveDuplicates();
    assertThat(bob.vaccines).hasSize(1);
  }

  @Test
  void directDeliveryOfOneItemLeavesTheEnvelopeValidForTheOthers() {
    alice.send("bob", IncompressibleText.createString(200));
    alice.send("bob", IncompressibleText.createString(90));
    List<byte[]> envelopes = alice.takeEnvelopes();
    assertThat(envelopes).hasSize(1);
    alice.bytesPerSecond = bob.bytesPerSecond = 2700;
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.deliveredIds).hasSize(1);

    assertThat(alice.vaccines).isEmpty();
    assertThat(bob.vaccines).isEmpty();
    bob.fetch(envelopes);
    assertThat(bob.deliveredIds).hasSize(2);
  }

  @Test
  void itemDoesNotJoinAnEnvelopeWhoseAddressADirectDeliveryHasRetired() {
    for (int recordCount = 1; recordCount < 12; recordCount++) {
      alice.send("bob", "direct " + recordCount);
      TestEndpoint.exchangeDirectly(alice, bob, recordCount);
      alice.send("bob", "relayed " + recordCount);
      bob.fetch(alice.takeEnvelopes());

      assertThat(bob.receiveTexts())
          .containsExactly("direct " + recordCount, "relayed " + recordCount);
      exchangeEnvelopes(RECEIPT_HOURS);
    }
  }

  @Test
  void replacementCarriesThePendingReceipts() {
    bob.send("alice", "question");
    alice.fetch(bob.takeEnvelopes());
    alice.send("bob", "first");
    alice.send("bob", "second");
    bob.fetch(alice.takeEnvelopes());

    assertThat(bob.getOutboxStates()).containsExactly(DELIVERED);
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    assertThat(alice.takeEnvelopes()).isEmpty();
  }

  @Test
  void resendsAfterALossShareAnEnvelope() {
    alice.send("bob", "first");
    alice.takeEnvelopes();
    alice.send("bob", "second");
    alice.takeEnvelopes();
    clock.advanceSeconds(55 * HOUR_SECONDS);

    assertThat(bob.fetch(alice.takeEnvelopes())).isEqualTo(1);
    assertThat(bob.receiveTexts()).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void statesStayTrueUnderLossCancellationsAndRestarts(int seed) {
    Random random = new Random(seed);
    List<byte[]> carried = new ArrayList<>();
    List<Long> ids = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(16)) {
        case 0 -> carried.addAll(alice.meetCarrier());
        case 1 -> alice.fetch(bob.meetCarrier());
        case 2 -> alice.restart();
        case 3 -> TestEndpoint.exchangeDirectly(alice, bob, random.nextInt(12));
        case 4 -> clock.advanceSeconds(random.nextInt(2 * HOUR_SECONDS));
        case 5 -> applyVaccines(bob, alice);
        case 6 -> {
          Collections.shuffle(carried, random);
          bob.carry(carried.subList(0, carried.size() / 2));
        }
        case 7 ->
            ids.stream()
                .filter(id -> getState(id) == QUEUED && random.nextInt(3) == 0)
                .forEach(alice.getMessenger()::cancelMessage);
        default -> ids.add(alice.send("bob", IncompressibleText.createString(20 + step % 90)));
      }
      assertThat(ids.stream().filter(id -> getState(id) == DELIVERED)).isSubsetOf(bob.deliveredIds);
    }
    carried.addAll(alice.meetCarrier());
    bob.carry(carried);

    assertThat(bob.deliveredIds)
        .containsExactlyInAnyOrderElementsOf(
            ids.stream().filter(id -> getState(id) != CANCELLED).toList());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void vaccineProvesEveryItemWhateverTheirLifetimes(int seed) {
    Random random = new Random(seed);
    int[] ttlsSeconds = {20, 600, HOUR_SECONDS, TTL_SECONDS, 14 * DAY_SECONDS};
    int[] pausesSeconds = {30, 700, HOUR_SECONDS, 35 * HOUR_SECONDS, TTL_SECONDS - 600};
    List<Long> ids = new ArrayList<>();
    for (int step = 0; step < 120; step++) {
      switch (random.nextInt(14)) {
        case 0, 1 -> alice.meetCarrier();
        case 2 -> bob.carry(alice.meetCarrier());
        case 3 -> alice.fetch(bob.meetCarrier());
        case 4 -> alice.restart();
        case 5 -> TestEndpoint.exchangeDirectly(alice, bob, random.nextInt(20));
        case 6, 7 -> clock.advanceSeconds(pausesSeconds[random.nextInt(pausesSeconds.length)]);
        case 8 -> {
          if (!ids.isEmpty()
              && alice.getMessenger().findSentMessage(ids.get(ids.size() - 1)) != null) {
            alice.getMessenger().deleteMessage(ids.remove(ids.size() - 1));
          }
        }
        default -> {
          int ttlSeconds = ttlsSeconds[random.nextInt(ttlsSeconds.length)];
          alice.runDueTasks();
          ids.add(alice.getMessenger().send("bob", new byte[1], ttlSeconds, null));
        }
      }
      Stream.concat(alice.vaccines.stream(), bob.vaccines.stream())
          .map(vaccine -> Vaccine.computeAddress(vaccine, 0))
          .map(address -> alice.messageIdsByAddress.getOrDefault(address, Set.of()))
          .forEach(vaccinatedIds -> assertThat(vaccinatedIds).isSubsetOf(bob.deliveredIds));
    }
  }

  static IntStream listSeeds() {
    // In the last two, one item withdraws a shared envelope and stays due.
    return IntStream.concat(IntStream.range(0, 40), IntStream.of(531, 753));
  }

  private SentMessage.State getState(long id) {
    return alice.getMessenger().findSentMessage(id).state();
  }

  private static void applyVaccines(TestEndpoint source, TestEndpoint target) {
    source.vaccines.forEach(
        vaccine -> target.endpoint.handleVaccine(Vaccine.computeAddress(vaccine, 0)));
    target.runDueTasks();
  }
}
