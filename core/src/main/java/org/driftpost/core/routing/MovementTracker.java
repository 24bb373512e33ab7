package org.driftpost.core.routing;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntPredicate;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.Trip;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Where the node is and has been, from its own position fixes alone. Only zones are stored. Changes
 * are staged, and become durable at the next commit. Not thread-safe.
 */
public final class MovementTracker {
  public static final int NO_ZONE = -1;
  public static final int STAY_BYTES = 2 + 2 * Long.BYTES + 2 * Integer.BYTES;

  /** About the time in which a traveller reaches another zone. */
  private static final long STAY_FIX_MILLIS = 30 * 60_000;

  /** A phone knows the sites only to the nearest kilometre. */
  private static final int NEAR_SITE_METRES = 1000;

  /** Beyond a day's walk there and back, so most workers who stop this far away stay the night. */
  private static final int ARRIVAL_METRES = 6000;

  private static final double DAY_MILLIS = 86_400_000;

  private final NetworkFile network;
  private final Role role;
  private final RecordStore store;
  private final NodeClock clock;
  private final Clock hostClock;
  private final RouteTable routes;
  private MovementHistory history = new MovementHistory();
  private int recordId = -1;
  private @Nullable Position position;
  private @Nullable Position site;
  private MotionTimer motion;
  private StopDetector stops;
  private boolean privateTravel;
  private boolean nearSite;
  private long nearSiteMillis;
  private boolean stationary;

  /** {@link #getBootSeconds} at the latest fix or at the start, and whether it was trusted. */
  private long bootSeconds;

  private boolean isBootTimeKnown;

  /** The sensed travel since the latest fix, less the rest that followed it. */
  private long netTravelMillis;

  public MovementTracker(
      NetworkFile network, Role role, RecordStore store, NodeClock clock, Clock hostClock) {
    this.network = network;
    this.role = role;
    this.store = store;
    this.clock = clock;
    this.hostClock = hostClock;
    routes = RouteTable.getShared(network.getZoneMap());
    stationary = role == Role.RELAY;
    motion = new MotionTimer(hostClock);
    stops = new StopDetector(hostClock);
    bootSeconds = getBootSeconds();
    isBootTimeKnown = clock.isTrusted();
    nearSiteMillis = hostClock.getMonotonicMillis() - (long) DAY_MILLIS;
    store.forEach(
        RecordType.MOVEMENT,
        (id, buffer, offset, length) -> {
          history = MovementHistory.decode(buffer, offset, length, routes);
          recordId = id;
        });
  }

  /** Returns the zone that {@link #recordFix} would make current. */
  public int findZone(Position fix) {
    return network.getZoneMap().findZone(findSite(fix));
  }

  /** Records a fix. The first zone is also the first home zone. */
  public void recordFix(Position fix) {
    position = fix;
    site = findSite(fix);
    nearSite = fix.getDistanceMetres(site) <= NEAR_SITE_METRES;
    motion.reset(0);
    stops.recordFix(fix);
    netTravelMillis = 0;
    recordPresence(network.getZoneMap().findZone(site));
  }

  /**
   * Returns 1 near a relay, falling by e each day after. It follows from fixes and not from
   * encounters, so no relay can set it.
   */
  public float getRelayAffinity() {
    return (float) StrictMath.exp((nearSiteMillis - hostClock.getMonotonicMillis()) / DAY_MILLIS);
  }

  /** Returns whether the last fix was near the site of a relay. */
  public boolean isNearSite() {
    return nearSite;
  }

  /** Takes the zone of {@code home} as the home zone if there is none, and as the first zone. */
  public void initializeHome(Position home) {
    int zone = network.getZoneMap().findZone(home);
    if (getHomeZone() == NO_ZONE) {
      history.setHomeZone(zone);
      storeHistory();
    }
    if (getCurrentZone() == NO_ZONE) {
      recordZone(zone);
    }
  }

  /** Stages that the next {@link #initializeHome} sets the home zone. */
  public void clearHome() {
    if (role == Role.PHONE && !hasOneZone()) {
      history.setHomeZone(NO_ZONE);
      storeHistory();
    }
  }

  /** Continues with the sensor readings of a tracker that a reload has replaced. */
  public void copyFix(MovementTracker previous) {
    if (position == null) {
      // A failed commit may have lost the move to that fix's zone. An update's commit includes it.
      boolean isStored =
          previous.getCurrentZone() == getCurrentZone()
              || !previous.network.getSignedFile().equals(network.getSignedFile());
      position = isStored ? previous.position : null;
      site = isStored ? previous.site : null;
    }
    motion = previous.motion;
    stops = previous.stops;
    netTravelMillis = previous.netTravelMillis;
  }

