package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** A move between two zones that have the same digest. */
class ZoneDigestTest extends EndpointPairFixture {
  @Test
  void stalePacketDoesNotConfirmTheMove() {
    assertThat(Zones.getDigest(Zones.pack(7, -1))).isEqualTo(Zones.getDigest(Zones.pack(0, -1)));
    NetworkFile network = TestNetwork.createBuilder(8).build();
    alice = new TestEndpoint(clock, network, 1);
    bob = new TestEndpoint(clock, network, 2);
    importChannel();
    bob.send("alice", "before the move");
    alice.fetch(bob.takeEnvelopes());
    bob.homeZone = 7;
    bob.runDueTasks();
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    assertThat(bob.takeEnvelopes()).as("the lost update").isNotEmpty();
    bob.carry(alice.takeEnvelopes());
    assertThat(bob.endpoint.channels.get("alice").zones.isUpdatePending()).isTrue();

    exchangeEnvelopes(4 * 24);

    assertThat(bob.endpoint.channels.get("alice").zones.isUpdatePending()).isFalse();
    assertChannelWorks();
  }
}
