package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.driftpost.core.Node;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More peers than a node has slots stay in range, and dial again whenever a link has ended. */
class CrowdTest {
  private static final LinkProperties LINK = TestLink.WIFI;
  private static final int TICK_MILLIS = 250;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
  private final List<Pair> pairs = new ArrayList<>();
  private final byte[] frame = new byte[LINK.mtuBytes()];
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {33, 254})
  void phoneKeepsOneLinkWithEachPeerOfASubnet(int neighborCount) {
    TestDevice phone = network.addPhone(0);
    TestDevice relay = network.addRelay(0);
    pairs.add(new Pair(phone, relay));
    addNeighbors(phone, neighborCount);

    runFor(30);

    assertThat(relay.node.getCounters().get(Counter.ENCOUNTERS)).isOne();
    assertThat(phone.node.getCounters().get(Counter.ENCOUNTERS)).isEqualTo(neighborCount + 1);
    assertThat(phone.node.getStatus().encounterCount()).isEqualTo(neighborCount + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void suspendedLinksCarryMessagesInBothDirections(int seed) {
    random.setSeed(seed);
    TestDevice phone = network.addPhone(0);
    List<TestDevice> neighbors = addNeighbors(phone, 80);
    Collections.shuffle(neighbors, random);
    List<TestDevice> contacts = neighbors.subList(0, 6);
    for (int i = 0; i < contacts.size(); i++) {
      network.connect(phone, "phone", contacts.get(i), "contact" + i);
    }
    runFor(10);

    for (int i = 0; i < contacts.size(); i++) {
      phone.send("contact" + i, "question");
      runFor(random.nextInt(3));
      contacts.get(i).send("phone", "answer");
    }
    runFor(10);

    assertThat(contacts)
        .allSatisfy(contact -> assertThat(contact.receiveTexts()).containsExactly("question"));
    assertThat(phone.receiveTexts()).hasSameSizeAs(contacts);
    assertThat(pairs).allMatch(pair -> pair.linkCount == 1);
  }

  @Test
  void crowdInWhichAllReachEachOtherKeepsItsLinks() {
    List<TestDevice> devices = new ArrayList<>(List.of(network.addRelay(0)));
    while (devices.size() < Node.MAX_ENCOUNTER_COUNT + 4) {
      TestDevice phone = network.addPhone(0);
      devices.forEach(peer -> pairs.add(new Pair(phone, peer)));
      devices.add(phone);
    }

    runFor(10);

    assertThat(pairs).allMatch(pair -> pair.linkCount == 1 && pair.isOpen());
  }

  @Test
  void unansweredHandshakesDoNotBlockASuspendedLink() {
    TestDevice phone = network.addPhone(0);
    TestDevice neighbor = addNeighbors(phone, 1).get(0);
    network.connect(phone, "phone", neighbor, "neighbor");
    runFor(5);
    for (int i = 0; i < Node.MAX_ENCOUNTER_COUNT; i++) {
      assertThat(phone.node.startEncounter(LINK)).isNotNull();
    }

    neighbor.send("phone", "hello");
    runFor(4);

    assertThat(phone.receiveTexts()).containsExactly("hello");
    assertThat(pairs.get(0).linkCount).isOne();
  }

  private List<TestDevice> addNeighbors(TestDevice phone, int count) {
    List<TestDevice> neighbors = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      neighbors.add(network.addPhone(0));
      pairs.add(new Pair(phone, neighbors.get(i)));
    }
    return neighbors;
  }

  private void runFor(int seconds) {
    for (int millis = 0; millis < seconds * 1000; millis += TICK_MILLIS) {
      pairs.forEach(Pair::runTick);
      Collections.shuffle(pairs, random);
      network.clock.advanceMillis(TICK_MILLIS);
    }
  }

  /** Two devices in range. Their frames take no time, so that all links run concurrently. */
  private final class Pair {
    private final List<TestDevice> devices;
    private final List<Encounter> ends = new ArrayList<>();
    private int linkCount;

    Pair(TestDevice first, TestDevice second) {
      devices = List.of(first, second);
    }

    boolean isOpen() {
      return ends.size() == 2 && ends.stream().noneMatch(Encounter::isClosed);
    }

    void runTick() {
      if (!isOpen()) {
        dialAgain();
      }
      if (isOpen()) {
        ends.forEach(Encounter::handleTimeout);
        while (transmitFrames(0) + transmitFrames(1) > 0) {}
      }
    }

    private void dialAgain() {
      ends.forEach(Encounter::close);
      ends.clear();
      for (TestDevice device : devices) {
        Encounter end = device.node.dialPeer(LINK);
        if (end != null) {
          ends.add(end);
        }
      }
      linkCount += isOpen() ? 1 : 0;
    }

    private int transmitFrames(int sender) {
      int frameCount = 0;
      for (int length; (length = ends.get(sender).pollTransmit(frame)) > 0; frameCount++) {
        ends.get(1 - sender).handleFrame(frame, length);
      }
      return frameCount;
    }
  }
}
