package org.driftpost.operator.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.GatewayKeys;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.SiteTree;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the operator knows about a network. Immutable.
 *
 * @param office the name of the relay nearest to the operator; empty in a directory of release
 *     0.1.0 until its first update
 */
public record OperatorState(
    byte[] signingKey,
    NetworkFile network,
    String office,
    List<RelayEntry> relays,
    List<Courier> couriers) {

  /** Returns whether {@code directory} is an operator's directory. */
  public static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(StateFile.NAME));
  }

  public static boolean isEncryptedIn(Path directory) throws IOException {
    return new StateFile(directory, null).isEncrypted();
  }

  public static void checkExists(Path directory) {
    if (!existsIn(directory)) {
      throw new RefusedException(
          directory
              + " holds no network; --network-dir is the --out directory of 'network create'");
    }
  }

  /** Reads a directory without locking it. {@code secretSource} is used if it is encrypted. */
  public static OperatorState read(Path directory, SecretSource secretSource) throws IOException {
    checkExists(directory);
    return new StateFile(directory, null).readState(secretSource);
  }

  /** Returns whether the network has had no update since release 0.1.0, and so has no codes. */
  public boolean needsUpgrade() {
    return office.isEmpty();
  }

  public boolean hasNetwork(@Nullable NetworkFile file) {
    return file != null && Arrays.equals(file.encode(), network.encode());
  }

  /** Returns whether both states have the same serial number, rows, office, design and settings. */
  public boolean hasSamePlan(OperatorState other) {
    return network.getSerialNumber() == other.network.getSerialNumber()
        && listRows().equals(other.listRows())
        && office.equals(other.office)
        && listTextTableIds().equals(other.listTextTableIds())
        && network.getDesign() == other.network.getDesign()
        && Arrays.stream(Setting.values())
            .allMatch(each -> network.get(each) == other.network.get(each));
  }

  private List<Integer> listTextTableIds() {
    return network.getTextCodec().getNetworkTables().stream().map(NetworkTable::getId).toList();
  }

  /** Returns the time from which relays need each edition; empty if the file has no snapshot. */
  public Map<Integer, Long> readEditionNeededSeconds() throws IOException {
    StateSnapshot snapshot = StateSnapshot.readSnapshot(signingKey, network);
    return snapshot == null ? Map.of() : snapshot.editionNeededSeconds();
  }

  List<Revocation> readRevocations() throws IOException {
    StateSnapshot snapshot = StateSnapshot.readSnapshot(signingKey, network);
    return snapshot == null ? List.of() : snapshot.revocations();
  }

  Set<Long> readUpdateIds() throws IOException {
    StateSnapshot snapshot = StateSnapshot.readSnapshot(signingKey, network);
    return new HashSet<>(snapshot == null ? List.of() : snapshot.history().updateIds());
  }

  /** Returns whether this state has each update, revocation and holder of {@code earlier}. */
  boolean buildsOn(OperatorState earlier) throws IOException {
    Set<Integer> numbers = collectHolderNumbers();
    // A file without a snapshot has no update IDs, which leaves only its effects to compare.
    return network.getSerialNumber() > earlier.network.getSerialNumber()
        && readUpdateIds().containsAll(earlier.readUpdateIds())
        && network.countLackingRevocations(earlier.network) == 0
        && earlier.collectHolderNumbers().stream()
            .allMatch(
                number -> number < 0 || numbers.contains(number) || network.isRevoked(number));
  }

  /** Returns this state with the provisions of {@code earlier}, since a provision signs no file. */
  OperatorState addProvisions(OperatorState earlier) {
    Map<String, RelayEntry> entries = RowMatcher.matchVillages(earlier, this);
    return mapRelays(
        relay -> {
          RelayEntry old = entries.get(relay.name());
          return old == null
                  || relay.hasProvision()
                  || network.isRevoked(old.provision().certificateNumber())
              ? relay
              : relay.withProvision(old.provision());
        });
  }

  public List<RelayRow> listRows() {
    return relays.stream().map(RelayEntry::row).toList();
  }

  /** Returns the couriers as an update to {@code rows} would leave them. */
  public List<Courier> listCouriersAfterUpdate(List<RelayRow> rows) {
    return NetworkUpdate.renameStops(
        couriers, NetworkUpdate.collectNewNames(RowMatcher.matchRows(this, rows)));
  }

  public RelayLayout createLayout() {
    return new RelayLayout(listRows(), network.getProjection(), couriers);
  }

  /** Returns the relay called {@code name}, in any letter case. */
  public RelayEntry getRelay(String name) {
    return findRelay(name)
        .orElseThrow(() -> new RefusedException("the network has no relay called '" + name + "'"));
  }

  Optional<RelayEntry> findRelay(String name) {
    return relays.stream().filter(r -> RelayRow.isSameName(r.name(), name)).findFirst();
  }

  /** Returns the relay called {@code nameOrZone}, or else the largest village of that zone ID. */
  public RelayEntry getVillage(String nameOrZone) {
    return findRelay(nameOrZone)
        .or(
            () ->
                listZoneVillages(nameOrZone).stream()
                    .max(Comparator.comparingInt(relay -> relay.row().workers())))
        .orElseThrow(
            () -> new RefusedException("the network has no relay or zone '" + nameOrZone + "'"));
  }

  /** Returns the villages of the zone whose ID is {@code zoneText}; none for any other text. */
  List<RelayEntry> listZoneVillages(String zoneText) {
    return relays.stream().filter(relay -> zoneText.strip().equals("" + findZone(relay))).toList();
  }

  public RelayEntry findNearestRelay(Position position) {
    return relays.get(new SiteTree(createLayout().getPositions()).findIndex(position));
  }

  public Optional<Courier> findCourier(String name) {
    return couriers.stream().filter(c -> RelayRow.isSameName(c.name(), name)).findFirst();
  }

  /** Returns whether a courier is called {@code name}, and no relay is. */
  boolean isOnlyCourierName(String name) {
    return findCourier(name).isPresent() && findRelay(name).isEmpty();
  }

  public Position getPosition(RelayEntry relay) {
    return relay.row().project(network.getProjection());
  }

  Position getOfficePosition() {
    return getPosition(getRelay(office));
  }

  public int findZone(RelayEntry relay) {
    return network.getZoneMap().findZone(getPosition(relay));
  }

  public EnrollmentCode issueVillageCode(RelayEntry village) {
    return issueCode(toVillageHolder(village));
  }

  public EnrollmentCode issueCourierCode(Courier courier) {
    return issueCode(toCourierHolder(courier));
  }

  /** Only the network file records the hubs. */
  public Optional<GatewayKeys.HubEntry> findHub(String name) {
    return network.getGatewayKeys().hubs().stream()
        .filter(hub -> RelayRow.isSameName(hub.name(), name))
        .findFirst();
  }

  public EnrollmentCode issueHubCode(GatewayKeys.HubEntry hub) {
    return issueCode(KeyHolder.createForHub(hub.holderNumber()));
  }

  EnrollmentCode issueRelayCode(RelayEntry relay) {
    return issueCode(toRelayHolder(relay));
  }

  private EnrollmentCode issueCode(KeyHolder holder) {
    if (network.isRevoked(holder.number())) {
      throw new RefusedException("this code is revoked; sign an update to get its replacement");
    }
    return new KeyAuthority(signingKey, network).issueCode(holder);
  }

  List<KeyHolder> listKeyHolders() {
    List<KeyHolder> holders = new ArrayList<>();
    relays.forEach(relay -> holders.add(toVillageHolder(relay)));
    relays.stream().filter(RelayEntry::hasProvision).forEach(r -> holders.add(toRelayHolder(r)));
    couriers.forEach(courier -> holders.add(toCourierHolder(courier)));
    return holders;
  }

  Set<Integer> collectHolderNumbers() {
    return listKeyHolders().stream()
        .map(KeyHolder::number)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns unused random numbers. A counter would repeat after a restore from an old backup. */
  Iterator<Integer> drawHolderNumbers() {
    Set<Integer> used = collectHolderNumbers();
    network.getGatewayKeys().hubs().forEach(hub -> used.add(hub.holderNumber()));
    IntStream numbers = new SecureRandom().ints(0, Integer.MAX_VALUE);
    return numbers.filter(number -> !network.isRevoked(number) && used.add(number)).iterator();
  }

  /**
   * Returns the number of the relay's next certificate, and adds it to {@code usedNumbers}. It is
   * derived, so that an old backup recognizes the certificates that were issued since. The relay's
   * last entry in {@code revocations} separates the replacements that two copies issue.
   */
  int deriveCertificateNumber(
      RelayEntry relay, List<Revocation> revocations, Set<Integer> usedNumbers) {
    String suffix = "";
    for (Revocation revocation : revocations) {
      if (revocation.kind() == KeyHolder.Kind.RELAY
          && RelayRow.isSameName(revocation.name(), relay.name())) {
        suffix = "\0" + revocation.id();
      }
    }
    byte[] name = (RelayRow.toNameKey(relay.name()) + suffix).getBytes(UTF_8);
    for (int index = 0; ; index++) {
      byte[] hash = Kdf.derive(signingKey, "certificate number", Pack.intToBigEndian(index), name);
      int number = Math.floorMod(Pack.bigEndianToInt(hash, 0), Integer.MAX_VALUE);
      if (!network.isRevoked(number) && usedNumbers.add(number)) {
        return number;
      }
    }
  }

  /** Returns whether the relay's certificate places it outside its village's zone. */
  boolean hasMisplacedCertificate(RelayEntry relay, ZoneMap map) {
    Position certified = relay.provision().project(network.getProjection());
    return relay.hasProvision() && map.findZone(certified) != map.findZone(getPosition(relay));
  }

  /** Returns the state in which each village without a valid holder number has a new one. */
  OperatorState assignMissingNumbers() {
    Iterator<Integer> numbers = drawHolderNumbers();
    return mapRelays(
        relay ->
            relay.villageHolder() < 0 || network.isRevoked(relay.villageHolder())
                ? relay.withVillageHolder(numbers.next())
                : relay);
  }

  KeyHolder toVillageHolder(RelayEntry village) {
    return new KeyHolder(
        village.villageHolder(), KeyHolder.Kind.VILLAGE, List.of(getPosition(village)));
  }

  private KeyHolder toRelayHolder(RelayEntry relay) {
    return new KeyHolder(
        relay.provision().certificateNumber(), KeyHolder.Kind.RELAY, List.of(getPosition(relay)));
  }

  KeyHolder toCourierHolder(Courier courier) {
    List<Position> stops = courier.stops().stream().map(s -> getPosition(getRelay(s))).toList();
    return new KeyHolder(courier.holderNumber(), KeyHolder.Kind.COURIER, stops);
  }

  OperatorState withNetwork(NetworkFile newNetwork) {
    return new OperatorState(signingKey, newNetwork, office, relays, couriers);
  }

  OperatorState withOffice(String name) {
    return new OperatorState(signingKey, network, name, relays, couriers);
  }

  OperatorState withRelays(List<RelayEntry> newRelays) {
    return new OperatorState(signingKey, network, office, newRelays, couriers);
  }

  /** Replaces the relay that has the name of {@code changed}. */
  OperatorState withRelay(RelayEntry changed) {
    return mapRelays(old -> old.name().equals(changed.name()) ? changed : old);
  }

  OperatorState mapRelays(UnaryOperator<RelayEntry> mapper) {
    return withRelays(relays.stream().map(mapper).toList());
  }

  OperatorState withCouriers(List<Courier> newCouriers) {
    return new OperatorState(signingKey, network, office, relays, newCouriers);
  }
}
