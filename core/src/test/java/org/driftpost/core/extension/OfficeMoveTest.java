package org.driftpost.core.extension;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The office moves from site 0 to site 2, and the operator's node lives there or at site 1. */
class OfficeMoveTest {
  private static final int DAY_SECONDS = 24 * 3600;
  private static final List<RelaySite> SITES =
      List.of(createSite(0, 0, 200), createSite(10_000, 0, 200), createSite(20_000, 0, 200));

  private final TestNetwork network = new TestNetwork(createBuilder(SITES).build(), SIGNING_KEY, 1);

  @ParameterizedTest
  @CsvSource({"2, true", "2, false", "1, true", "1, false"})
  void reportIsAddressedToTheZoneOfAMovedOffice(int operatorSite, boolean relayHasUpdate) {
    TestDevice operator = network.addPhone(0);
    TestDevice relay = network.addRelay(1);
    String invitation = operator.node.getMessenger().createInvitation("relay");
    relay.node.getMessenger().acceptInvitation("operator", invitation);
    TestDevice courier = network.addPhone(1);
    NetworkFile update =
        NetworkBuilder.startUpdate(SIGNING_KEY, network.file)
            .setOfficeZone(network.getZone(2))
            .build();
    operator.moveTo(operatorSite);
    operator.node.enroll(network.issueVillageCode(2));
    operator.node.updateNetwork(update);
    List<String> expected = new ArrayList<>();
    List<String> received = new ArrayList<>();
    for (int day = 0; day < 12; day++) {
      if (day == 6 && relayHasUpdate) {
        courier.node.updateNetwork(update);
        courier.moveTo(1);
        network.meet(courier, relay);
      } else if (day == 8) {
        relay.restartAfterPowerLoss();
      }
      expected.add("report " + day);
      relay.send("operator", "report " + day);
      // A new phone has no update to pass on.
      TestDevice visitor = network.addPhone(1);
      network.meet(visitor, relay);
      visitor.node.updateNetwork(update);
      for (int step = 0; step < 4; step++) {
        network.clock.advanceSeconds(DAY_SECONDS / 4);
        relay.node.runDueTasks();
        operator.moveTo(operatorSite);
        visitor.moveTo(operatorSite);
        network.meet(visitor, operator);
      }
      received.addAll(operator.receiveTexts());
    }

    assertThat(received).containsExactlyInAnyOrderElementsOf(expected);
    List<Integer> zones = new ArrayList<>();
    relay.node.forEachEnvelope((address, zone, count) -> zones.add(zone));
    assertThat(zones).containsOnly(network.getZone(relayHasUpdate ? 2 : 0));
  }

  @Test
  void laterFileWithoutTheMoveRestoresTheInvitationsZone() {
    TestDevice relay = network.addRelay(1);
    String invitation = network.addPhone(0).node.getMessenger().createInvitation("relay");
    relay.node.getMessenger().acceptInvitation("operator", invitation);
    relay.node.updateNetwork(
        NetworkBuilder.startUpdate(SIGNING_KEY, network.file)
            .setOfficeZone(network.getZone(2))
            .build());
    // The next day's handshake saves the channel.
    network.clock.advanceSeconds(2 * DAY_SECONDS);
    relay.node.runDueTasks();
    relay.send("operator", "first");
    NetworkFile restored = NetworkBuilder.startUpdate(SIGNING_KEY, network.file).build();
    relay.node.updateNetwork(NetworkBuilder.startUpdate(SIGNING_KEY, restored).build());
    network.clock.advanceSeconds(4 * DAY_SECONDS);
    relay.node.runDueTasks();

    relay.send("operator", "second");

    List<Integer> zones = new ArrayList<>();
    relay.node.forEachEnvelope((address, zone, count) -> zones.add(zone));
    assertThat(zones).containsOnly(network.getZone(0));
  }

  @Test
  void relayThatIsInvitedWhileTheNodeLivesOutsideTheOfficeZoneIsRead() {
    NetworkFile update =
        NetworkBuilder.startUpdate(SIGNING_KEY, network.file)
            .setOfficeZone(network.getZone(2))
            .build();
    TestDevice operator = network.addPhone(2);
    operator.node.updateNetwork(update);
    for (int step = 0; step < 40; step++) {
      network.clock.advanceSeconds(DAY_SECONDS / 4);
      operator.moveTo(1);
      operator.node.runDueTasks();
    }
    assertThat(operator.node.getStatus().homeZone()).isEqualTo(network.getZone(1));
    TestDevice relay = network.addRelay(1);
    String invitation = operator.node.getMessenger().createInvitation("relay");
    relay.node.getMessenger().acceptInvitation("operator", invitation);
    relay.node.updateNetwork(update);
    relay.send("operator", "report");
    TestDevice visitor = network.addPhone(1);
    visitor.node.updateNetwork(update);

    network.meet(visitor, relay);
    for (int visit = 0; visit < 4; visit++) {
      network.clock.advanceSeconds(DAY_SECONDS / 4);
      visitor.moveTo(1);
      network.meet(visitor, operator);
    }

    assertThat(operator.receiveTexts()).containsExactly("report");
  }
}
