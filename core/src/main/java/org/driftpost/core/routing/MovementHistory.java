package org.driftpost.core.routing;

import static org.driftpost.core.model.Durations.DAY_SECONDS;
import static org.driftpost.core.model.Durations.HOUR_SECONDS;
import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.store.RecordBody;

/** The node's own recent zone visits, home zone and trip. It never leaves the device. */
final class MovementHistory {
  static final int RETENTION_DAYS = 14;

  private static final int VERSION = 1;
  private static final int MAX_VISITS = 128;
  private static final int HEADER_BYTES = 1 + 4 * Integer.BYTES + 3 * Long.BYTES + 1;
  private static final int VISIT_BYTES = Short.BYTES + Integer.BYTES;

  /** How long a zone stays the second receiving zone after a night there. */
  private static final int SECOND_ZONE_SECONDS = 3 * DAY_SECONDS;

  /** The same after an arrival. It includes the next night, which then extends it. */
  private static final int ARRIVAL_ZONE_SECONDS = DAY_SECONDS;

  /** From the last night's hour. Most travellers go on after an earlier stop. */
  private static final int MIN_ARRIVAL_OFFSET_SECONDS = 12 * HOUR_SECONDS;

  /** An entry into {@code zone}; the visit lasts until the next one starts. */
  record Visit(int zone, long startSeconds) {}

  private final List<Visit> visits = new ArrayList<>();
  private int homeZone = NO_ZONE;
  private int lastNightZone = NO_ZONE;
  private int secondZone = NO_ZONE;
  private int tripZone = NO_ZONE;
  private long secondZoneUntilSeconds;
  private long tripUntilSeconds;
  private long lastFixSeconds;

  /**
   * Records a position fix, and returns whether the history must be stored again.
   *
   * @param nightSeconds the second of the UTC day at which workers are asleep
   */
  boolean recordFix(int zone, long nowSeconds, int nightSeconds) {
    if (visits.isEmpty()) {
      homeZone = homeZone == NO_ZONE ? zone : homeZone;
      lastFixSeconds = nowSeconds;
      visits.add(new Visit(zone, nowSeconds));
      return true;
    }
    if (nowSeconds < lastFixSeconds) {
      shiftTimes(nowSeconds - lastFixSeconds);
    }
    boolean changed = lastFixSeconds < getLastNightSeconds(nowSeconds, nightSeconds);
    if (changed) {
      recordNight(getCurrentZone() == homeZone ? homeZone : zone, nowSeconds);
    }
    if (zone != getCurrentZone()) {
      visits.add(new Visit(zone, nowSeconds));
      changed = true;
    }
    lastFixSeconds = nowSeconds;
    long oldestSeconds = nowSeconds - RETENTION_DAYS * DAY_SECONDS;
    while (visits.size() > MAX_VISITS
        || (visits.size() > 1 && visits.get(1).startSeconds() < oldestSeconds)) {
      visits.remove(0);
    }
    return changed;
  }

  private static long getLastNightSeconds(long nowSeconds, int nightSeconds) {
    return nowSeconds - Math.floorMod(nowSeconds - nightSeconds, (long) DAY_SECONDS);
  }

  /** Returns whether it is late in the first day on which the node has visited its zone. */
  boolean isLateOnFirstDay(long nowSeconds, int nightSeconds) {
    long dayStartSeconds = getLastNightSeconds(nowSeconds, nightSeconds);
    return nowSeconds >= dayStartSeconds + MIN_ARRIVAL_OFFSET_SECONDS
        && visits.stream()
            .noneMatch(
                visit ->
                    visit.zone() == getCurrentZone() && visit.startSeconds() < dayStartSeconds);
  }

  /** Makes the current zone the second one ahead of the first night there. */
  void recordArrival(long nowSeconds) {
    secondZone = getCurrentZone();
    secondZoneUntilSeconds = nowSeconds + ARRIVAL_ZONE_SECONDS;
  }

  /** Keeps the visits' ages after the clock was set. */
  void shiftTimes(long offsetSeconds) {
    visits.replaceAll(visit -> new Visit(visit.zone(), visit.startSeconds() + offsetSeconds));
    lastFixSeconds += offsetSeconds;
    secondZoneUntilSeconds += offsetSeconds;
  }

