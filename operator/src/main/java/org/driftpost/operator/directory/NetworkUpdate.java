package org.driftpost.operator.directory;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.directory.RelayEntry.Provision;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.ZoneHistory;

/** Collects the changes of the next network file. Nothing is written until it is published. */
public final class NetworkUpdate {
  private final OperatorState previous;
  private final boolean fromOldBackup;
  private final NetworkBuilder builder;

  private final Iterator<Integer> holderNumbers;
  private final Instant now = Instant.now();
  private OperatorState state;

  /** The previous entry of each relay that is not new, by its new name. */
  private final Map<String, RelayEntry> previousEntries = new HashMap<>();

  private boolean rowsReplaced;

  /** Whether the map must be encoded again, though each relay keeps its zone. */
  private boolean mapChanged;

  NetworkUpdate(OperatorState previous, boolean fromOldBackup, boolean upgrade) {
    this.previous = previous;
    this.fromOldBackup = fromOldBackup;
    mapChanged = upgrade;
    state = previous.assignMissingNumbers();
    holderNumbers = state.drawHolderNumbers();
    state.relays().forEach(relay -> previousEntries.put(relay.name(), relay));
    builder = NetworkBuilder.startUpdate(previous.signingKey(), previous.network());
  }

  /** Returns the builder, for changes to the design and the settings. */
  public NetworkBuilder getBuilder() {
    return builder;
  }

  /** Replaces the spreadsheet. Returns the names of the relays that it lacks, which are removed. */
  public List<String> replaceRows(List<RelayRow> rows) {
    Set<RelayEntry> unmatched = new LinkedHashSet<>(state.relays());
    previousEntries.clear();
    matchRows(rows, unmatched, row -> RelayRow.toNameKey(row.name()));
    matchRows(rows, unmatched, row -> List.of(row.latitude(), row.longitude()));
    Map<String, String> newNames = new HashMap<>();
    previousEntries.forEach((name, old) -> newNames.put(old.name(), name));
    state =
        state
            .withRelays(rows.stream().map(this::createEntry).toList())
            .withOffice(newNames.getOrDefault(state.office(), rows.get(0).name()))
            .withCouriers(renameStops(newNames));
    rowsReplaced = true;
    return unmatched.stream().map(RelayEntry::name).toList();
  }

  /** Gives each row that has no previous entry the one of {@code unmatched} with an equal key. */
  private void matchRows(
      List<RelayRow> rows, Set<RelayEntry> unmatched, Function<RelayRow, Object> toKey) {
    Map<Object, RelayEntry> entriesByKey = new HashMap<>();
    unmatched.forEach(old -> entriesByKey.put(toKey.apply(old.row()), old));
    for (RelayRow row : rows) {
      RelayEntry old = entriesByKey.get(toKey.apply(row));
      if (!previousEntries.containsKey(row.name()) && unmatched.remove(old)) {
        previousEntries.put(row.name(), old);
      }
    }
  }

  private RelayEntry createEntry(RelayRow row) {
    RelayEntry old = previousEntries.get(row.name());
    return old == null
        ? RelayEntry.create(row).withVillageHolder(holderNumbers.next())
        : new RelayEntry(row, old.villageHolder(), old.retiredZone(), old.provision());
  }

  /** Omits the stops that {@code newNames} lacks, and a courier that has no other. */
  private List<Courier> renameStops(Map<String, String> newNames) {
    List<Courier> couriers = new ArrayList<>();
    for (Courier old : state.couriers()) {
      List<String> stops =
          old.stops().stream().map(newNames::get).filter(Objects::nonNull).toList();
      boolean gateway = old.gateway() && newNames.containsKey(old.stops().get(0));
      if (!stops.isEmpty()) {
        couriers.add(new Courier(old.name(), old.holderNumber(), stops, gateway));
      }
    }
    return couriers;
  }

  public void revokeRelay(String name) {
    RelayEntry relay = state.getRelay(name);
    if (!previous.getRelay(name).hasProvision()) {
      throw new RefusedException(relay.name() + " is not provisioned");
    }
    state = state.withRelay(relay.withProvision(Provision.NONE));
  }

