package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.encounter.wire.Query;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An office fetches its messages from a carrier whose copies are too light to be offered. */
@Execution(ExecutionMode.CONCURRENT)
class ManyContactsTest {
  private static final LinkProperties BLE = new LinkProperties(LinkKind.BLE, 490, 22_000);
  private static final int FAR_SITE = 5;
  private static final float LIGHT_WEIGHT = 0.000001f;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createBuilder(FAR_SITE + 1).build(), 1);
  private final TestDevice office = addLargePhone();
  private final TestDevice carrier = addLargePhone();

  @ParameterizedTest(name = "{0} contacts, {1} authors of {2} messages, {3} other copies, BLE {4}")
  @CsvSource({
    "400, 200, 1, 1000, false",
    "4000, 200, 1, 1000, false",
    "4000, 300, 8, 1000, true",
    "4000, 200, 1, 60000, false",
    "40000, 200, 3, 20000, true"
  })
  void officeGetsEveryMessageInOneVisit(
      int contactCount, int authorCount, int messageCount, int otherCount, boolean overBle) {
    List<byte[]> envelopes = connectContacts(contactCount, authorCount, messageCount);
    envelopes.addAll(network.createEnvelopes(otherCount, 0, network.getZone(0)));
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, LIGHT_WEIGHT).visit(carrier);

    new TestLink(office, carrier, overBle ? BLE : TestLink.WIFI).runFor(30, false).close();

    assertThat(office.receiveTexts()).hasSize(authorCount * messageCount);
  }

  @Test
  void officeHashesEachExpectedAddressOncePerAnnouncement() {
    connectContacts(4000, 0, 0);
    long emptyCarrierTestCount = countAddressTestsInVisit(addLargePhone());
    List<byte[]> envelopes = network.createEnvelopes(30_000, 0, network.getZone(0));
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, LIGHT_WEIGHT).visit(carrier);

    long fullCarrierTestCount = countAddressTestsInVisit(carrier);

    // Each channel has 24 expected addresses, and each false match adds a few following ones.
    assertThat(List.of(emptyCarrierTestCount, fullCarrierTestCount))
        .allSatisfy(testCount -> assertThat(testCount).isBetween(4000 * 24L, 4000 * 25L));
  }

  @Test
  void simultaneousVisitorsShareOneSetOfAddressesAndEachDelivers() {
    List<byte[]> envelopes = connectContacts(4000, 80, 1);
    List<TestLink> links = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      TestDevice visitor = addLargePhone();
      List<byte[]> carried = network.createEnvelopes(10_000, 0, network.getZone(0));
      carried.addAll(envelopes.subList(10 * index, 10 * index + 10));
      network.createPeer(0, 0).ignoreOffers().sendCopies(carried, LIGHT_WEIGHT).visit(visitor);
      links.add(new TestLink(office, visitor, TestLink.WIFI));
    }

    for (int step = 0; step < 1000; step++) {
      links.forEach(TestLink::step);
    }

    assertThat(office.receiveTexts()).hasSize(80);
    // Each visitor's search has lost the addresses to another at least once.
    assertThat(office.node.getCounters().get(Counter.ADDRESS_TESTS))
        .isBetween(2 * 8 * 4000 * 24L, 6 * 8 * 4000 * 25L);
  }

  @Test
  void linkThatStaysUpRepeatsTheWholeAnnouncementOnlyRarely() {
    connectContacts(400, 0, 0);
    List<byte[]> envelopes = network.createEnvelopes(30_000, 0, network.getZone(0));
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, LIGHT_WEIGHT).visit(carrier);
    long initialBytes = carrier.node.getCounters().get(Counter.ANNOUNCEMENT_BYTES);

    new TestLink(office, carrier, TestLink.WIFI).runFor(600, false);

    // An entry takes about 2 bytes, and each round's query 2 kB.
    assertThat(carrier.node.getCounters().get(Counter.ANNOUNCEMENT_BYTES) - initialBytes)
        .isBetween(60_000L, 120_000L);
  }

  @Test
  void twoOfficesFinishTheirRounds() {
    connectContacts(400, 0, 0);
    for (int i = 0; i < 400; i++) {
      carrier
          .node
          .getMessenger()
          .importChannel("contact" + i, network.random.nextBytes(32), true, 0);
    }
    TestLink link = new TestLink(office, carrier, TestLink.WIFI).runFor(10, false);
    List<byte[]> envelopes = network.createEnvelopes(5, 0, network.getZone(0));
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, 1).visit(carrier);

    link.runFor(10, false);

    assertThat(office.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }

  @Test
  void peerWithoutTheZoneKeyDoesNotSeeThatTheNodeHasManyContacts() {
    connectContacts(400, 0, 0);
    ScriptedPeer worker = network.createPeer(FAR_SITE, 0).visit(office);

    assertThat(worker.queries.get(0).announcement()).isEqualTo(Query.Announcement.NONE);
  }

  private long countAddressTestsInVisit(TestDevice visitor) {
    long initialCount = office.node.getCounters().get(Counter.ADDRESS_TESTS);
    new TestLink(office, visitor, BLE).runFor(30, true).close();
    return office.node.getCounters().get(Counter.ADDRESS_TESTS) - initialCount;
  }

  /** Returns the messages of authors that are spread evenly among the office's contacts. */
  private List<byte[]> connectContacts(int contactCount, int authorCount, int messageCount) {
    List<byte[]> envelopes = new ArrayList<>();
    for (int i = 0; i < contactCount; i++) {
      if ((long) (i + 1) * authorCount / contactCount > (long) i * authorCount / contactCount) {
        TestDevice author = network.addPhone(0);
        network.connect(author, "contact" + i, office, "office");
        for (int message = 0; message < messageCount; message++) {
          author.send("office", "report " + message);
        }
        envelopes.addAll(network.createPeer(0, 0).visit(author).offeredEnvelopes);
      } else {
        office
            .node
            .getMessenger()
            .importChannel("contact" + i, network.random.nextBytes(32), true, network.getZone(0));
      }
    }
    return envelopes;
  }

  private TestDevice addLargePhone() {
    return network.addDevice(Role.PHONE, 0, 128_000_000, NodeListener.NONE);
  }
}
