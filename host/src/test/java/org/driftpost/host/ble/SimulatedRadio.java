package org.driftpost.host.ble;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** One device's controller and Bluetooth stack on a {@link SimulatedAir}. */
public final class SimulatedRadio implements BleRadio {
  static final int CONNECTION_LIMIT = 4;

  private static final int ADVERTISING_INTERVAL_MILLIS = 250;
  private static final int SCAN_WINDOW_MILLIS = 512;
  private static final int SCAN_PERIOD_MILLIS = 10_240;
  private static final int ACTIVE_SCAN_WINDOW_MILLIS = 1024;
  private static final int ACTIVE_SCAN_PERIOD_MILLIS = 4096;
  private static final double ADVERTISEMENT_LOSS_SHARE = 0.1;

  /** The stack changes the address by itself after this time, at the earliest. */
  private static final int ADDRESS_LIFETIME_MILLIS = 7 * 60_000;

  /** Each distinct pair of address and service data that this radio has transmitted. */
  final Set<ScanReport> transmitted = new LinkedHashSet<>();

  final Runnable wakeUp;
  boolean canAdvertise = true;
  boolean powered = true;
  boolean stuck;

  /** Without the exemption a phone's advertisement has a duration, and a connection ends it. */
  boolean batteryExempt;

  int rssiDbm = -70;
  int dialCount;
  int restartCount;

  private final SimulatedAir air;
  private final boolean scanningContinuously;
  private final Queue<ScanReport> reports = new ArrayDeque<>();
  private final Queue<BleChannel> acceptedChannels = new ArrayDeque<>();
  private final SimulatedDiscovery discovery;
  private int site;
  private boolean started;

  /** Android does not report this, so {@link #isAdvertising} stays true. */
  private boolean interrupted;

  private long scanStartMillis;
  private long address;
  private long addressEndMillis;
  private long token;
  private long nextAdvertisementMillis;
  private long advertisingEndMillis;

  SimulatedRadio(SimulatedAir air, int site, boolean scanningContinuously, Runnable wakeUp) {
    this.air = air;
    this.site = site;
    this.scanningContinuously = scanningContinuously;
    this.wakeUp = wakeUp;
    discovery = new SimulatedDiscovery(air, this);
  }

  public void moveTo(int newSite) {
    synchronized (air) {
      site = newSite;
    }
  }

  @Override
  public boolean isScanningContinuously() {
    return scanningContinuously;
  }

  @Override
  public void restart(long newToken, int durationMillis) {
    synchronized (air) {
      restartCount++;
      started = powered;
      token = newToken;
      addressEndMillis = 0;
      resumeAdvertising(durationMillis);
      nextAdvertisementMillis = 0;
      discovery.restart();
      scanStartMillis = air.getMonotonicMillis() - air.random.nextInt(SCAN_PERIOD_MILLIS);
    }
  }

  @Override
  public void resumeAdvertising(int remainingMillis) {
    synchronized (air) {
      interrupted = false;
      advertisingEndMillis =
          batteryExempt ? Long.MAX_VALUE : air.getMonotonicMillis() + remainingMillis;
    }
  }

  @Override
  public void setDialing(boolean dialing) {
    synchronized (air) {
      discovery.setRunning(!dialing);
    }
  }

  @Override
  public boolean isRunning() {
    synchronized (air) {
      return started;
    }
  }

  /** Android lets no app do this. */
  @Override
  public void resetController() {
    if (scanningContinuously) {
      stuck = false;
      close();
    }
  }

  @Override
  public boolean isAdvertising() {
    synchronized (air) {
      return started && canAdvertise && air.getMonotonicMillis() < advertisingEndMillis;
    }
  }

  @Override
  public ScanReport pollScanReport() {
    synchronized (air) {
      return reports.poll();
    }
  }

  @Override
  public BleChannel pollAcceptedChannel() {
    synchronized (air) {
      return acceptedChannels.poll();
    }
  }

  @Override
  public BleChannel connect(ScanReport peer) {
    synchronized (air) {
      if (air.connections.stream().anyMatch(connection -> connection.isPendingOn(this))) {
        throw new AssertionError("a controller makes one connection attempt at a time");
      }
      dialCount++;
      SimulatedConnection connection = new SimulatedConnection(air, this, peer.address());
      air.connections.add(connection);
      return connection.getInitiatorChannel();
    }
  }

  /** Also stands for the death of the process: the stack then drops all that the app had open. */
  @Override
  public void close() {
    synchronized (air) {
      started = false;
      reports.clear();
      listConnections().forEach(SimulatedConnection::close);
    }
  }

  boolean isInRange(SimulatedRadio other) {
    return started && other.started && site == other.site;
  }

  boolean hasAddress(Object candidate) {
    return isAdvertising() && !interrupted && candidate.equals(address);
  }

  List<SimulatedConnection> listConnections() {
    return air.connections.stream().filter(connection -> connection.isOpenOn(this)).toList();
  }

  void acceptChannel(BleChannel channel) {
    acceptedChannels.add(channel);
    interruptAdvertising();
  }

  /** Applies the rule of Android 13 for an incoming connection, with or without a channel. */
  void interruptAdvertising() {
    interrupted = !scanningContinuously && !batteryExempt;
  }

  /** Returns the advertisement that is due in this step, or null. */
  ScanReport pollAdvertisement() {
    long nowMillis = air.getMonotonicMillis();
    if (!isAdvertising() || interrupted || nowMillis < nextAdvertisementMillis) {
      return null;
    }
    nextAdvertisementMillis = nowMillis + ADVERTISING_INTERVAL_MILLIS;
    if (nowMillis >= addressEndMillis) {
      address = air.random.nextLong();
      addressEndMillis = nowMillis + ADDRESS_LIFETIME_MILLIS;
    }
    byte[] serviceData = new Advertisement(Advertisement.COMMON_PSM, token).encode();
    ScanReport report = new ScanReport(address, Advertisement.tryDecode(serviceData), rssiDbm);
    transmitted.add(report);
    return report;
  }

  void offerReport(ScanReport report) {
    boolean active = Advertisement.isActive(token);
    long phaseMillis =
        (air.getMonotonicMillis() - scanStartMillis)
            % (active ? ACTIVE_SCAN_PERIOD_MILLIS : SCAN_PERIOD_MILLIS);
    int windowMillis = active ? ACTIVE_SCAN_WINDOW_MILLIS : SCAN_WINDOW_MILLIS;
    if ((scanningContinuously || phaseMillis < windowMillis)
        && air.random.nextDouble() >= ADVERTISEMENT_LOSS_SHARE
        && (!scanningContinuously || discovery.handleAdvertisement(report.address()))) {
      reports.add(report);
      wakeUp.run();
    }
  }
}