  /** Removes the courier called {@code name}, or else gives that village a new code. */
  public void revokeCode(String name) {
    Courier courier = previous.findCourier(name).orElse(null);
    if (courier == null) {
      state = state.withRelay(state.getVillage(name).withVillageHolder(holderNumbers.next()));
    } else {
      state =
          state.withCouriers(state.couriers().stream().filter(c -> !c.equals(courier)).toList());
      mapChanged |= courier.gateway();
    }
  }

  /** Adds a courier, or changes its route. Each of {@code stops} is a relay name or a zone ID. */
  public void putCourier(String name, List<String> stops, boolean gateway) {
    if (RelayRow.toNameKey(name).isEmpty() || state.findRelay(name).isPresent()) {
      throw new RefusedException(
          "a courier needs a name that no relay has, but has '" + name + "'");
    }
    List<Courier> couriers = new ArrayList<>(state.couriers());
    Courier old = state.findCourier(name).orElse(null);
    couriers.remove(old);
    boolean revoked = old != null && state.network().isRevoked(old.holderNumber());
    int number = old == null || revoked ? holderNumbers.next() : old.holderNumber();
    List<String> names =
        stops.stream().map(stop -> state.getVillage(stop).name()).distinct().toList();
    couriers.add(new Courier(name, number, names, gateway));
    state = state.withCouriers(couriers);
    mapChanged |= gateway || (old != null && old.gateway());
  }

  /** Replaces the worker and zone keys after {@code overlap}, or at an earlier pending switch. */
  public void rotateKeys(Duration overlap) {
    builder.addKeyGeneration(now.plus(overlap).getEpochSecond());
  }

  /** Signs the file. Call it once. */
  public NetworkChange buildChange() {
    addRelays();
    Set<Integer> numbers = state.collectHolderNumbers();
    // The file lists revoked numbers, so that an old backup of this state gives them no keys.
    previous.collectHolderNumbers().stream()
        .filter(number -> number >= 0 && !numbers.contains(number))
        .forEach(builder::revokeCertificate);
    state.listKeyHolders().stream()
        .filter(holder -> !previous.network().isRevoked(holder.number()))
        .forEach(builder::addKeyHolder);
    state = state.withNetwork(builder.removeExpiredKeyGenerations(now.getEpochSecond()).build());
    state = state.mapRelays(this::recordRetiredZone);
    return new NetworkChange(previous, state, previousEntries, fromOldBackup);
  }

  private void addRelays() {
    Setting minimum = Setting.MIN_ZONE_POPULATION;
    boolean replan = rowsReplaced || builder.getSetting(minimum) != previous.network().get(minimum);
    if (!replan && !mapChanged) {
      return;
    }

    if (replan) {
      state.createLayout().planZones(builder, this::getHistory);
    } else {
      state.createLayout().keepZones(builder, previous.network().getZoneMap());
    }
    for (Courier courier : state.couriers()) {
      if (courier.gateway()) {
        builder.addGateway(state.relays().indexOf(state.getRelay(courier.stops().get(0))));
      }
    }
  }

  private ZoneHistory getHistory(String name) {
    RelayEntry old = previousEntries.get(name);
    if (old == null) {
      return ZoneHistory.NEW_RELAY;
    }
    boolean retired = isRetired(previous, old.retiredZone());
    return new ZoneHistory(previous.findZone(old), retired ? old.retiredZone() : ZoneHistory.NONE);
  }

  private RelayEntry recordRetiredZone(RelayEntry relay) {
    RelayEntry old = previousEntries.get(relay.name());
    if (old == null || isRetired(state, old.retiredZone())) {
      return relay;
    }
    int oldZone = previous.findZone(old);
    return relay.withRetiredZone(isRetired(state, oldZone) ? oldZone : ZoneHistory.NONE);
  }

  private static boolean isRetired(OperatorState of, int zone) {
    ZoneMap map = of.network().getZoneMap();
    return zone >= 0 && zone < map.getZoneCount() && map.isRetired(zone);
  }
}
