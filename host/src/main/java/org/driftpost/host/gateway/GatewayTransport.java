package org.driftpost.host.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.driftpost.core.Node;
import org.driftpost.core.gateway.Gateway;
import org.driftpost.core.gateway.GatewayConnection;
import org.driftpost.core.network.GatewayKeys;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.StateFiles;
import org.driftpost.host.loop.Transport;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.FileStorage;
import org.driftpost.host.storage.SecureRandomSource;
import org.driftpost.host.udp.SocketAddresses;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's {@link Gateway} over TCP, within a daily byte cap: dials the hubs if the node is a
 * gateway, and listens if it is a hub. On any other node it only watches the network file.
 */
public final class GatewayTransport implements Transport {
  private static final String USAGE_NAME = "gateway-usage";
  private static final String IDENTITY_NAME = "gateway-identity";
  private static final int IDENTITY_BYTES = 32;

  /** Enough for every gateway to redial at once. Each takes about 6 kB. */
  private static final int MAX_UNESTABLISHED_COUNT = 512;

  /** Exceeds the longest delay between two attempts. */
  private static final long FAILURE_REPORT_MILLIS = 20 * 60_000;

  private static final long LISTEN_RETRY_MILLIS = 10_000;

  private static final int READ_BYTES = 32 * 1024;

  private final EventLoop loop;
  private final GatewaySettings settings;
  private final Path dataDirectory;
  private final Gateway.Settings gatewaySettings;
  private final DataBudget budget;
  private final ByteBuffer readBuffer = ByteBuffer.allocate(READ_BYTES);
  private final Map<InetSocketAddress, HubDialer> dialers = new LinkedHashMap<>();
  private final HubAddresses hubAddresses = new HubAddresses();

  /** Oldest first. */
  private final List<GatewaySocket> sockets = new ArrayList<>();

  /** Null until the node is a gateway or a hub. */
  private @Nullable Gateway gateway;

  /** By the requested address. An earlier port stays open for gateways with an earlier file. */
  private final Map<InetSocketAddress, ServerSocketChannel> listeners = new LinkedHashMap<>();

  private @Nullable ServerSocketChannel latestListener;
  private long listenRetryMillis = Long.MIN_VALUE;
  private @Nullable FileStorage queueStorage;
  private @Nullable NetworkFile dialedNetwork;
  private long checkedCommitCount;
  private boolean online = true;
  private long refusedMillis = Long.MIN_VALUE;

  /** Call it on the loop's thread, or before the loop starts. */
  public GatewayTransport(EventLoop loop, GatewaySettings settings, Path dataDirectory)
      throws IOException {
    this.loop = loop;
    this.settings = settings;
    this.dataDirectory = dataDirectory;
    gatewaySettings =
        new Gateway.Settings(settings.sharedKey(), loadFallbackKey(), settings.getCapBytes());
    budget =
        new DataBudget(
            dataDirectory.resolve(USAGE_NAME),
            settings.dailyCapBytes(),
            gatewaySettings.getWindowBytes(),
            loop.getClock(),
            loop.getLog());
    openGatewayIfNeeded(loop.getNode());
  }

  /**
   * Returns the key for a node without a courier's code, which only the shared key admits. Peers
   * know a gateway by it, so it is stored if the disk has space.
   */
  private byte[] loadFallbackKey() throws IOException {
    byte[] key = new SecureRandomSource().nextBytes(IDENTITY_BYTES);
    if (settings.sharedKey() == null || loop.getNode().getStatus().enrollment().courier()) {
      return key;
    }
    Path file = dataDirectory.resolve(IDENTITY_NAME);
    String stored = StateFiles.readText(file);
    if (stored.length() == IDENTITY_BYTES) {
      return stored.getBytes(ISO_8859_1);
    }
    StateFiles.tryWrite(file, new String(key, ISO_8859_1), loop.getLog());
    return key;
  }

  private void openGatewayIfNeeded(Node node) throws IOException {
    checkedCommitCount = node.getCommitCount();
    if (!settings.hasLinks() && !node.isListedGatewayOrHub()) {
      return;
    }
    Gateway opened = node.openGateway(gatewaySettings);
    listenIfHub(opened);
    gateway = opened;
  }

  /** Starts the hub, and opens its port, unless that is done or the node is no hub. */
  private void listenIfHub(Gateway open) throws IOException {
    GatewayKeys.HubEntry hub = open.findOwnHubEntry();
    InetSocketAddress address = settings.listenAddress();
    if (address == null && hub != null) {
      address = new InetSocketAddress(hub.port());
    }
    if (address == null || listeners.containsKey(address)) {
      return;
    }
    if (queueStorage == null) {
      FileStorage storage =
          new QueueStorage(dataDirectory.resolve(DataDirectory.HUB_QUEUE_NAME), loop.getLog());
      open.startHub(storage, settings.queueBytes());
      queueStorage = storage;
    }
    latestListener = openListener(address);
    listeners.put(address, latestListener);
  }

