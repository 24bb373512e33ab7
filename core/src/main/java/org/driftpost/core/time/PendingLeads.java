package org.driftpost.core.time;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The parts of the wall clock's lead that uptime has yet to confirm. Each part has its own period,
 * so a device that is switched off daily lags only by the gaps within its last period of uptime. A
 * confirmed part may still be wrong, and is remembered for {@link #HISTORY_MILLIS}.
 */
final class PendingLeads {
  private static final long HOUR_MILLIS = 3_600_000;

  /** The default retention, which exceeds the longest TTL. */
  private static final long HISTORY_MILLIS = 33 * 24 * HOUR_MILLIS;

  /** The confirmed parts of this many hours are merged, which bounds the record. */
  private static final int HISTORY_MERGE_HOURS = 72;

  private static final byte CONFIRMED_CODE = 2;

  /** The longest envelope lifetime: whatever preceded the jump has expired by then anyway. */
  private static final long MIN_CONFIRMATION_MILLIS = 72 * HOUR_MILLIS;

  private static final long MAX_CONFIRMATION_MILLIS = 30 * 24 * HOUR_MILLIS;

  /** A longer gap is more likely a wrong year than a device that was off. */
  private static final long MAX_DOWNTIME_MILLIS = 300 * 24 * HOUR_MILLIS;

  private static final int PART_BYTES = 2 * Integer.BYTES + 1 + Long.BYTES;

  /**
   * {@code dueHour} is the uptime that confirms it, and {@code expiryHour} the uptime by which
   * every envelope that preceded it has expired.
   */
  private record Part(int dueHour, int expiryHour, boolean isDowntime, long leadMillis) {
    /** Returns the latest uptime at which it can have arisen. */
    long getStartMillis() {
      return expiryHour * HOUR_MILLIS - MIN_CONFIRMATION_MILLIS;
    }
  }

  /** By due hour. */
  private final List<Part> parts = new ArrayList<>(0);

  /** In the order of their confirmation. */
  private final List<Part> confirmedParts = new ArrayList<>(0);

  private long uptimeMillis;
  private long totalMillis;
  private long downtimeMillis;

  PendingLeads copy() {
    PendingLeads copy = new PendingLeads();
    copy.uptimeMillis = uptimeMillis;
    parts.forEach(copy::addPart);
    copy.confirmedParts.addAll(confirmedParts);
    return copy;
  }

  long getTotalMillis() {
    return totalMillis;
  }

  /** Returns the part of the lead that arose while the node could not watch the clock. */
  long getDowntimeMillis() {
    return downtimeMillis;
  }

  /**
   * Returns what the confirmed time lacks of the leads that are {@code ageMillis} of uptime old,
   * less what it has of the younger ones.
   */
  long getOffsetMillis(long ageMillis) {
    long latestStartMillis = uptimeMillis - Math.min(ageMillis, HISTORY_MILLIS);
    long offsetMillis = 0;
    for (Part part : parts) {
      offsetMillis += part.getStartMillis() <= latestStartMillis ? part.leadMillis : 0;
    }
    for (Part part : confirmedParts) {
      offsetMillis -= part.getStartMillis() <= latestStartMillis ? 0 : part.leadMillis;
    }
    return offsetMillis;
  }

  /** Returns the sum of the confirmed leads below {@code maxLeadMillis} that are not yet so old. */
  long sumShortLeadMillis(long ageMillis, long maxLeadMillis) {
    long latestStartMillis = uptimeMillis - Math.min(ageMillis, HISTORY_MILLIS);
    return confirmedParts.stream()
        .filter(
            part -> part.getStartMillis() > latestStartMillis && part.leadMillis < maxLeadMillis)
        .mapToLong(Part::leadMillis)
        .sum();
  }

  /** Follows a correction of the confirmed time by {@code millis}. The latest parts go first. */
  void withdrawConfirmed(long millis) {
    for (long restMillis = millis; restMillis > 0 && !confirmedParts.isEmpty(); ) {
      Part part = confirmedParts.remove(confirmedParts.size() - 1);
      restMillis -= part.leadMillis;
      if (restMillis < 0) {
        confirmedParts.add(new Part(part.dueHour, part.expiryHour, false, -restMillis));
      }
    }
  }

  private void addConfirmedPart(Part added) {
    int lastIndex = confirmedParts.size() - 1;
    Part last = lastIndex < 0 ? null : confirmedParts.get(lastIndex);
    if (last != null && added.dueHour < last.dueHour + HISTORY_MERGE_HOURS) {
      int expiryHour = Math.max(last.expiryHour, added.expiryHour);
      confirmedParts.set(
          lastIndex, new Part(last.dueHour, expiryHour, false, last.leadMillis + added.leadMillis));
    } else {
      confirmedParts.add(added);
    }
  }

  private void resetUptimeIfEmpty() {
    uptimeMillis = parts.isEmpty() && confirmedParts.isEmpty() ? 0 : uptimeMillis;
  }

  /** Counts {@code elapsedMillis} of uptime. */
  void addUptime(long elapsedMillis) {
    uptimeMillis += elapsedMillis;
    confirmedParts.removeIf(part -> part.getStartMillis() + HISTORY_MILLIS <= uptimeMillis);
    resetUptimeIfEmpty();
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
    resetUptimeIfEmpty();
  }

  /** Counts {@code elapsedMillis} of uptime, and removes and returns the lead that it confirms. */
  long takeConfirmedMillis(long elapsedMillis) {
    addUptime(elapsedMillis);
    long confirmedMillis = 0;
    while (!parts.isEmpty() && parts.get(0).dueHour * HOUR_MILLIS <= uptimeMillis) {
      Part part = removePart(0);
      confirmedMillis += part.leadMillis;
      addConfirmedPart(part);
    }
    return confirmedMillis;
  }

  int getEncodedBytes() {
    return Long.BYTES + (parts.size() + confirmedParts.size()) * PART_BYTES;
  }

  void encode(ByteBuffer output) {
    output.putLong(uptimeMillis);
    parts.forEach(part -> encodePart(part, (byte) (part.isDowntime ? 1 : 0), output));
    confirmedParts.forEach(part -> encodePart(part, CONFIRMED_CODE, output));
  }

  private static void encodePart(Part part, byte code, ByteBuffer output) {
    output.putInt(part.dueHour).putInt(part.expiryHour).put(code).putLong(part.leadMillis);
  }

  /** Reads the rest of {@code input}. */
  void decode(ByteBuffer input) {
    uptimeMillis = input.getLong();
    while (input.remaining() >= PART_BYTES) {
      int dueHour = input.getInt();
      int expiryHour = input.getInt();
      byte code = input.get();
      Part part = new Part(dueHour, expiryHour, code == 1, input.getLong());
      if (code == CONFIRMED_CODE) {
        confirmedParts.add(part);
      } else {
        addPart(part);
      }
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
