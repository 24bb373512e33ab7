package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.Node;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class EncounterFaultTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);

  @Test
  void announcementWithShortEntriesDoesNotStopReceiving() {
    TestDevice alice = network.addPhone(0);
    TestDevice bob = network.addPhone(0);
    TestDevice carrier = network.addPhone(0);
    TestDevice relay = network.addRelay(0);
    network.connect(alice, "alice", bob, "bob");
    alice.send("bob", "hello");
    network.meet(alice, carrier);
    // A phone deposits at only some of its visits.
    for (int visit = 0; visit < 20 && relay.node.getStatus().envelopeCount() == 0; visit++) {
      network.meet(carrier, relay);
    }

    for (int visit = 0; visit < 400; visit++) {
      ScriptedPeer peer = new ScriptedPeer(network, Role.PHONE, TestLink.WIFI);
      assertThat(peer.announce(12, IntStream.range(0, 1024).toArray()).visit(bob).requests)
          .allMatch(request -> request.entries().length == 1);
    }
    network.meet(bob, relay);

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void phonesThatStayInRangeDoNotShutOutANewOne() {
    TestDevice relay = network.addRelay(0);
    for (int i = 0; i < Node.MAX_ENCOUNTER_COUNT; i++) {
      new ScriptedUploader(network, 0, Collections.emptyIterator()).connect(relay).runFor(1, true);
    }
    byte[] beacon = network.addPhone(0).node.createBeacon();

    assertThat(relay.node.acceptEncounter(TestLink.WIFI, beacon, beacon.length)).isNotNull();
    assertThat(relay.node.getStatus().encounterCount()).isEqualTo(Node.MAX_ENCOUNTER_COUNT + 1);
  }

  @Test
  void newPeerReplacesALinkOnceTheSuspendedOnesAreAtTheirLimit() {
    TestDevice phone = network.addPhone(0);
    TestDevice neighbor = network.addPhone(0);
    int maxLinkCount = Node.MAX_ENCOUNTER_COUNT + 256;
    for (int i = 0; i < maxLinkCount + 4; i++) {
      Encounter phoneEnd = phone.node.startEncounter(TestLink.WIFI);
      Encounter neighborEnd = neighbor.node.startEncounter(TestLink.WIFI);
      new TestLink(network.clock, TestLink.WIFI, phoneEnd, neighborEnd).runFor(5, true);
      neighborEnd.close();
    }

    assertThat(phone.node.getStatus().encounterCount()).isEqualTo(maxLinkCount);
  }

  @Test
  void idleCrowdStaysConnectedToARelayAndShutsOutNobody() {
    TestDevice relay = network.addRelay(0);
    List<Encounter> relayEnds = new ArrayList<>();
    for (int i = 0; i < Node.MAX_ENCOUNTER_COUNT + 4; i++) {
      relayEnds.add(relay.node.startEncounter(TestLink.WIFI));
      ScriptedUploader uploader =
          new ScriptedUploader(network, 0, network.createEnvelopes(720, 15, 0).iterator());
      TestLink link = new TestLink(network.clock, TestLink.WIFI, uploader, relayEnds.get(i));
      while (link.step()) {}
    }

    assertThat(relayEnds).noneMatch(Encounter::isClosed);
  }

  @Test
  void unansweredDialsTakeNoSlot() {
    TestDevice relay = network.addRelay(0);
    for (int i = 0; i < 256; i++) {
      assertThat(relay.node.dialPeer(TestLink.WIFI)).isNotNull();
    }
    assertThat(relay.node.getStatus().encounterCount()).isZero();

    Encounter phoneEnd = network.addPhone(0).node.startEncounter(TestLink.WIFI);
    new TestLink(network.clock, TestLink.WIFI, relay.node.dialPeer(TestLink.WIFI), phoneEnd)
        .runFor(10, true);

    assertThat(relay.node.getStatus().encounterCount()).isOne();
    assertThat(relay.node.getStatus().envelopeCount()).isPositive();
  }

  @Test
  void dialThatIsAnsweredAtTheLimitEnds() {
    TestDevice relay = network.addRelay(0);
    Encounter dial = relay.node.dialPeer(TestLink.WIFI);
    for (int i = 0; i < Node.MAX_ENCOUNTER_COUNT; i++) {
      relay.node.startEncounter(TestLink.WIFI);
    }

    Encounter phoneEnd = network.addPhone(0).node.startEncounter(TestLink.WIFI);
    new TestLink(network.clock, TestLink.WIFI, dial, phoneEnd).runFor(1, false);

    assertThat(dial.isClosed()).isTrue();
    assertThat(relay.node.getStatus().encounterCount()).isEqualTo(Node.MAX_ENCOUNTER_COUNT);
  }

  @Test
  void exceptionInsideABatchClosesTheEncounter() {
    NodeListener failing =
        new NodeListener() {
          @Override
          public void onEnvelopeStored(long address, int zone) {
            throw new IllegalStateException("injected");
          }
        };
    Encounter encounter =
        network.addDevice(Role.PHONE, 0, 100_000, failing).node.startEncounter(TestLink.WIFI);
    ScriptedPeer peer =
        new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
            .offer(network.createEnvelopes(1, 0, network.getZone(0)), 1);
    TestLink link = new TestLink(network.clock, TestLink.WIFI, peer, encounter);

    assertThatThrownBy(() -> link.runFor(5, true)).hasMessage("injected");
    assertThat(encounter.isClosed()).isTrue();
  }
}
