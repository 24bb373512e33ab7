package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Who learns a phone's time, and the warning of a wrong clock. */
class PeerTimeTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);

  @Test
  void onlyAResidentGetsTheTime() {
    TestDevice phone = network.addPhone(0);

    assertThat(network.createPeer(0, 0).visit(phone).recordKinds).contains(RecordKind.TIME);
    assertThat(network.createPeer(5, 0).visit(phone).recordKinds).doesNotContain(RecordKind.TIME);
  }

  @ParameterizedTest
  @CsvSource({"PHONE, 48, true", "RELAY, 48, true", "PHONE, 0, false", "RELAY, 0, false"})
  void phoneNoticesItsWrongClockFromResidentsAndRelays(
      Role peerRole, int errorHours, boolean warned) {
    SettableClock clock = new SettableClock(SettableClock.START_MILLIS + errorHours * 3_600_000L);
    TestDevice phone =
        new TestDevice(network.file, Role.PHONE, 1_000_000, clock, 2, NodeListener.NONE);
    phone.node.enroll(network.issueVillageCode(0));
    phone.moveTo(0);
    TestDevice peer = network.addDevice(peerRole, 0, 1_000_000, NodeListener.NONE);

    for (int i = 0; i < 3; i++) {
      network.meet(phone, peer);
    }

    assertThat(phone.node.getStatus().peersDisagreeOnTime()).isEqualTo(warned);
    assertThat(peer.node.getStatus().peersDisagreeOnTime())
        .isEqualTo(warned && peerRole == Role.PHONE);
  }

  /** Whatever a phone tells a relay of its time identifies a phone with a wrong date. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void relayNoticesItsWrongClockFromOrdinaryPhones() {
    assertRelayNoticesItsWrongClock(network.addPhone(0));
  }

  @Test
  void relayNoticesItsWrongClockFromACourier() {
    TestDevice courier = network.addPhone(0);
    courier.node.enroll(network.issueCourierCode(0));

    assertRelayNoticesItsWrongClock(courier);
  }

  private void assertRelayNoticesItsWrongClock(TestDevice visitor) {
    SettableClock clock = new SettableClock(SettableClock.START_MILLIS - 24 * 3_600_000L);
    TestDevice relay =
        new TestDevice(network.file, Role.RELAY, 1_000_000, clock, 2, NodeListener.NONE);
    relay.moveTo(0);

    for (int i = 0; i < 3; i++) {
      network.meet(visitor, relay);
    }

    assertThat(relay.node.getStatus().peersDisagreeOnTime()).isTrue();
  }
}
