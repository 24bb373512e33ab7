package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.node.TestNode.waitUntil;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.daemon.Daemon;
import org.driftpost.daemon.DaemonSettings;
import org.driftpost.host.gateway.GatewaySettings;
import org.driftpost.host.gateway.GatewayTransport;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two gateways on loopback. Only the hub listens, as if the other were behind a NAT. */
class GatewayTest {
  private static final byte[] KEY = new byte[32];
  private static final long QUEUE_BYTES = GatewaySettings.DEFAULT_QUEUE_BYTES;
  private static final InetSocketAddress FREE_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final StringWriter log = new StringWriter();
  @TempDir Path root;
  private TestNode hub;
  private TestNode town;
  private InetSocketAddress hubAddress = FREE_PORT;

  @BeforeEach
  void createNodes() {
    hub = TestNode.create(root, "hub");
    town = TestNode.create(root, "town");
    town.connectTo(hub);
  }

  @Test
  void messagesCrossInBothDirectionsAndAfterAnOutage() throws Exception {
    startHub(null).close();
    try (DaemonProcess unused =
        town.startProcess(
            "--gateway-peer=localhost:" + hubAddress.getPort(),
            "--gateway-daily-megabytes=500",
            "--gateway-key-file=" + Files.write(root.resolve("key"), KEY))) {
      town.run("send", "hub", "up");
      try (Daemon unusedHub = startHub(null)) {
        assertThat(hub.run("receive", "--wait", "2m")).isEqualTo("town: up");
        assertThat(getGauge(town, "gateway_bytes_today")).isPositive();
      }
      waitUntil("the outage", () -> getGauge(town, "gateway_connections") == 0);
      hub.run("send", "town", "down");
      try (Daemon unusedHub = startHub(null)) {
        assertThat(town.run("receive", "--wait", "2m")).isEqualTo("hub: down");
      }
    }
  }

  @Test
  void enrolledGatewaysNeedOnlyTheirCodesAndARevocationEndsOne() throws Exception {
    startHub(null).close();
    String address = "127.0.0.1:" + hubAddress.getPort();
    Path spreadsheet =
        Files.writeString(
            root.resolve("relays.csv"),
            "name,latitude,longitude,workers\nEast,0,0.1,200\nWest,0,0,200\n");
    String network = root.resolve("net").toString();
    runCommand("network", "create", spreadsheet.toString(), "--out", network, "--no-encrypt");
    Path map = root.resolve("plan.html");
    assertThat(
            runCommand(
                "network",
                "plan",
                "--network-dir",
                network,
                "--gateways=2",
                "--json",
                "--map=" + map))
        .contains("\"village\":\"East\"", "\"village\":\"West\"");
    assertThat(map).content().contains("East: 200 workers, rank ", "West: 200 workers, rank ");
    Path hubCode = root.resolve("hub.code");
    runCommand(
        "network",
        "enroll",
        "--network-dir",
        network,
        "--hub=north",
        "--address=" + address,
        "--out=" + hubCode);
    TestNode server = TestNode.create(root, "server", "--enrollment=" + hubCode);
    TestNode east = enrollGateway(network, "East", "0,0.1");
    TestNode west = enrollGateway(network, "West", "0,0");
    east.connectTo(west);

    try (DaemonProcess unusedServer = server.startProcess("--gateway-listen=" + address);
        DaemonProcess unusedEast = east.startProcess();
        DaemonProcess unusedWest = west.startProcess()) {
      east.run("send", "West", "across");
      assertThat(west.run("receive", "--wait", "2m")).isEqualTo("East: across");
      assertThat(getGauge(server, "hub_delivered_packets")).isPositive();

      runCommand("network", "revoke", "--network-dir", network, "--yes", "uplink-East");
      west.run("network", "install", network + "/network.dpn");
      waitUntil("the refusal", () -> east.run("status").contains("hubs refuse this gateway"));
      assertThat(getGauge(server, "hub_gateways")).isOne();
    }
  }

