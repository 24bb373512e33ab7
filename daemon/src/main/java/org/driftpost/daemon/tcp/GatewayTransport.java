package org.driftpost.daemon.tcp;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.driftpost.host.udp.SocketAddresses;
import org.jspecify.annotations.Nullable;

/** Encounters with other gateways over authenticated TCP connections, within a daily byte cap. */
public final class GatewayTransport implements Transport {
  private static final String USAGE_NAME = "gateway-usage";
  private static final int MAX_UNAUTHENTICATED_COUNT = 64;

  private static final long DRAIN_POLL_MILLIS = 1000;

  private final EventLoop loop;
  private final GatewaySettings settings;
  private final DataBudget budget;
  private final List<GatewayPeer> peers;
  private final @Nullable ServerSocketChannel listener;

  /** Oldest first. */
  private final List<GatewayConnection> connections = new ArrayList<>();

  public GatewayTransport(EventLoop loop, GatewaySettings settings, Path dataDirectory)
      throws IOException {
    this.loop = loop;
    this.settings = settings;
    Path usageFile = dataDirectory.resolve(USAGE_NAME);
    budget = new DataBudget(usageFile, settings.dailyCapBytes(), loop.getClock(), loop.getLog());
    long peerBytes = settings.getCapBytes() / Math.max(1, settings.peers().size());
    peers =
        settings.peers().stream()
            .map(
                peer ->
                    new GatewayPeer(peer, peerBytes, loop.getClock(), loop.getLog(), loop::wakeUp))
            .toList();
    InetSocketAddress listenAddress = settings.listenAddress();
    listener = listenAddress == null ? null : openListener(loop, listenAddress);
  }

  /** Returns null if the gateway only dials. */
  public @Nullable InetSocketAddress getListenAddress() throws IOException {
    return listener == null ? null : (InetSocketAddress) listener.getLocalAddress();
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    acceptConnection(nowMillis);
    long deadlineMillis = Long.MAX_VALUE;
    for (GatewayConnection connection : List.copyOf(connections)) {
      deadlineMillis = Math.min(deadlineMillis, pollConnection(connection, node, nowMillis));
    }
    budget.recordConnectionCount(countAuthenticated());
    if (budget.isExhausted()) {
      loop.getLog()
          .logWarning("the gateway has used its data allowance, or cannot record it, and pauses");
      drainConnections(nowMillis);
      long delayMillis = connections.isEmpty() ? budget.getMillisUntilRelease() : DRAIN_POLL_MILLIS;
      return Math.min(deadlineMillis, nowMillis + delayMillis);
    }
    for (GatewayPeer peer : peers) {
      InetSocketAddress address = peer.pollAddress(nowMillis);
      if (address != null) {
        peer.handleAttempt(tryConnect(address, nowMillis), nowMillis);
        deadlineMillis = nowMillis;
      }
      deadlineMillis = Math.min(deadlineMillis, peer.getDeadlineMillis());
    }
    return deadlineMillis;
  }

  @Override
  public Map<String, Long> getGauges() {
    return Map.of(
        "gateway_connections",
        (long) countAuthenticated(),
        "gateway_bytes_today",
        budget.getUsedBytes(),
        "gateway_paused",
        budget.isExhausted() ? 1L : 0L);
  }

  @Override
  public void close() throws IOException {
    try (listener) {
      closeConnections();
    } finally {
      budget.close();
    }
  }

  private static ServerSocketChannel openListener(EventLoop loop, InetSocketAddress address)
      throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address);
      channel.configureBlocking(false).register(loop.getSelector(), SelectionKey.OP_ACCEPT);
      return channel;
    } catch (IOException e) {
      channel.close();
      String text = SocketAddresses.format(address);
      throw new IOException("cannot listen for gateways on " + text + ": " + e.getMessage(), e);
    }
  }

  private void acceptConnection(long nowMillis) throws IOException {
    SocketChannel channel = listener == null ? null : listener.accept();
    if (channel == null) {
      return;
    }
    if (budget.isExhausted()) {
      channel.close();
      return;
    }
    connections.add(
        new GatewayConnection(channel, false, loop.getSelector(), settings, budget, nowMillis));
    List<GatewayConnection> unauthenticated =
        connections.stream().filter(connection -> !connection.isAuthenticated()).toList();
    if (unauthenticated.size() > MAX_UNAUTHENTICATED_COUNT + peers.size()) {
      closeConnection(unauthenticated.get(0));
    }
  }

  private @Nullable GatewayConnection tryConnect(InetSocketAddress address, long nowMillis)
      throws IOException {
    budget.addTransfer(GatewayPeer.CONNECTION_BYTES);
    SocketChannel channel = SocketChannel.open();
    GatewayConnection connection =
        new GatewayConnection(channel, true, loop.getSelector(), settings, budget, nowMillis);
    try {
      channel.connect(address);
      connections.add(connection);
      return connection;
    } catch (IOException | UnsupportedAddressTypeException e) {
      connection.close();
      return null;
    }
  }

  private long pollConnection(GatewayConnection connection, Node node, long nowMillis)
      throws IOException {
    try {
      long deadlineMillis = connection.poll(node, nowMillis);
      // Gateways may share one list of peers, which then includes each of them.
      if (connections.stream().noneMatch(connection::isConnectedTo)) {
        return deadlineMillis;
      }
    } catch (GatewayConnection.AuthenticationException e) {
      loop.getLog().logWarning("a peer did not prove the gateway key; check --gateway-key-file");
    } catch (IOException ignored) {
      // An outage, or the end of the encounter. The dialing side tries again.
    } catch (RuntimeException e) {
      loop.reportFailure(e);
    }
    closeConnection(connection);
    // Released reservations may give the other encounters something to send.
    return nowMillis;
  }

  private int countAuthenticated() {
    return (int) connections.stream().filter(GatewayConnection::isAuthenticated).count();
  }

  /** A close would discard the bytes in flight, which are paid for all the same. */
  private void drainConnections(long nowMillis) throws IOException {
    for (GatewayConnection connection : List.copyOf(connections)) {
      if (!connection.isGranted(nowMillis) && !connection.tryStartDraining(nowMillis)) {
        closeConnection(connection);
      }
    }
  }

  private void closeConnections() throws IOException {
    for (GatewayConnection connection : List.copyOf(connections)) {
      closeConnection(connection);
    }
  }

  private void closeConnection(GatewayConnection connection) throws IOException {
    connections.remove(connection);
    connection.close();
  }
}
