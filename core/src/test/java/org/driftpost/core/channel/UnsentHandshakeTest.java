package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.envelope.Envelope;
import org.junit.jupiter.api.Test;

/** No eviction takes an unsent envelope, so a handshake's repeats must not accumulate (GR181). */
class UnsentHandshakeTest extends EndpointPairFixture {
  @Test
  void repeatsAndSearchesWithdrawTheUnsentEnvelopesOfEarlierEpochs() {
    acceptInvitation();
    alice.send("bob", "keeps the searches frequent");
    for (int hour = 0; hour < 66; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      alice.restart();
      alice.runDueTasks();
    }

    for (int zone = 0; zone < TestEndpoint.ZONE_COUNT; zone++) {
      bob.homeZone = zone;
      bob.restart();
      assertThat(listUnsentEnvelopes(alice, bob, ReceiveChain.Kind.INVITATION))
          .as("zone %d", zone)
          .hasSizeBetween(1, 2);
    }
  }

  @Test
  void repeatsOfOneEpochKeepOnlyTheFirstAndTheLatestUnsentEnvelope() {
    acceptInvitation();
    bob.fetch(alice.takeEnvelopes());
    bob.runDueTasks();
    byte[] firstReply = listUnsentEnvelopes(bob, alice, ReceiveChain.Kind.REPLY).get(0);
    // Each start repeats the pending handshake.
    for (int repeat = 0; repeat < 5; repeat++) {
      clock.advanceSeconds(60);
      bob.restart();
      bob.runDueTasks();
    }

    List<byte[]> replies = listUnsentEnvelopes(bob, alice, ReceiveChain.Kind.REPLY);
    assertThat(replies).hasSize(2).startsWith(firstReply);
    alice.fetch(replies.subList(1, 2));
    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  private static List<byte[]> listUnsentEnvelopes(
      TestEndpoint sender, TestEndpoint recipient, ReceiveChain.Kind kind) {
    recipient.fetch(List.of());
    return sender.envelopes.stream()
        .filter(envelope -> Envelope.getZone(envelope, 0) == recipient.homeZone)
        .filter(envelope -> recipient.getInternals().isOnChain(kind, envelope))
        .toList();
  }
}
