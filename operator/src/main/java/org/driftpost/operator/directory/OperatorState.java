package org.driftpost.operator.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.SiteTree;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;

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

  public List<RelayRow> listRows() {
    return relays.stream().map(RelayEntry::row).toList();
  }

  public RelayLayout createLayout() {
    return new RelayLayout(listRows(), network.getProjection());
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
    Stream<RelayEntry> zoneRelays =
        relays.stream().filter(relay -> nameOrZone.strip().equals("" + findZone(relay)));
    return findRelay(nameOrZone)
        .or(() -> zoneRelays.max(Comparator.comparingInt(relay -> relay.row().workers())))
        .orElseThrow(
            () -> new RefusedException("the network has no relay or zone '" + nameOrZone + "'"));
  }

  public RelayEntry findNearestRelay(Position position) {
    return relays.get(new SiteTree(createLayout().getPositions()).findIndex(position));
  }

  public Optional<Courier> findCourier(String name) {

    return couriers.stream().filter(c -> RelayRow.isSameName(c.name(), name)).findFirst();
  }

  public Position getPosition(RelayEntry relay) {
    return relay.row().project(network.getProjection());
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
    return listKeyHolders().stream().map(KeyHolder::number).collect(Collectors.toSet());
  }

  /** Returns unused random numbers. A counter would repeat after a restore from an old backup. */
  Iterator<Integer> drawHolderNumbers() {
    Set<Integer> used = new HashSet<>(collectHolderNumbers());
    IntStream numbers = new SecureRandom().ints(0, Integer.MAX_VALUE);
    return numbers.filter(number -> !network.isRevoked(number) && used.add(number)).iterator();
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

  private KeyHolder toVillageHolder(RelayEntry village) {
    return new KeyHolder(
        village.villageHolder(), KeyHolder.Kind.VILLAGE, List.of(getPosition(village)));
  }

  private KeyHolder toRelayHolder(RelayEntry relay) {
    return new KeyHolder(
        relay.provision().certificateNumber(), KeyHolder.Kind.RELAY, List.of(getPosition(relay)));
  }

  private KeyHolder toCourierHolder(Courier courier) {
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
