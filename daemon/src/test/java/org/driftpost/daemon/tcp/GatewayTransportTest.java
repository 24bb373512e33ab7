package org.driftpost.daemon.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.driftpost.core.Node;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway with the lowest cap, in the first hour of a day. */
@Timeout(60)
class GatewayTransportTest {
  private static final byte[] KEY = new byte[32];

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final Node node = network.addPhone(0).node;
  @TempDir Path directory;

  @Test
  void bytesInFlightAtAPauseAreCounted() throws IOException {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    GatewaySettings settings = new GatewaySettings(loopback, List.of(), KEY, 1_000_000L);
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    try (EventLoop loop = new EventLoop(node, network.clock, log);
        GatewayTransport transport = new GatewayTransport(loop, settings, directory);
        Socket peer = new Socket(loopback.getAddress(), transport.getListenAddress().getPort())) {
      while (peer.getInputStream().available() < KEY.length) {
        transport.poll(node, 0);
      }
      byte[] nonce = new byte[32];
      GatewayCipher cipher =
          new GatewayCipher(KEY, nonce, peer.getInputStream().readNBytes(32), true);
      DataOutputStream output = new DataOutputStream(peer.getOutputStream());
      output.write(nonce);
      writeFrame(output, cipher, ByteBuffer.allocate(Long.BYTES).putLong(Long.MAX_VALUE).array());
      pollUntil(transport, () -> transport.getGauges().get("gateway_connections") == 1);

      int frameCount = 16;
      for (int i = 0; i < frameCount; i++) {
        writeFrame(output, cipher, new byte[GatewaySettings.MTU_BYTES]);
      }
      peer.shutdownOutput();
      pollUntil(transport, () -> transport.getGauges().get("gateway_connections") == 0);

      assertThat(transport.getGauges().get("gateway_paused")).isOne();
      assertThat(transport.getGauges().get("gateway_bytes_today"))
          .isGreaterThan((long) frameCount * GatewaySettings.MTU_BYTES);
    }
  }

  @Test
  void hubWithoutACapStartsNoEmptyRoundsThatExhaustItsPeer() throws IOException {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    Node hubNode = network.addPhone(1).node;
    try (EventLoop loop = new EventLoop(node, network.clock, log);
        GatewayTransport hub =
            new GatewayTransport(
                loop, new GatewaySettings(loopback, List.of(), KEY, null), directory);
        GatewayTransport transport =
            new GatewayTransport(
                loop,
                new GatewaySettings(null, List.of(hub.getListenAddress()), KEY, 1_000_000L),
                directory)) {
      while (transport.getGauges().get("gateway_connections") == 0) {
        hub.poll(hubNode, 0);
        transport.poll(node, 0);
      }
      while (network.clock.getMonotonicMillis() < 600_000) {
        hub.poll(hubNode, network.clock.getMonotonicMillis());
        transport.poll(node, network.clock.getMonotonicMillis());
        network.clock.advanceMillis(20);
      }

      assertThat(node.getCounters().get(Counter.ENCOUNTERS)).isOne();
      assertThat(transport.getGauges().get("gateway_paused")).isZero();
    }
  }

  @Test
  void connectionFinishesItsFirstRoundBeyondTheAllowance() throws IOException {
    long day = network.clock.getWallMillis() / 86_400_000;
    long hourlyBytes = (1_000_000 - DataBudget.IN_FLIGHT_BYTES) / 24;
    Files.writeString(
        directory.resolve("gateway-usage"), "1 " + day + " " + (hourlyBytes - 1000) + "\n");
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    TestDevice hubDevice = network.addPhone(1);
    network.connect(hubDevice, "hub", network.addPhone(0), "recipient");
    hubDevice.send("recipient", "hello");
    try (EventLoop loop = new EventLoop(node, network.clock, log);
        GatewayTransport hub =
            new GatewayTransport(
                loop, new GatewaySettings(loopback, List.of(), KEY, null), directory);
        GatewayTransport transport =
            new GatewayTransport(
                loop,
                new GatewaySettings(null, List.of(hub.getListenAddress()), KEY, 1_000_000L),
                directory)) {
      while (node.getStatus().envelopeCount() == 0
          && (transport.getGauges().get("gateway_paused") == 0
              || transport.getGauges().get("gateway_connections") > 0)) {
        hub.poll(hubDevice.node, 0);
        transport.poll(node, 0);
      }

      assertThat(transport.getGauges().get("gateway_paused")).isOne();
      assertThat(node.getStatus().envelopeCount()).isOne();
    }
  }

  private void pollUntil(GatewayTransport transport, BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      transport.poll(node, 0);
    }
  }

  private static void writeFrame(DataOutputStream output, GatewayCipher cipher, byte[] frame)
      throws IOException {
    byte[] sealed = cipher.encrypt(frame, frame.length);
    output.writeShort(sealed.length);
    output.write(sealed);
  }
}
