package org.driftpost.core.network;

import java.util.Collection;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Kdf;

/**
 * The numbers under which a file lists the revocations that have no holder. Phones compare only
 * that list, so they return a {@link MissedNetwork} for any kind of revocation.
 */
final class RevocationNumbers {
  private RevocationNumbers() {}

  static int deriveForOffice(byte[] publicKey) {
    return toNumber(Kdf.derive(publicKey, "revoked office"));
  }

  /**
   * A rotation revokes the earlier keys, which the phones of a removed village still have. Two
   * copies of the directory can derive one generation for different {@code holders}, and each
   * copy's file must then count as missed by the other.
   */
  static int deriveForRotation(
      byte[] signerKey, KeyGeneration generation, Collection<KeyHolder> holders) {
    int[] holderNumbers =
        holders.stream()
            .filter(holder -> holder.kind() != KeyHolder.Kind.RELAY)
            .mapToInt(KeyHolder::number)
            .sorted()
            .toArray();
    return toNumber(
        Kdf.derive(
            signerKey,
            "key rotation",
            Pack.intToBigEndian(generation.number()),
            Pack.longToBigEndian(generation.startSeconds()),
            Pack.intToBigEndian(holderNumbers)));
  }

  private static int toNumber(byte[] hash) {
    return Pack.bigEndianToInt(hash, 0) >>> 1;
  }
}
