package org.driftpost.daemon.serial;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.link.Beacon;
import org.driftpost.core.platform.RandomSource;

/**
 * A beacon followed by a short tag for each open link. The channel has no addresses, so this is how
 * a peer knows not to open a second link. To all others, the tags and the unused slots are random.
 */
final class RadioBeacon {
  static final int FRAME_BYTES = Beacon.BEACON_BYTES + Integer.BYTES;
  static final int TAG_COUNT = 3;

  private static final int TAG_BITS = 10;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  private RadioBeacon() {}

  static byte[] createFrame(byte[] beacon, List<RadioLink> links, RandomSource random) {
    int tags = (int) random.nextLong();
    // A fixed slot would tell a peer how many links are older than its own.
    int slot = random.nextInt(TAG_COUNT);
    for (RadioLink link : links) {
      int shift = slot++ % TAG_COUNT * TAG_BITS;
      tags = (tags & ~(TAG_MASK << shift)) | (computeTag(link, beacon) << shift);
    }
    return ByteBuffer.allocate(FRAME_BYTES).put(beacon).putInt(tags).array();
  }

  /** Returns whether the sender is the peer of {@code link}. Wrong for 3 in 1,024 other beacons. */
  static boolean isFromPeer(byte[] frame, RadioLink link) {
    int tag = computeTag(link, Arrays.copyOf(frame, Beacon.BEACON_BYTES));
    int tags = ByteBuffer.wrap(frame).getInt(Beacon.BEACON_BYTES);
    for (int slot = 0; slot < TAG_COUNT; slot++) {
      if (((tags >>> (slot * TAG_BITS)) & TAG_MASK) == tag) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first two bytes of a beacon, or of the ID of a link that answers it. */
  static int readOffer(byte[] frame) {
    return RadioLink.readId(frame) >>> Byte.SIZE;
  }

  private static int computeTag(RadioLink link, byte[] beacon) {
    byte[] key = link.getSessionKey();
    if (key == null) {
      throw new IllegalStateException("a link in its handshake has no beacon tag");
    }
    return ByteBuffer.wrap(Kdf.derive(key, "driftpost/1/radio/tag", beacon)).getShort() & TAG_MASK;
  }
}
