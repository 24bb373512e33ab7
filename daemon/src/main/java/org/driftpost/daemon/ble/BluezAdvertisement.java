package org.driftpost.daemon.ble;

import java.util.Map;
import org.driftpost.host.ble.Advertisement;
import org.freedesktop.dbus.interfaces.Properties;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;

/** The D-Bus object from which BlueZ reads what to advertise. Thread-safe. */
public final class BluezAdvertisement implements BluezInterfaces.LeAdvertisement, Properties {
  private final Map<String, Variant<?>> properties;
  private final Runnable releaseListener;
  private volatile boolean released;

  BluezAdvertisement(Advertisement advertisement, Runnable releaseListener) {
    this.releaseListener = releaseListener;
    Map<String, Variant<byte[]>> serviceData =
        Map.of(Advertisement.SERVICE_UUID.toString(), new Variant<>(advertisement.encode()));
    properties =
        Map.of(
            "Type", new Variant<>("peripheral"),
            "Discoverable", new Variant<>(true),
            "ServiceData", new Variant<>(serviceData, "a{sv}"));
  }

  boolean isReleased() {
    return released;
  }

  @Override
  public String getObjectPath() {
    return "/org/driftpost/advertisement";
  }

  @Override
  public void release() {
    released = true;
    releaseListener.run();
  }

  @Override
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The signature is dbus-java's.
  public <A> @Nullable A Get(String interfaceName, String name) {
    return (A) properties.get(name);
  }

  @Override
  public <A> void Set(String interfaceName, String name, A value) {
    throw new UnsupportedOperationException("property " + name + " is read-only");
  }

  @Override
  public Map<String, Variant<?>> GetAll(String interfaceName) {
    return properties;
  }
}
