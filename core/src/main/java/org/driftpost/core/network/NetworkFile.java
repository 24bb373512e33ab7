package org.driftpost.core.network;

import java.util.List;

/** The operator's signed description of a network. Immutable, and shared between nodes. */
public final class NetworkFile {
  /** Returns the network of one zone and a well-known key, without privacy delays. */
  public static NetworkFile getAdHoc() {
    throw new UnsupportedOperationException();
  }

  /** Verifies and decodes a file. Equal bytes give the same instance while it is in use. */
  public static NetworkFile decode(byte[] bytes) {
    throw new UnsupportedOperationException();
  }

  public byte[] encode() {
    throw new UnsupportedOperationException();
  }

  public boolean isAdHoc() {
    throw new UnsupportedOperationException();
  }

  public int getSerialNumber() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether {@code update} has this file's signer and a higher serial number. */
  public boolean isSupersededBy(NetworkFile update) {
    throw new UnsupportedOperationException();
  }

  /** Returns the network keys valid at {@code nowSeconds}; the first one starts handshakes. */
  public List<byte[]> getNetworkKeys(long nowSeconds) {
    throw new UnsupportedOperationException();
  }

  public Design getDesign() {
    throw new UnsupportedOperationException();
  }

  public double get(Setting setting) {
    throw new UnsupportedOperationException();
  }

  public int getInt(Setting setting) {
    throw new UnsupportedOperationException();
  }

  public ZoneMap getZoneMap() {
    throw new UnsupportedOperationException();
  }
}
