package org.driftpost.operator.directory;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.directory.RelayEntry.Provision;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayMatcher;
import org.driftpost.operator.plan.RelayRow;

/** Collects the changes of the next network file. Nothing is written until it is published. */
public final class NetworkUpdate {
  private final OperatorState previous;
  private final boolean fromOldBackup;
  private final NetworkBuilder builder;
  private final HolderNumbers holderNumbers;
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
    state = new HolderNumbers(previous).assignMissingNumbers();
    holderNumbers = new HolderNumbers(state);
    state.relays().forEach(relay -> previousEntries.put(relay.name(), relay));
    builder = NetworkBuilder.startUpdate(previous.signingKey(), previous.network());
  }

  /** Returns the builder, for changes to the design and the settings. */
  public NetworkBuilder getBuilder() {
    return builder;
  }

  /** Replaces the spreadsheet. Returns the names of the relays that it lacks, which are removed. */
  public List<String> replaceRows(List<RelayRow> rows) {
    RelayMatcher matcher = new RelayMatcher(state.listRows(), rows);
    Map<String, RelayEntry> entriesByOldName = new HashMap<>(previousEntries);
    Map<String, String> newNames = new HashMap<>();
    List<RelayEntry> relays = new ArrayList<>();
    previousEntries.clear();
    for (RelayRow row : rows) {
      RelayRow oldRow = matcher.getPreviousRows().get(row.name());
      RelayEntry old = oldRow == null ? null : entriesByOldName.get(oldRow.name());
      if (old == null) {
        relays.add(
            new RelayEntry(row, holderNumbers.drawNumber(), RelayEntry.NO_ZONE, Provision.NONE));
      } else {
        relays.add(new RelayEntry(row, old.villageHolder(), old.retiredZone(), old.provision()));
        previousEntries.put(row.name(), old);
        newNames.put(old.name(), row.name());
      }
    }
    state =
        state
            .withRelays(relays)
            .withOffice(newNames.getOrDefault(state.office(), rows.get(0).name()))
            .withCouriers(renameStops(newNames));
    rowsReplaced = true;
    return matcher.getMissingNames();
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
      state = state.withRelay(state.getVillage(name).withVillageHolder(holderNumbers.drawNumber()));
    } else {
      state =
          state.withCouriers(state.couriers().stream().filter(c -> !c.equals(courier)).toList());
      mapChanged |= courier.gateway();
    }
  }

  /** Adds a courier, or changes its route. Each of {@code stops} is a relay name or a zone ID. */
  public void putCourier(String name, List<String> stops, boolean gateway) {
    String key = RelayRow.toNameKey(name);
    if (key.isEmpty()
        || state.relays().stream().anyMatch(r -> RelayRow.toNameKey(r.name()).equals(key))) {
      throw new RefusedException(
          "a courier needs a name that no relay has, but has '" + name + "'");
    }
    List<Courier> couriers = new ArrayList<>(state.couriers());
    Courier old = state.findCourier(name).orElse(null);
    couriers.remove(old);
    couriers.add(
        new Courier(
            name,
            old == null || state.network().isRevoked(old.holderNumber())
                ? holderNumbers.drawNumber()
                : old.holderNumber(),
            stops.stream().map(stop -> state.getVillage(stop).name()).distinct().toList(),
            gateway));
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
    List<KeyHolder> holders = state.listKeyHolders();
    Set<Integer> numbers = holders.stream().map(KeyHolder::number).collect(Collectors.toSet());
    // The file lists revoked numbers, so that an old backup of this state gives them no keys.
    previous.listKeyHolders().stream()
        .map(KeyHolder::number)
        .filter(number -> number >= 0 && !numbers.contains(number))
        .forEach(builder::revokeCertificate);
    holders.stream()
        .filter(holder -> !previous.network().isRevoked(holder.number()))
        .forEach(builder::addKeyHolder);
    state = state.withNetwork(builder.removeExpiredKeyGenerations(now.getEpochSecond()).build());
    state = state.withRelays(state.relays().stream().map(this::recordRetiredZone).toList());
    return new NetworkChange(previous, state, previousEntries, fromOldBackup);
  }

  private void addRelays() {
    Setting minimum = Setting.MIN_ZONE_POPULATION;
    boolean replan = rowsReplaced || builder.getSetting(minimum) != previous.network().get(minimum);
    if (!replan && !mapChanged) {
      return;
    }
    Map<String, Integer> previousZones = new HashMap<>();
    Map<String, Integer> retiredZones = new HashMap<>();
    previousEntries.forEach(
        (name, old) -> {
          previousZones.put(name, previous.findZone(old));
          if (isRetired(previous, old.retiredZone())) {
            retiredZones.put(name, old.retiredZone());
          }
        });
    RelayLayout layout = state.createLayout();
    if (replan) {
      layout.planZones(builder, previousZones, retiredZones);
    } else {
      layout.keepZones(builder, previous.network().getZoneMap());
    }
    for (Courier courier : state.couriers()) {
      if (courier.gateway()) {
        builder.addGateway(state.relays().indexOf(state.getRelay(courier.stops().get(0))));
      }
    }
  }

  private RelayEntry recordRetiredZone(RelayEntry relay) {
    RelayEntry old = previousEntries.get(relay.name());
    if (old == null || isRetired(state, old.retiredZone())) {
      return relay;
    }
    int oldZone = previous.findZone(old);
    return relay.withRetiredZone(isRetired(state, oldZone) ? oldZone : RelayEntry.NO_ZONE);
  }

  private static boolean isRetired(OperatorState of, int zone) {
    ZoneMap map = of.network().getZoneMap();
    return zone >= 0 && zone < map.getZoneCount() && map.isRetired(zone);
  }
}
