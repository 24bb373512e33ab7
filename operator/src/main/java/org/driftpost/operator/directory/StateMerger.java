package org.driftpost.operator.directory;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.GatewayKeys.HubEntry;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyHolder.Kind;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OfficeKeys.OfficeEntry;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.directory.RelayEntry.Provision;
import org.driftpost.operator.plan.RelayRow;
import org.jspecify.annotations.Nullable;

/**
 * Merges two copies of the operator's state, each of which has signed without knowing of the other.
 * The revocations of both stay, and so does each holder that neither contradicts. The operator
 * decides the rows, and the file with the higher serial number has the settings.
 */
final class StateMerger {
  /** A copy's state, the revocations that only it has, and its entry for each merged village. */
  private record Side(
      OperatorState state, List<Revocation> newRevocations, Map<String, RelayEntry> entries) {
    boolean hasRevoked(Kind kind, String mergedName) {
      RelayEntry entry = entries.get(mergedName);
      String name = kind == Kind.COURIER || entry == null ? mergedName : entry.name();
      return newRevocations.stream()
          .anyMatch(each -> each.kind() == kind && RelayRow.isSameName(each.name(), name));
    }
  }

  private final OperatorState own;
  private final OperatorState other;
  private final boolean otherHasRecords;

  /** The state whose file has the higher serial number, from which the update starts. */
  final OperatorState base;

  final OperatorState merged;

  StateMerger(OperatorState own, NetworkFile otherFile) throws IOException {
    OperatorState recorded = StateSnapshot.readState(own.signingKey(), otherFile);
    this.own = own;
    otherHasRecords = recorded != null;
    other = Objects.requireNonNullElseGet(recorded, () -> own.withNetwork(otherFile));
    base = own.network().getSerialNumber() > otherFile.getSerialNumber() ? own : other;
    merged = base.equals(own) ? other : own;
  }

  /** Returns whether the update starts from a file whose villages the records may lack. */
  boolean lacksRecords() {
    return !otherHasRecords && base.equals(other);
  }

  /** Refuses an update without a spreadsheet, unless both copies have the same rows. */
  void checkSameRows() {
    if (lacksRecords() || !Set.copyOf(own.listRows()).equals(Set.copyOf(other.listRows()))) {
      throw new RefusedException(
          "network file %s %s; give the spreadsheet that applies from now on"
              .formatted(
                  other.network().getSerialNumber(),
                  otherHasRecords
                      ? "differs from this directory ("
                          + String.join(" ", listChanges(own, other))
                          + ")"
                      : "has no records from which to catch up"));
    }
  }

  /** As {@link RowMatcher#matchRows}, but a row may describe a village as either copy has it. */
  Map<String, RelayEntry> matchRows(OperatorState start, List<RelayRow> rows) {
    Map<String, RelayEntry> matches = RowMatcher.matchRows(start, rows);
    Map<String, RelayEntry> entriesByMergedName = RowMatcher.matchVillages(start, merged);
    RowMatcher.matchRows(merged, rows)
        .forEach(
            (name, mergedEntry) -> {
              RelayEntry entry = entriesByMergedName.get(mergedEntry.name());
              if (entry != null && !matches.containsKey(name) && !matches.containsValue(entry)) {
                matches.put(name, entry);
              }
            });
    return matches;
  }

  /** Returns the villages of the merged copy that {@code next} lacks, and nobody has removed. */
  List<String> listMissingVillages(OperatorState next) {
    Set<RelayEntry> kept = Set.copyOf(RowMatcher.matchVillages(merged, next).values());
    return merged.relays().stream()
        .filter(village -> !kept.contains(village) && isValid(village.villageHolder()))
        .map(RelayEntry::name)
        .toList();
  }

