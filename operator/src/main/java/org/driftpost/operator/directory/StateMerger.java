package org.driftpost.operator.directory;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyHolder.Kind;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.plan.RelayRow;

/**
 * Merges the state of an old backup with that of a later network file. The later state wins, but
 * the backup's provisions stay, and so do the revocations, rotations, couriers and settings that it
 * has signed without knowing of that file.
 */
final class StateMerger {
  private final OperatorState own;
  private final OperatorState later;
  private final UpdateHistory ownHistory;
  private final UpdateHistory laterHistory;
  private final Set<Integer> laterNumbers;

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
    ownHistory = own.readHistory();
    laterHistory = later.readHistory();
    laterNumbers = later.collectHolderNumbers();
    ownEntries = RowMatcher.matchRows(own, later.listRows());
    ownEntries.forEach((name, old) -> laterNames.put(old.name(), name));
    Set<Integer> laterIds =
        later.readRevocations().stream().map(Revocation::id).collect(Collectors.toSet());
    lostRevocations =
        own.readRevocations().stream()
            .filter(
                revocation ->
                    !laterIds.contains(revocation.id()) && !isReplacementKnownLater(revocation))
            .map(revocation -> revocation.renameVillage(laterNames))
            .toList();
    overridingRevocations =
        overriding.stream().map(revocation -> revocation.renameVillage(laterNames)).toList();
  }

  /**
   * Merges a missed file that has a lower serial number than {@code current}. If both have revoked
   * a village or courier, {@code current} keeps its holder, and that of {@code missed} is revoked.
   */
  static StateMerger createForMissedFile(OperatorState missed, OperatorState current)
      throws IOException {
    List<Revocation> overriding =
        new StateMerger(current, missed)
            .lostRevocations.stream()
                .filter(revocation -> revocation.kind() != Kind.RELAY)
                .toList();
    return new StateMerger(missed, current, overriding);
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

  /** Returns one line for each difference between the backup and the later state. */
  List<String> listDifferences() {
    if (own.needsUpgrade()) {
      return List.of();
    }
    List<String> lines = new ArrayList<>(compareStates().listChanges(listLostSettings()));
    later.couriers().stream()
        .filter(courier -> own.findCourier(courier.name()).isEmpty() && !isRevokedByBackup(courier))
        .forEach(courier -> lines.add("Added the courier " + courier.name() + "."));
    for (RelayEntry village : later.relays()) {
      RelayEntry old = ownEntries.get(village.name());
      if (old != null && isUnknownLater(old.villageHolder()) && !hasLostRevocation(village)) {
        lines.add(village.name() + ": a phone with a code from the old copy needs a new code.");
      }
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

  boolean movesOffice() {
    return own.needsUpgrade() || compareStates().movesOffice();
  }

  private NetworkChange compareStates() {
    return new NetworkChange(own, later, ownEntries, List.of(), false, false);
  }

  /** Returns whether the backup has signed an update on which the later state does not build. */
  boolean hasUnknownUpdates() {
    return !laterHistory.containsAll(ownHistory);
  }

  /** Returns whether the backup has signed a change that must be repeated. */
  boolean hasLostChanges() {
    return hasLostRevocations()
        || hasLostRotation()
        || !mergeCouriers().equals(later.couriers())
        || !listLostSettings().isEmpty()
        || hasLostDesign();
  }

  private List<Setting> listLostSettings() {
    return Arrays.stream(Setting.values())
        .filter(setting -> own.network().get(setting) != later.network().get(setting))
        .filter(setting -> isChangedOnlyByBackup(setting.getName()))
        .toList();
  }

  private boolean hasLostDesign() {
    return own.network().getDesign() != later.network().getDesign()
        && isChangedOnlyByBackup(UpdateHistory.DESIGN_ITEM);
  }

  private boolean isChangedOnlyByBackup(String item) {
    return !laterHistory.containsChange(ownHistory, item)
        && ownHistory.containsChange(laterHistory, item);
  }

  private boolean hasLostRevocations() {
    return !lostRevocations.isEmpty()
        || !later.network().getRevokedNumbers().containsAll(own.network().getRevokedNumbers());
  }

  /** Adds the lost changes to {@code update}, which starts from {@link #getMergedState}. */
  void repeatChanges(NetworkUpdate update, Instant now) {
    update.addMergedUpdates(ownHistory);
    listLostSettings().forEach(each -> update.getBuilder().set(each, own.network().get(each)));
    if (hasLostDesign()) {
      update.getBuilder().setDesign(own.network().getDesign());
    }
    own.network().getRevokedNumbers().forEach(update.getBuilder()::revokeCertificate);
    listOverriddenHolders().forEach(update.getBuilder()::revokeCertificate);
    lostRevocations.forEach(update::addRevocation);
    update.replaceHolders(getMergedState().relays().stream().map(this::repeatRevocations).toList());
    update.replaceCouriers(mergeCouriers());
    if (hasLostRotation()) {
      long remainingSeconds = getNewestStart(own) - now.getEpochSecond();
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
    return !laterHistory.containsChange(ownHistory, UpdateHistory.getItemName(current))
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

  private RelayEntry restoreProvision(RelayEntry relay) {
    RelayEntry old = ownEntries.get(relay.name());
    return old != null && isUnknownLater(old.provision().certificateNumber())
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
    int ownNumber = own.network().getKeySchedule().getNewestNumber();
    int laterNumber = later.network().getKeySchedule().getNewestNumber();
    return ownNumber > laterNumber
        || (ownNumber == laterNumber && getNewestStart(own) != getNewestStart(later))
        || !listOverriddenHolders().isEmpty()
        || later.relays().stream().anyMatch(this::hasLostRevocation)
        || later.couriers().stream().anyMatch(this::isRevokedByBackup);
  }

  private List<Courier> mergeCouriers() {
    List<Courier> couriers = new ArrayList<>(later.couriers());
    couriers.removeIf(this::isRevokedByBackup);
    for (Courier courier : NetworkUpdate.renameStops(own.couriers(), laterNames)) {
      if (isUnknownLater(courier.holderNumber())
          && !containsRevocation(overridingRevocations, Kind.COURIER, courier.name())
          && later.withCouriers(couriers).findCourier(courier.name()).isEmpty()
          && later.findRelay(courier.name()).isEmpty()) {
        couriers.add(courier);
      }
    }
    return couriers;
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

  private static long getNewestStart(OperatorState state) {
    KeySchedule schedule = state.network().getKeySchedule().addFirstGeneration();
    List<KeyGeneration> generations = schedule.generations();
    return generations.get(generations.size() - 1).startSeconds();
  }
}
