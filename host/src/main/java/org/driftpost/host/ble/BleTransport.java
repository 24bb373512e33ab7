package org.driftpost.host.ble;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.host.ble.BleRadio.ScanReport;
import org.driftpost.host.loop.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Encounters over Bluetooth LE, as docs/protocol/ble.md describes. When it advertises and whom it
 * dials do not depend on what the node stores, so they disclose no send. All that decides a dial is
 * erased with the device's own token, so a peer cannot link two tokens by it.
 */
public final class BleTransport implements Transport {
  /** The lowest connection limit that has been reported for a phone. */
  static final int MAX_CHANNEL_COUNT = 4;

  /** Below the 7 minutes after which Android may change the address under an unchanged token. */
  static final int MAX_TOKEN_LIFETIME_MILLIS = 6 * 60_000;

  private static final int MIN_TOKEN_LIFETIME_MILLIS = 3 * 60_000;

  /** Android refuses more than 5 scan starts in 30 s. */
  private static final long RESTART_RETRY_MILLIS = 10_000;

  /** This many failed connects in a row suggest a stuck controller. */
  private static final int RESET_FAILURE_COUNT = 4;

  /** While peers wait for a channel, an encounter ends at this age. */
  private static final long TIME_SLICE_MILLIS = 30_000;

  /** A relay's visitor has uploaded by then, and a passing team shares what it has downloaded. */
  private static final long RELAY_TIME_SLICE_MILLIS = 5000;

  /** Bounds the calls into Android's Bluetooth process, which scan reports would otherwise pace. */
  private static final long RESUME_INTERVAL_MILLIS = 5000;

  private final BleRadio radio;
  private final RandomSource random;
  private final PeerTable peers;
  private final List<BleSession> sessions = new ArrayList<>();
  private boolean relay;
  private boolean active;
  private DialPolicy policy;
  private long tokenEndMillis = Long.MIN_VALUE;
  private long retryMillis = Long.MIN_VALUE;
  private long retryIntervalMillis = RESTART_RETRY_MILLIS;

  private long nextResumeMillis;
  private long lastPollMillis;
  private long connectFailureCount;
  private int failureCountSinceChannel;

  /** The transport closes {@code radio}. */
  public BleTransport(BleRadio radio, RandomSource random) {
    this.radio = radio;
    this.random = random;
    peers = new PeerTable(random);
    policy = new DialPolicy(radio, 0, random);
  }

  /** Returns whether a channel is open or opening, so that the host must stay awake. */
  public boolean isBusy() {
    return !sessions.isEmpty();
  }

  /**
   * Says whether the phone is moving or in use. Two phones that both rest have met already, so they
   * meet rarely. Becoming active changes the token at the next poll.
   */
  public void setActive(boolean active) {
    this.active = active;
  }

  /** Makes the next poll restart a stopped radio, as after the owner has switched it on. */
  public void resetBackoff() {
    retryMillis = Long.MIN_VALUE;
    retryIntervalMillis = RESTART_RETRY_MILLIS;
  }

  @Override
  public long poll(Node node, long nowMillis) {
    lastPollMillis = nowMillis;
    if (getRestartMillis() <= nowMillis) {
      restartRadio(node, nowMillis);
    }
    ScanReport report;
    while ((report = radio.pollScanReport()) != null) {
      peers.addReport(report, nowMillis);
    }
    acceptChannels(nowMillis);
    long deadlineMillis = pollSessions(node, nowMillis);
    deadlineMillis = Math.min(deadlineMillis, dialPeer(node, nowMillis));
    radio.setDialing(isDialing());
    return Math.min(deadlineMillis, getRestartMillis());
  }

  @Override
  public Map<String, Long> getGauges() {
    return Map.of(
        "ble_encounters",
        sessions.stream().filter(BleSession::isEstablished).count(),
        "ble_advertising",
        radio.isAdvertising() ? 1L : 0L,
        "ble_connect_failures",
        connectFailureCount);
  }

  @Override
  public void close() throws IOException {
    try (radio) {
      sessions.forEach(session -> session.close(lastPollMillis));
    }
  }

  private long getRestartMillis() {
    if (!radio.isRunning()) {
      return retryMillis;
    }
    return active && !policy.isActive() ? Long.MIN_VALUE : tokenEndMillis;
  }

  private void restartRadio(Node node, long nowMillis) {
    boolean continuous = radio.isScanningContinuously();
    relay = node.getStatus().role() == Role.RELAY;
    // A daemon has no motion sensor, and only a relay is certain to rest.
    boolean mobileDaemon = continuous && !relay;
    long token = Advertisement.createToken(random.nextLong(), continuous, active || mobileDaemon);
    // A daemon's address is permanent, so its table discloses nothing more.
    if (!continuous) {
      peers.clear();
    }
    policy = new DialPolicy(radio, token, random);
    nextResumeMillis = nowMillis + RESUME_INTERVAL_MILLIS;
    // A fixed period would keep a phase that identifies the device.
    int lifetimeMillis =
        MIN_TOKEN_LIFETIME_MILLIS
            + random.nextInt(MAX_TOKEN_LIFETIME_MILLIS - MIN_TOKEN_LIFETIME_MILLIS);
    tokenEndMillis = nowMillis + lifetimeMillis;
    radio.restart(token, lifetimeMillis);
    // Each retry would wake a phone whose Bluetooth is off.
    boolean backOff = !radio.isRunning() && !continuous;
    retryMillis = nowMillis + (backOff ? retryIntervalMillis : RESTART_RETRY_MILLIS);
    retryIntervalMillis =
        backOff
            ? Math.min(2 * retryIntervalMillis, MAX_TOKEN_LIFETIME_MILLIS)
            : RESTART_RETRY_MILLIS;
  }