  /**
   * Returns whether the zones of the merged copy apply, because only it has planned {@code rows}.
   * Their IDs depend on the order of its changes, so planning them again can give others.
   */
  boolean keepsMergedZones(List<RelayRow> rows, double minZonePopulation) {
    Set<RelayRow> rowSet = Set.copyOf(rows);
    return otherHasRecords
        && rowSet.equals(Set.copyOf(merged.listRows()))
        && !rowSet.equals(Set.copyOf(base.listRows()))
        && merged.network().get(Setting.MIN_ZONE_POPULATION) == minZonePopulation
        && merged.network().getZoneMap().getZoneCount()
            >= base.network().getZoneMap().getZoneCount();
  }

  /** Returns {@code next}, which has the merged rows, with the merged holders. */
  OperatorState mergeHolders(OperatorState next, NetworkUpdate update) throws IOException {
    List<Side> sides = List.of(createSide(own, other, next), createSide(other, own, next));
    OperatorState result =
        next.mapRelays(relay -> mergeVillage(relay, sides))
            .withCouriers(mergeCouriers(next, sides))
            .assignMissingNumbers();
    Set<Integer> dropped = new HashSet<>(merged.collectHolderNumbers());
    Side otherSide = sides.get(1);
    for (RelayEntry relay : next.relays()) {
      RelayEntry entry = otherSide.entries.get(relay.name());
      if (entry != null
          && !entry.hasProvision()
          && sides.stream().allMatch(side -> side.hasRevoked(Kind.RELAY, relay.name()))) {
        // A provision signs no file, so the other copy may have issued this replacement.
        dropped.add(
            other.deriveCertificateNumber(
                entry, other.readRevocations(), other.collectHolderNumbers()));
      }
    }
    dropped.removeAll(result.collectHolderNumbers());
    dropped.stream().filter(number -> number >= 0).forEach(update.getBuilder()::revokeCertificate);
    revokeNamedDevices(sides, update.getBuilder());
    Side mergedSide = sides.get(merged.equals(own) ? 0 : 1);
    Map<String, String> newNames = NetworkUpdate.collectNewNames(mergedSide.entries);
    mergedSide.newRevocations.forEach(each -> update.addRevocation(each.renameVillage(newNames)));
    return result;
  }

  private static Side createSide(OperatorState state, OperatorState opposite, OperatorState next)
      throws IOException {
    List<Integer> knownIds = opposite.readRevocations().stream().map(Revocation::id).toList();
    // A copy records only a village's last revocation. If it has revoked the replacement, it has
    // known the earlier one.
    Predicate<Revocation> isSuperseded =
        each ->
            each.kind() == Kind.VILLAGE
                && state
                    .findRelay(each.name())
                    .filter(village -> opposite.network().isRevoked(village.villageHolder()))
                    .isPresent();
    return new Side(
        state,
        state.readRevocations().stream()
            .filter(each -> !knownIds.contains(each.id()) && !isSuperseded.test(each))
            .toList(),
        RowMatcher.matchVillages(state, next));
  }

  /** Revokes the hubs and offices of a revoked name that no eligible copy lists. */
  private void revokeNamedDevices(List<Side> sides, NetworkBuilder builder) {
    Function<String, Stream<NetworkFile>> listEligibleFiles =
        name ->
            listEligibleSides(sides, side -> side.hasRevoked(Kind.COURIER, name))
                .map(side -> side.state.network());
    for (Side side : sides) {
      for (HubEntry hub : side.state.network().getGatewayKeys().hubs()) {
        if (listEligibleFiles.apply(hub.name()).noneMatch(file -> listsHub(file, hub))) {
          builder.revokeCertificate(hub.holderNumber());
        }
      }
      for (OfficeEntry office : side.state.network().getOfficeKeys().offices()) {
        if (listEligibleFiles
            .apply(office.name())
            .allMatch(file -> file.getOfficeKeys().find(office.publicKey()) == null)) {
          builder.putOffice(new OfficeEntry(office.name(), office.publicKey(), true));
        }
      }
    }
  }

