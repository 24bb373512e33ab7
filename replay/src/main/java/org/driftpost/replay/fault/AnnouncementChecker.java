package org.driftpost.replay.fault;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;

/** P4: two announcements of one identity, its clones included, share only what chance gives. */
final class AnnouncementChecker implements Device.Observer {
  /** Per compared pair. A million runs compare under a billion pairs. */
  private static final double FALSE_ALARM_PROBABILITY = 1e-13;

  private static final int COMPARED_PAGE_COUNT = 8;

  private final World world;
  private final String deviceName;
  private final Deque<int[]> recentPages = new ArrayDeque<>();

  AnnouncementChecker(World world, String deviceName) {
    this.world = world;
    this.deviceName = deviceName;
  }

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    if (!sent || buffer[offset] != RecordKind.PAGE) {
      return;
    }
    Page page = Page.decode(ByteBuffer.wrap(buffer, offset + 1, length - 1));
    int[] values = Arrays.stream(page.values()).distinct().toArray();
    int valueBits = page.valueBits();
    for (int[] earlier : recentPages) {
      world.count(Statistic.COMPARED_ANNOUNCEMENT_PAIRS);
      // For independent values, P(at least k shared) <= mean^k / k!.
      double mean = (double) values.length * earlier.length / (1L << valueBits);
      double probability = 1;
      int sharedCount = 0;
      for (int value : values) {
        if (Arrays.binarySearch(earlier, value) >= 0) {
          probability *= mean / ++sharedCount;
        }
      }
      if (probability < FALSE_ALARM_PROBABILITY) {
        throw new Violation(
            "P4", "two announcements of " + deviceName + " share " + sharedCount + " entries");
      }
    }
    recentPages.add(values);
    if (recentPages.size() > COMPARED_PAGE_COUNT) {
      recentPages.remove();
    }
  }
}
