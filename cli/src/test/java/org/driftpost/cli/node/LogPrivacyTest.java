package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.daemon.Daemon;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.udp.SocketAddresses;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads the log and the metrics of a daemon process that has handled every kind of private value,
 * in valid and in refused input. scripts/check-planted-leaks shows that each test can fail.
 */
class LogPrivacyTest {
  private static final String TEXT = "confidential words";
  private static final String CONTACT_NAME = "hidden-contact";
  private static final String HOME = "--position=0.012345,0.054321";
  private static final int GPSD_TIMEOUT_MILLIS = 120_000;

  /** The line names the daemon's own addresses. */
  private static final String START_LINE =
      "phone listening on udp://[\\d.:]+ without beacons, API on http://[\\d.:]+";

  private static List<String> logLines;
  private static List<String> metricsBeforeUse;
  private static List<String> metricsAfterUse;
  private static List<String> metricsAtHome;
  private static List<String> metricsAway;

  @BeforeAll
  static void useDaemon(@TempDir Path root) throws Exception {
    String network = "--network=" + TestNode.writeNetwork(root);
    TestNode phone = TestNode.create(root, "phone", network, HOME);
    TestNode contact = TestNode.create(root, CONTACT_NAME, network, HOME);
    try (ServerSocket gpsd = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        DaemonProcess daemon = phone.startProcess("--gpsd=127.0.0.1:" + gpsd.getLocalPort());
        Daemon contactDaemon = contact.startDaemon()) {
      metricsBeforeUse = readMetrics(daemon);
      phone.connectTo(contact);
      phone.run("send", CONTACT_NAME, TEXT);
      contact.run("send", phone.getName(), TEXT);
      daemon.meetPeer(SocketAddresses.format(contactDaemon.getListenAddress()));
      assertThat(phone.run("receive", "--wait=2m")).contains(TEXT);
      sendRefusedInput(phone, daemon);
      reportPositions(gpsd, daemon);
      metricsAfterUse = readMetrics(daemon);
    }
    // A start with contacts and messages logs too, and no encounter is left to change a metric.
    try (DaemonProcess daemon = phone.startProcess()) {
      daemon.getStatus();
      phone.run("position", "set", "0.012345,0.054321");
      metricsAtHome = readMetrics(daemon);
      phone.run("position", "set", "0.023456,0.954321");
      metricsAway = readMetrics(daemon);
    }
    logLines =
        Files.readAllLines(phone.getLogFile()).stream()
            .map(line -> line.replaceFirst("^[\\dT:-]+Z ", ""))
            .toList();
  }

  @Test
  void logHoldsNoTextOrName() {
    assertThat(String.join("\n", logLines))
        .contains("gpsd")
        .doesNotContainIgnoringCase(TEXT, CONTACT_NAME, "driftpost:", "localhost");
  }

  /** An address, a port, a message ID, a zone and a position have digits in any notation. */
  @Test
  void logHoldsNoNumberButItsOwnAddresses() {
    assertThat(logLines)
        .filteredOn(line -> line.matches(".*\\d.*"))
        .hasSize(2)
        .allMatch(line -> line.matches(START_LINE));
  }

  /** A name, a label or a comment could hold any text. */
  @Test
  void metricsHoldOnlyFixedText() {
    assertThat(removeValues(metricsAfterUse))
        .isEqualTo(removeValues(metricsBeforeUse))
        .noneMatch(line -> line.matches("driftpost_\\w*zone.*"));
  }

  /** An address or a message ID is a number of 10^8 or more, and a coordinate is a fraction. */
  @Test
  void metricsAreSmallIntegersWithoutLabels() {
    assertThat(metricsAfterUse)
        .anyMatch(line -> line.matches("driftpost_encounters_total [1-9].*"))
        .allMatch(
            line -> line.matches("# .*|driftpost_(\\w+ \\d+\\.0|store_capacity_bytes 1.0E9)"));
  }

  @Test
  void metricsDoNotDependOnThePosition() {
    assertThat(metricsAway)
        .filteredOn(line -> !metricsAtHome.contains(line))
        .as("the metrics that changed; the store grows by the visit")
        .allMatch(line -> line.matches("driftpost_store_(used|disk)_bytes .*"));
  }

  private static void sendRefusedInput(TestNode phone, DaemonProcess daemon) throws Exception {
    phone.checkFailure(1, "bytes", "send", CONTACT_NAME, TEXT.repeat(20));
    phone.checkFailure(1, CONTACT_NAME, "send", CONTACT_NAME + "-unknown", TEXT);
    phone.checkFailure(1, "invitation", "invite", "accept", "new", "driftpost:" + TEXT);

    // A JSON parser's error message quotes its input.
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(daemon.getDirectory().readApiAddress() + "/v1/messages"))
            .header("Authorization", "Bearer " + daemon.getDirectory().loadApiToken())
            .POST(HttpRequest.BodyPublishers.ofString("{\"text\": " + TEXT))
            .build();
    HttpResponse<Void> response =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.discarding());
    assertThat(response.statusCode()).isEqualTo(400);

    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      byte[] invalidHandshake = new byte[49];
      socket.send(
          new DatagramPacket(
              invalidHandshake,
              invalidHandshake.length,
              SocketAddresses.parse(daemon.getListenAddress())));
    }
  }

  /** Sends a truncated report and then a fix in the other zone, as gpsd. */
  private static void reportPositions(ServerSocket gpsd, DaemonProcess daemon) throws Exception {
    String report = "{\"class\":\"TPV\",\"mode\":3,\"lat\":0.023456,\"lon\":0.954321";
    int homeZone = daemon.getStatus().path("current_zone").asInt();
    gpsd.setSoTimeout(GPSD_TIMEOUT_MILLIS);
    try (Socket connection = gpsd.accept()) {
      connection.getOutputStream().write((report + "\n" + report + "}\n").getBytes(UTF_8));
      TestNode.waitUntil(
          "the fix applies", () -> daemon.getStatus().path("current_zone").asInt() != homeZone);
    }
  }

  private static List<String> removeValues(List<String> metrics) {
    return metrics.stream().map(line -> line.replaceFirst("^(\\w\\S*) .*", "$1")).toList();
  }

  private static List<String> readMetrics(DaemonProcess daemon) throws IOException {
    byte[] text = daemon.execute(Route.GET_METRICS, Json.createObject()).binaryValue();
    return new String(text, UTF_8).lines().toList();
  }
}
