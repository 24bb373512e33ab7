package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VaccineTest extends EndpointPairFixture {
  @BeforeEach
  void connect() {
    bob.homeZone = 2;
    importChannel();
  }

  @Test
  void recipientReleasesAVaccineThatTheSenderTakesAsAReceipt() {
    alice.send("bob", "hello");
    byte[] envelope = alice.takeEnvelopes().get(0);
    bob.fetch(List.of(envelope));
    assertThat(bob.vaccines).hasSize(1);
    byte[] vaccine = bob.vaccines.get(0);
    long expirySeconds = Envelope.getExpirySeconds(envelope, 0);
    assertThat(Vaccine.computeAddress(vaccine, 0)).isEqualTo(Envelope.getAddress(envelope, 0));
    assertThat(Vaccine.isValidFor(vaccine, 0, 2, expirySeconds)).isTrue();
    assertThat(Vaccine.isValidFor(vaccine, 0, 1, expirySeconds)).isFalse();
    assertThat(Vaccine.isValidFor(vaccine, 0, 2, expirySeconds + 2 * DAY_SECONDS)).isFalse();
    alice.restart();
    alice.endpoint.handleVaccine(Envelope.getAddress(envelope, 0));
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
    assertThat(alice.vaccines).isEmpty();
  }

  @Test
  void vaccineEndsALongSilenceAlsoAfterARestart() {
    alice.getMessenger().send("bob", new byte[1], Messenger.MAX_TTL_SECONDS, null);
    alice.takeEnvelopes();
    clock.advanceSeconds(8 * DAY_SECONDS);
    List<byte[]> envelopes = alice.takeEnvelopes();
    assertThat(alice.getContact("bob").problem()).isEqualTo(Contact.Problem.UNANSWERED);

    envelopes.forEach(each -> alice.endpoint.handleVaccine(Envelope.getAddress(each, 0)));
    alice.store.commit();
    alice.restart();

    assertThat(alice.getContact("bob").problem()).isNull();
  }

  @Test
  void senderReleasesVaccinesForTheOtherEnvelopesOfADeliveredMessage() {
    alice.send("bob", "hello");
    long firstAddress = Envelope.getAddress(alice.takeEnvelopes().get(0), 0);
    // The receipt is overdue, so the message gets a second envelope.
    alice.getInternals().setDelaySeconds("bob", 60);
    clock.advanceSeconds(2 * DAY_SECONDS);
    assertThat(alice.takeEnvelopes()).hasSize(1);

    alice.endpoint.handleVaccine(firstAddress);
    assertThat(alice.vaccines).hasSize(1);
    assertThat(alice.usedAddresses.subList(1, alice.usedAddresses.size()))
        .contains(Vaccine.computeAddress(alice.vaccines.get(0), 0));
  }

  @Test
  void refusedMessageGetsNoVaccine() {
    alice.getMessenger().send("bob", new byte[1], 60, null);
    clock.advanceSeconds(60);
    assertThat(bob.fetch(alice.takeEnvelopes())).isEqualTo(1);
    assertThat(bob.vaccines).isEmpty();
  }

  @Test
  void directDeliveryVaccinatesOnlyEnvelopesThatHaveLeft() {
    alice.send("bob", "has left");
    long address = Envelope.getAddress(alice.takeEnvelopes().get(0), 0);
    alice.send("bob", "has not left");
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.vaccines)
        .map(vaccine -> Vaccine.computeAddress(vaccine, 0))
        .containsExactly(address);
    assertThat(alice.vaccines)
        .map(vaccine -> Vaccine.computeAddress(vaccine, 0))
        .containsExactly(address);
    assertThat(alice.envelopes).isEmpty();
  }

  @Test
  void directDeliveryOfAnEarlyMessageVaccinatesNoAddressOfTheFinalChain() {
    alice = new TestEndpoint(clock, NETWORK, 3);
    bob = new TestEndpoint(clock, NETWORK, 4);
    acceptInvitation();
    bob.fetch(alice.takeEnvelopes());
    alice.send("bob", "early");
    alice.send("bob", "early");
    alice.takeEnvelopes();
    alice.fetch(bob.takeEnvelopes());
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.receiveTexts()).containsExactly("early", "early");
    alice.takeEnvelopes();
    alice.send("bob", "later");
    alice.send("bob", "later");
    for (byte[] envelope : alice.takeEnvelopes()) {
      assertThat(bob.vaccines)
          .noneMatch(
              vaccine -> Vaccine.computeAddress(vaccine, 0) == Envelope.getAddress(envelope, 0));
      assertThat(bob.fetch(List.of(envelope))).isEqualTo(1);
    }
  }
}
