package org.driftpost.operator.directory;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyHolder.Kind;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.operator.plan.NameList;
import org.driftpost.operator.plan.RelayRow;
import org.jspecify.annotations.Nullable;

/**
 * Merges the state of an old backup with that of a later network file. The later state wins, but
 * the backup's provisions stay, and so do the changes that it has signed without knowing of that
 * file.
 */
final class StateMerger {
  private static final String NEW_CODE_NOTICE =
      ": a phone with a code from the old copy needs a new code.";

  private final OperatorState own;
  private final OperatorState later;
  private final PlanMerger planMerger;
  private final Set<Integer> laterNumbers;

  /** The revocations that only {@code later} has. */
  private final List<Revocation> missedRevocations;

  /** The entry in {@code own} of each village of {@code later}, by its later name. */
  private final Map<String, RelayEntry> ownEntries;

  /** The later name of each village, by its name in {@code own}. */
  private final Map<String, String> laterNames = new HashMap<>();

  /** The revocations that only the backup has, with the later names. */
  private final List<Revocation> lostRevocations;

  /** The revocations of {@code later} that take precedence, with the later names. */
  private final List<Revocation> overridingRevocations;

  StateMerger(OperatorState own, OperatorState later) throws IOException {
    this(own, later, List.of());
  }

  private StateMerger(OperatorState own, OperatorState later, List<Revocation> overriding)
      throws IOException {
    this.own = own;
    this.later = later;
    planMerger = new PlanMerger(own, later);
    laterNumbers = later.collectHolderNumbers();
    ownEntries = RowMatcher.matchVillages(own, later);
    ownEntries.forEach((name, old) -> laterNames.put(old.name(), name));
    missedRevocations = listUnknownRevocations(later, own);
    lostRevocations =
        listUnknownRevocations(own, later).stream()
            .filter(revocation -> !isReplacementKnownLater(revocation))
            .map(revocation -> revocation.renameVillage(laterNames))
            .toList();
    overridingRevocations =
        overriding.stream().map(revocation -> revocation.renameVillage(laterNames)).toList();
  }

  /**
   * Merges a missed file that has a lower serial number than {@code current}. If both have revoked
   * one name, {@code current} keeps its holder, and that of {@code missed} is revoked.
   */
  static StateMerger createForMissedFile(OperatorState missed, OperatorState current)
      throws IOException {
    return new StateMerger(missed, current, new StateMerger(current, missed).lostRevocations);
  }

  /** Returns the revocations of {@code state} that {@code other} lacks. */
  private static List<Revocation> listUnknownRevocations(OperatorState state, OperatorState other)
      throws IOException {
    Set<Integer> otherIds =
        other.readRevocations().stream().map(Revocation::id).collect(Collectors.toSet());
    return state.readRevocations().stream().filter(each -> !otherIds.contains(each.id())).toList();
  }

  /** A state lists only the last revocation of each village, so its ID can be gone. */
  private boolean isReplacementKnownLater(Revocation revocation) {
    return revocation.kind() == Kind.VILLAGE
        && own.findRelay(revocation.name())
            .filter(village -> isUnknownLater(village.villageHolder()))
            .isEmpty();
  }

  /** Returns the later state, with the provisions that only the backup has. */
  OperatorState getMergedState() {
    return later.mapRelays(relay -> relay.hasProvision() ? relay : restoreProvision(relay));
  }