  /** Follows the port of the network file, and returns when to try again, or the maximum. */
  private long updateListeners(Gateway open, long nowMillis) {
    if (nowMillis >= listenRetryMillis) {
      try {
        listenIfHub(open);
        return Long.MAX_VALUE;
      } catch (IOException e) {
        loop.getLog().logWarning(String.valueOf(e.getMessage()));
        listenRetryMillis = nowMillis + LISTEN_RETRY_MILLIS;
      }
    }
    return listenRetryMillis;
  }

  /** Returns whether the node is a gateway, or a hub of the network file. */
  public boolean isAdmitted() {
    return gateway != null && (gateway.hasUplink() || gateway.findOwnHubEntry() != null);
  }

  /**
   * Tells whether the host has a network. Without one nothing is dialed, and with a new one every
   * hub is dialed at once. Either way the open connections end, since their address is gone.
   */
  public void handleNetworkChange(boolean hasNetwork) {
    online = hasNetwork;
    dialers.values().forEach(HubDialer::close);
    dialers.clear();
    dialedNetwork = null;
  }

  /** Returns null unless the node is a hub. */
  public @Nullable InetSocketAddress getListenAddress() throws IOException {
    return latestListener == null ? null : (InetSocketAddress) latestListener.getLocalAddress();
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    if (gateway == null && node.getCommitCount() != checkedCommitCount) {
      openGatewayIfNeeded(node);
    }
    Gateway open = gateway;
    if (open == null) {
      return Long.MAX_VALUE;
    }
    receiveFromSockets(open, nowMillis);
    long deadlineMillis = Math.min(open.poll(), updateListeners(open, nowMillis));
    if (open.hasUnstoredNetwork()) {
      loop.getLog().logWarning("a later network file cannot be stored; free space on the disk");
    }
    budget.recordConnectionCount(countEstablished());
    for (GatewaySocket socket : new ArrayList<>(sockets)) {
      if (budget.isExhausted()) {
        socket.connection.finish();
      }
      // Sending starts timers, and a close may give the other connections something to send.
      deadlineMillis = runStep(socket, socket::transmit) ? nowMillis : deadlineMillis;
    }
    if (budget.isExhausted()) {
      loop.getLog()
          .logWarning("the gateway has used its data allowance, or cannot record it, and pauses");
      return Math.min(deadlineMillis, nowMillis + budget.getMillisUntilRelease());
    }
    return Math.min(deadlineMillis, dialHubs(open, node.getNetwork(), nowMillis));
  }

  @Override
  public Map<String, Long> getGauges() {
    Map<String, Long> gauges = new TreeMap<>();
    if (gateway != null) {
      gauges.putAll(gateway.getGauges());
      gauges.put("gateway_connections", (long) countEstablished());
      gauges.put("gateway_bytes_today", budget.getUsedBytes());
      gauges.put("gateway_paused", budget.isExhausted() ? 1L : 0L);
      long sinceMillis = loop.getClock().getMonotonicMillis() - FAILURE_REPORT_MILLIS;
      gauges.put(
          "gateway_refused", refusedMillis > sinceMillis && countEstablished() == 0 ? 1L : 0L);
    }
    return gauges;
  }

  @Override
  public void close() throws IOException {
    try (Closeable unusedStorage = queueStorage) {
      for (ServerSocketChannel listener : listeners.values()) {
        listener.close();
      }
      for (GatewaySocket socket : sockets) {
        socket.close();
      }
      if (gateway != null) {
        gateway.close();
      }
    } finally {
      budget.close();
    }
  }

