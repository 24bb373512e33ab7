package org.driftpost.host.ble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** A phone that lies beside a blind relay with a long log. */
class RestingVisitTest {
  private static final int DURATION_MILLIS = 3 * 3_600_000;

  @Test
  void phoneSleepsAndUploadsLittle() throws IOException {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
    TestDevice phone = network.addPhone(0);
    TestDevice relay = network.addRelay(0);
    ScriptedUploader.upload(network, 0, relay, network.createEnvelopes(10_000, 8, 0));
    SimulatedAir air = new SimulatedAir(1);
    long busyMillis = 0;

    try (BleTransport phoneTransport =
            new BleTransport(air.addPhoneRadio(0, () -> {}), phone.random);
        BleTransport relayTransport =
            new BleTransport(air.addRelayRadio(0, () -> {}), relay.random)) {
      for (int millis = 0; millis < DURATION_MILLIS; millis += SimulatedAir.STEP_MILLIS) {
        air.advanceStep();
        network.clock.advanceMillis(SimulatedAir.STEP_MILLIS);
        phoneTransport.poll(phone.node, network.clock.getMonotonicMillis());
        relayTransport.poll(relay.node, network.clock.getMonotonicMillis());
        busyMillis += phoneTransport.isBusy() ? SimulatedAir.STEP_MILLIS : 0;
      }
    }

    assertThat((double) busyMillis / DURATION_MILLIS).isLessThan(0.015);
    assertThat(phone.node.getCounters().get(Counter.WRAPPED_BYTES)).isBetween(10_000L, 150_000L);
  }
}
