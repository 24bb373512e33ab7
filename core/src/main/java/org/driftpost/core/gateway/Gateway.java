package org.driftpost.core.gateway;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.GatewayKeys;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.policy.GatewayCustody;
import org.driftpost.core.routing.MovementTracker;
import org.jspecify.annotations.Nullable;

/**
 * A node's part among the gateways: its uplink, its hub, or both. The host opens a {@link
 * GatewayConnection} for each stream, and calls {@link #poll} after any call on the node or on a
 * connection. It outlasts the node's reloads. After an exception the host closes the connection in
 * use. Not thread-safe.
 */
public final class Gateway {
  /** The frames and packet headers of one copy that travels alone, with its confirmations. */
  private static final long SEND_OVERHEAD_BYTES = 600;

  /** That overhead may take this fraction of a daily cap. */
  private static final long OVERHEAD_CAP_DIVISOR = 4;

  /** One connection's window may take this fraction of a daily cap. */
  private static final long WINDOW_CAP_DIVISOR = 256;

  /** The app's release crosses only if it is at most this fraction of a daily cap. */
  private static final long RELEASE_CAP_DIVISOR = 8;

  private static final long DAY_MILLIS = 86_400_000;

  private static final long INSTALL_RETRY_MILLIS = 60_000;

  /** What a gateway needs of its node. */
  public interface Host {
    /** Returns the parts of the node, which a reload replaces. */
    NodeParts getParts();

    /** Applies what time and deliveries have made due, and commits. */
    void runDueTasks();

    void installNetwork(NetworkFile file);
  }

  /**
   * The host's choices.
   *
   * @param sharedKey admits the gateways of a network file that lists no keys
   * @param fallbackKey the X25519 private key of a node without a courier's or a hub's code
   * @param dailyCapBytes paces the gateway. The host enforces it
   */
  public record Settings(byte @Nullable [] sharedKey, byte[] fallbackKey, long dailyCapBytes) {
    /** For a gateway that the network file lists, without a cap. */
    public static final Settings DEFAULT =
        new Settings(null, new byte[X25519.KEY_BYTES], Long.MAX_VALUE);

    /** Returns what each direction of a connection may have in flight. */
    public int getWindowBytes() {
      long bytes = Math.max(FrameWindow.MIN_BYTES, dailyCapBytes / WINDOW_CAP_DIVISOR);
      return (int) Math.min(FrameWindow.MAX_BYTES, bytes);
    }
  }

  final Clock clock;
  final RandomSource random;
  final long instanceId;
  final long startMillis;
  final int maxWindowBytes;
  final FileDownloads downloads = new FileDownloads();
  NodeParts node;
  Credentials credentials;

  private final Host host;
  private final Settings settings;
  private final Set<GatewayConnection> connections = new LinkedHashSet<>();
  private Uplink uplink;
  private @Nullable Hub hub;

  /** A later network file that the store has not taken, or null. */
  private @Nullable NetworkFile unstoredNetwork;

  private long installRetryMillis;

  /** The two ends of the connection from the uplink to this node's own hub, or none. */
  private List<GatewayConnection> loopback = List.of();

  public Gateway(Host host, Settings settings) {
    this.host = host;
    this.settings = settings;
    node = host.getParts();
    clock = node.platform().clock();
    random = node.random();
    instanceId = random.nextLong();
    startMillis = getNowMillis();
    maxWindowBytes = settings.getWindowBytes();
    credentials = createCredentials();
    uplink = createUplink();
    uplink.handleReload();
  }

  /** Makes this node a hub, whose queues take at most {@code capacityBytes} of {@code storage}. */
  public void startHub(Storage storage, long capacityBytes) throws IOException {
    hub = new Hub(this, new HubQueues(storage, capacityBytes, clock));
  }

  /**
   * For a replay that runs a hub's connections concurrently. A frozen hub defers the packets that
   * arrive, and queues them by sender when it is unfrozen, so the connections' order has no effect.
   * The host must not advance the clock in between.
   */
  public void setHubFrozen(boolean frozen) {
    Objects.requireNonNull(hub, "the gateway has no hub").setFrozen(frozen);
  }

  /** Returns whether the network file, or else the shared key, makes this node a gateway. */
  public boolean hasUplink() {
    refreshNode();
    return credentials.isGateway() && node.policy().getGatewayCustody() != null;
  }

  /** Returns the network file's entry for this node as a hub, or null. */
  public GatewayKeys.@Nullable HubEntry findOwnHubEntry() {
    refreshNode();
    return credentials.findListedHub(credentials.publicKey);
  }

  /** Starts a connection to a hub. Requires {@link #hasUplink}. */
  public GatewayConnection dialHub() {
    return addConnection(true);
  }

  /** Starts a connection that a peer has dialed. Requires {@link #startHub}. */
  public GatewayConnection acceptConnection() {
    return addConnection(false);
  }

  private GatewayConnection addConnection(boolean dialer) {
    refreshNode();
    GatewayConnection connection = new GatewayConnection(this, dialer);
    connections.add(connection);
    return connection;
  }

