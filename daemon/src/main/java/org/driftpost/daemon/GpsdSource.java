package org.driftpost.daemon;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.driftpost.core.Node;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.StatedPosition;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.driftpost.host.udp.HostLookup;
import org.jspecify.annotations.Nullable;

/** Gives the node the fixes in gpsd's TPV reports, and reconnects whenever gpsd goes away. */
public final class GpsdSource implements Transport {
  private static final byte[] WATCH_COMMAND =
      "?WATCH={\"enable\":true,\"json\":true};\n".getBytes(US_ASCII);
  // Well above the length at which gpsd truncates a report.
  private static final int MAX_LINE_BYTES = 32 * 1024;
  private static final int MODE_2D_FIX = 2;
  private static final int STATUS_SIMULATED = 8;
  // As in the app.
  private static final int MAX_ERROR_METRES = 200;
  private static final long RECONNECT_MILLIS = 2000;

  private final EventLoop loop;
  private final int port;
  private final HostLookup lookup;
  private final ByteBuffer input = ByteBuffer.allocate(MAX_LINE_BYTES);
  private @Nullable SocketChannel channel;
  private boolean watching;
  private long reconnectMillis = Long.MIN_VALUE;

  public GpsdSource(EventLoop loop, InetSocketAddress address) {
    this.loop = loop;
    port = address.getPort();
    lookup = new HostLookup(address.getHostString(), loop::wakeUp);
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    try {
      if (channel == null && reconnectMillis <= nowMillis) {
        InetAddress[] hosts = lookup.pollAddresses();
        if (hosts == null) {
          return Long.MAX_VALUE;
        }
        if (hosts.length == 0) {
          throw new UnknownHostException("the host name of gpsd does not resolve");
        }
        channel = SocketChannel.open();
        // The client only reads, so nothing else would reveal that a remote gpsd has lost power.
        channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
        channel.configureBlocking(false).register(loop.getSelector(), SelectionKey.OP_CONNECT);
        channel.connect(new InetSocketAddress(hosts[0], port));
      }
      if (channel != null && channel.finishConnect()) {
        readReports(channel, node);
      }
    } catch (IOException | UnsupportedAddressTypeException e) {
      loop.getLog().logWarning("no connection to gpsd; retrying");
      close();
      reconnectMillis = nowMillis + RECONNECT_MILLIS;
    }
    return channel == null ? reconnectMillis : Long.MAX_VALUE;
  }

  @Override
  public Map<String, Long> getGauges() {
    return Map.of("gpsd_connected", watching ? 1L : 0L);
  }

  @Override
  public void close() throws IOException {
    try (SocketChannel unused = channel) {
      channel = null;
      watching = false;
      input.clear();
    }
  }

  private void readReports(SocketChannel connection, Node node) throws IOException {
    if (!watching) {
      // A new connection's send buffer takes the whole command.
      connection.write(ByteBuffer.wrap(WATCH_COMMAND));
      connection.register(loop.getSelector(), SelectionKey.OP_READ);
      watching = true;
    }
    if (!input.hasRemaining() || connection.read(input) < 0) {
      throw new IOException("gpsd closed the connection, or sent an overlong line");
    }
    input.flip();
    try {
      for (int end = 0; end < input.limit(); end++) {
        if (input.get(end) == '\n') {
          byte[] line = new byte[end + 1 - input.position()];
          input.get(line);
          handleReport(line, node);
        }
      }
    } finally {
      input.compact();
    }
  }

  private void handleReport(byte[] line, Node node) {
    // gpsd may truncate a long report, such as a list of satellites, to invalid JSON.
    if (!new String(line, US_ASCII).contains("\"TPV\"")) {
      return;
    }
    try {
      JsonNode report = Json.getMapper().readTree(line);
      if (report.path("class").asText().equals("TPV")
          && report.path("mode").asInt() >= MODE_2D_FIX
          && report.path("status").asInt() != STATUS_SIMULATED
          && report.path("lat").isNumber()
          && report.path("lon").isNumber()) {
        handleFix(node, report);
      }
    } catch (IOException | MalformedDataException e) {
      loop.getLog().logWarning("ignored a malformed report from gpsd");
    }
  }

  /**
   * Returns the lower of gpsd's two horizontal estimates, which often disagree: eph, and the pair
   * epx and epy. Returns 0 without any.
   */
  private static double estimateErrorMetres(JsonNode report) {
    double axisMetres = Math.max(report.path("epx").asDouble(), report.path("epy").asDouble());
    return DoubleStream.of(report.path("eph").asDouble(), axisMetres)
        .filter(metres -> metres > 0)
        .min()
        .orElse(0);
  }

  private void handleFix(Node node, JsonNode report) {
    // A wrong zone can erase the carried envelopes. Not every receiver states an error.
    if (estimateErrorMetres(report) > MAX_ERROR_METRES) {
      loop.getLog()
          .logWarning("ignored a fix from gpsd whose error exceeds " + MAX_ERROR_METRES + " m");
      return;
    }
    double latitude = report.path("lat").asDouble();
    double longitude = report.path("lon").asDouble();
    NetworkFile network = node.getNetwork();
    Position position = network.getProjection().toPosition(latitude, longitude);
    // A receiver without a solution may report exactly 0, 0 as a fix.
    if ((latitude == 0 && longitude == 0)
        || !StatedPosition.isNearRelay(network.getZoneMap(), position)) {
      loop.getLog().logWarning("ignored a fix from gpsd that is zero or far from every relay");
    } else {
      node.setPosition(position);
    }
  }
}