  /** Returns one line for each difference between the backup and {@code merged}. */
  List<String> listDifferences(OperatorState merged) {
    if (own.needsUpgrade()) {
      return List.of();
    }
    Map<String, RelayEntry> entries = RowMatcher.matchVillages(own, merged);
    List<String> lines =
        new ArrayList<>(
            new NetworkChange(own, merged, entries, List.of(), false, false).listChanges());
    for (Courier courier : merged.couriers()) {
      Courier old = own.findCourier(courier.name()).orElse(null);
      if (old == null) {
        lines.add("Added the courier " + courier.name() + ".");
      } else if (!merged.collectHolderNumbers().contains(old.holderNumber())) {
        if (isUnknownLater(old.holderNumber())) {
          lines.add(courier.name() + NEW_CODE_NOTICE);
        }
      } else if (!own.collectHolderNumbers().contains(courier.holderNumber())) {
        lines.add(
            "%s: a second code also stays valid, with the route %s."
                .formatted(courier.name(), NameList.formatNames(courier.stops())));
      }
    }
    for (RelayEntry village : merged.relays()) {
      RelayEntry old = entries.get(village.name());
      if (old != null
          && old.villageHolder() != village.villageHolder()
          && isUnknownLater(old.villageHolder())) {
        lines.add(village.name() + NEW_CODE_NOTICE);
      } else if (old == null && !laterNumbers.contains(village.villageHolder())) {
        lines.add(village.name() + ": its code was revoked, so its phones need a new one.");
      }
    }
    for (RelayEntry village : listRemovedVillages()) {
      if (isUnknownLater(village.provision().certificateNumber())) {
        lines.add("Revoked the relay of " + village.name() + ", which is no longer listed.");
      }
    }
    if (planMerger.hasRowConflict()) {
      lines.add(
          "The spreadsheet of network file %s conflicts with that of file %s, which applies. To repeat its changes, run 'network update' with a spreadsheet that has those of both; a village that this adds again needs a new code and a new bundle."
              .formatted(own.network().getSerialNumber(), later.network().getSerialNumber()));
    }
    return lines;
  }

  List<String> listRepeatedRevocations() {
    return lostRevocations.stream()
        .filter(lost -> isRevokedByName(lost.kind(), lost.name()))
        .map(
            lost ->
                "Revoked "
                    + (lost.kind() == Kind.RELAY ? "the relay of " : "")
                    + lost.name()
                    + " again.")
        .distinct()
        .toList();
  }

  /**
   * Returns whether the backup has signed a change that must be repeated, or superseded: relays may
   * have the edition of a change that the merge discards.
   */
  boolean hasLostChanges() {
    return hasLostRevocations()
        || !listRemovedNumbers().isEmpty()
        || hasLostRotation()
        || !mergeCouriers(later.couriers(), laterNames).equals(later.couriers())
        || planMerger.hasUnknownUpdates();
  }

  private boolean hasLostRevocations() {
    return !lostRevocations.isEmpty()
        || !later.network().getRevokedNumbers().containsAll(own.network().getRevokedNumbers());
  }

  /** Adds the lost changes to {@code update}, which starts from {@link #getMergedState}. */
  void repeatChanges(NetworkUpdate update, Instant now) throws IOException {
    own.network().getRevokedNumbers().forEach(update.getBuilder()::revokeCertificate);
    listOverriddenHolders().forEach(update.getBuilder()::revokeCertificate);
    listDiscardedReplacements().forEach(update.getBuilder()::revokeCertificate);
    listRemovedNumbers().forEach(update.getBuilder()::revokeCertificate);
    lostRevocations.forEach(update::addRevocation);
    update.replaceHolders(getMergedState().relays().stream().map(this::repeatRevocations).toList());
    Map<String, RelayEntry> entries = RowMatcher.matchVillages(own, planMerger.getRowSource());
    Map<String, String> mergedNames = new HashMap<>();
    entries.forEach((name, old) -> mergedNames.put(old.name(), name));
    planMerger.repeatChanges(update, mergedNames);
    update.replaceHolders(
        update.getRelays().stream()
            .map(relay -> restoreAddedVillage(relay, entries.get(relay.name())))
            .toList());
    update.replaceCouriers(mergeCouriers(update.getCouriers(), mergedNames));
    if (hasLostRotation()) {
      long remainingSeconds = getNewestGeneration(own).startSeconds() - now.getEpochSecond();
      // A generation with the number and start of one of the backup's would have its keys.
      int skippedCount =
          Math.max(
              0,
              own.network().getKeySchedule().getNewestNumber()
                  - later.network().getKeySchedule().getNewestNumber());
      Duration overlap = Duration.ofSeconds(Math.max(0, remainingSeconds));
      boolean switchFirst = remainingSeconds > 0 && hasLostKeySwitch(now);
      for (int index = 0; index <= skippedCount; index++) {
        update.rotateKeys(switchFirst ? Duration.ZERO : overlap);
      }
      if (switchFirst) {
        update.rotateKeys(overlap);
      }
    }
  }

