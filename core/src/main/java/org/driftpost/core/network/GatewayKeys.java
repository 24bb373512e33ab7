package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;

/** The hubs and the gateways that a network file lists, with their X25519 public keys. */
public record GatewayKeys(List<HubEntry> hubs, List<GatewayEntry> gateways) {
  private static final int MAX_PORT = 65_535;

  /** {@code host} is a name or an address, at which gateways reach the hub. */
  public record HubEntry(String name, String host, int port, int holderNumber, byte[] publicKey) {}

  public record GatewayEntry(int zone, byte[] publicKey) {}

  /** Derives the key from a code's holder key, so the codes of every release have one. */
  public static byte[] derivePrivateKey(byte[] holderKey) {
    return Kdf.derive(holderKey, "gateway key");
  }

  /** Returns true for a file of release 0.4.0, whose gateways share a key file instead. */
  public boolean isEmpty() {
    return hubs.isEmpty() && gateways.isEmpty();
  }

  GatewayKeys removeHubs(IntPredicate isRevoked) {
    List<HubEntry> remaining = new ArrayList<>(hubs);
    remaining.removeIf(hub -> isRevoked.test(hub.holderNumber()));
    return new GatewayKeys(remaining, gateways);
  }

  void encode(Sections sections) {
    FieldWriter writer = new FieldWriter();
    for (HubEntry hub : hubs) {
      writer.writeLengthPrefixed(hub.name().getBytes(UTF_8));
      writer.writeLengthPrefixed(hub.host().getBytes(UTF_8)).writeUnsigned(hub.port());
      writer.writeUnsigned(hub.holderNumber()).writeBytes(hub.publicKey());
    }
    sections.put(Sections.HUBS, writer);
    FieldWriter keys = new FieldWriter();
    gateways.forEach(gateway -> keys.writeUnsigned(gateway.zone()).writeBytes(gateway.publicKey()));
    sections.put(Sections.GATEWAY_KEYS, keys);
  }

  static GatewayKeys decode(Sections sections, int zoneCount) {
    return new GatewayKeys(
        sections.open(Sections.HUBS).readAll(GatewayKeys::decodeHub),
        sections
            .open(Sections.GATEWAY_KEYS)
            .readAll(
                reader ->
                    new GatewayEntry(
                        reader.readUnsigned("gateway zone", zoneCount - 1),
                        reader.readBytes(X25519.KEY_BYTES))));
  }

  private static HubEntry decodeHub(FieldReader reader) {
    return new HubEntry(
        new String(reader.readLengthPrefixed(), UTF_8),
        new String(reader.readLengthPrefixed(), UTF_8),
        reader.readUnsigned("hub port", MAX_PORT),
        reader.readUnsigned("holder number", Integer.MAX_VALUE),
        reader.readBytes(X25519.KEY_BYTES));
  }
}