  /** Runs what is due, and returns the monotonic time of the next call at the latest. */
  public long poll() {
    if (unstoredNetwork != null && getNowMillis() >= installRetryMillis) {
      installNetwork(unstoredNetwork);
    }
    boolean hasUplink = hasUplink();
    long nowMillis = getNowMillis();
    connections.removeIf(GatewayConnection::hasEnded);
    long deadlineMillis = hub == null ? Long.MAX_VALUE : hub.runTimers(nowMillis);
    if (unstoredNetwork != null) {
      deadlineMillis = Math.min(deadlineMillis, installRetryMillis);
    }
    for (GatewayConnection connection : connections) {
      deadlineMillis = Math.min(deadlineMillis, connection.runTimers(nowMillis));
    }
    if (hasUplink) {
      deadlineMillis = Math.min(deadlineMillis, uplink.runTimers(nowMillis));
    }
    return hasUplink && hub != null && runLoopback() ? nowMillis : deadlineMillis;
  }

  /** Returns whether a later network file has arrived, for which the store or disk has no space. */
  public boolean hasUnstoredNetwork() {
    return unstoredNetwork != null;
  }

  /** Returns whether the uplink has queued all that is new. */
  public boolean isIdle() {
    return !hasUplink() || !uplink.isScanPending();
  }

  /** Returns current values for the status and the metrics. */
  public Map<String, Long> getGauges() {
    Map<String, Long> gauges = new TreeMap<>();
    if (hasUplink()) {
      uplink.addGauges(gauges);
    }
    if (hub != null) {
      hub.addGauges(gauges);
    }
    return gauges;
  }

  /**
   * Closes the connections, saves the uplink's state, and deletes the hub's files that it no longer
   * needs.
   */
  public void close() {
    closeConnections();
    uplink.flushEpochs();
    if (hub != null) {
      hub.close();
    }
  }

  /** Returns whether any bytes have moved. */
  private boolean runLoopback() {
    if (loopback.isEmpty() || loopback.stream().anyMatch(GatewayConnection::hasEnded)) {
      loopback.forEach(GatewayConnection::close);
      loopback = List.of(dialHub(), acceptConnection());
    }
    boolean moved = false;
    try {
      for (int side = 0; side < 2; side++) {
        for (byte[] bytes; (bytes = loopback.get(side).pollTransmit()) != null; moved = true) {
          loopback.get(1 - side).handleBytes(bytes, 0, bytes.length);
        }
      }
    } catch (RuntimeException e) {
      loopback.forEach(GatewayConnection::close);
      throw e;
    }
    return moved;
  }

  /** Follows a reload of the node, which may have brought another network file or code. */
  void refreshNode() {
    NodeParts current = host.getParts();
    boolean reloaded = current.copies() != node.copies();
    node = current;
    if (unstoredNetwork != null && !node.network().isSupersededBy(unstoredNetwork)) {
      unstoredNetwork = null;
    }
    if (!reloaded && findOwnZone() == credentials.zone && selectNetwork() == credentials.network) {
      return;
    }
    Credentials previous = credentials;
    credentials = createCredentials();
    downloads.removeOutdated(credentials.network);
    // A handshake states the key, and with a shared key also the zone.
    if (previous.id != credentials.id
        || previous.isGateway() != credentials.isGateway()
        || (credentials.usesSharedKey() && previous.zone != credentials.zone)) {
      closeConnections();
      uplink = createUplink();
    }
    uplink.handleReload();
    new ArrayList<>(connections).forEach(GatewayConnection::checkTrust);
  }

  private void closeConnections() {
    connections.forEach(GatewayConnection::close);
  }

  private Uplink createUplink() {
    long dailySendCount = settings.dailyCapBytes() / OVERHEAD_CAP_DIVISOR / SEND_OVERHEAD_BYTES;
    return new Uplink(this, DAY_MILLIS / Math.max(1, dailySendCount));
  }

  private Credentials createCredentials() {
    byte[] key = node.keyring().deriveGatewayKey();
    return new Credentials(
        selectNetwork(),
        key == null ? settings.fallbackKey() : key,
        settings.sharedKey(),
        findOwnZone());
  }

  /**
   * A hub obeys a file that it cannot store. An uplink needs the zones that the node has loaded.
   */
  private NetworkFile selectNetwork() {
    boolean isOnlyHub =
        hub != null
            && node.keyring().findGatewayZone() == MovementTracker.NO_ZONE
            && settings.sharedKey() == null;
    return unstoredNetwork != null && isOnlyHub ? unstoredNetwork : node.network();
  }

  private int findOwnZone() {
    GatewayCustody custody = node.policy().getGatewayCustody();
    return custody == null ? MovementTracker.NO_ZONE : custody.getOwnZone();
  }

  /** Returns null if the connection has no use. */
  @Nullable Session startSession(GatewayConnection connection, boolean dialer) {
    return dialer
        ? uplink.startSession(connection)
        : Objects.requireNonNull(hub, "the gateway has no hub").startSession(connection);
  }

  GatewayCustody getCustody() {
    return Objects.requireNonNull(node.policy().getGatewayCustody());
  }

  long getDailyCapBytes() {
    return settings.dailyCapBytes();
  }

  boolean canAffordRelease() {
    AppRelease release = node.releases().getRelease();
    return release != null && release.getLength() <= settings.dailyCapBytes() / RELEASE_CAP_DIVISOR;
  }

  void runNodeTasks() {
    host.runDueTasks();
  }

  void installNetwork(NetworkFile file) {
    refreshNode();
    if (node.network().isSupersededBy(file)) {
      unstoredNetwork = file;
      installRetryMillis = getNowMillis() + INSTALL_RETRY_MILLIS;
      try {
        host.installNetwork(file);
      } catch (RefusedException | StorageException storeIsFull) {
        // The copies still cross, and poll tries again.
      }
    }
    refreshNode();
  }

  long getNowMillis() {
    return clock.getMonotonicMillis();
  }
}
