package org.driftpost.core.link;

import java.security.MessageDigest;
import java.util.Arrays;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.platform.RandomSource;

/** A discovery frame: a nonce and its tag. It looks random to anyone without the network key. */
public final class Beacon {
  private static final int NONCE_BYTES = 8;
  private static final int TAG_BYTES = 8;

  /** Shorter than every frame of a {@link Link}, and long enough for direwolf to accept. */
  public static final int BEACON_BYTES = NONCE_BYTES + TAG_BYTES;

  private Beacon() {}

  public static byte[] create(byte[] networkKey, RandomSource random) {
    return appendTag(networkKey, random.nextBytes(NONCE_BYTES));
  }

  public static boolean isBeacon(byte[] networkKey, byte[] frame, int length) {
    return length == BEACON_BYTES
        && MessageDigest.isEqual(
            Arrays.copyOf(frame, length), appendTag(networkKey, Arrays.copyOf(frame, NONCE_BYTES)));
  }

  private static byte[] appendTag(byte[] networkKey, byte[] nonce) {
    byte[] beacon = Arrays.copyOf(nonce, BEACON_BYTES);
    byte[] tag = Kdf.derive(networkKey, "driftpost/4/link/beacon", nonce);
    System.arraycopy(tag, 0, beacon, NONCE_BYTES, TAG_BYTES);
    return beacon;
  }
}
