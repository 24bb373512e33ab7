package org.driftpost.core.channel.device;

import java.util.StringJoiner;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.jspecify.annotations.Nullable;

/** The static Noise keys of a channel. An imported channel derives both from its root key. */
public final class StaticKeys {
  private static final int SAFETY_GROUP_COUNT = 6;
  private static final int SAFETY_GROUP_BYTES = 5;

  private StaticKeys() {}

  static byte[] getPrivateKey(Session session) {
    return session.staticPrivateKey != null
        ? session.staticPrivateKey
        : deriveImportedKey(session, session.firstInitiator);
  }

  /** Returns the contact's public key, or null while an invitation is unanswered. */
  public static byte @Nullable [] getPeerKey(Session session) {
    return session.staticPrivateKey != null
        ? session.peerStaticKey
        : X25519.generatePublicKey(deriveImportedKey(session, !session.firstInitiator));
  }

  /** Returns 30 digits that are equal on both sides. */
  static String formatSafetyNumber(Device device, Identity identity) {
    String label = "driftpost safety number";
    byte[] rootKey = device.getSession().rootKey;
    byte[] ownKey = device.getOwnKey(identity);
    byte[] peerKey = device.getKey();
    byte[] digest =
        device.isImported() && rootKey != null
            ? Kdf.derive(rootKey, label)
            : isLower(ownKey, peerKey)
                ? Kdf.derive(ownKey, label, peerKey)
                : Kdf.derive(peerKey, label, ownKey);
    StringJoiner groups = new StringJoiner(" ");
    for (int group = 0; group < SAFETY_GROUP_COUNT; group++) {
      long value = 0;
      for (int i = 0; i < SAFETY_GROUP_BYTES; i++) {
        value = value << Byte.SIZE | (digest[group * SAFETY_GROUP_BYTES + i] & 0xff);
      }
      groups.add(Long.toString(100_000 + value % 100_000).substring(1));
    }
    return groups.toString();
  }

  public static boolean isLower(byte[] first, byte[] second) {
    return org.bouncycastle.util.Arrays.compareUnsigned(first, second) < 0;
  }

  private static byte[] deriveImportedKey(Session session, boolean initiator) {
    return Kdf.derive(
        session.getRootKey(),
        initiator ? "driftpost initiator static" : "driftpost responder static");
  }
}