  private ServerSocketChannel openListener(InetSocketAddress address) throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      channel.bind(address, MAX_UNESTABLISHED_COUNT).configureBlocking(false);
      channel.register(loop.getSelector(), SelectionKey.OP_ACCEPT, this);
      return channel;
    } catch (IOException e) {
      channel.close();
      String text = SocketAddresses.format(address);
      throw new IOException("cannot listen for gateways on " + text + ": " + e.getMessage(), e);
    }
  }

  /** A read of every socket at every wake-up would cost a hub a system call for each gateway. */
  private void receiveFromSockets(Gateway open, long nowMillis) throws IOException {
    for (SelectionKey key : loop.getSelector().selectedKeys()) {
      if (key.isValid() && key.attachment() == this) {
        acceptConnection(open, (ServerSocketChannel) key.channel());
      } else if (key.isValid() && key.attachment() instanceof GatewaySocket socket) {
        runStep(
            socket,
            () -> {
              socket.receive(readBuffer, nowMillis);
              return false;
            });
      }
    }
  }

  private void acceptConnection(Gateway open, ServerSocketChannel listener) throws IOException {
    SocketChannel channel = listener.accept();
    if (channel == null) {
      return;
    }
    if (budget.isExhausted()) {
      channel.close();
      return;
    }
    if (sockets.size() - countEstablished() >= MAX_UNESTABLISHED_COUNT) {
      sockets.stream()
          .filter(socket -> !socket.dialed && !socket.connection.isEstablished())
          .findFirst()
          .ifPresent(oldest -> oldest.connection.close());
    }
    sockets.add(
        new GatewaySocket(channel, open.acceptConnection(), false, loop.getSelector(), budget));
  }

  private long dialHubs(Gateway open, NetworkFile network, long nowMillis) throws IOException {
    if (!online || !open.hasUplink()) {
      return Long.MAX_VALUE;
    }
    if (network != dialedNetwork) {
      dialedNetwork = network;
      hubAddresses.updateHubs(network.getGatewayKeys().hubs());
      updateDialers();
    }
    if (hubAddresses.removeObsoleteAddresses(this::isConnected)) {
      updateDialers();
      // The next poll closes the sockets.
      return nowMillis;
    }
    long deadlineMillis = Long.MAX_VALUE;
    for (HubDialer dialer : dialers.values()) {
      InetSocketAddress address = dialer.pollAddress(nowMillis);
      if (address != null) {
        dialer.handleAttempt(tryConnect(open, address), nowMillis);
        deadlineMillis = nowMillis;
      }
      deadlineMillis = Math.min(deadlineMillis, dialer.getDeadlineMillis());
    }
    return deadlineMillis;
  }

  private boolean isConnected(InetSocketAddress address) {
    HubDialer dialer = dialers.get(address);
    return dialer != null && dialer.isConnected();
  }

  private void updateDialers() {
    Set<InetSocketAddress> addresses = new LinkedHashSet<>();
    for (InetSocketAddress peer : settings.peers()) {
      addresses.add(InetSocketAddress.createUnresolved(peer.getHostString(), peer.getPort()));
    }
    addresses.addAll(hubAddresses.listAddresses());
    dialers.forEach(
        (address, dialer) -> {
          if (!addresses.contains(address)) {
            dialer.close();
          }
        });
    dialers.keySet().retainAll(addresses);
    long hubBytes = settings.getCapBytes() / Math.max(1, addresses.size());
    for (InetSocketAddress address : addresses) {
      dialers.computeIfAbsent(
          address,
          key -> new HubDialer(key, hubBytes, loop.getClock(), loop.getLog(), loop::wakeUp));
    }
  }

  private @Nullable GatewaySocket tryConnect(Gateway open, InetSocketAddress address)
      throws IOException {
    budget.addTransfer(HubDialer.CONNECTION_BYTES);
    SocketChannel channel = SocketChannel.open();
    GatewaySocket socket =
        new GatewaySocket(channel, open.dialHub(), true, loop.getSelector(), budget);
    try {
      channel.connect(address);
      sockets.add(socket);
      return socket;
    } catch (IOException | UnsupportedAddressTypeException e) {
      socket.close();
      return null;
    }
  }

  private interface SocketStep {
    boolean run() throws IOException;
  }

  /** Returns the result of {@code step}, or true after closing the socket. */
  private boolean runStep(GatewaySocket socket, SocketStep step) throws IOException {
    try {
      boolean result = step.run();
      if (!socket.connection.isClosed()) {
        return result;
      }
      logFailure(socket);
    } catch (IOException ignored) {
      // An outage. The dialing side tries again.
    } catch (RuntimeException e) {
      loop.reportFailure(e);
    }
    sockets.remove(socket);
    socket.close();
    return true;
  }

  private void logFailure(GatewaySocket socket) {
    GatewayConnection.Failure failure = socket.connection.getFailure();
    String peer = socket.dialed ? "a hub" : "a peer";
    if (failure == GatewayConnection.Failure.MALFORMED) {
      loop.getLog().logWarning(peer + " does not speak this network's gateway protocol");
    } else if (failure == GatewayConnection.Failure.PEER_UNTRUSTED) {
      loop.getLog()
          .logWarning(peer + " is not in the network file, or did not prove the gateway key");
    } else if (failure == GatewayConnection.Failure.REFUSED) {
      refusedMillis = socket.dialed ? loop.getClock().getMonotonicMillis() : refusedMillis;
      loop.getLog()
          .logWarning(
              peer + " has refused this node: its code is revoked, or its key file differs");
    }
  }

  private int countEstablished() {
    int count = 0;
    for (GatewaySocket socket : sockets) {
      count += socket.connection.isEstablished() ? 1 : 0;
    }
    return count;
  }
}
