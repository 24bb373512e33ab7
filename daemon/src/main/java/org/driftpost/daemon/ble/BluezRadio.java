package org.driftpost.daemon.ble;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.ble.Advertisement;
import org.driftpost.host.ble.BleChannel;
import org.driftpost.host.ble.BleRadio.ScanReport;
import org.driftpost.host.ble.BleTransport;
import org.driftpost.host.ble.ThreadedRadio;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.SecureRandomSource;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.connections.impl.DBusConnection;
import org.freedesktop.dbus.connections.impl.DBusConnectionBuilder;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.interfaces.DBus;
import org.freedesktop.dbus.interfaces.Properties;
import org.jspecify.annotations.Nullable;

/**
 * A Linux Bluetooth adapter, through BlueZ. It advertises the adapter's permanent address, so it
 * suits relays and couriers only. Each restart begins with a new connection to the system bus,
 * which also recovers from a restart of BlueZ or a replugged adapter.
 */
public final class BluezRadio extends ThreadedRadio {
  private static final Path STATE_DIRECTORY = Path.of("/var/lib/bluetooth");

  private final String adapterName;
  private final DaemonLog log;
  private final Runnable wakeUp;
  private volatile @Nullable DBusConnection bus;
  private @Nullable BluezAdvertisement advertisement;
  private @Nullable BluezDiscovery discovery;
  private @Nullable BluetoothAddress localAddress;
  private @Nullable L2capSocket listener;
  private boolean resetPending;

  private BluezRadio(String adapterName, EventLoop loop) {
    super(loop::wakeUp);
    this.adapterName = adapterName;
    log = loop.getLog();
    wakeUp = loop::wakeUp;
  }

  /** Adds a BLE link on the adapter {@code adapterName}, which need not be present yet. */
  public static void attachTo(EventLoop loop, String adapterName) {
    if (!adapterName.matches("hci[0-9]{1,4}")) {
      throw new RefusedException(
          "--ble must name a Bluetooth adapter such as hci0, but is '" + adapterName + "'");
    }
    if (!isInMemory(STATE_DIRECTORY)) {
      loop.getLog()
          .logWarning(
              "BlueZ records passing Bluetooth devices in "
                  + STATE_DIRECTORY
                  + "; mount a tmpfs there, as relay-box.md describes");
    }
    loop.addTransport(
        new BleTransport(new BluezRadio(adapterName, loop), new SecureRandomSource()));
  }

  private static boolean isInMemory(Path directory) {
    try {
      return Files.getFileStore(directory).type().equals("tmpfs");
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public boolean isScanningContinuously() {
    return true;
  }

  /** Ignores {@code durationMillis}: the address is permanent, so the token adds nothing to it. */
  @Override
  public void restart(long token, int durationMillis) {
    disconnectBus();
    try {
      DBusConnection connection = DBusConnectionBuilder.forSystemBus().withShared(false).build();
      bus = connection;
      String path = getAdapterPath();
      Properties adapter =
          connection.getRemoteObject(BluezInterfaces.BUS_NAME, path, Properties.class);
      if (resetPending) {
        adapter.Set(BluezInterfaces.ADAPTER, "Powered", false);
        resetPending = false;
      }
      adapter.Set(BluezInterfaces.ADAPTER, "Powered", true);
      listenOn(BluetoothAddress.fromProperties(adapter.GetAll(BluezInterfaces.ADAPTER)));
      BluezAdvertisement exported =
          new BluezAdvertisement(new Advertisement(Advertisement.COMMON_PSM, token), wakeUp);
      discovery =
          new BluezDiscovery(
              new BluezScanner(connection, path, this::addScanReport).start(),
              error -> {
                // A call on an earlier connection to the bus fails when that is closed.
                if (connection.equals(bus)) {
                  log.logWarning("cannot scan on Bluetooth adapter " + adapterName + ": " + error);
                  exported.release();
                }
              });
      connection.exportObject(exported);
      // A BlueZ that crashes cannot release the advertisement itself.
      connection.addSigHandler(
          DBus.NameOwnerChanged.class,
          signal -> {
            if (signal.name.equals(BluezInterfaces.BUS_NAME)) {
              exported.release();
            }
          });
      connection
          .getRemoteObject(BluezInterfaces.BUS_NAME, path, BluezInterfaces.AdvertisingManager.class)
          .registerAdvertisement(new DBusPath(exported.getObjectPath()), Map.of());
      advertisement = exported;
    } catch (DBusException | DBusExecutionException | IOException e) {
      log.logWarning("cannot use Bluetooth adapter " + adapterName + ": " + e.getMessage());
    }
  }

  @Override
  public void setDialing(boolean dialing) {
    if (discovery != null) {
      discovery.setPaused(dialing);
    }
  }

  /** Linux 6.1 makes no further connection after certain failures, until a power cycle. */
  @Override
  public void resetController() {
    log.logWarning("resetting Bluetooth adapter " + adapterName + ", whose connects all fail");
    resetPending = true;
    disconnectBus();
  }

  @Override
  public boolean isRunning() {
    return isAdvertising() && listener != null && !listener.isClosed();
  }

  @Override
  public boolean isAdvertising() {
    return advertisement != null && !advertisement.isReleased();
  }

  @Override
  public BleChannel connect(ScanReport peer) throws IOException {
    BluetoothAddress address = (BluetoothAddress) peer.address();
    BluetoothAddress local = requireNonNull(localAddress);
    int psm = peer.advertisement().psm();
    // A connect that began before the pause would end the discovery itself, and make the pause
    // fail.
    Runnable awaitPause = discovery == null ? () -> {} : discovery.getLastCall()::join;
    return openChannel(
        L2capSocket.openClient(local, address, psm, awaitPause, this::disconnectDevice));
  }

  @Override
  public void close() {
    disconnectBus();
    if (listener != null) {
      listener.close();
    }
    closeAcceptedChannels();
  }

  private void listenOn(BluetoothAddress address) throws IOException {
    if (listener != null && !address.equals(localAddress)) {
      listener.close();
    }
    localAddress = address;
    if (listener == null || listener.isClosed()) {
      L2capSocket opened = L2capSocket.openListener(address, Advertisement.COMMON_PSM);
      listener = opened;
      startAccepting(() -> opened.accept(this::disconnectDevice));
    }
  }

  /** BlueZ keeps a connection open after its last channel closes. Thread-safe. */
  private void disconnectDevice(BluetoothAddress address) {
    DBusConnection connection = bus;
    try {
      if (connection != null) {
        String path = address.toDevicePath(getAdapterPath());
        connection
            .getRemoteObject(BluezInterfaces.BUS_NAME, path, BluezInterfaces.Device.class)
            .disconnect();
      }
    } catch (DBusException | DBusExecutionException ignored) {
      // The bus is gone. The connection ends when the peer drops it or leaves.
    }
  }

  private String getAdapterPath() {
    return "/org/bluez/" + adapterName;
  }

  /** BlueZ ends the discovery and the advertisement of a client that leaves the bus. */
  private void disconnectBus() {
    DBusConnection connection = bus;
    bus = null;
    if (connection != null) {
      connection.disconnect();
    }
    discovery = null;
    advertisement = null;
  }
}
