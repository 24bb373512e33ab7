package org.driftpost.operator.directory;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.link.Link;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.GatewayKeys;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.OfficeKeys;
import org.driftpost.core.network.OfficeKeys.OfficeEntry;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.directory.RelayEntry.Provision;
import org.driftpost.operator.plan.NameList;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.ZoneHistory;
import org.jspecify.annotations.Nullable;

/** Collects the changes of the next network file. Nothing is written until it is published. */
public final class NetworkUpdate {
  /** Longer than a stolen office goes unnoticed. Only colleagues from that time are held. */
  private static final Duration DEFAULT_THEFT_AGE = Duration.ofDays(14);

  /** The longest time until nodes switch to new keys, unless the operator gives another. */
  public static final Duration DEFAULT_OVERLAP = Duration.ofDays(14);

  private static final int MAX_HOST_NAME_LENGTH = 253;

  private final OperatorState previous;

  /** Null unless this update also follows a file of another copy of the directory. */
  private final @Nullable StateMerger merger;

  private final NetworkBuilder builder;

  private final Iterator<Integer> holderNumbers;
  private final Instant now;
  private final Instant confirmedTime;
  private OperatorState state;

  /** The previous entry of each relay that is not new, by its new name. */
  private final Map<String, RelayEntry> previousEntries = new HashMap<>();

  private final List<Revocation> revocations;
  private final Map<Integer, Long> editionNeededSeconds;

  private final Set<Long> updateIds;
  private boolean rowsReplaced;

  /** Whether the map must be encoded again, though each relay keeps its zone. */
  private boolean mapChanged;

  private boolean officeChosen;
  private boolean hubRevoked;
  private boolean officeRevoked;
  private @Nullable Instant theftTime;
  private boolean codeRevoked;

  /** The state of another copy with the same rows, whose zones apply without planning. */
  private @Nullable OperatorState zoneSource;

  /**
   * {@code now} is the time of the operator's node, which {@code clock set} may have corrected, and
   * {@code confirmedTime} the part of it that its uptime confirms.
   */
  NetworkUpdate(
      OperatorState previous,
      Map<Integer, Long> editionNeededSeconds,
      Instant now,
      Instant confirmedTime,
      @Nullable StateMerger merger,
      boolean upgrade)
      throws IOException {
    this.editionNeededSeconds = editionNeededSeconds;
    revocations = new ArrayList<>(previous.readRevocations());
    updateIds = previous.readUpdateIds();
    this.now = now;
    this.confirmedTime = confirmedTime;
    this.previous = previous;
    this.merger = merger;
    mapChanged = upgrade;
    state = previous.assignMissingNumbers();
    holderNumbers = state.drawHolderNumbers();
    state.relays().forEach(relay -> previousEntries.put(relay.name(), relay));
    builder =
        NetworkBuilder.startUpdate(previous.signingKey(), previous.network())
            .requireProtocolVersion(Link.PROTOCOL_VERSION);
    if (merger != null) {
      updateIds.addAll(merger.merged.readUpdateIds());
      builder.setMergedFile(merger.merged.network(), merger.merged.listKeyHolders());
    }
  }

  /** Returns the builder, for changes to the design and the settings. */
  public NetworkBuilder getBuilder() {
    return builder;
  }

  /** Replaces the spreadsheet. Returns the names of the relays that it lacks, which are removed. */
  public List<String> replaceRows(List<RelayRow> rows) {
    Map<String, RelayEntry> matches =
        merger == null ? RowMatcher.matchRows(state, rows) : merger.matchRows(state, rows);
    rows.forEach(this::checkNotCourier);
    OperatorState old = state;
    previousEntries.clear();
    previousEntries.putAll(matches);
    Map<String, String> newNames = collectNewNames();
    revocations.replaceAll(revocation -> revocation.renameVillage(newNames));
    state =
        old.withRelays(rows.stream().map(this::createEntry).toList())
            .withCouriers(renameStops(old.couriers(), newNames));
    Position officePosition = old.getOfficePosition();
    state =
        state.withOffice(
            newNames.getOrDefault(old.office(), state.findNearestRelay(officePosition).name()));
    rowsReplaced = true;
    Set<String> missingNames = new LinkedHashSet<>();
    old.relays().forEach(relay -> missingNames.add(relay.name()));
    if (lacksRecords()) {
      old.network().getVillages().forEach(village -> missingNames.add(village.name()));
      rows.forEach(row -> missingNames.remove(row.name()));
    }
    missingNames.removeAll(newNames.keySet());
    if (merger != null) {
      missingNames.addAll(merger.listMissingVillages(state));
    }
    return List.copyOf(missingNames);
  }

