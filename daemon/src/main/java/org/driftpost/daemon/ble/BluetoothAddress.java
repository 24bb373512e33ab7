package org.driftpost.daemon.ble;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Map;
import org.bouncycastle.util.Arrays;
import org.freedesktop.dbus.types.Variant;

/** An LE device address, such as 00:AA:01:00:00:01, and its type. */
record BluetoothAddress(String text, boolean random) {
  static final int AF_BLUETOOTH = 31;
  static final int SOCKADDR_L2_BYTES = 14;

  private static final int ADDRESS_OFFSET = 4;
  private static final int ADDRESS_BYTES = 6;
  private static final int TYPE_OFFSET = 12;
  private static final HexFormat TEXT_FORMAT = HexFormat.ofDelimiter(":").withUpperCase();
  private static final byte BDADDR_LE_PUBLIC = 1;
  private static final byte BDADDR_LE_RANDOM = 2;

  /** Reads the properties of a BlueZ adapter or device. */
  static BluetoothAddress fromProperties(Map<String, Variant<?>> properties) {
    return new BluetoothAddress(
        requireNonNull(properties.get("Address")).getValue().toString(),
        requireNonNull(properties.get("AddressType")).getValue().equals("random"));
  }

  static BluetoothAddress fromSocketAddress(byte[] socketAddress) {
    byte[] bytes =
        Arrays.copyOfRange(socketAddress, ADDRESS_OFFSET, ADDRESS_OFFSET + ADDRESS_BYTES);
    return new BluetoothAddress(
        TEXT_FORMAT.formatHex(Arrays.reverse(bytes)),
        socketAddress[TYPE_OFFSET] == BDADDR_LE_RANDOM);
  }

  /** Returns the D-Bus path of this device, as the adapter at {@code adapterPath} knows it. */
  String toDevicePath(String adapterPath) {
    return adapterPath + "/dev_" + text.replace(':', '_');
  }

  /** Returns Linux's {@code struct sockaddr_l2}. */
  byte[] toSocketAddress(int psm) {
    return ByteBuffer.allocate(SOCKADDR_L2_BYTES)
        .order(ByteOrder.nativeOrder())
        .putShort((short) AF_BLUETOOTH)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putShort((short) psm)
        .put(Arrays.reverse(TEXT_FORMAT.parseHex(text)))
        .putShort((short) 0)
        .put(random ? BDADDR_LE_RANDOM : BDADDR_LE_PUBLIC)
        .array();
  }
}
