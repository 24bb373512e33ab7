package org.driftpost.operator.directory;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeySchedule;

/**
 * Merges the state of an old backup with that of a later network file. The later state wins, but
 * the backup's provisions stay, and so do the revocations, rotations and couriers that it has
 * signed without knowing of that file.
 */
final class StateMerger {
  private final OperatorState own;
  private final OperatorState later;
  private final Set<Integer> laterNumbers;

  /** The entry in {@code own} of each village of {@code later}, by its later name. */
  private final Map<String, RelayEntry> ownEntries;

  StateMerger(OperatorState own, OperatorState later) {
    this.own = own;
    this.later = later;
    laterNumbers = later.collectHolderNumbers();
    ownEntries = RowMatcher.matchRows(own, later.listRows());
  }

  /** Returns the later state, with the provisions that only the backup has. */
  OperatorState getMergedState() {
    return later.mapRelays(relay -> relay.hasProvision() ? relay : restoreProvision(relay));
  }

  /** Returns one line for each difference between the backup and the later state. */
  List<String> listDifferences() {
    return own.needsUpgrade() ? List.of() : compareStates().listChanges();
  }

  boolean movesOffice() {
    return own.needsUpgrade() || compareStates().movesOffice();
  }

  private NetworkChange compareStates() {
    return new NetworkChange(own, later, ownEntries, List.of(), false, false);
  }

  /**
   * Returns whether the backup has signed a revocation, rotation or courier that must be repeated.
   */
  boolean hasLostChanges() {
    return !later.network().getRevokedNumbers().containsAll(own.network().getRevokedNumbers())
        || hasLostRotation()
        || !mergeCouriers().equals(later.couriers());
  }

  /** Adds the lost changes to {@code update}, which starts from {@link #getMergedState}. */
  void repeatChanges(NetworkUpdate update, Instant now) {
    own.network().getRevokedNumbers().forEach(update.getBuilder()::revokeCertificate);
    update.replaceHolders(getMergedState().relays().stream().map(this::repeatRevocations).toList());
    update.replaceCouriers(mergeCouriers());
    if (hasLostRotation()) {
      long remainingSeconds = getNewestStart(own) - now.getEpochSecond();
      update.rotateKeys(Duration.ofSeconds(Math.max(0, remainingSeconds)));
    }
  }

  private RelayEntry repeatRevocations(RelayEntry relay) {
    RelayEntry result = relay;
    if (own.network().isRevoked(relay.provision().certificateNumber())) {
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
    RelayEntry old = ownEntries.get(village.name());
    return own.network().isRevoked(village.villageHolder())
        || (old != null
            && isUnknownLater(old.villageHolder())
            && own.network().getKeySchedule().getNewestNumber() > 0);
  }

  private boolean hasLostRotation() {
    int ownNumber = own.network().getKeySchedule().getNewestNumber();
    int laterNumber = later.network().getKeySchedule().getNewestNumber();
    return ownNumber > laterNumber
        || (ownNumber == laterNumber && getNewestStart(own) != getNewestStart(later))
        || later.relays().stream().anyMatch(this::hasLostRevocation)
        || later.couriers().stream().anyMatch(this::isRevokedByBackup);
  }

  private List<Courier> mergeCouriers() {
    List<Courier> couriers = new ArrayList<>(later.couriers());
    couriers.removeIf(this::isRevokedByBackup);
    Map<String, String> laterNames = new HashMap<>();
    ownEntries.forEach((name, old) -> laterNames.put(old.name(), name));
    for (Courier courier : NetworkUpdate.renameStops(own.couriers(), laterNames)) {
      if (isUnknownLater(courier.holderNumber())
          && later.withCouriers(couriers).findCourier(courier.name()).isEmpty()
          && later.findRelay(courier.name()).isEmpty()) {
        couriers.add(courier);
      }
    }
    return couriers;
  }

  private boolean isRevokedByBackup(Courier courier) {
    return own.network().isRevoked(courier.holderNumber());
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
