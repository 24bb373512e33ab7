package org.driftpost.core.extension;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createKey;
import static org.driftpost.core.network.NetworkFixtures.createRandomSites;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Updates, beacons and a box's own messages, between real nodes with the default settings. */
class OperatedNetworkTest {
  private static final int DAY_SECONDS = 24 * 3600;
  private static final List<RelaySite> SITES =
      List.of(createSite(0, 0, 200), createSite(10_000, 0, 200));

  private final TestNetwork network = new TestNetwork(createBuilder(SITES).build(), SIGNING_KEY, 1);

  @Test
  void updateOf300BoxesSpreadsThroughShortLossyEncountersAndSurvivesPowerLoss() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, network.file);
    SITES.forEach(site -> builder.keepRelay(site, site.position()));
    createRandomSites(298, 200_000, 1).forEach(builder::addRelay);
    NetworkFile update = builder.build();
    TestDevice phone = network.addPhone(0);
    TestDevice source = network.addPhone(0);
    source.node.updateNetwork(update);

    int encounterCount = 0;
    for (; phone.node.getNetwork().getSerialNumber() == 1; encounterCount++) {
      assertThat(encounterCount).isLessThan(30);
      new TestLink(phone, source, new LinkProperties(254, 680))
          .withLoss(0.05, network.random)
          .runFor(10, true)
          .close();
    }
    phone.restartAfterPowerLoss();

    assertThat(encounterCount).isGreaterThan(1);
    assertThat(phone.node.getNetwork()).isSameAs(update);
  }

  @Test
  void rotationShutsOutOnlyNodesThatMissTheOverlap() {
    TestDevice box = network.addRelay(0);
    TestDevice present = network.addPhone(0);
    TestDevice absent = network.addPhone(0);
    long switchSeconds = network.clock.getWallMillis() / 1000 + DAY_SECONDS;
    present.node.updateNetwork(
        NetworkBuilder.startUpdate(SIGNING_KEY, network.file)
            .rotateKey(createKey(8), switchSeconds)
            .build());
    network.meet(present, box);
    assertThat(acceptsBeacon(box, absent)).isTrue();

    network.clock.advanceSeconds(3 * DAY_SECONDS);

    assertThat(acceptsBeacon(box, present)).isTrue();
    assertThat(acceptsBeacon(present, box)).isTrue();
    assertThat(acceptsBeacon(box, absent)).isFalse();
  }

  @Test
  void restartedRelayKnowsItsZoneButNeverMovesAPhone() {
    TestDevice box = createUnplacedDevice(Role.RELAY);
    box.node.setRelayCredential(
        RelayCredential.issue(SIGNING_KEY, 1, TestNetwork.getPosition(1), createKey(3)));
    box.restartAfterPowerLoss();
    TestDevice phone = createUnplacedDevice(Role.PHONE);

    network.meet(phone, box);

    assertThat(box.node.getStatus().currentZone()).isEqualTo(network.getZone(1));
    assertThat(phone.node.getStatus().currentZone()).isEqualTo(-1);
  }

  /** The courier meets the operator only, so no handshake reply is certain to reach the box. */
  @Test
  void boxInstalledLongAfterItsInvitationReachesTheOperatorForWeeks() {
    TestDevice operator = network.addPhone(0);
    TestDevice box = network.addRelay(1);
    String invitation = operator.node.getMessenger().createInvitation("box");
    network.clock.advanceSeconds(60 * DAY_SECONDS);
    box.node.getMessenger().acceptInvitation("operator", invitation);

    List<String> expected = new ArrayList<>();
    List<String> received = new ArrayList<>();
    for (int day = 0; day < 40; day++) {
      expected.add("report " + day);
      box.send("operator", "report " + day);
      TestDevice courier = network.addPhone(0);
      network.clock.advanceSeconds(DAY_SECONDS / 4);
      courier.node.setPosition(TestNetwork.getPosition(1));
      network.meet(courier, box);
      network.clock.advanceSeconds(DAY_SECONDS / 4);
      courier.node.setPosition(TestNetwork.getPosition(0));
      for (int meeting = 0; meeting < 2; meeting++) {
        network.meet(courier, operator);
        network.clock.advanceSeconds(DAY_SECONDS / 4);
      }
      received.addAll(operator.receiveTexts());
    }

    assertThat(received).containsAll(expected.subList(0, expected.size() - 2));
  }

  @Test
  void phoneWithoutTheUpdateSendsToNewZone() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, network.file);
    SITES.forEach(site -> builder.keepRelay(site, site.position()));
    TestDevice villager = network.addPhone(0);
    villager.node.updateNetwork(builder.addRelay(createSite(20_000, 0, 200)).build());
    long untilSeconds = network.clock.getWallMillis() / 1000 + DAY_SECONDS;
    TestDevice courier = network.addPhone(0);
    TestDevice sender = network.addPhone(0);
    byte[] secret = createKey(4);
    sender.node.getMessenger().importChannel("villager", secret, true, 2);
    villager.node.getMessenger().importChannel("sender", secret, false, 0);
    sender.send("villager", "hello");
    network.meet(sender, courier);
    network.meet(villager, courier);
    network.meet(courier, sender);
    courier.node.setTrip(2, untilSeconds);
    network.meet(courier, sender);

    List<Integer> carriedZones = new ArrayList<>();
    courier.node.forEachEnvelope((address, zone, count) -> carriedZones.add(zone));
    assertThat(carriedZones).contains(2);
  }

  private TestDevice createUnplacedDevice(Role role) {
    return new TestDevice(
        network.file, role, 1_000_000, network.clock, network.random.nextLong(), NodeListener.NONE);
  }

  private static boolean acceptsBeacon(TestDevice listener, TestDevice sender) {
    byte[] beacon = sender.node.createBeacon();
    return listener.node.acceptEncounter(TestLink.WIFI, beacon, beacon.length) != null;
  }
}
