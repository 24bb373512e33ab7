package org.driftpost.daemon.ble;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * The virtual controllers of tools/relay-hardware have public addresses, and phones random ones.
 */
class BluetoothAddressTest {
  @Test
  void randomAddressRoundTripsThroughSockaddrL2() {
    BluetoothAddress address = new BluetoothAddress("4A:0B:0C:0D:0E:0F", true);

    byte[] socketAddress = address.toSocketAddress(0x85);

    assertThat(socketAddress).asHexString().endsWith("85000F0E0D0C0B4A00000200").hasSize(28);
    assertThat(BluetoothAddress.fromSocketAddress(socketAddress)).isEqualTo(address);
    assertThat(address.toDevicePath("/org/bluez/hci0"))
        .isEqualTo("/org/bluez/hci0/dev_4A_0B_0C_0D_0E_0F");
  }
}
