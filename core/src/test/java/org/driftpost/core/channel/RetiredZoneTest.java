package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bob is known in zone 0, which has merged into zone 1, and lives in zone 3. */
class RetiredZoneTest extends EndpointPairFixture {
  private NetworkFile mergedNetwork;

  @BeforeEach
  void mergeZones() {
    mergedNetwork = mergeLowerZones(NETWORK, 1);
    bob = new TestEndpoint(clock, mergedNetwork, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageToAnUnconfirmedFormerHomeArrives(boolean senderHasUpdate) {
    alice = new TestEndpoint(clock, senderHasUpdate ? mergedNetwork : NETWORK, 1);
    importChannel();
    bob.homeZone = 3;
    clock.advanceSeconds(DAY_SECONDS);
    bob.takeEnvelopes();
    alice.send("bob", "hello");
    List<byte[]> envelopes = alice.takeEnvelopes();
    assertThat(envelopes)
        .map(envelope -> Envelope.getZone(envelope, 0))
        .containsExactly(senderHasUpdate ? 1 : 0);

    bob.carry(envelopes);

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  /** Alice addresses zone 1, which Bob's file does not name as a successor of zone 0. */
  @Test
  void messageFromASenderWithTheFileBetweenTwoMergesArrives() {
    alice = new TestEndpoint(clock, mergedNetwork, 1);
    bob = new TestEndpoint(clock, mergeLowerZones(mergedNetwork, 2), 2);
    importChannel();
    bob.homeZone = 3;
    clock.advanceSeconds(DAY_SECONDS);
    bob.takeEnvelopes();
    alice.send("bob", "hello");

    bob.carry(alice.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void invitationThatNamesTheRetiredZoneConnects() {
    alice = new TestEndpoint(clock, mergedNetwork, 1);
    String invitation = bob.getMessenger().createInvitation("alice");
    bob.homeZone = 3;
    alice.getMessenger().acceptInvitation("bob", invitation);
    alice.send("bob", "hello");

    bob.carry(alice.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  private static NetworkFile mergeLowerZones(NetworkFile previous, int targetZone) {
    NetworkBuilder update = NetworkBuilder.startUpdate(NetworkFixtures.SIGNING_KEY, previous);
    for (int zone = 0; zone < TestEndpoint.ZONE_COUNT; zone++) {
      update.addRelay(NetworkFixtures.createSite(zone * 4000, 0, 150), Math.max(targetZone, zone));
    }
    return update.build();
  }
}
