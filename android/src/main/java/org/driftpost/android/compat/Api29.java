package org.driftpost.android.compat;

import android.app.Notification;
import android.app.Service;
import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothServerSocket;
import android.bluetooth.BluetoothSocket;
import android.net.wifi.WifiManager;
import android.net.wifi.WifiNetworkSuggestion;
import java.io.IOException;
import java.util.List;

/** Android 10. */
public final class Api29 {
  private Api29() {}

  public static void startForeground(Service service, int id, Notification content, int types) {
    service.startForeground(id, content, types);
  }

  /** An insecure channel needs no pairing, which would give the peer a permanent identity key. */
  public static BluetoothServerSocket listenOnL2cap(BluetoothAdapter adapter) throws IOException {
    return adapter.listenUsingInsecureL2capChannel();
  }

  public static int getPsm(BluetoothServerSocket socket) {
    return socket.getPsm();
  }

  public static BluetoothSocket createL2capSocket(BluetoothDevice device, int psm)
      throws IOException {
    return device.createInsecureL2capChannel(psm);
  }

  public static void removeSuggestion(WifiManager wifi, String ssid) {
    wifi.removeNetworkSuggestions(
        List.of(new WifiNetworkSuggestion.Builder().setSsid(ssid).build()));
  }
}