  private TestNode enrollGateway(String network, String village, String position) {
    Path code = root.resolve(village + ".code");
    runCommand(
        "network",
        "enroll",
        "--network-dir",
        network,
        "--courier=uplink-" + village,
        "--gateway",
        "--out=" + code,
        "--route",
        village);
    return TestNode.create(
        root, village, "--enrollment=" + code, "--no-encrypt", "--position=" + position);
  }

  @Test
  void peerWithAnotherKeyGetsNoEncounterAndCostsNoAllowance() throws Exception {
    try (Daemon unusedHub = startHub(null);
        Daemon unusedTown = startTown(new byte[16])) {
      waitUntil("the warning", () -> log.toString().contains("did not prove the gateway key"));
      assertThat(getGauge(hub, "gateway_connections")).isZero();
      assertThat(getGauge(hub, "gateway_bytes_today")).isZero();
    }
  }

  @Test
  void silentConnectionsDoNotBlockAGateway() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try (Daemon unusedHub = startHub(null)) {
      for (int i = 0; i < 600; i++) {
        sockets.add(new Socket(hubAddress.getAddress(), hubAddress.getPort()));
      }
      assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
      try (Daemon unusedTown = startTown(KEY)) {
        town.run("send", "hub", "through");
        assertThat(hub.run("receive", "--wait", "2m")).isEqualTo("town: through");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void gatewayThatReachesItsCapClosesItsConnections() throws Exception {
    long day = System.currentTimeMillis() / 86_400_000;
    Files.writeString(hub.directory().resolve("gateway-usage"), "1 " + day + " 1000000\n");
    try (Daemon unusedHub = startHub(1_000_000L);
        Socket socket = new Socket(hubAddress.getAddress(), hubAddress.getPort())) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(getGauge(hub, "gateway_paused")).isOne();
    }
  }

  @Test
  void daemonStartsWhileNoNameResolves() throws Exception {
    // The resolver rejects an empty label without a query.
    try (DaemonProcess unused =
        town.startProcess("--peer=relay..invalid:47481", "--gpsd=gps..invalid:2947")) {
      waitUntil("the start", () -> getGauge(town, "gpsd_connected") == 0);
    }
  }

  @Test
  void incompleteOptionsAreRefused() throws IOException {
    town.checkFailure(2, "--gateway-key-file", "run", "--gateway-peer=localhost:1");
    String shortKey = "--gateway-key-file=" + Files.write(root.resolve("key"), new byte[3]);
    town.checkFailure(1, "at least 16", "run", "--gateway-listen=127.0.0.1:0", shortKey);
  }

  private static String runCommand(String... arguments) {
    TestNode.Result result = TestNode.execute(arguments);
    assertThat(result.exitStatus()).as(result.err()).isZero();
    return result.out();
  }

  private static long getGauge(TestNode node, String name) throws IOException {
    return node.runJson("status").get(0).path("links").path(name).asLong(-1);
  }

  private Daemon startHub(Long dailyCapBytes) throws IOException {
    return startGateway(
        hub, new GatewaySettings(hubAddress, List.of(), KEY, dailyCapBytes, QUEUE_BYTES));
  }

  private Daemon startTown(byte[] key) throws IOException {
    return startGateway(
        town, new GatewaySettings(null, List.of(hubAddress), key, null, QUEUE_BYTES));
  }

  private Daemon startGateway(TestNode node, GatewaySettings settings) throws IOException {
    Daemon.Extension extension =
        loop -> {
          GatewayTransport transport = new GatewayTransport(loop, settings, node.directory());
          loop.addTransport(transport);
          if (settings.listenAddress() != null) {
            hubAddress = transport.getListenAddress();
          }
        };
    return new Daemon(
        DataDirectory.find(node.directory()),
        SecretSource.NONE,
        new DaemonSettings(FREE_PORT, List.of(), 0, FREE_PORT, null),
        List.of(extension),
        new DaemonLog(new PrintWriter(log)));
  }
}