  /**
   * Maps the fix, or after a restart its site, to the present sites and zones, which an update may
   * have changed. The fix keeps its age. Returns whether the current zone has changed.
   */
  public boolean remapFix() {
    if (site == null) {
      return false;
    }
    int previousZone = getCurrentZone();
    site = findSite(position == null ? site : position);
    int zone = network.getZoneMap().findZone(site);
    if (zone != previousZone) {
      recordZone(zone);
    }
    return getCurrentZone() != previousZone;
  }

  /** Writes what the stay needs after a kill. It has the site, and never the fix. */
  public void encodeStay(ByteBuffer output) {
    output.put((byte) (nearSite ? 1 : 0)).putLong(hostClock.getMonotonicMillis() - nearSiteMillis);
    output.putLong(motion.getMovedMillis()).put((byte) (site == null ? 0 : 1));
    if (site != null) {
      output.putInt(site.xMetres()).putInt(site.yMetres());
    }
  }

  /**
   * No sensor has observed the last {@code ageMillis}, so they count as motion. A present fix
   * replaces all of the saved state but the time of an earlier visit to a site.
   */
  public void restoreStay(ByteBuffer input, long ageMillis) {
    boolean wasNearSite = input.get() == 1;
    long visitMillis = hostClock.getMonotonicMillis() - input.getLong() - ageMillis;
    if (position == null || !nearSite) {
      nearSiteMillis = visitMillis;
    }
    if (position == null) {
      nearSite = wasNearSite;
      motion.reset(input.getLong() + ageMillis);
      site = input.get() == 1 ? new Position(input.getInt(), input.getInt()) : null;
    }
  }

  /** Records what the motion sensor reports. */
  public void setMoving(boolean moving) {
    motion.setMoving(moving);
  }

  /**
   * Returns whether a stationary phone may have left its zone. Rest offsets travel, so that short
   * walks inside a village do not accumulate.
   */
  public boolean recordSensedMotion(boolean travelling, long durationMillis) {
    long changeMillis = travelling ? durationMillis : -durationMillis;
    netTravelMillis = stationary ? Math.max(0, netTravelMillis + changeMillis) : 0;
    if (netTravelMillis < STAY_FIX_MILLIS) {
      return false;
    }
    netTravelMillis = 0;
    return true;
  }

  /** Makes the zone uncertain until the next fix, unless the node is stationary. */
  public void expireFix() {
    motion.reset(STAY_FIX_MILLIS);
  }

  /** Returns the site of the stay's last own fix, or null if the zone is not certain. */
  public @Nullable Position getSite() {
    return isZoneCertain() ? site : null;
  }

  /** While set, the latest fix stays valid. A relay is always stationary. */
  public boolean isStationary() {
    return stationary;
  }

  public void setStationary(boolean value) {
    stationary = value || role == Role.RELAY;
  }

  /** While set, only a night or a stated trip changes the zones that contacts are told. */
  public void setPrivateTravel(boolean value) {
    privateTravel = value;
  }

  /** Lets a phone at rest, which gets no fixes, notice its arrival and the nights. */
  public void runDueTasks() {
    if (stationary) {
      motion.reset(0);
    }
    if ((stationary || !motion.isMoving()) && getSite() != null && role == Role.PHONE) {
      recordPresence(getCurrentZone());
    }
  }

  /** States that the owner goes to {@code zone} and receives there until {@code untilSeconds}. */
  public void setTrip(int zone, long untilSeconds) {
    if (zone < 0 || zone >= routes.getZoneCount()) {
      throw new RefusedException(
          "zone " + zone + " is outside 0 to " + (routes.getZoneCount() - 1));
    }
    history.setTrip(routes.resolveZone(zone), untilSeconds);
    storeHistory();
  }

  /** Returns the trip that the owner has stated, until it ends. */
  public @Nullable Trip getStatedTrip() {
    int zone = history.getStatedTripZone(clock.getNowSeconds());
    return zone == NO_ZONE ? null : new Trip(zone, history.getTripUntilSeconds());
  }

  /** Returns the zone of the stay: always 0 with one zone, else none until the first. */
  public int getCurrentZone() {
    return hasOneZone() ? 0 : history.getCurrentZone();
  }