  private void acceptChannels(long nowMillis) {
    BleChannel channel;
    while ((channel = radio.pollAcceptedChannel()) != null) {
      if (sessions.size() < MAX_CHANNEL_COUNT || tryEndOldestSession(nowMillis)) {
        sessions.add(createSession(channel, null, nowMillis));
      } else {
        channel.close();
      }
      nextResumeMillis = nowMillis;
    }
    // This sets no deadline: a neighbour that could have connected also causes scan reports.
    if (nextResumeMillis <= nowMillis && radio.isRunning()) {
      nextResumeMillis = nowMillis + RESUME_INTERVAL_MILLIS;
      radio.resumeAdvertising((int) (tokenEndMillis - nowMillis));
    }
  }

  private long pollSessions(Node node, long nowMillis) {
    long deadlineMillis = Long.MAX_VALUE;
    for (BleSession session : new ArrayList<>(sessions)) {
      try {
        deadlineMillis = Math.min(deadlineMillis, session.poll(node, nowMillis));
      } catch (RuntimeException e) {
        sessions.remove(session);
        session.close(nowMillis);
        throw e;
      }
      if (session.isClosed()) {
        sessions.remove(session);
        countOutcome(session.isConnected());
        // Released reservations may give the other encounters something to send.
        deadlineMillis = nowMillis;
      }
    }
    return deadlineMillis;
  }

  /** Nobody is there to restart a relay whose controller has stopped connecting. */
  private void countOutcome(boolean connected) {
    connectFailureCount += connected ? 0 : 1;
    failureCountSinceChannel = connected ? 0 : failureCountSinceChannel + 1;
    if (failureCountSinceChannel >= RESET_FAILURE_COUNT && sessions.isEmpty()) {
      failureCountSinceChannel = 0;
      radio.resetController();
    }
  }

  /** Dials at most one peer, and returns the time at which to try again. */
  private long dialPeer(Node node, long nowMillis) {
    // A controller makes one connection attempt at a time.
    if (isDialing()) {
      return Long.MAX_VALUE;
    }
    PeerTable.Entry peer = selectPeer(node, nowMillis);
    // A dial that has to wait for the bucket or a channel is tried again at the next scan report.
    if (peer == null) {
      return peers.getNextReadyMillis(nowMillis);
    }
    // One channel stays free for a peer that dials this device.
    if (sessions.size() >= MAX_CHANNEL_COUNT - 1 && !tryEndOldestSession(nowMillis)) {
      return Long.MAX_VALUE;
    }
    policy.chargeDial(peer, nowMillis);
    radio.setDialing(true);
    try {
      BleChannel channel = radio.connect(peer.startAttempt(nowMillis));
      sessions.add(createSession(channel, peer, nowMillis));
    } catch (IOException e) {
      peer.handleSessionEnd(false, nowMillis);
      countOutcome(/* connected= */ false);
    }
    return nowMillis;
  }

  private boolean isDialing() {
    return !sessions.stream().allMatch(BleSession::isConnected);
  }

  /** {@code dialedPeer} is null if the peer opened {@code channel}. */
  private BleSession createSession(
      BleChannel channel, PeerTable.@Nullable Entry dialedPeer, long nowMillis) {
    long timeoutMillis =
        radio.isScanningContinuously()
            ? BleSession.DAEMON_CONNECT_TIMEOUT_MILLIS
            : BleSession.SETUP_TIMEOUT_MILLIS;
    return new BleSession(
        channel, dialedPeer, () -> selectLink(dialedPeer), timeoutMillis, nowMillis);
  }

  private LinkProperties selectLink(PeerTable.@Nullable Entry peer) {
    return relay && peer != null
        ? policy.selectRelayLink(peer, peers.countActivePeers(lastPollMillis))
        : BleProfile.LINK;
  }

  private PeerTable.@Nullable Entry selectPeer(Node node, long nowMillis) {
    PeerTable.Entry nearest = peers.selectNearestPeer(nowMillis);
    // A new phone needs one particular peer, which is beside it, and their owners are waiting.
    if (nearest == null
        || (!nearest.isVisited()
            && node.getStatus().enrollment().state() == EnrollmentStatus.State.PENDING)) {
      return nearest;
    }
    return peers.selectPeer(peer -> policy.canDial(peer, nowMillis), nowMillis);
  }

  private boolean tryEndOldestSession(long nowMillis) {
    long sliceMillis = relay ? RELAY_TIME_SLICE_MILLIS : TIME_SLICE_MILLIS;
    if (nowMillis - sessions.get(0).getPhaseStartMillis() < sliceMillis) {
      return false;
    }
    sessions.remove(0).close(nowMillis);
    return true;
  }
}
