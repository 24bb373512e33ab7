package org.driftpost.daemon.ble;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.driftpost.host.ble.Advertisement;
import org.driftpost.host.ble.BleRadio.ScanReport;
import org.freedesktop.dbus.connections.impl.DBusConnection;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.interfaces.ObjectManager;
import org.freedesktop.dbus.interfaces.Properties;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;

/**
 * Turns BlueZ's device signals into scan reports, until its connection to the bus closes. {@code
 * consumer} runs on a thread of {@code bus}.
 */
record BluezScanner(DBusConnection bus, String adapterPath, Consumer<ScanReport> consumer) {

  /** Starts the discovery, and returns the adapter that runs it. */
  BluezInterfaces.Adapter start() throws DBusException {
    bus.addSigHandler(
        ObjectManager.InterfacesAdded.class,
        signal ->
            handleProperties(
                signal.getSignalSource().getPath(),
                signal.getInterfaces().getOrDefault(BluezInterfaces.DEVICE, Map.of())));
    bus.addSigHandler(
        Properties.PropertiesChanged.class,
        signal -> handleProperties(signal.getPath(), signal.getPropertiesChanged()));
    BluezInterfaces.Adapter adapter =
        bus.getRemoteObject(BluezInterfaces.BUS_NAME, adapterPath, BluezInterfaces.Adapter.class);
    // A UUID filter would not match service data. The empty pattern admits the advertisements of
    // phones that are connectable but not discoverable. DuplicateData repeats each report that
    // BlueZ gets, but the controller's own duplicate filter stays on.
    adapter.setDiscoveryFilter(
        Map.of(
            "Transport", new Variant<>("le"),
            "DuplicateData", new Variant<>(true),
            "Pattern", new Variant<>("")));
    adapter.startDiscovery();
    return adapter;
  }

  private void handleProperties(String devicePath, Map<String, Variant<?>> changes) {
    Advertisement advertisement = Advertisement.tryDecode(findServiceData(changes));
    if (advertisement == null || !devicePath.startsWith(adapterPath + "/")) {
      return;
    }
    try {
      Map<String, Variant<?>> properties =
          bus.getRemoteObject(BluezInterfaces.BUS_NAME, devicePath, Properties.class)
              .GetAll(BluezInterfaces.DEVICE);
      Variant<?> rssi = properties.get("RSSI");
      int rssiDbm = rssi == null ? Byte.MIN_VALUE : ((Number) rssi.getValue()).intValue();
      consumer.accept(
          new ScanReport(BluetoothAddress.fromProperties(properties), advertisement, rssiDbm));
    } catch (DBusException | DBusExecutionException ignored) {
      // BlueZ has already forgotten the device.
    }
  }

  private static byte @Nullable [] findServiceData(Map<String, Variant<?>> properties) {
    Variant<?> serviceData = properties.get("ServiceData");
    if (serviceData == null
        || !(serviceData.getValue() instanceof Map<?, ?> valuesByUuid)
        || !(valuesByUuid.get(Advertisement.SERVICE_UUID.toString()) instanceof Variant<?> entry)) {
      return null;
    }
    // dbus-java unmarshals a byte array inside a variant as a list.
    List<?> values = (List<?>) entry.getValue();
    byte[] bytes = new byte[values.size()];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (Byte) values.get(i);
    }
    return bytes;
  }
}
