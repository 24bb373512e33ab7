package org.driftpost.host.udp;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;

/** An address of a network interface that is up. */
record LocalAddress(String interfaceName, InetAddress address, int prefixLength) {
  /** Returns the addresses of this machine, loopback aside. */
  static List<LocalAddress> listAll() {
    List<LocalAddress> addresses = new ArrayList<>();
    try {
      Enumeration<NetworkInterface> devices = NetworkInterface.getNetworkInterfaces();
      for (NetworkInterface device :
          devices == null ? List.<NetworkInterface>of() : Collections.list(devices)) {
        addAddresses(device, addresses);
      }
    } catch (SocketException ignored) {
      // Java reports a machine without any configured interface in this way.
    }
    return addresses;
  }

  boolean isInSubnetOf(LocalAddress other) {
    return interfaceName.equals(other.interfaceName)
        && prefixLength == other.prefixLength
        && getPrefix().equals(other.getPrefix());
  }

  private BigInteger getPrefix() {
    byte[] bytes = address.getAddress();
    return new BigInteger(1, bytes).shiftRight(bytes.length * Byte.SIZE - prefixLength);
  }

  private static void addAddresses(NetworkInterface device, List<LocalAddress> addresses) {
    try {
      if (device.isUp() && !device.isLoopback()) {
        for (InterfaceAddress address : device.getInterfaceAddresses()) {
          addresses.add(
              new LocalAddress(
                  device.getName(), address.getAddress(), address.getNetworkPrefixLength()));
        }
      }
    } catch (SocketException ignored) {
      // The interface was removed after it was listed.
    }
  }
}