  /** Returns whether the node can still be taken to be in its current zone. */
  public boolean isZoneCertain() {
    return hasOneZone()
        || stationary
        || (site != null && motion.getMovedMillis() < STAY_FIX_MILLIS);
  }

  /** Returns whether the node lacks a fix. A network without link classes needs none. */
  public boolean needsPosition() {
    return !network.areKeysDerived() && !isZoneCertain();
  }

  /** Returns the latest fix since the node was opened, or null. */
  public @Nullable Position getLatestPosition() {
    return position;
  }

  /** Returns a number that differs for each entry into a zone. */
  public long getStayId() {
    return history.getCurrentZone() == NO_ZONE ? 0 : history.getVisitId();
  }

  /** Returns the zone in which the node has lately spent its nights, or {@link #NO_ZONE}. */
  public int getHomeZone() {
    return hasOneZone() ? 0 : history.getHomeZone();
  }

  /** Returns the second receiving zone: a trip, an arrival, a night, or {@link #NO_ZONE}. */
  public int getTripZone() {
    int zone = history.getSecondZone(clock.getNowSeconds());
    return zone == getHomeZone() ? NO_ZONE : zone;
  }

  /** Returns whether contacts address envelopes to the current zone. */
  public boolean isInReceivingZone() {
    return getCurrentZone() == getHomeZone() || getCurrentZone() == getTripZone();
  }

  public List<Heading> predictHeadings() {
    return stationary || history.getCurrentZone() == NO_ZONE
        ? List.of()
        : new HeadingPredictor(history, routes.getOverland(), clock.getNowSeconds())
            .predictHeadings();
  }

  /** Returns the zones for which the owner should ask for a courier's code, the home first. */
  public List<Integer> suggestCourierRoute(IntPredicate hasKey) {
    return CourierSuggestion.findRoute(history, hasKey);
  }

  public RouteTable getRoutes() {
    return routes;
  }

  public boolean hasOneZone() {
    return routes.getZoneCount() <= 1;
  }

  /** A relay's position is exact, and needs no hysteresis. */
  private Position findSite(Position fix) {
    int zone = role == Role.RELAY ? NO_ZONE : getCurrentZone();
    return SiteLocator.findSite(network.getZoneMap(), fix, zone, site);
  }

  private void recordPresence(int zone) {
    recordZone(zone);
    if (nearSite) {
      nearSiteMillis = hostClock.getMonotonicMillis();
    }
    if (hasArrived()) {
      history.recordArrival(clock.getNowSeconds());
      storeHistory();
    }
  }

  /** Returns whether the phone will probably spend the night in a zone that its contacts lack. */
  private boolean hasArrived() {
    Position stopSite = site;
    return !privateTravel
        && stopSite != null
        && stops.isStopped()
        && getHomeZone() != NO_ZONE
        && getStatedTrip() == null
        && !isInReceivingZone()
        && history.isLateOnFirstDay(clock.getNowSeconds(), getNightSeconds())
        && network.getZoneMap().getSites(history.getLastNightZone()).stream()
            .allMatch(nightSite -> nightSite.getDistanceMetres(stopSite) >= ARRIVAL_METRES);
  }

  private int getNightSeconds() {
    return network.getInt(Setting.NIGHT_HOUR_UTC) * Durations.HOUR_SECONDS;
  }

  private void recordZone(int zone) {
    if (hasOneZone()) {
      return;
    }
    if (role == Role.RELAY && zone != history.getHomeZone()) {
      history = new MovementHistory();
    }
    boolean hasJumped = followClockJump();
    if (history.recordFix(routes.resolveZone(zone), clock.getNowSeconds(), getNightSeconds())
        || hasJumped) {
      storeHistory();
    }
  }

  /** A jump of the date is no night in the present zone. Returns whether the history changed. */
  private boolean followClockJump() {
    long jumpSeconds = getBootSeconds() - bootSeconds;
    bootSeconds += jumpSeconds;
    boolean hasJumped = jumpSeconds > NodeClock.BACKWARD_TOLERANCE_SECONDS && isBootTimeKnown;
    isBootTimeKnown = clock.isTrusted();
    if (hasJumped) {
      history.shiftTimes(jumpSeconds);
    }
    return hasJumped;
  }

  /** Returns the date at which the monotonic clock was 0. */
  private long getBootSeconds() {
    return clock.getNowSeconds() - hostClock.getMonotonicMillis() / 1000;
  }

  private void storeHistory() {
    recordId = store.tryPut(recordId, RecordType.MOVEMENT, history.encode());
  }
}
