package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** A later release may add record kinds, which every kind of round skips. */
class UnknownRecordTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final List<byte[]> envelopes = network.createEnvelopes(3, 6, network.getZone(0));

  @Test
  void phoneStoresTheCopiesThatFollowUnknownRecords() {
    TestDevice phone = network.addPhone(0);

    addUnknownRecords(network.createPeer(0, 0)).sendCopies(envelopes, 1).visit(phone);

    assertThat(phone.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }

  @Test
  void neitherEndOfARelayLinkCountsAnError() {
    TestDevice relay = network.addRelay(0);
    TestDevice phone = network.addPhone(0);

    addUnknownRecords(network.createPeer(0, 0)).visit(relay);
    addUnknownRecords(new ScriptedPeer(network, Role.RELAY, TestLink.WIFI)).visit(phone);

    for (TestDevice device : List.of(relay, phone)) {
      assertThat(device.node.getCounters().get(Counter.FRAME_BYTES_RECEIVED)).isGreaterThan(20_000);
      assertThat(device.node.getCounters().get(Counter.PROTOCOL_ERRORS)).isZero();
    }
  }

  /** The gaps between the kinds, and those above the extensions, with and without a body. */
  private ScriptedPeer addUnknownRecords(ScriptedPeer peer) {
    IntStream.concat(IntStream.of(0, 26, 31, 35, 63), IntStream.range(80, 256))
        .forEach(
            kind ->
                peer.addRecord(RecordKind.createRecord(kind, new byte[0]))
                    .addRecord(RecordKind.createRecord(kind, network.random.nextBytes(200))));
    return peer;
  }
}
