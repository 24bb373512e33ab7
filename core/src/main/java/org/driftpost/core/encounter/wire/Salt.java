package org.driftpost.core.encounter.wire;

import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Sha256;

/** Derives the salts of an encounter, which bind each announcement to its link and direction. */
public final class Salt {
  private Salt() {}

  /** Returns the key under which the given side hashes the addresses that it lists. */
  public static byte[] deriveAnnouncementSalt(byte[] handshakeHash, boolean initiator, int round) {
    return derive(handshakeHash, 'a', initiator, round);
  }

  public static byte[] deriveDirectSalt(byte[] handshakeHash, boolean initiator, int round) {
    return derive(handshakeHash, 'd', initiator, round);
  }

  private static byte[] derive(byte[] handshakeHash, char purpose, boolean initiator, int round) {
    byte[] context = {(byte) purpose, (byte) (initiator ? 1 : 0)};
    return Sha256.hash(handshakeHash, context, Pack.intToBigEndian(round));
  }
}
