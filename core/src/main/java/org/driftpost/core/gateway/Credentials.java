package org.driftpost.core.gateway;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.GatewayKeys;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/**
 * A node's gateway key, and whom it trusts under one network file: the keys that the file lists, or
 * if it lists none, each key whose owner proves the shared key. Immutable.
 */
final class Credentials {
  /** A gateway, whose {@code zone} may be none unless the network file lists it. */
  record Member(byte[] publicKey, int zone) {
    long getId() {
      return Credentials.getId(publicKey);
    }
  }

  final NetworkFile network;
  final byte[] privateKey;
  final byte[] publicKey;
  final long id;
  final int zone;

  /** Hides the public keys from observers, and spares the hub a stranger's key agreement. */
  final byte[] presharedKey;

  private final byte @Nullable [] sharedKey;
  private final Map<Long, Member> listedGateways = new LinkedHashMap<>();

  Credentials(NetworkFile network, byte[] privateKey, byte @Nullable [] sharedKey, int zone) {
    this.network = network;
    this.privateKey = privateKey;
    this.sharedKey = sharedKey;
    this.zone = zone;
    publicKey = X25519.generatePublicKey(privateKey);
    id = getId(publicKey);
    presharedKey = Kdf.derive(network.getNetworkKeys(Long.MAX_VALUE).get(0), "gateway handshake");
    for (GatewayKeys.GatewayEntry entry : network.getGatewayKeys().gateways()) {
      listedGateways.put(getId(entry.publicKey()), new Member(entry.publicKey(), entry.zone()));
    }
  }

  /** Returns the number by which frames name a gateway or a hub. */
  static long getId(byte[] publicKey) {
    return Pack.bigEndianToLong(publicKey, 0);
  }

  /** Returns whether the shared key decides, so that gateways learn of each other from a hub. */
  boolean usesSharedKey() {
    return sharedKey != null && network.getGatewayKeys().isEmpty();
  }

  /** Returns the listed gateways by their IDs. The caller must not change the map. */
  Map<Long, Member> getListedGateways() {
    return listedGateways;
  }

  boolean isGateway() {
    return usesSharedKey() || listedGateways.containsKey(id);
  }

  GatewayKeys.@Nullable HubEntry findListedHub(byte[] key) {
    return network.getGatewayKeys().hubs().stream()
        .filter(hub -> Arrays.equals(hub.publicKey(), key))
        .findFirst()
        .orElse(null);
  }

  /** Returns the proof that the owner of {@code key} has the shared key; empty without that. */
  byte[] createProof(byte[] key) {
    return sharedKey == null ? new byte[0] : Kdf.derive(key, "gateway proof", sharedKey);
  }

  /** Returns whether {@code key} is a gateway's. Each gateway may also be a hub. */
  boolean isTrustedGateway(byte[] key, byte[] proof) {
    Member listed = listedGateways.get(getId(key));
    return usesSharedKey()
        ? MessageDigest.isEqual(proof, createProof(key))
        : listed != null && Arrays.equals(listed.publicKey(), key);
  }

  /** Returns a zone as a frame has it. */
  static int encodeZone(int zone) {
    return zone == NO_ZONE ? 0 : zone + 1;
  }

  /** Returns a peer's zone, or none if only a later network file has it. */
  int readZone(FieldReader reader) {
    int code = reader.readUnsigned("zone", Integer.MAX_VALUE);
    return code == 0 || code > network.getZoneMap().getZoneCount() ? NO_ZONE : code - 1;
  }
}
