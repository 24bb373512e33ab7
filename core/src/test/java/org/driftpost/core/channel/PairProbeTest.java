package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.junit.jupiter.api.Test;

/** Probes between two devices that have ended up with different sessions. */
class PairProbeTest extends GroupFixture {
  @Test
  void nodeWithManyChannelsTestsForThePairHandshakeThatItsProbeRequests() {
    bob = addContact("bob");
    for (int index = 0; index < 120; index++) {
      byte[] secret = new byte[32];
      secret[0] = (byte) index;
      bob.getMessenger().importChannel("idle" + index, secret, true, 0);
    }
    clock.advanceSeconds(HOUR_SECONDS);
    blockAndUnblock(alice, "bob");
    bob.carry(alice.takeEnvelopes());
    blockAndUnblock(alice, "bob");
    alice.takeEnvelopes();
    clock.advanceSeconds(3 * HOUR_SECONDS);
    alice.takeEnvelopes();
    bob.runDueTasks();
    clock.advanceSeconds(HOUR_SECONDS);
    alice.fetch(bob.takeEnvelopes());
    clock.advanceSeconds(1);

    List<Long> addresses =
        alice.takeEnvelopes().stream().map(envelope -> Envelope.getAddress(envelope, 0)).toList();

    for (int encounter = 0; encounter < 3; encounter++) {
      LongArrayList tested = new LongArrayList();
      bob.endpoint.collectExpectedAddresses(Role.PHONE, tested);
      assertThat(addresses).anyMatch(tested::contains);
    }
  }

  @Test
  void probeInTheSecondOfAnAbandonedReplyIsRepeatedAtOnce() {
    bob = addContact("bob");
    clock.advanceSeconds(HOUR_SECONDS);
    blockAndUnblock(bob, "alice");
    List<byte[]> pairHandshake = bob.takeEnvelopes();
    bob.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("bob 2"));
    List<byte[]> initiation = bob.takeEnvelopes();
    clock.advanceSeconds(60);
    alice.fetch(initiation);
    bob.fetch(alice.takeEnvelopes());
    alice.fetch(pairHandshake);
    bob.fetch(alice.takeEnvelopes());

    alice.send("bob", "hello");
    for (int roundTrip = 0; roundTrip < MAX_ROUND_TRIPS; roundTrip++) {
      clock.advanceSeconds(60);
      bob.fetch(alice.takeEnvelopes());
      alice.fetch(bob.takeEnvelopes());
    }

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void unblocksInTheSameSecondConnectWithoutATimeout() {
    bob = addContact("bob");
    clock.advanceSeconds(HOUR_SECONDS);
    blockAndUnblock(alice, "bob");
    blockAndUnblock(bob, "alice");

    for (int roundTrip = 0; roundTrip < MAX_ROUND_TRIPS; roundTrip++) {
      bob.fetch(alice.takeEnvelopes());
      alice.fetch(bob.takeEnvelopes());
      clock.advanceSeconds(60);
    }

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void unblockAfterARestartInTheSecondOfTheLastPacketConnectsWithoutATimeout() {
    bob = addContact("bob");
    clock.advanceSeconds(HOUR_SECONDS);
    alice.send("bob", "last");
    bob.fetch(alice.takeEnvelopes());
    alice.restart();
    blockAndUnblock(alice, "bob");

    clock.advanceSeconds(1);
    bob.fetch(alice.takeEnvelopes());
    alice.fetch(bob.takeEnvelopes());

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  private static void blockAndUnblock(TestEndpoint endpoint, String name) {
    long id = endpoint.getContact(name).id();
    endpoint.getMessenger().removeContact(name);
    endpoint.getMessenger().unblockContact(id);
  }
}
