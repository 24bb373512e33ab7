package org.driftpost.android.background;

import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothGatt;
import android.bluetooth.BluetoothGattCallback;
import android.bluetooth.BluetoothProfile;
import android.bluetooth.BluetoothSocket;
import android.content.Context;
import android.os.Build;
import java.io.IOException;
import org.driftpost.host.ble.ThreadedChannel;
import org.jspecify.annotations.Nullable;

/** An L2CAP socket, whose link is made faster where that is safe to request. Thread-safe. */
final class AndroidBleSocket implements ThreadedChannel.BlockingSocket {
  /** With L2CAP's header of 4 bytes, this is the link layer's largest payload. */
  private static final int GATT_MTU_BYTES = 247;

  private final Context context;
  private final BluetoothSocket socket;
  private @Nullable BluetoothGatt gatt;
  private boolean closed;

  AndroidBleSocket(Context context, BluetoothSocket socket) {
    this.context = context;
    this.socket = socket;
  }

  @Override
  public void connect() throws IOException {
    try {
      if (!socket.isConnected()) {
        socket.connect();
      }
      // Later stacks keep any peer's GATT database under its hash, and skip discovering a known
      // one. A relay could thus mark the phone, and recognize it elsewhere.
      if (Build.VERSION.SDK_INT <= Build.VERSION_CODES.R) {
        requestFastLink();
      }
    } catch (SecurityException e) {
      throw new IOException("the Bluetooth permission is missing", e);
    }
  }

  /**
   * Only a GATT client can request the 2M PHY and a short connection interval, and Android raises a
   * link's data length from 27 bytes only after its MTU request. A chip ignores what it lacks.
   */
  private synchronized void requestFastLink() {
    if (closed) {
      return;
    }
    BluetoothGattCallback callback =
        new BluetoothGattCallback() {
          @Override
          public void onConnectionStateChange(BluetoothGatt client, int status, int state) {
            if (state == BluetoothProfile.STATE_CONNECTED) {
              client.requestMtu(GATT_MTU_BYTES);
              client.requestConnectionPriority(BluetoothGatt.CONNECTION_PRIORITY_HIGH);
              client.setPreferredPhy(
                  BluetoothDevice.PHY_LE_2M_MASK,
                  BluetoothDevice.PHY_LE_2M_MASK,
                  BluetoothDevice.PHY_OPTION_NO_PREFERRED);
            }
          }
        };
    gatt =
        socket
            .getRemoteDevice()
            .connectGatt(context, false, callback, BluetoothDevice.TRANSPORT_LE);
  }

  @Override
  public int read(byte[] buffer) throws IOException {
    return socket.getInputStream().read(buffer);
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    try (socket) {
      // An open client would keep the link, and one of the phone's few client slots.
      if (gatt != null) {
        gatt.disconnect();
        gatt.close();
        gatt = null;
      }
    }
  }
}
