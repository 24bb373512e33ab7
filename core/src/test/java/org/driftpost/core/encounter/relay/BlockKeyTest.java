package org.driftpost.core.encounter.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Blocks stay readable across network updates, and a link follows the phone's site. */
class BlockKeyTest {
  private static final RelaySite MARKET = new RelaySite("market", new Position(380, 380), 200);
  private static final RelaySite RIDGE = new RelaySite("ridge", new Position(30_000, 0), 200);
  private static final RelaySite MILL = new RelaySite("mill", new Position(0, 8000), 200);

  @ParameterizedTest
  @CsvSource({"false, 2000", "false, -300", "true, 2000", "true, 40000"})
  void phonesWithTheOldAndTheNewFileReadEachOthersBlocks(boolean oneZone, int addedXMetres) {
    NetworkBuilder builder = TestNetwork.createBuilder(0).addRelay(MARKET, 0);
    NetworkFile first = (oneZone ? builder : builder.addRelay(RIDGE, 1)).build();
    RelaySite added = new RelaySite("added", new Position(addedXMetres, 0), 200);
    NetworkFile second = addRelay(first, added, oneZone ? 1 : 0);

    assertDelivered(first, second);
    assertDelivered(second, first);
  }

  @Test
  void blocksStayReadableAfterASecondUpdateThatRenamesTheVillage() {
    NetworkFile first = TestNetwork.createBuilder(0).addRelay(MARKET).addRelay(RIDGE).build();
    RelaySite added = new RelaySite("added", new Position(2000, 0), 200);
    NetworkFile third =
        NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, addRelay(first, added, 0))
            .addRelay(new RelaySite("bazaar", MARKET.position(), 200), 0)
            .addRelay(new RelaySite("added", new Position(1000, 0), 200), 0)
            .addRelay(RIDGE, 1)
            .build();

    assertDelivered(first, third);
  }

  @Test
  void fixAtAnotherSiteEndsARelayLink() {
    NetworkBuilder builder = TestNetwork.createBuilder(0).addRelay(MARKET, 0).addRelay(MILL, 0);
    TestNetwork network = new TestNetwork(builder.addRelay(RIDGE, 1).build(), 1);
    TestDevice phone = network.addPhone(0);
    phone.node.setPosition(MILL.position());
    TestLink link = new TestLink(phone, network.addRelay(0), TestLink.WIFI).runFor(10, false);
    phone.node.setPosition(MILL.position());
    link.runFor(10, false);
    assertThat(phone.node.getStatus().encounterCount()).isOne();

    phone.node.setPosition(MARKET.position());
    link.runFor(10, false);

    assertThat(phone.node.getStatus().encounterCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"432000, 0, 0", "432000, 431940, 1", "-432000, 0, 1"})
  void onlyALargeBackwardClockStepEndsARelayLink(
      long initialErrorSeconds, long finalErrorSeconds, int expectedEncounterCount) {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
    SettableClock phoneClock = new SettableClock(network.clock.getWallMillis());
    TestDevice phone =
        new TestDevice(network.file, Role.PHONE, 8_000_000, phoneClock, 2, NodeListener.NONE);
    phone.node.enroll(network.issueVillageCode(0));
    phoneClock.setWallMillis(network.clock.getWallMillis() + initialErrorSeconds * 1000);
    phone.moveTo(0);
    TestLink link = new TestLink(phone, network.addRelay(0), TestLink.WIFI).runFor(10, false);
    assertThat(phone.node.getStatus().encounterCount()).isOne();

    phoneClock.setWallMillis(network.clock.getWallMillis() + finalErrorSeconds * 1000);
    link.runFor(10, false);

    assertThat(phone.node.getStatus().encounterCount()).isEqualTo(expectedEncounterCount);
  }

  private static NetworkFile addRelay(NetworkFile previous, RelaySite added, int zone) {
    NetworkBuilder builder =
        NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, previous).addRelay(MARKET, 0);
    if (previous.getZoneMap().getZoneCount() > 1) {
      builder.addRelay(RIDGE, 1);
    }
    return builder.addRelay(added, zone).build();
  }

  private static void assertDelivered(NetworkFile uploaderFile, NetworkFile readerFile) {
    TestNetwork uploaders = new TestNetwork(uploaderFile, 1);
    TestDevice carrier = uploaders.addPhone(0);
    carrier.node.setPosition(MARKET.position());
    List<byte[]> envelopes = uploaders.createEnvelopes(3, 6, 0);
    uploaders.createPeer(0, 0).sendCopies(envelopes, 4).visit(carrier);
    TestDevice relay = uploaders.addRelay(0);
    uploaders.meet(carrier, relay);
    TestDevice reader = new TestNetwork(readerFile, 2).addPhone(0);
    reader.node.setPosition(MARKET.position());

    // A relay that takes a new edition ends its links.
    uploaders.meet(relay, reader);
    uploaders.meet(relay, reader);

    assertThat(reader.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }
}
