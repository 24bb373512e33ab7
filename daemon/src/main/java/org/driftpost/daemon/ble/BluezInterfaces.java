package org.driftpost.daemon.ble;

import java.util.Map;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.annotations.DBusInterfaceName;
import org.freedesktop.dbus.annotations.DBusMemberName;
import org.freedesktop.dbus.annotations.MethodNoReply;
import org.freedesktop.dbus.interfaces.DBusInterface;
import org.freedesktop.dbus.types.Variant;

/** The parts of BlueZ's D-Bus API that the daemon uses. Public, for dbus-java's reflection. */
public final class BluezInterfaces {
  static final String BUS_NAME = "org.bluez";
  static final String ADAPTER = "org.bluez.Adapter1";
  static final String DEVICE = "org.bluez.Device1";

  private BluezInterfaces() {}

  @DBusInterfaceName(ADAPTER)
  public interface Adapter extends DBusInterface {
    @DBusMemberName("SetDiscoveryFilter")
    void setDiscoveryFilter(Map<String, Variant<?>> filter);

    @DBusMemberName("StartDiscovery")
    void startDiscovery();

    @DBusMemberName("StopDiscovery")
    void stopDiscovery();
  }

  @DBusInterfaceName(DEVICE)
  public interface Device extends DBusInterface {
    @DBusMemberName("Disconnect")
    @MethodNoReply
    void disconnect();
  }

  @DBusInterfaceName("org.bluez.LEAdvertisingManager1")
  public interface AdvertisingManager extends DBusInterface {
    @DBusMemberName("RegisterAdvertisement")
    void registerAdvertisement(DBusPath advertisement, Map<String, Variant<?>> options);
  }

  @DBusInterfaceName("org.bluez.LEAdvertisement1")
  public interface LeAdvertisement extends DBusInterface {
    /** BlueZ calls this when it drops the advertisement. */
    @DBusMemberName("Release")
    void release();
  }
}