  /** Returns whether the backup has already switched keys at a time that {@code later} lacks. */
  private boolean hasLostKeySwitch(Instant now) {
    KeySchedule ownSchedule = own.network().getKeySchedule().addFirstGeneration();
    KeyGeneration current = ownSchedule.getCurrentGeneration(now.getEpochSecond());
    long startSeconds = current.startSeconds();
    List<KeyGeneration> generations =
        later.network().getKeySchedule().addFirstGeneration().generations();
    // A file of release 0.3.0 has no history, which leaves only the times to compare.
    return planMerger.isUnknownLater(UpdateHistory.getItemName(current))
        || (startSeconds > generations.get(0).startSeconds()
            && generations.stream().noneMatch(each -> each.startSeconds() == startSeconds));
  }

  /**
   * Returns the holder numbers that only {@code own} has, and that {@code later} revokes by name.
   */
  private List<Integer> listOverriddenHolders() {
    List<Integer> numbers = new ArrayList<>();
    ownEntries.forEach(
        (name, old) -> {
          if (containsRevocation(overridingRevocations, Kind.VILLAGE, name)) {
            numbers.add(old.villageHolder());
          }
        });
    own.couriers().stream()
        .filter(courier -> containsRevocation(overridingRevocations, Kind.COURIER, courier.name()))
        .forEach(courier -> numbers.add(courier.holderNumber()));
    return numbers.stream().filter(this::isUnknownLater).toList();
  }

  /**
   * Returns the certificate number of the discarded replacement of each relay that both copies have
   * revoked. A provision signs no file, so that number may have to be derived.
   */
  private List<Integer> listDiscardedReplacements() throws IOException {
    List<Integer> numbers = new ArrayList<>();
    for (RelayEntry relay : later.relays()) {
      RelayEntry old = ownEntries.get(relay.name());
      if (old != null
          && containsRevocation(lostRevocations, Kind.RELAY, relay.name())
          && containsRevocation(missedRevocations, Kind.RELAY, relay.name())) {
        numbers.add(
            isRevokedByName(Kind.RELAY, relay.name())
                ? findCertificateNumber(later, relay)
                : findCertificateNumber(own, old));
      }
    }
    return numbers;
  }

  private static int findCertificateNumber(OperatorState state, RelayEntry relay)
      throws IOException {
    return relay.hasProvision()
        ? relay.provision().certificateNumber()
        : state.deriveCertificateNumber(
            relay, state.readRevocations(), state.collectHolderNumbers());
  }

  /** Returns the villages of {@code own} that the merged state lacks. */
  private List<RelayEntry> listRemovedVillages() {
    Set<RelayEntry> kept =
        Set.copyOf(RowMatcher.matchVillages(own, planMerger.getRowSource()).values());
    return own.relays().stream().filter(village -> !kept.contains(village)).toList();
  }

  /** Returns the valid numbers of removed villages and their relays, which no command can name. */
  private List<Integer> listRemovedNumbers() {
    return listRemovedVillages().stream()
        .flatMap(old -> Stream.of(old.villageHolder(), old.provision().certificateNumber()))
        .filter(this::isUnknownLater)
        .toList();
  }

  private RelayEntry repeatRevocations(RelayEntry relay) {
    RelayEntry result = relay;
    if (hasLostRelayRevocation(relay)) {
      result = restoreProvision(relay.withProvision(RelayEntry.Provision.NONE));
    }
    if (hasLostRevocation(relay)) {
      RelayEntry old = ownEntries.get(relay.name());
      int ownHolder = old == null ? -1 : old.villageHolder();
      result = result.withVillageHolder(isUnknownLater(ownHolder) ? ownHolder : -1);
    }
    return result;
  }

  /** A village that only the backup has keeps its code and its relay. */
  private RelayEntry restoreAddedVillage(RelayEntry relay, @Nullable RelayEntry old) {
    return old == null || laterNames.containsKey(old.name()) || !isUnknownLater(old.villageHolder())
        ? relay
        : relay.withVillageHolder(old.villageHolder()).withProvision(old.provision());
  }

  private RelayEntry restoreProvision(RelayEntry relay) {
    RelayEntry old = ownEntries.get(relay.name());
    return old != null
            && isUnknownLater(old.provision().certificateNumber())
            && !containsRevocation(overridingRevocations, Kind.RELAY, relay.name())
        ? relay.withProvision(old.provision())
        : relay;
  }

  /** The later state may have replaced the revoked code too, by one that the backup never knew. */
  private boolean hasLostRevocation(RelayEntry village) {
    return own.network().isRevoked(village.villageHolder())
        || isRevokedByName(Kind.VILLAGE, village.name());
  }

