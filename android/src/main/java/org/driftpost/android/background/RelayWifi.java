package org.driftpost.android.background;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.LinkAddress;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.net.wifi.WifiConfiguration;
import android.net.wifi.WifiManager;
import android.os.Build;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.List;
import org.driftpost.android.AppSettings;
import org.driftpost.android.compat.Api29;
import org.jspecify.annotations.Nullable;

/** Asks Android to join relays' access points (docs/relay-box.md), and notices when it has. */
public final class RelayWifi extends ConnectivityManager.NetworkCallback {
  private static final String SSID = "Driftpost";

  /** Beacons on any other network would tell its owner that the phone runs Driftpost. */
  private static final String DHCP_DOMAIN = "driftpost.internal";

  private final ConnectivityManager connectivity;
  private final WifiManager wifiManager;
  private final WifiManager.MulticastLock broadcastLock;
  private final AppSettings settings;
  private final Runnable wakeUp;
  private @Nullable Network relayNetwork;
  private volatile @Nullable InetAddress address;

  RelayWifi(Context context, AppSettings settings, Runnable wakeUp) {
    this.settings = settings;
    this.wakeUp = wakeUp;
    connectivity = context.getSystemService(ConnectivityManager.class);
    wifiManager = context.getSystemService(WifiManager.class);
    broadcastLock = wifiManager.createMulticastLock(SSID);
    broadcastLock.setReferenceCounted(false);
  }

  /** From Android 10, the system stops joining a network that has no internet access. */
  public static boolean isSupported() {
    return Build.VERSION.SDK_INT < Build.VERSION_CODES.Q;
  }

  /** Adds the relays' network to those that Android joins by itself, or removes it. */
  @SuppressWarnings("deprecation") // Only Android 8 and 9 run this.
  public static boolean trySetSavedNetwork(Context context, boolean saved) {
    WifiManager wifi = context.getApplicationContext().getSystemService(WifiManager.class);
    String quotedSsid = '"' + SSID + '"';
    if (saved) {
      WifiConfiguration configuration = new WifiConfiguration();
      configuration.SSID = quotedSsid;
      configuration.allowedKeyManagement.set(WifiConfiguration.KeyMgmt.NONE);
      return wifi.enableNetwork(wifi.addNetwork(configuration), false);
    }
    // The list is unavailable while Wi-Fi is off.
    List<WifiConfiguration> networks = wifi.getConfiguredNetworks();
    return networks != null
        && networks.stream()
            .filter(network -> quotedSsid.equals(network.SSID))
            .allMatch(network -> wifi.removeNetwork(network.networkId));
  }

  void start() {
    // Release 0.2.0 offered Wi-Fi on every version, and its suggestion would outlive the switch.
    if (!isSupported() && settings.isSet(AppSettings.Flag.RELAY_WIFI)) {
      Api29.removeSuggestion(wifiManager, SSID);
      settings.setFlag(AppSettings.Flag.RELAY_WIFI, false);
    }
    connectivity.registerNetworkCallback(
        new NetworkRequest.Builder().addTransportType(NetworkCapabilities.TRANSPORT_WIFI).build(),
        this);
  }

  void stop() {
    connectivity.unregisterNetworkCallback(this);
    setReceivingBroadcasts(false);
  }

  /** Returns the phone's address on a relay's Wi-Fi, or null. */
  @Nullable InetAddress getAddress() {
    return settings.isSet(AppSettings.Flag.RELAY_WIFI) ? address : null;
  }

  /** Many phones drop broadcasts, and so beacons, unless an app holds this lock. */
  void setReceivingBroadcasts(boolean receiving) {
    if (receiving && !broadcastLock.isHeld()) {
      broadcastLock.acquire();
    } else if (!receiving && broadcastLock.isHeld()) {
      broadcastLock.release();
    }
  }

  @Override
  public void onLinkPropertiesChanged(Network network, LinkProperties properties) {
    if (!DHCP_DOMAIN.equals(properties.getDomains())) {
      onLost(network);
      return;
    }
    // A network without internet access is never the default one. The app uses no other.
    connectivity.bindProcessToNetwork(network);
    relayNetwork = network;
    address =
        properties.getLinkAddresses().stream()
            .map(LinkAddress::getAddress)
            .filter(Inet4Address.class::isInstance)
            .findFirst()
            .orElse(null);
    wakeUp.run();
  }

  @Override
  public void onLost(Network network) {
    if (network.equals(relayNetwork)) {
      relayNetwork = null;
      address = null;
      connectivity.bindProcessToNetwork(null);
      wakeUp.run();
    }
  }
}
