package org.driftpost.daemon;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.RelaySite;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.SecretSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GpsdSourceTest {
  private static final int TIMEOUT_MILLIS = 120_000;

  @TempDir Path root;

  @Test
  void fixesSetTheZoneDespiteBadOrSimulatedReportsSplitLinesAndReconnection() throws IOException {
    Projection projection = Projection.centerOn(0, 0);
    NetworkFile network =
        new NetworkBuilder(new byte[32], new byte[32])
            .addRelay(new RelaySite("west", projection.toPosition(0, 0), 200))
            .addRelay(new RelaySite("east", projection.toPosition(0, 1), 200))
            .build();
    int east = network.getZoneMap().findZone(projection.toPosition(0, 1));

    try (ServerSocket gpsd = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        TestDaemon phone =
            TestDaemon.start(
                root,
                network,
                loop ->
                    loop.addTransport(
                        new GpsdSource(loop, (InetSocketAddress) gpsd.getLocalSocketAddress())))) {
      gpsd.setSoTimeout(TIMEOUT_MILLIS);
      serveReports(
          gpsd,
          "{\"class\":\"VERSION\",\"proto_major\":3}\r\nnot json 0.987654\r\n",
          "{\"class\":\"TPV\",\"mode\":3,\"lat\":987.654,\"lon\":0}\r\n{\"class\":\"TPV\",",
          "\"mode\":2,\"lat\":0.0,\"lon\":0.987654}\r\n",
          "{\"class\":\"TPV\",\"mode\":1,\"lat\":0,\"lon\":0}\r\n{\"class\":\"TPV\",\"mode\":3}\r\n");
      waitForZone(phone, east);
      serveReports(gpsd, "{\"class\":\"TPV\",\"status\":8,\"mode\":3,\"lat\":0.01,\"lon\":0}\r\n");
      waitForZone(phone, east);
      serveReports(
          gpsd,
          "{\"class\":\"TPV\",\"mode\":3,\"lat\":0,\"lon\":0}\r\n",
          "{\"class\":\"TPV\",\"mode\":3,\"lat\":1,\"lon\":-36}\r\n");
      waitForZone(phone, east);
      String westFix = "{\"class\":\"TPV\",\"mode\":3,\"lat\":0.01,\"lon\":-0.01,\"%s\":%s}\r\n";
      for (String field : new String[] {"eph", "epx", "epy"}) {
        serveReports(gpsd, westFix.formatted(field, 9500));
        waitForZone(phone, east);
      }
      serveReports(gpsd, westFix.formatted("eph", 200));
      waitForZone(phone, 1 - east);
      String eastFix =
          "{\"class\":\"TPV\",\"mode\":3,\"lat\":0.01,\"lon\":0.99,\"eph\":%s,\"epx\":%s}\r\n";
      serveReports(gpsd, eastFix.formatted(34, 287));
      waitForZone(phone, east);

      assertThat(phone.log().toString())
          .contains("malformed report", "far from every relay", "error exceeds 200 m")
          .doesNotContain("987.6", "0.98");
    }
  }

  private static void serveReports(ServerSocket gpsd, String... chunks) throws IOException {
    try (Socket client = gpsd.accept()) {
      assertThat(
              new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII))
                  .readLine())
          .isEqualTo("?WATCH={\"enable\":true,\"json\":true};");
      client.setTcpNoDelay(true);
      for (String chunk : chunks) {
        client.getOutputStream().write(chunk.getBytes(US_ASCII));
      }
    }
  }

  /** Waits until the daemon has read the connection to its end, and checks the zone. */
  private static void waitForZone(TestDaemon phone, int expectedZone) throws IOException {
    RetryTimer timer = new RetryTimer(TIMEOUT_MILLIS);
    try (NodeClient client = new NodeClient(phone.directory(), SecretSource.NONE)) {
      while (client.execute(Route.GET_STATUS).at("/links/gpsd_connected").asInt() == 1) {
        assertThat(timer.awaitRetry()).isTrue();
      }
      assertThat(client.execute(Route.GET_STATUS).path("current_zone").asInt(-1))
          .isEqualTo(expectedZone);
    }
  }
}