  private boolean hasLostRelayRevocation(RelayEntry relay) {
    RelayEntry old = ownEntries.get(relay.name());
    return own.network().isRevoked(relay.provision().certificateNumber())
        || (old != null
            && !old.provision().equals(relay.provision())
            && isRevokedByName(Kind.RELAY, relay.name()));
  }

  private boolean isRevokedByName(Kind kind, String laterName) {
    return containsRevocation(lostRevocations, kind, laterName)
        && !containsRevocation(overridingRevocations, kind, laterName);
  }

  private static boolean containsRevocation(List<Revocation> revocations, Kind kind, String name) {
    return revocations.stream()
        .anyMatch(
            revocation ->
                revocation.kind() == kind && RelayRow.isSameName(revocation.name(), name));
  }

  private boolean hasLostRotation() {
    KeyGeneration ownNewest = getNewestGeneration(own);
    KeyGeneration laterNewest = getNewestGeneration(later);
    String item = UpdateHistory.getItemName(ownNewest);
    // Removing a row also revokes holder numbers, but rotates no key.
    if (ownNewest.number() == 0) {
      return false;
    }
    if (planMerger.isUnknownLater(item)
        || lostRevocations.stream().anyMatch(lost -> lost.kind() != Kind.RELAY)) {
      return true;
    }
    // A rotation by release 0.3.0 is in no history, which leaves only its effects to compare.
    return ownNewest.number() > laterNewest.number()
        || (ownNewest.number() == laterNewest.number()
            && ownNewest.startSeconds() != laterNewest.startSeconds())
        || (planMerger.mayBeUnknownLater(item)
            && (!listOverriddenHolders().isEmpty()
                || later.relays().stream().anyMatch(this::hasLostRevocation)
                || later.couriers().stream().anyMatch(this::isRevokedByBackup)));
  }

  /** {@code villageNames} maps the backup's names to those that {@code laterCouriers} use. */
  private List<Courier> mergeCouriers(
      List<Courier> laterCouriers, Map<String, String> villageNames) {
    List<Courier> couriers = new ArrayList<>(laterCouriers);
    couriers.removeIf(this::isRevokedByBackup);
    for (Courier courier : NetworkUpdate.renameStops(own.couriers(), villageNames)) {
      if (isUnknownLater(courier.holderNumber())
          && !containsRevocation(overridingRevocations, Kind.COURIER, courier.name())
          && !hasRevokedDuplicate(courier)
          && !isRevokedOnlyLater(courier.name())
          && later.findRelay(courier.name()).isEmpty()) {
        couriers.add(courier);
      } else if (planMerger.isChangedOnlyByOwn(UpdateHistory.getItemName(courier))) {
        couriers.replaceAll(old -> old.holderNumber() == courier.holderNumber() ? courier : old);
      }
    }
    return couriers;
  }

  /**
   * Returns whether the backup's holder may be the phone that {@code later} has revoked. If the
   * backup has revoked that name too, its holder is the replacement.
   */
  private boolean isRevokedOnlyLater(String courierName) {
    return containsRevocation(missedRevocations, Kind.COURIER, courierName)
        && !containsRevocation(lostRevocations, Kind.COURIER, courierName);
  }

  /** A revocation applies to all holders of a name, including those that {@code later} lacks. */
  private boolean hasRevokedDuplicate(Courier courier) {
    return own.couriers().stream()
        .filter(other -> RelayRow.isSameName(other.name(), courier.name()))
        .anyMatch(other -> later.network().isRevoked(other.holderNumber()));
  }

  private boolean isRevokedByBackup(Courier courier) {
    return own.network().isRevoked(courier.holderNumber())
        || (isRevokedByName(Kind.COURIER, courier.name())
            && own.couriers().stream()
                .noneMatch(old -> old.holderNumber() == courier.holderNumber()));
  }

  private boolean isUnknownLater(int number) {
    return number >= 0 && !laterNumbers.contains(number) && !later.network().isRevoked(number);
  }

  private static KeyGeneration getNewestGeneration(OperatorState state) {
    KeySchedule schedule = state.network().getKeySchedule().addFirstGeneration();
    List<KeyGeneration> generations = schedule.generations();
    return generations.get(generations.size() - 1);
  }
}
