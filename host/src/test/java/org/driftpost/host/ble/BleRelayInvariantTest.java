package org.driftpost.host.ble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.testing.FuzzingRelay;
import org.driftpost.core.testing.ProbedPhone;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;

/** The invariant of relay links through the BLE transport, which also decides when a link ends. */
class BleRelayInvariantTest {
  private static final int DURATION_MILLIS = 60_000;

  @Test
  void storeHistoryAndOtherLinksChangeNothingThatARelayObserves() throws IOException {
    List<String> transcript =
        ProbedPhone.assertIndistinguishable(
            ProbedPhone.Access.WITH_ZONE_KEY, 6, 4, BleRelayInvariantTest::runProbe);

    assertThat(transcript)
        .anyMatch(line -> line.contains(FuzzingRelay.UPLOAD_TEXT))
        .anyMatch(line -> line.endsWith("CLOSED"));
  }

  private static FuzzingRelay runProbe(ProbedPhone phone, long scriptSeed) throws IOException {
    SettableClock clock = phone.network.clock;
    SimulatedAir air = new SimulatedAir(scriptSeed);
    air.connectFailureShare = 0;
    SimulatedRadio radio = air.addRelayRadio(0, () -> {});
    radio.restart(1, Integer.MAX_VALUE);
    FuzzingRelay relay = phone.createRelay(BleProfile.LINK, scriptSeed);
    FrameDecoder decoder = new FrameDecoder();
    BleChannel channel = null;
    try (BleTransport transport =
        new BleTransport(air.addPhoneRadio(0, () -> {}), new SeededRandom(scriptSeed))) {
      for (int millis = 0; millis < DURATION_MILLIS; millis += SimulatedAir.STEP_MILLIS) {
        air.advanceStep();
        clock.advanceMillis(SimulatedAir.STEP_MILLIS);
        phone.runConcurrentStep();
        transport.poll(phone.device.node, clock.getMonotonicMillis());
        BleRadio.ScanReport report = radio.pollScanReport();
        if (channel == null && report != null) {
          channel = radio.connect(report);
        } else if (channel != null) {
          moveFrames(channel, decoder, relay);
          relay.observe(
              "dialed " + (radio.pollAcceptedChannel() != null) + ", " + channel.getState());
        }
      }
    }
    return relay;
  }

  private static void moveFrames(BleChannel channel, FrameDecoder decoder, FuzzingRelay relay) {
    for (byte[] bytes; (bytes = channel.pollReceivedBytes()) != null; ) {
      decoder.decodeBytes(bytes, frame -> relay.handleFrame(frame, frame.length));
    }
    byte[] frame = new byte[BleProfile.LINK.mtuBytes()];
    for (int length; channel.isWritable() && (length = relay.pollTransmit(frame)) > 0; ) {
      channel.write(FrameDecoder.encodeFrame(frame, length));
    }
  }
}
