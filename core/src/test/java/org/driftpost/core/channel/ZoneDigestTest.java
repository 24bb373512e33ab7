package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    assertThat(bob.getInternals().getZones("alice").isUpdatePending()).isTrue();

    exchangeEnvelopes(4 * 24);

    assertThat(bob.getInternals().getZones("alice").isUpdatePending()).isFalse();
    assertChannelWorks();
  }

  @ParameterizedTest
  @CsvSource({"16, 14, 12, -1", "0, 5, 1, 0", "1, -1, 1, 3"})
  void stalePacketDoesNotConfirmAChangeFromOrToASecondZone(
      int formerHome, int formerTrip, int home, int trip) {
    assertThat(Zones.getDigest(Zones.pack(home, trip)))
        .isEqualTo(Zones.getDigest(Zones.pack(formerHome, formerTrip)));
    NetworkFile network = TestNetwork.createBuilder(17).build();
    alice = new TestEndpoint(clock, network, 1);
    bob = new TestEndpoint(clock, network, 2);
    bob.homeZone = formerHome;
    importChannel();
    bob.tripZone = formerTrip;
    exchangeEnvelopes(2 * RECEIPT_HOURS);
    bob.send("alice", "before the change");
    alice.fetch(bob.takeEnvelopes());
    bob.homeZone = home;
    bob.tripZone = trip;
    bob.runDueTasks();
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    assertThat(bob.takeEnvelopes()).as("the lost update").isNotEmpty();
    bob.restart();
    bob.carry(alice.takeEnvelopes());
    assertThat(bob.getInternals().getZones("alice").isUpdatePending()).isTrue();

    exchangeEnvelopes(4 * 24);

    assertThat(bob.getInternals().getZones("alice").isUpdatePending()).isFalse();
    assertChannelWorks();
  }
}
