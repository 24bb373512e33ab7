package org.driftpost.core.channel.wire;

import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.jspecify.annotations.Nullable;

/**
 * The body of a packet that states how many indexes of its address space are used. Markers have
 * addresses of their own, so a recipient finds one after any run of lost envelopes.
 */
public final class CountMarker {
  /** The index of a space's first marker, which follows the indexes of all other envelopes. */
  public static final int FIRST_INDEX = 1 << 20;

  /** The markers of one space. */
  public static final int MAX_COUNT = 16;

  /** How many indexes a recipient tests beyond those that it knows to be used. */
  public static final int MIN_LOOKAHEAD_COUNT = 8;

  /** The lookahead grows with the count, so a long burst needs few markers. */
  private static final int LOOKAHEAD_FACTOR = 3;

  private static final int MAX_LOOKAHEAD_COUNT = 2048;

  private CountMarker() {}

  public static boolean isMarkerIndex(int index) {
    return index >= FIRST_INDEX;
  }

  /** Returns the first index that a recipient who knows of {@code usedCount} may not test. */
  public static int getLookaheadEnd(int usedCount) {
    int lookaheadCount =
        MIN_LOOKAHEAD_COUNT + Math.min(LOOKAHEAD_FACTOR * usedCount, MAX_LOOKAHEAD_COUNT);
    return Math.min(FIRST_INDEX, usedCount + lookaheadCount);
  }

  /** {@code signatureKey} is a list's private key, since every member can seal on its chain. */
  public static byte[] encode(int usedCount, byte[] epochKey, byte @Nullable [] signatureKey) {
    byte[] content = Pack.intToBigEndian(usedCount);
    return signatureKey == null
        ? content
        : org.bouncycastle.util.Arrays.concatenate(
            content, Ed25519.sign(signatureKey, computeDigest(epochKey, content)));
  }

  /** Returns the stated count, or -1 if {@code body} is invalid or lacks a list's signature. */
  public static int decode(byte[] body, byte[] epochKey, byte @Nullable [] signatureKey) {
    if (body.length != Integer.BYTES + (signatureKey == null ? 0 : Ed25519.SIGNATURE_BYTES)) {
      return -1;
    }
    int usedCount = Pack.bigEndianToInt(body, 0);
    boolean isAuthentic =
        signatureKey == null
            || Ed25519.verify(
                signatureKey,
                computeDigest(epochKey, Pack.intToBigEndian(usedCount)),
                Arrays.copyOfRange(body, Integer.BYTES, body.length));
    return isAuthentic && usedCount >= 0 && usedCount <= FIRST_INDEX ? usedCount : -1;
  }

  private static byte[] computeDigest(byte[] epochKey, byte[] content) {
    return Kdf.derive(epochKey, "driftpost list marker", content);
  }
}