  private static boolean listsHub(NetworkFile file, HubEntry hub) {
    return file.getGatewayKeys().hubs().stream()
        .anyMatch(each -> each.holderNumber() == hub.holderNumber());
  }

  private RelayEntry mergeVillage(RelayEntry relay, List<Side> sides) {
    Function<Kind, Stream<RelayEntry>> listEntries =
        kind ->
            listEligibleSides(sides, side -> side.hasRevoked(kind, relay.name()))
                .map(side -> side.entries.get(relay.name()))
                .filter(Objects::nonNull);
    Stream<Integer> holders = listEntries.apply(Kind.VILLAGE).map(RelayEntry::villageHolder);
    Stream<Provision> provisions = listEntries.apply(Kind.RELAY).map(RelayEntry::provision);
    return relay
        .withVillageHolder(holders.filter(this::isValid).findFirst().orElse(-1))
        .withProvision(
            provisions
                .filter(provision -> isValid(provision.certificateNumber()))
                .findFirst()
                .orElse(Provision.NONE));
  }

  private List<Courier> mergeCouriers(OperatorState next, List<Side> sides) {
    List<Courier> couriers = new ArrayList<>();
    for (Courier courier :
        Stream.concat(base.couriers().stream(), merged.couriers().stream()).toList()) {
      String name = courier.name();
      if (couriers.stream().noneMatch(each -> RelayRow.isSameName(each.name(), name))
          && (base.findCourier(name).isPresent() || next.findRelay(name).isEmpty())) {
        listEligibleSides(sides, side -> side.hasRevoked(Kind.COURIER, name))
            .map(side -> listValidCouriers(side, name))
            .filter(holders -> !holders.isEmpty())
            .findFirst()
            .ifPresent(couriers::addAll);
      }
    }
    return couriers;
  }

  private List<Courier> listValidCouriers(Side side, String name) {
    return NetworkUpdate.renameStops(
            side.state.couriers(), NetworkUpdate.collectNewNames(side.entries))
        .stream()
        .filter(each -> RelayRow.isSameName(each.name(), name) && isValid(each.holderNumber()))
        .toList();
  }

  /**
   * Returns the copies whose holder of one name may stay, in order of preference. A revocation
   * names a device, so it also ends a code of that name which only the other copy has issued. If
   * both have revoked, this directory's replacement stays.
   */
  private Stream<Side> listEligibleSides(List<Side> sides, Predicate<Side> hasRevoked) {
    return sides.stream().anyMatch(hasRevoked)
        ? sides.stream().filter(hasRevoked).limit(1)
        : base.equals(own) ? sides.stream() : Stream.of(sides.get(1), sides.get(0));
  }

  private boolean isValid(int number) {
    return number >= 0 && !own.network().isRevoked(number) && !other.network().isRevoked(number);
  }

  /**
   * Returns the overlap of the rotation that keeps the promise of the merged copy's, and excludes
   * the phones that {@code next} drops; or null if none is needed.
   */
  @Nullable Duration findRotationOverlap(OperatorState next, Instant now) {
    KeySchedule baseSchedule = base.network().getKeySchedule().addFirstGeneration();
    KeyGeneration baseCurrent = baseSchedule.getCurrentGeneration(now.getEpochSecond());
    KeySchedule mergedSchedule = merged.network().getKeySchedule().addFirstGeneration();
    // A relay of release 0.5.0 uses the highest number that has started, and refuses lower ones.
    if (mergedSchedule.getCurrentGeneration(now.getEpochSecond()).number() > baseCurrent.number()) {
      return Duration.ZERO;
    }
    boolean excludesPhone =
        Stream.concat(base.listKeyHolders().stream(), merged.listKeyHolders().stream())
            .filter(
                holder -> holder.kind() != Kind.RELAY && !base.network().isRevoked(holder.number()))
            .map(holder -> holder.number())
            .anyMatch(Predicate.not(next.collectHolderNumbers()::contains));
    for (KeyGeneration generation : mergedSchedule.getValidGenerations(now.getEpochSecond(), 0)) {
      long startSeconds = generation.startSeconds();
      // Two copies that each replace one pending generation get the same keys, for other holders.
      boolean isShared =
          baseSchedule.generations().stream()
              .filter(generation::hasSameKeys)
              .anyMatch(
                  each ->
                      keepsExclusions(each, generation, merged)
                          && keepsExclusions(generation, each, base));
      if (generation.number() > 0
          && !isShared
          && (excludesPhone
              || startSeconds >= baseCurrent.startSeconds()
              || !keepsExclusions(baseCurrent, generation, merged))) {
        return Duration.ofSeconds(Math.max(0, startSeconds - now.getEpochSecond()));
      }
    }
    return excludesPhone ? NetworkUpdate.DEFAULT_OVERLAP : null;
  }

