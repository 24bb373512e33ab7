package org.driftpost.core.extension;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** Damage makes a relay reset its channel, and its reports are unreadable without that reset. */
class DamagedRelayTest {
  private static final int DAY_SECONDS = 24 * 3600;
  private static final int OFFICE_SITE = 0;
  private static final NetworkFile FILE =
      createBuilder(IntStream.range(0, 4).mapToObj(i -> createSite(10_000 * i, 0, 200)).toList())
          .build();

  @CartesianTest
  void firstVisitorCarriesAReadableReportAfterDamage(
      @IntRangeSource(from = 0, to = 3) int seed,
      @Values(ints = {OFFICE_SITE, 3}) int relaySite,
      @Values(ints = {2, 3, 9}) int reportCount,
      @Values(ints = {0, 30}) int visitDelayHours)
      throws IOException {
    TestNetwork network = new TestNetwork(FILE, SIGNING_KEY, seed);
    TestDevice operator = network.addPhone(OFFICE_SITE);
    TestDevice relay = network.addRelay(relaySite);
    String invitation = operator.node.getMessenger().createInvitation("relay");
    relay.node.getMessenger().acceptInvitation("operator", invitation);
    for (int day = 0; day < reportCount; day++) {
      network.clock.advanceSeconds(DAY_SECONDS);
      relay.node.runDueTasks();
      relay.send("operator", "ok");
      carryReports(network, relay, relaySite, operator);
    }

    // Envelopes within one expiry slack of each other are equally new to a relay.
    network.clock.advanceSeconds(Envelope.MAX_EXPIRY_SLACK_SECONDS);
    relay.node.close();
    damageLog(relay.storage);
    relay.restartAfterProcessKill();
    relay.node.runDueTasks();
    relay.send("operator", "damaged");
    for (int hour = 0; hour < visitDelayHours; hour++) {
      network.clock.advanceSeconds(3600);
      relay.node.runDueTasks();
    }
    carryReports(network, relay, relaySite, operator);

    assertThat(operator.receiveTexts()).contains("damaged");
  }

  /** The carrier has no key of a distant relay's zone, so it lowers no weight there. */
  private static void carryReports(
      TestNetwork network, TestDevice relay, int relaySite, TestDevice operator) {
    TestDevice carrier = network.addPhone(OFFICE_SITE);
    carrier.moveTo(relaySite);
    network.meet(carrier, relay);
    carrier.moveTo(OFFICE_SITE);
    for (int visit = 0; visit < 3; visit++) {
      network.clock.advanceSeconds(300);
      network.meet(carrier, operator);
    }
  }

  private static void damageLog(MemoryStorage storage) throws IOException {
    List<String> segmentNames =
        storage.listFiles().stream().filter(name -> name.startsWith("v1-")).toList();
    String head = Collections.max(segmentNames);
    byte[] content = new byte[(int) storage.getSize(head)];
    storage.read(head, 0, content, 0, content.length);
    Arrays.fill(content, content.length - 100, content.length - 60, (byte) 7);
    storage.truncate(head, 0);
    storage.append(head, content, 0, content.length);
    storage.sync(head);
  }
}