  private boolean lacksRecords() {
    return merger != null && merger.lacksRecords();
  }

  /** Returns the name of each village that is not new, by its previous name. */
  private Map<String, String> collectNewNames() {
    return collectNewNames(previousEntries);
  }

  static Map<String, String> collectNewNames(Map<String, RelayEntry> matches) {
    Map<String, String> newNames = new HashMap<>();
    matches.forEach((name, entry) -> newNames.put(entry.name(), name));
    return newNames;
  }

  private void checkNotCourier(RelayRow row) {
    checkNotHubOrOffice(row.name());
    if (state.isOnlyCourierName(row.name())) {
      throw new RefusedException(
          "a relay needs a name that no courier has, but has '" + row.name() + "'");
    }
  }

  /** Moves the operator's node to the village called {@code name}. */
  public void setOffice(String name) {
    state = state.withOffice(state.getRelay(name).name());
    officeChosen = true;
  }

  private RelayEntry createEntry(RelayRow row) {
    RelayEntry old = previousEntries.get(row.name());
    return old == null
        ? RelayEntry.create(row).withVillageHolder(holderNumbers.next())
        : new RelayEntry(row, old.villageHolder(), old.retiredZone(), old.provision());
  }

  /** Omits the stops that {@code newNames} lacks, and a courier that has no other. */
  static List<Courier> renameStops(List<Courier> oldCouriers, Map<String, String> newNames) {
    List<Courier> couriers = new ArrayList<>();
    for (Courier old : oldCouriers) {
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
    addRevocation(Revocation.create(KeyHolder.Kind.RELAY, relay.name()));
    // Another copy can revoke the same number, and phones must still return this file to it.
    builder.revokeCertificate(holderNumbers.next());
  }

  void addRevocation(Revocation revocation) {
    // A village's holder number shows whether another copy knows of its last revocation.
    List<Revocation> replaced =
        revocations.stream()
            .filter(old -> old.kind() == KeyHolder.Kind.VILLAGE)
            .filter(old -> old.kind() == revocation.kind() && old.name().equals(revocation.name()))
            .toList();
    revocations.removeAll(replaced);
    Stream<Integer> earlierHolders =
        replaced.stream()
            .flatMap(old -> old.villageHolders().stream())
            .filter(number -> GrantIssuer.hasCurrentKeys(previous.network(), number, now));
    revocations.add(
        revocation.withVillageHolders(
            Stream.concat(earlierHolders, revocation.villageHolders().stream()).toList()));
  }

  /** Sets the earliest time at which a thief can have had the offices that this update revokes. */
  public void setTheftTime(@Nullable Instant time) {
    if (time != null && (time.isAfter(now) || time.getEpochSecond() < 0)) {
      throw new RefusedException(
          "the time of the theft, " + time + ", must be from 1970 to " + now);
    }
    theftTime = time;
  }

  public Instant getTheftTime() {
    return theftTime != null ? theftTime : now.minus(DEFAULT_THEFT_AGE);
  }

  /**
   * Removes the office, the hub or the courier called {@code name}, or gives that village a new
   * code. Returns its name.
   */
  public String revokeCode(String name) {
    List<OfficeEntry> offices = listOffices(name);
    if (offices.isEmpty() && theftTime != null) {
      // The operator corrects the time of an earlier revocation.
      offices =
          previous.network().getOfficeKeys().offices().stream()
              .filter(office -> RelayRow.isSameName(office.name(), name))
              .filter(office -> office.theftSeconds() > getTheftTime().getEpochSecond())
              .toList();
    }
    if (!offices.isEmpty()) {
      officeRevoked = true;
      long theftSeconds = getTheftTime().getEpochSecond();
      offices.forEach(
          old ->
              builder.putOffice(new OfficeEntry(old.name(), old.publicKey(), true, theftSeconds)));
      addRevocation(Revocation.create(KeyHolder.Kind.COURIER, name));
      return offices.get(0).name();
    }
    if (previous.findHub(name).isPresent()) {
      hubRevoked = true;
      // After a merge of two copies, one name can have several holders.
      previous.network().getGatewayKeys().hubs().stream()
          .filter(hub -> RelayRow.isSameName(hub.name(), name))
          .forEach(hub -> builder.revokeCertificate(hub.holderNumber()));
      addRevocation(Revocation.create(KeyHolder.Kind.COURIER, name));
      return name;
    }
    codeRevoked = true;
    Courier courier = previous.findCourier(name).orElse(null);
    if (courier == null) {
      RelayEntry village = state.findRelay(name).orElseGet(() -> getOnlyVillage(name));
      state = state.withRelay(village.withVillageHolder(holderNumbers.next()));
      addRevocation(
          Revocation.create(KeyHolder.Kind.VILLAGE, village.name())
              .withVillageHolders(List.of(village.villageHolder())));
      return village.name();
    }
    if (state.findRelay(name).isPresent()) {
      throw new RefusedException(
          "'"
              + name
              + "' is both a village and a courier; rename the village with 'network update' first");
    }
    replaceCouriers(
        state.couriers().stream()
            .filter(other -> !RelayRow.isSameName(other.name(), name))
            .toList());
    addRevocation(Revocation.create(KeyHolder.Kind.COURIER, courier.name()));
    return courier.name();
  }

  /** Returns whether it revokes only hubs and offices, whose keys no rotation replaces. */
  public boolean revokesNoCode() {
    return (hubRevoked || officeRevoked) && !codeRevoked;
  }

  public boolean revokesOffice() {
    return officeRevoked;
  }

  /** Names the node with the static key {@code key} as an office, or renames it. */
  public void putOffice(String name, byte[] key) {
    OfficeEntry known = previous.network().getOfficeKeys().find(key);
    if (known != null && known.isRevoked()) {
      throw new RefusedException(
          "this is the key of '"
              + known.name()
              + "', which is revoked for ever; create a new node");
    }
    if (!ContactNames.isValid(name)
        || name.getBytes(StandardCharsets.UTF_8).length > OfficeKeys.MAX_NAME_BYTES) {
      throw new RefusedException(
          "an office's name has 1 to "
              + OfficeKeys.MAX_NAME_BYTES
              + " bytes in UTF-8 and no control characters");
    }
    if (state.findRelay(name).isPresent()
        || state.findCourier(name).isPresent()
        || state.findHub(name).isPresent()
        || listOffices(name).stream().anyMatch(other -> !other.equals(known))) {
      throw new RefusedException(
          "an office needs a name that no village, courier, hub or other office has, but has '"
              + name
              + "'");
    }
    builder.putOffice(new OfficeEntry(name, key, false));
  }

  /** After a merge of two copies, one name can have several keys. */
  private List<OfficeEntry> listOffices(String name) {
    return previous.network().getOfficeKeys().offices().stream()
        .filter(office -> !office.isRevoked() && RelayRow.isSameName(office.name(), name))
        .toList();
  }

  /** Adds a hub, or changes its address. */
  public void putHub(String name, String host, int port) {
    if (RelayRow.toNameKey(name).isEmpty()
        || state.findRelay(name).isPresent()
        || state.findCourier(name).isPresent()
        || !listOffices(name).isEmpty()) {
      throw new RefusedException(
          "a hub needs a name that no relay or courier has, but has '" + name + "'");
    }
    if (host.length() > MAX_HOST_NAME_LENGTH) {
      throw new RefusedException(
          "a host name has at most %s characters, but this has %s"
              .formatted(MAX_HOST_NAME_LENGTH, host.length()));
    }
    int number =
        state.findHub(name).map(GatewayKeys.HubEntry::holderNumber).orElseGet(holderNumbers::next);
    builder.putHub(name, host, port, number);
  }

  private void checkNotHubOrOffice(String name) {
    if (state.findHub(name).isPresent() || !listOffices(name).isEmpty()) {
      throw new RefusedException(
          "'" + name + "' is the name of a hub or an office; choose another");
    }
  }

  private RelayEntry getOnlyVillage(String zoneText) {
    List<RelayEntry> villages = state.listZoneVillages(zoneText);
    if (villages.size() != 1) {
      String names = NameList.formatNames(villages.stream().map(RelayEntry::name).toList());
      throw new RefusedException(
          villages.isEmpty()
              ? "the network has no village or courier, and no valid hub or office, called '"
                  + zoneText
                  + "'; 'network update --rotate-key' excludes the phones of a removed one"
              : "zone " + zoneText + " has several villages (" + names + "); name those to revoke");
    }
    return villages.get(0);
  }

  private void replaceCouriers(List<Courier> couriers) {
    mapChanged |= !listGateways(couriers).equals(listGateways(state.couriers()));
    state = state.withCouriers(couriers);
  }

  private static List<Courier> listGateways(List<Courier> couriers) {
    return couriers.stream().filter(Courier::gateway).toList();
  }

  /** Adds a courier, or changes its route. Each of {@code stops} is a relay name or a zone ID. */
  public void putCourier(String name, List<String> stops, boolean gateway) {
    if (RelayRow.toNameKey(name).isEmpty() || state.findRelay(name).isPresent()) {
      throw new RefusedException(
          "a courier needs a name that no relay has, but has '" + name + "'");
    }
    checkNotHubOrOffice(name);
    List<Courier> couriers = new ArrayList<>(state.couriers());
    Courier old = state.findCourier(name).orElse(null);
    couriers.remove(old);
    boolean revoked = old != null && state.network().isRevoked(old.holderNumber());
    int number = old == null || revoked ? holderNumbers.next() : old.holderNumber();
    List<String> names =
        stops.stream().map(stop -> state.getVillage(stop).name()).distinct().toList();
    // After a merge of two copies, one name can have several holders.
    couriers.replaceAll(
        other ->
            RelayRow.isSameName(other.name(), name)
                ? new Courier(name, other.holderNumber(), names, gateway)
                : other);
    couriers.add(new Courier(name, number, names, gateway));
    replaceCouriers(couriers);
  }

  /** Replaces the worker and zone keys after {@code overlap}, or at an earlier pending switch. */
  public void rotateKeys(Duration overlap) {
    builder.addKeyGeneration(now.plus(overlap).getEpochSecond());
  }

  /** Signs the file. Call it once. */
  public NetworkChange buildChange() throws IOException {
    if (merger != null) {
      mergeState(merger);
    }
    addRelays();
    ZoneMap map = builder.buildZoneMap();
    recordOfficeZone(map);
    List<String> misplacedNames =
        state.relays().stream()
            .filter(relay -> state.hasMisplacedCertificate(relay, map))
            .map(RelayEntry::name)
            .toList();
    misplacedNames.forEach(
        name -> state = state.withRelay(state.getRelay(name).withProvision(Provision.NONE)));
    addKeyHolders();
    builder.removeExpiredKeyGenerations(now.getEpochSecond(), confirmedTime.getEpochSecond());
    state = state.withNetwork(builder.build());
    state =
        StateSnapshot.attachSnapshot(
            state.mapRelays(this::recordRetiredZone),
            editionNeededSeconds,
            revocations,
            updateIds,
            now);
    List<String> mergeRisks = merger == null ? List.of() : merger.listRisks(state);
    return new NetworkChange(
        previous, state, previousEntries, misplacedNames, officeChosen, mergeRisks);
  }

  private void mergeState(StateMerger stateMerger) throws IOException {
    if (!rowsReplaced) {
      stateMerger.checkSameRows();
    }
    if (stateMerger.keepsMergedZones(
        state.listRows(), builder.getSetting(Setting.MIN_ZONE_POPULATION))) {
      zoneSource = stateMerger.merged;
      builder.continueZones(zoneSource.network().getZoneMap());
    }
    OperatorState merged = stateMerger.mergeHolders(state, this);
    replaceCouriers(merged.couriers());
    state = merged;
    Duration overlap = stateMerger.findRotationOverlap(state, now);
    if (overlap != null) {
      rotateKeys(overlap);
    }
  }

  /** Until the office moves, relays have its zone from their invitations, and the file omits it. */
  private void recordOfficeZone(ZoneMap map) {
    int zone = map.findZone(state.getOfficePosition());
    if (officeChosen
        || (merger != null && merger.merged.network().getOfficeZone() >= 0)
        || previous.network().getOfficeZone() >= 0
        || zone != previous.network().getZoneMap().findZone(previous.getOfficePosition())) {
      builder.setOfficeZone(zone);
    }
  }

  private void addKeyHolders() {
    Map<Integer, KeyHolder> previousHolders = new HashMap<>();
    previous.listKeyHolders().forEach(holder -> previousHolders.put(holder.number(), holder));
    for (KeyHolder holder : state.listKeyHolders()) {
      KeyHolder previousHolder = previousHolders.remove(holder.number());
      if (!previous.network().isRevoked(holder.number())) {
        builder.addKeyHolder(holder, previousHolder == null ? holder : previousHolder);
      }
    }
    listGateways(state.couriers())
        .forEach(each -> builder.addGatewayKey(state.toCourierHolder(each)));
    // The file lists revoked numbers, so that an old backup of this state gives them no keys.
    previousHolders.keySet().stream()
        .filter(number -> number >= 0)
        .forEach(builder::revokeCertificate);
  }

  private void addRelays() {
    Setting minimum = Setting.MIN_ZONE_POPULATION;
    boolean minimumChanged = builder.getSetting(minimum) != previous.network().get(minimum);
    boolean replan = rowsReplaced || minimumChanged;
    if (!replan && !mapChanged) {
      return;
    }

    if (zoneSource != null) {
      state.createLayout().keepZones(builder, zoneSource.network().getZoneMap());
    } else if (replan) {
      Set<Integer> changedZones = findChangedZones(minimumChanged);
      state.createLayout().planZones(builder, name -> getHistory(name, changedZones));
    } else {
      state.createLayout().keepZones(builder, previous.network().getZoneMap());
    }
    for (Courier courier : state.couriers()) {
      if (courier.gateway()) {
        builder.addGateway(state.relays().indexOf(state.getRelay(courier.stops().get(0))));
      }
    }
  }

  /** Returns the previous zones that lose a row, or have one that differs in more than names. */
  private Set<Integer> findChangedZones(boolean minimumChanged) {
    Set<RelayRow> keptRows = new HashSet<>();
    for (RelayRow row : state.listRows()) {
      Map<String, Integer> routes = new HashMap<>();
      row.adjoining().forEach((name, trips) -> routes.put(getPreviousName(name), trips));
      keptRows.add(
          new RelayRow(
              getPreviousName(row.name()), row.latitude(), row.longitude(), row.workers(), routes));
    }
    return previous.relays().stream()
        .filter(old -> minimumChanged || !keptRows.contains(old.row()))
        .map(previous::findZone)
        .collect(Collectors.toSet());
  }

  private String getPreviousName(String name) {
    RelayEntry old = previousEntries.get(name);
    return old == null ? name : old.name();
  }

  private ZoneHistory getHistory(String name, Set<Integer> changedZones) {
    RelayEntry old = previousEntries.get(name);
    if (old == null) {
      // An old backup lacks villages that the previous file has.
      return previous.network().getVillages().stream()
          .filter(village -> lacksRecords() && village.name().equals(name))
          .map(village -> new ZoneHistory(village.zone(), ZoneHistory.NONE))
          .findFirst()
          .orElse(ZoneHistory.NEW_RELAY);
    }
    boolean retired = isRetired(previous, old.retiredZone());
    int zone = previous.findZone(old);
    return new ZoneHistory(
        zone, retired ? old.retiredZone() : ZoneHistory.NONE, !changedZones.contains(zone));
  }

  private RelayEntry recordRetiredZone(RelayEntry relay) {
    if (zoneSource != null) {
      return relay.withRetiredZone(zoneSource.getRelay(relay.name()).retiredZone());
    }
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