  private void recordNight(int zone, long nowSeconds) {
    boolean isOnTrip = zone == getStatedTripZone(nowSeconds);
    if (zone != homeZone && !isOnTrip) {
      if (zone == lastNightZone) {
        setHomeZone(zone);
      } else {
        secondZone = zone;
        secondZoneUntilSeconds = nowSeconds + SECOND_ZONE_SECONDS;
      }
    }
    // A night of a stated trip must not move the home when the trip ends before the departure.
    lastNightZone = isOnTrip ? homeZone : zone;
  }

  void setHomeZone(int zone) {
    homeZone = zone;
    lastNightZone = zone;
    secondZone = NO_ZONE;
  }

  void setTrip(int zone, long untilSeconds) {
    tripZone = zone;
    tripUntilSeconds = untilSeconds;
  }

  int getStatedTripZone(long nowSeconds) {
    return nowSeconds < tripUntilSeconds ? tripZone : NO_ZONE;
  }

  /** Returns the zone of a stated trip, or else of a recent arrival or night away from home. */
  int getSecondZone(long nowSeconds) {
    int zone = getStatedTripZone(nowSeconds);
    return zone == NO_ZONE && nowSeconds < secondZoneUntilSeconds ? secondZone : zone;
  }

  long getTripUntilSeconds() {
    return tripUntilSeconds;
  }

  int getHomeZone() {
    return homeZone;
  }

  /** Returns the home zone until a night has been recorded. */
  int getLastNightZone() {
    return lastNightZone == NO_ZONE ? homeZone : lastNightZone;
  }

  int getCurrentZone() {
    return visits.isEmpty() ? NO_ZONE : visits.get(visits.size() - 1).zone();
  }

  int getPreviousZone() {
    return visits.size() < 2 ? NO_ZONE : visits.get(visits.size() - 2).zone();
  }

  long getArrivalSeconds() {
    return visits.get(visits.size() - 1).startSeconds();
  }

  /** Returns the second of arrival, below the number of earlier visits that share that second. */
  long getVisitId() {
    long arrivalSeconds = getArrivalSeconds();
    long tieCount = 0;
    for (int i = visits.size() - 2; i >= 0 && visits.get(i).startSeconds() == arrivalSeconds; i--) {
      tieCount++;
    }
    return arrivalSeconds + (tieCount << 48);
  }

  /** Returns the visits, oldest first. The caller must not change the list. */
  List<Visit> getVisits() {
    return visits;
  }

  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + visits.size() * VISIT_BYTES);
    buffer.put((byte) VERSION);
    buffer.putInt(homeZone).putInt(lastNightZone).putInt(secondZone).putInt(tripZone);
    buffer.putLong(secondZoneUntilSeconds).putLong(tripUntilSeconds);
    buffer.putLong(lastFixSeconds).put((byte) visits.size());
    for (Visit visit : visits) {
      long ageSeconds = Math.min(Integer.MAX_VALUE, lastFixSeconds - visit.startSeconds());
      buffer.putShort((short) visit.zone()).putInt((int) ageSeconds);
    }
    return buffer.array();
  }

  /** Decodes a record, and replaces the zones that the network has since retired. */
  static MovementHistory decode(byte[] bytes, int offset, int length, RouteTable routes) {
    ByteBuffer buffer = RecordBody.open(bytes, offset, length, VERSION);
    if (length < HEADER_BYTES
        || length != HEADER_BYTES + (bytes[offset + HEADER_BYTES - 1] & 0xff) * VISIT_BYTES) {
      throw new MalformedDataException("unsupported movement record of " + length + " bytes");
    }
    MovementHistory history = new MovementHistory();
    history.homeZone = resolveZone(buffer.getInt(), routes);
    history.lastNightZone = resolveZone(buffer.getInt(), routes);
    history.secondZone = resolveZone(buffer.getInt(), routes);
    history.tripZone = resolveZone(buffer.getInt(), routes);
    history.secondZoneUntilSeconds = buffer.getLong();
    history.tripUntilSeconds = buffer.getLong();
    history.lastFixSeconds = buffer.getLong();
    for (int visitCount = buffer.get() & 0xff; visitCount > 0; visitCount--) {
      int zone = resolveZone(buffer.getShort() & 0xffff, routes);
      long startSeconds = history.lastFixSeconds - buffer.getInt();
      if (zone != NO_ZONE && zone != history.getCurrentZone()) {
        history.visits.add(new Visit(zone, startSeconds));
      }
    }
    return history;
  }

  private static int resolveZone(int zone, RouteTable routes) {
    return zone >= 0 && zone < routes.getZoneCount() ? routes.resolveZone(zone) : NO_ZONE;
  }
}
