package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.daemon.serial.RadioNode.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RnodeTest {
  private static final String FULL_TEXT = IncompressibleText.createString(230);

  @TempDir Path directory;

  @BeforeEach
  void assumeTerminals() {
    Programs.assumeInstalled("socat");
  }

  @Test
  void deliversAfterALateStartAndAnUnplugInTheMiddleOfAFrame() throws Exception {
    try (RadioNode sender = openNode("a");
        RadioNode receiver = openNode("b")) {
      sender.send(FULL_TEXT);
      waitUntil(() -> sender.log.toString().contains("the device does not exist"));
      assertThat(sender.getGauge("radio_connected")).isZero();
      try (MockRnode senderModem = plugModem("a", null);
          MockRnode firstModem = plugModem("b", senderModem)) {
        firstModem.unplugMidFrame = true;
        waitUntil(() -> !firstModem.isPluggedIn());
        assertThat(receiver.listInbox()).isEmpty();
        try (MockRnode secondModem = plugModem("b", senderModem)) {
          waitUntil(() -> !receiver.listInbox().isEmpty());
          assertThat(receiver.listInbox()).containsExactly(FULL_TEXT);
          assertThat(receiver.getGauge("radio_connections")).isEqualTo(2);
          assertThat(secondModem.appliedSettings).containsEntry(MockRnode.BANDWIDTH, 500_000);
        }
      }
    }
  }

  @Test
  void followsFlowControlSurvivesARebootAndKeepsItsAirtimeAcrossARestart() throws Exception {
    try (MockRnode modem = plugModem("a", null)) {
      modem.queueSuspended = true;
      try (RadioNode node = openNode("a")) {
        waitUntil(() -> modem.queuePollCount.get() > 2);
        assertThat(node.getGauge("radio_frames_sent")).isOne();
        modem.reboot();
        waitUntil(() -> node.getGauge("radio_connections") == 2);
        assertThat(modem.radioOn).isTrue();
      }
      waitUntil(() -> modem.hostLeft && !modem.radioOn);
      assertThat(modem.droppedCount).hasValue(0);
    }
    try (RadioNode restarted = openNode("a")) {
      assertThat(restarted.getGauge("radio_airtime_used_millis"))
          .isGreaterThanOrEqualTo(RadioNode.MODULATION.getAirtimeMillis(RadioBeacon.FRAME_BYTES));
      assertThat(restarted.getGauge("radio_next_transmit_millis")).isZero();
    }
  }

  @Test
  void doesNotTransmitWithASettingThatTheModemChanged() throws Exception {
    try (MockRnode modem = plugModem("a", null);
        RadioNode node = openNode("a")) {
      modem.maxPowerDbm = 13;
      waitUntil(() -> node.log.toString().contains("reported power 13, expected 14"));
      assertThat(modem.radioOn).isFalse();
      assertThat(node.getGauge("radio_frames_sent")).isZero();
    }
  }

  @Test
  void doesNotTransmitWithABandwidthThatTheRadioRounded() throws Exception {
    try (MockRnode modem = plugModem("a", null);
        RadioNode node = openNode("a")) {
      modem.minBandwidthHertz = 812_500;
      waitUntil(() -> node.log.toString().contains("reported bandwidth 812500, expected 500000"));
      assertThat(node.getGauge("radio_frames_sent")).isZero();
    }
  }

  @Test
  void retunesARadioThatIsAlreadyOnSetsItsAirtimeLimitAndDisablesBluetooth() throws Exception {
    try (MockRnode modem = plugModem("a", null)) {
      modem.appliedSettings.put(MockRnode.FREQUENCY, 433_000_000);
      modem.radioOn = true;
      try (RadioNode node = openNode("a")) {
        waitUntil(() -> node.getGauge("radio_frames_sent") > 0);
        assertThat(modem.appliedSettings).containsEntry(MockRnode.FREQUENCY, 915_000_000 - 37);
        assertThat(modem.airtimeLimit).isEqualTo(10_000);
        assertThat(modem.bluetoothOn).isFalse();
      }
    }
  }

  private RadioNode openNode(String name) throws IOException {
    return new RadioNode(
        directory.resolve(name),
        directory.resolve(name + ".tty"),
        RadioSettings.Protocol.RNODE,
        name.equals("a"));
  }

  private MockRnode plugModem(String name, MockRnode peer) throws IOException {
    MockRnode modem = new MockRnode(directory.resolve(name + ".tty"));
    if (peer != null) {
      modem.peer = peer;
      peer.peer = modem;
    }
    return modem;
  }
}