  /**
   * Returns whether {@code tested} omits each holder that {@code copy} revokes and its {@code
   * reference} omits.
   */
  private static boolean keepsExclusions(
      KeyGeneration tested, KeyGeneration reference, OperatorState copy) {
    return copy.network().getRevokedNumbers().stream()
        .filter(number -> tested.records().containsKey(number))
        .allMatch(number -> reference.records().containsKey(number));
  }

  /** Returns what the operator must know before signing {@code next}. */
  List<String> listRisks(OperatorState next) {
    List<String> risks = new ArrayList<>();
    risks.add(
        "this merges network file %s, which another copy of the directory has signed"
            .formatted(other.network().getSerialNumber()));
    if (lacksRecords()) {
      risks.add(
          "that file has no records: the next rotation cuts off the villages and couriers that it"
              + " has added or revoked, so give them new codes");
    } else {
      String prefix = "compared with file " + merged.network().getSerialNumber() + ": ";
      listChanges(merged, next).forEach(line -> risks.add(prefix + line));
    }
    listLostHolders(own, next).forEach(line -> risks.add("in this directory, " + line));
    if (otherHasRecords) {
      listLostHolders(other, next).forEach(line -> risks.add("in the other copy, " + line));
    }
    return risks;
  }

  private static Stream<String> listLostHolders(OperatorState copy, OperatorState next) {
    Set<Integer> kept = next.collectHolderNumbers();
    Predicate<Integer> isLost = number -> number >= 0 && !kept.contains(number);
    List<String> holders = new ArrayList<>();
    for (RelayEntry relay : copy.relays()) {
      if (isLost.test(relay.villageHolder())) {
        holders.add("the code of " + relay.name());
      }
      if (isLost.test(relay.provision().certificateNumber())) {
        holders.add("the relay of " + relay.name());
      }
    }
    copy.couriers().stream()
        .filter(courier -> isLost.test(courier.holderNumber()))
        .forEach(courier -> holders.add("the code of " + courier.name()));
    copy.network().getGatewayKeys().hubs().stream()
        .filter(hub -> !listsHub(next.network(), hub))
        .forEach(hub -> holders.add("the hub " + hub.name()));
    for (OfficeEntry office : copy.network().getOfficeKeys().offices()) {
      OfficeEntry nextOffice = next.network().getOfficeKeys().find(office.publicKey());
      if (!office.isRevoked() && (nextOffice == null || nextOffice.isRevoked())) {
        holders.add("the office " + office.name());
      }
    }
    return holders.stream()
        .map(holder -> holder + " in file " + copy.network().getSerialNumber() + " is revoked");
  }

  /** Returns one line for each difference. A state of release 0.1.0 has too little to compare. */
  static List<String> listChanges(OperatorState from, OperatorState to) {
    return from.needsUpgrade()
        ? List.of()
        : new NetworkChange(
                from, to, RowMatcher.matchVillages(from, to), List.of(), false, List.of())
            .listChanges();
  }
}
