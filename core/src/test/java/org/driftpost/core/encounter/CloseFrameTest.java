package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.model.Role;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Which peers learn that a new stay has ended their encounter. */
class CloseFrameTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);

  @Test
  void phoneGetsACloseFrame() {
    assertThat(createCloseFrame(network.addPhone(0), Integer.MAX_VALUE)).isNotNull();
  }

  @Test
  void relayGetsNoCloseFrameAtAnyStep() {
    for (int stepCount = 0; stepCount < 20; stepCount++) {
      TestDevice relay = network.addDevice(Role.RELAY, 0, 1_000_000, new RecordLog());

      assertThat(createCloseFrame(relay, stepCount)).as("after %s steps", stepCount).isNull();
    }
  }

  @Test
  void peerThatOnlyClaimsToBeAPhoneGetsNoCloseFrame() {
    TestDevice unenrolled =
        new TestDevice(network.file, Role.PHONE, 1_000_000, network.clock, 2, new RecordLog());

    assertThat(createCloseFrame(unenrolled, Integer.MAX_VALUE)).isNull();
  }

  private byte[] createCloseFrame(TestDevice peer, int maxStepCount) {
    TestDevice phone = network.addPhone(0);
    Encounter encounter = phone.node.startEncounter(TestLink.WIFI);
    TestLink link =
        new TestLink(
            network.clock, TestLink.WIFI, encounter, peer.node.startEncounter(TestLink.WIFI));
    int stepCount = 0;
    while (stepCount < maxStepCount && link.step()) {
      stepCount++;
    }
    phone.node.setPosition(TestNetwork.getPosition(1));
    return encounter.getCloseFrame();
  }
}
