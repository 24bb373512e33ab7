package org.driftpost.host.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two gateways on loopback, of which the source listens, in the first hour of a day. */
@Timeout(60)
class GatewayTransportTest {
  private static final byte[] KEY = new byte[32];
  private static final long CAP_BYTES = 1_000_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice source = network.addPhone(0);
  private final TestDevice destination = network.addPhone(1);
  private final DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
  private final Map<EventLoop, GatewayTransport> transports = new LinkedHashMap<>();
  @TempDir Path directory;

  @AfterEach
  void closeLoops() throws IOException {
    for (EventLoop loop : transports.keySet()) {
      loop.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogCrossesWithinTheHourlySharesOfACap(boolean sourceHasCap) throws IOException {
    List<byte[]> envelopes = network.createEnvelopes(1000, 6, network.getZone(1));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(source);
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    GatewayTransport listener = openTransport(source, loopback, List.of(), sourceHasCap);
    GatewayTransport dialer =
        openTransport(destination, null, List.of(listener.getListenAddress()), !sourceHasCap);
    Supplier<Map<String, Long>> gauges = (sourceHasCap ? listener : dialer)::getGauges;

    int hourCount = 0;
    while (destination.getCounts().size() < envelopes.size()) {
      pollUntil(
          () ->
              destination.node.getStatus().envelopeCount() == envelopes.size()
                  || (gauges.get().get("gateway_paused") == 1
                      && gauges.get().get("gateway_connections") == 0));
      hourCount++;
      assertThat(gauges.get().get("gateway_bytes_today"))
          .isLessThan(hourCount * CAP_BYTES / 24 + 24_000);
      network.clock.advanceSeconds(3600);
    }

    long payloadBytes = (long) envelopes.size() * envelopes.get(0).length;
    assertThat(hourCount).isGreaterThan(2);
    assertThat(gauges.get().get("gateway_bytes_today")).isBetween(payloadBytes, 2 * payloadBytes);
  }

  @Test
  void nodeThatIsNoGatewayHasNoGauges() throws IOException {
    EventLoop loop = new EventLoop(source.node, network.clock, log);
    GatewayTransport transport =
        new GatewayTransport(loop, GatewaySettings.createForUplink(null), directory);
    transports.put(loop, transport);

    assertThat(transport.poll(source.node, 0)).isEqualTo(Long.MAX_VALUE);
    assertThat(transport.getGauges()).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void hubFollowsThePortOfItsNetworkFile() throws IOException {
    NetworkFile file =
        TestNetwork.createBuilder(2).putHub("hub", "localhost", findFreePort(), 9).build();
    TestDevice hub = new TestNetwork(file, 1).addRelay(0);
    hub.node.enroll(TestEnrollment.createAuthority(file).issueCode(KeyHolder.createForHub(9)));
    EventLoop loop = new EventLoop(hub.node, network.clock, log);
    GatewayTransport transport =
        new GatewayTransport(loop, GatewaySettings.createForUplink(null), directory);
    loop.addTransport(transport);
    transports.put(loop, transport);
    int port = findFreePort();

    NetworkBuilder update = NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, file);
    hub.node.updateNetwork(update.putHub("hub", "localhost", port, 9).build());
    transport.poll(hub.node, 0);

    assertThat(transport.getListenAddress().getPort()).isEqualTo(port);
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }

  private GatewayTransport openTransport(
      TestDevice device,
      InetSocketAddress listenAddress,
      List<InetSocketAddress> peers,
      boolean hasCap)
      throws IOException {
    EventLoop loop = new EventLoop(device.node, network.clock, log);
    GatewaySettings settings =
        new GatewaySettings(
            listenAddress,
            peers,
            KEY,
            hasCap ? CAP_BYTES : null,
            GatewaySettings.DEFAULT_QUEUE_BYTES);
    GatewayTransport transport =
        new GatewayTransport(loop, settings, Files.createTempDirectory(directory, "node"));
    loop.addTransport(transport);
    transports.put(loop, transport);
    return transport;
  }

  private void pollUntil(BooleanSupplier condition) throws IOException {
    do {
      for (EventLoop loop : transports.keySet()) {
        loop.getSelector().selectedKeys().clear();
        loop.getSelector().select(1);
        transports.get(loop).poll(loop.getNode(), network.clock.getMonotonicMillis());
      }
      network.clock.advanceMillis(10);
    } while (!condition.getAsBoolean());
  }
}
