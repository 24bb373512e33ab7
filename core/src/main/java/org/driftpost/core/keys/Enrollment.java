package org.driftpost.core.keys;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyGrant;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeySet;
import org.driftpost.core.network.MovedHomes;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/**
 * The secret part of an enrollment code, which is also the body of the ENROLLMENT record. {@code
 * keySets} are those of the time of issue; later ones arrive as key records under {@code
 * holderKey}.
 */
record Enrollment(
    KeyHolder.Kind kind, int holderNumber, byte[] holderKey, Position home, List<KeySet> keySets) {
  private static final int VERSION = 1;
  private static final int HOLDER_KEY_BYTES = 32;

  /** Returns the holder's secrets of {@code generation}, or null if it was given none. */
  @Nullable KeySet findKeySet(KeyGeneration generation) {
    KeySet recorded = generation.openRecord(holderNumber, holderKey);
    if (recorded != null) {
      return recorded;
    }
    return keySets.stream()
        .filter(keys -> keys.generation() == generation.number())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the enrollment under the grant's holder. It keeps the secrets of {@code network}'s
   * generations, since the file with that holder's records may come later and has none for
   * generation 0.
   */
  Enrollment applyGrant(KeyGrant grant, NetworkFile network) {
    List<KeySet> kept = new ArrayList<>();
    for (KeyGeneration generation : network.getKeySchedule().addFirstGeneration().generations()) {
      KeySet keys = findKeySet(generation);
      if (keys != null) {
        kept.add(keys);
      }
    }
    return new Enrollment(kind, grant.holderNumber(), grant.holderKey(), grant.home(), kept);
  }

  /** Returns the home site, which {@code network} may have moved since the code was issued. */
  Position findHome(NetworkFile network) {
    Position moved = MovedHomes.findHome(network, holderNumber, holderKey);
    return moved == null ? home : moved;
  }

  /** Returns whether the operator has revoked the holder in {@code network}. */
  boolean isRevokedIn(NetworkFile network) {
    if (kind == KeyHolder.Kind.RELAY) {
      return network.isRevoked(holderNumber);
    }
    List<KeyGeneration> generations = network.getKeySchedule().generations();
    return !generations.isEmpty() && findKeySet(generations.get(generations.size() - 1)) == null;
  }

  boolean isHubIn(NetworkFile network) {
    return kind == KeyHolder.Kind.RELAY
        && network.getGatewayKeys().hubs().stream()
            .anyMatch(hub -> hub.holderNumber() == holderNumber);
  }

  byte[] encode() {
    FieldWriter writer = new FieldWriter().writeUnsigned(VERSION).writeUnsigned(kind.ordinal());
    writer.writeUnsigned(holderNumber).writeBytes(holderKey).writePosition(home);
    return writer.writeBytes(KeySet.encodeAll(keySets)).toByteArray();
  }

  static Enrollment decode(byte[] bytes) {
    FieldReader reader = new FieldReader("enrollment", bytes);
    reader.expectVersion(VERSION);
    return new Enrollment(
        reader.readEnum("kind", KeyHolder.Kind.values()),
        reader.readUnsigned("holder number", Integer.MAX_VALUE),
        reader.readBytes(HOLDER_KEY_BYTES),
        reader.readPosition(),
        KeySet.decodeAll(reader));
  }
}
