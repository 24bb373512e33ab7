package org.driftpost.core.time;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The parts of the wall clock's lead that uptime has yet to confirm. Each part has its own period,
 * so a device that is switched off daily lags only by the gaps within its last period of uptime.
 */
final class PendingLeads {
  private static final long HOUR_MILLIS = 3_600_000;

  /** The longest message lifetime: whatever preceded the jump has expired by then anyway. */
  private static final long MIN_CONFIRMATION_MILLIS = 72 * HOUR_MILLIS;

  private static final long MAX_CONFIRMATION_MILLIS = 30 * 24 * HOUR_MILLIS;

  /** A longer gap is more likely a wrong year than a device that was off. */
  private static final long MAX_DOWNTIME_MILLIS = 300 * 24 * HOUR_MILLIS;

  private static final int PART_BYTES = 2 * Integer.BYTES + 1 + Long.BYTES;

  /**
   * {@code dueHour} is the uptime that confirms it, and {@code expiryHour} the uptime by which
   * every message that preceded it has expired.
   */
  private record Part(int dueHour, int expiryHour, boolean isDowntime, long leadMillis) {}

  /** By due hour. */
  private final List<Part> parts = new ArrayList<>(0);

  private long uptimeMillis;
  private long totalMillis;
  private long downtimeMillis;

  long getTotalMillis() {
    return totalMillis;
  }

  /** Returns the part of the lead that arose while the node could not watch the clock. */
  long getDowntimeMillis() {
    return downtimeMillis;
  }

  /** Returns the part of the lead from jumps that are older than the longest message lifetime. */
  long getOldJumpMillis() {
    long jumpMillis = 0;
    for (Part part : parts) {
      if (!part.isDowntime && part.expiryHour * HOUR_MILLIS <= uptimeMillis) {
        jumpMillis += part.leadMillis;
      }
    }
    return jumpMillis;
  }

  void addLead(long leadMillis, boolean afterGap) {
    boolean isDowntime = afterGap && leadMillis <= MAX_DOWNTIME_MILLIS;
    int dueHour = computeDueHour(isDowntime ? 0 : leadMillis);
    long mergedMillis = leadMillis;
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index).dueHour == dueHour && parts.get(index).isDowntime == isDowntime) {
        mergedMillis += removePart(index).leadMillis;
        break;
      }
    }
    addPart(new Part(dueHour, computeDueHour(0), isDowntime, mergedMillis));
  }

  /**
   * Adds a lead that may be downtime or a jump. It has the period of downtime, but does not count
   * as such, since that could erase messages at once.
   */
  void addUnclassifiedLead(long leadMillis) {
    int dueHour = computeDueHour(leadMillis <= MAX_DOWNTIME_MILLIS ? 0 : leadMillis);
    addPart(new Part(dueHour, computeDueHour(0), false, leadMillis));
  }

  /** Follows a correction of the wall clock. The least confirmed parts go first. */
  void limitTo(long maxMillis) {
    while (totalMillis > maxMillis) {
      Part part = removePart(parts.size() - 1);
      if (totalMillis < maxMillis) {
        long restMillis = maxMillis - totalMillis;
        int dueHour = Math.min(part.dueHour, computeDueHour(restMillis));
        addPart(new Part(dueHour, part.expiryHour, part.isDowntime, restMillis));
      }
    }
    uptimeMillis = parts.isEmpty() ? 0 : uptimeMillis;
  }

  /** Counts {@code elapsedMillis} of uptime, and removes and returns the lead that it confirms. */
  long takeConfirmedMillis(long elapsedMillis) {
    uptimeMillis += elapsedMillis;
    long confirmedMillis = 0;
    while (!parts.isEmpty() && parts.get(0).dueHour * HOUR_MILLIS <= uptimeMillis) {
      confirmedMillis += removePart(0).leadMillis;
    }
    uptimeMillis = parts.isEmpty() ? 0 : uptimeMillis;
    return confirmedMillis;
  }

  int getEncodedBytes() {
    return Long.BYTES + parts.size() * PART_BYTES;
  }

  void encode(ByteBuffer output) {
    output.putLong(uptimeMillis);
    for (Part part : parts) {
      output.putInt(part.dueHour).putInt(part.expiryHour);
      output.put((byte) (part.isDowntime ? 1 : 0)).putLong(part.leadMillis);
    }
  }

  /** Reads the rest of {@code input}. */
  void decode(ByteBuffer input) {
    uptimeMillis = input.getLong();
    while (input.remaining() >= PART_BYTES) {
      addPart(new Part(input.getInt(), input.getInt(), input.get() != 0, input.getLong()));
    }
  }

  /** Whole hours bound the number of parts. */
  private int computeDueHour(long jumpMillis) {
    long periodMillis =
        Math.min(Math.max(jumpMillis, MIN_CONFIRMATION_MILLIS), MAX_CONFIRMATION_MILLIS);
    return (int) ((uptimeMillis + periodMillis + HOUR_MILLIS - 1) / HOUR_MILLIS);
  }

  private void addPart(Part part) {
    parts.add(part);
    parts.sort(Comparator.comparingInt(Part::dueHour));
    totalMillis += part.leadMillis;
    downtimeMillis += part.isDowntime ? part.leadMillis : 0;
  }

  private Part removePart(int index) {
    Part part = parts.remove(index);
    totalMillis -= part.leadMillis;
    downtimeMillis -= part.isDowntime ? part.leadMillis : 0;
    return part;
  }
}
