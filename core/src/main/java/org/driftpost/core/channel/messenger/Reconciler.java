package org.driftpost.core.channel.messenger;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.KeyPolicy;
import org.driftpost.core.channel.direct.Readiness;
import org.driftpost.core.channel.protocol.Connections;
import org.driftpost.core.channel.protocol.DailyErasure;
import org.driftpost.core.channel.protocol.Dispatcher;
import org.driftpost.core.channel.protocol.Maintenance;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.protocol.Transmissions;
import org.driftpost.core.channel.protocol.UnsentResets;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.DueSet;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.Suspensions;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;

/**
 * Turns stored state into what is due. Commands and packet handlers only store and mark; this class
 * drains the marks to a fixed point, in the order contact, group, device, and keeps the deadlines.
 */
public final class Reconciler implements Readiness {
  private final UnsentResets unsentResets;
  private final Transmissions transmissions;
  private final RandomSource random;
  private final ChannelStore store;
  private final Changes changes;
  private final Suspensions suspensions;
  private final Identity identity;
  private final NodeClock clock;
  private final Devices devices;
  private final Connections connections;
  private final Dispatcher dispatcher;
  private final Scheduler scheduler;
  private final Maintenance maintenance;
  private final DailyErasure erasure;
  private final List<Reconcilable> parts;
  private final LongFunction<KeyPolicy> keyPolicies;

  private boolean isStarted;
  private boolean wasReady;
  private int checkedEpoch = -1;
  private int handledCorrectionCount;
  private long previousWallSeconds;

  /** This node's zones when every channel was last scheduled. */
  private int scheduledZones = Zones.UNKNOWN;

  /** Until this time a contact or a group may lag, and so may yet need any device's keys. */
  private long postponedUntilSeconds;

  /** The devices whose work awaits a retry. */
  private final Set<Long> postponedDeviceIds = new LinkedHashSet<>(0);

  /**
   * The store's change count at each refusal in the running pass, by contact or group. Two that
   * mark each other would otherwise be refused in turn for ever. Never iterated.
   */
  private final Map<Long, Long> changeCountsAtRefusal = new HashMap<>(0);

  /** Each of {@code parts} may use the earlier ones. */
  public Reconciler(
      ChannelStore store,
      Identity identity,
      NodeClock clock,
      Dispatcher dispatcher,
      Devices devices,
      UnsentResets unsentResets,
      Transmissions transmissions,
      RandomSource random,
      Changes changes,
      Suspensions suspensions,
      Connections connections,
      Scheduler scheduler,
      Maintenance maintenance,
      List<Reconcilable> parts,
      LongFunction<KeyPolicy> keyPolicies) {
    this.store = store;
    this.identity = identity;
    this.clock = clock;
    this.dispatcher = dispatcher;
    this.devices = devices;
    this.unsentResets = unsentResets;
    this.transmissions = transmissions;
    this.random = random;
    this.changes = changes;
    this.suspensions = suspensions;
    this.connections = connections;
    this.scheduler = scheduler;
    this.maintenance = maintenance;
    erasure = new DailyErasure(maintenance, scheduler.budget());
    this.parts = parts;
    this.keyPolicies = keyPolicies;
  }

  /** Returns whether the node may send and deliver. */
  @Override
  public boolean isReady() {
    return clock.isTrusted() && !identity.isRestorePending();
  }

  /** Stages only state words on a full disk, where the restore then waits for free space. */
  public void handleRestore() {
    parts.forEach(Reconcilable::handleRestoreRequest);
    identity.requestRestore();
    runDeferredTasks();
  }

  /**
   * Applies what has waited for a start, the clock, free space or a deadline. It adds no envelope,
   * and is cheap if nothing has.
   */
  @Override
  public void runDeferredTasks() {
    if (clock.isTrusted()) {
      if (handledCorrectionCount != clock.getCorrectionCount()) {
        handledCorrectionCount = clock.getCorrectionCount();
        handleClockCorrection();
      }
      if (identity.isRestorePending() && store.records.hasDiskSpace()) {
        finishRestore();
      }
    }
    // A step back that is too small to be a correction still revives the items that have just
    // ended.
    boolean hasSteppedBack = clock.getWallSeconds() < previousWallSeconds;
    previousWallSeconds = clock.getWallSeconds();
    if (!isStarted || wasReady != isReady() || hasSteppedBack) {
      isStarted = true;
      wasReady = isReady();
      markAll();
    }
    if (isReady()) {
      parts.forEach(Reconcilable::runDueTasks);
    }
    applyChanges();
  }

  /** Follows a command: applies its changes, and seals what they have made due. */
  public void reconcile() {
    if (!scheduler.budget().isExhausted()) {
      // Otherwise each command of a batch would seal a part of the backlog.
      scheduler.budget().refill();
    }
    sealShared();
    if (isReady()) {
      // The timers wait for a peer.
      scheduler.runChannels(0);
      applyChanges();
    }
  }

  /** Precedes a round: also runs all timers, and once a day erases old keys, which commits. */
  public void runDueTasks() {
    scheduler.budget().refill();
    resumeDeletion();
    runDeferredTasks();
    if (!isReady()) {
      return;
    }
    int oldestEpoch = Epochs.getOldestLiveEpoch(clock.getConfirmedSeconds());
    if (oldestEpoch != checkedEpoch) {
      checkedEpoch = oldestEpoch;
      parts.forEach(Reconcilable::runDailyTasks);
      applyChanges();
      erasure.startErasure(oldestEpoch);
      applyChanges();
    } else if (erasure.isPostponed()) {
      erasure.runStep();
      applyChanges();
    }
    unsentResets.runDueTasks();
    sealShared();
    if (scheduledZones != scheduler.zones().getOwnZones()) {
      scheduledZones = scheduler.zones().getOwnZones();
      scheduler.scheduleAll();
    }
    scheduler.runChannels(clock.getNowSeconds());
    reconcile();
  }

  /** Returns whether a work limit has interrupted the daily erasure. */
  public boolean isErasing() {
    return erasure.isRunning();
  }

  /**
   * Takes the next step of the daily erasure. After a change of the date, a new one replaces it.
   */
  public void continueErasure() {
    runDeferredTasks();
    if (isReady()
        && isErasing()
        && checkedEpoch == Epochs.getOldestLiveEpoch(clock.getConfirmedSeconds())) {
      erasure.runStep();
      applyChanges();
    }
  }

  /** Applies the changes. Shared envelopes precede the devices' items, which they can suppress. */
  private void sealShared() {
    changeCountsAtRefusal.clear();
    while (reconcileNextConversation(clock.getNowSeconds())) {
      // Each step may mark further work.
    }
    parts.forEach(isReady() ? Reconcilable::sealDue : Reconcilable::withdrawObsolete);
    applyChanges();
  }

  /** Drains the marks. It adds no envelope, whose timing could show that a packet has arrived. */
  public void applyChanges() {
    changeCountsAtRefusal.clear();
    long nowSeconds = clock.getNowSeconds();
    while (reconcileNextConversation(nowSeconds) || reconcileNextDevice(nowSeconds)) {
      // Each step may mark further work.
    }
  }

  private boolean reconcileNextConversation(long nowSeconds) {
    // Nothing may be signed for an incarnation that is about to end.
    long partLimitSeconds = identity.isRestorePending() ? -1 : nowSeconds;
    long contactId = changes.pollContact(partLimitSeconds);
    if (contactId != DueSet.NONE) {
      if (!runParts(contactId, part -> part.reconcileContact(contactId))) {
        changes.markContactAt(contactId, postponedUntilSeconds);
      }
      return true;
    }
    long groupId = changes.pollGroup(partLimitSeconds);
    if (groupId != DueSet.NONE) {
      if (!runParts(groupId, part -> part.reconcileGroup(groupId))) {
        changes.markGroupAt(groupId, postponedUntilSeconds);
      }
      return true;
    }
    long changedId = changes.pollDeviceStatus();
    if (changedId != DueSet.NONE) {
      runForDevice(changedId, device -> parts.forEach(part -> part.handleDeviceStatus(device)));
    }
    return changedId != DueSet.NONE;
  }

  private boolean reconcileNextDevice(long nowSeconds) {
    long deviceId = changes.pollDevice(nowSeconds);
    if (deviceId != DueSet.NONE) {
      postponedDeviceIds.remove(deviceId);
      runForDevice(deviceId, this::reconcileDevice);
      return true;
    }
    Changes.ItemKey item = changes.pollItem();
    if (item != null) {
      runForDevice(item.deviceId(), device -> dispatcher.reconcileItem(device, item.itemId()));
    }
    return item != null;
  }

  /** Returns false if the store has refused a change. */
  private boolean runParts(long conversationId, Consumer<Reconcilable> task) {
    if (changeCountsAtRefusal.getOrDefault(conversationId, -1L) == store.records.getChangeCount()) {
      return false;
    }
    boolean isComplete = true;
    for (Reconcilable part : parts) {
      try {
        suspensions.runIsolated(conversationId, () -> task.accept(part));
      } catch (RefusedException noSpace) {
        postponedUntilSeconds = clock.getNowSeconds() + Scheduler.RETRY_SECONDS;
        isComplete = false;
      }
    }
    if (!isComplete) {
      changeCountsAtRefusal.put(conversationId, store.records.getChangeCount());
    }
    return isComplete;
  }

  private void runForDevice(long deviceId, Consumer<Device> task) {
    Device device = devices.find(deviceId);
    try {
      if (device != null) {
        suspensions.runIsolated(deviceId, () -> task.accept(device));
      }
    } catch (RefusedException noSpace) {
      retryLater(deviceId);
    }
  }

  private void sendLastNotices(Device device) {
    for (Reconcilable part : parts) {
      byte[] notice = part.findLastNotice(device.getId());
      if (notice != null) {
        dispatcher.sender().sendLastNotice(device, notice);
      }
    }
  }

  private void reconcileDevice(Device device) {
    KeyPolicy policy = keyPolicies.apply(device.getId());
    if (policy == KeyPolicy.ERASE && clock.getNowSeconds() < postponedUntilSeconds) {
      policy = KeyPolicy.PAUSE;
      retryLater(device.getId());
    }
    if (policy == KeyPolicy.ERASE && device.hasKeys() && isReady()) {
      sendLastNotices(device);
    }
    if (!connections.applyPolicy(device, policy, isReady())) {
      retryLater(device.getId());
    }
    if (isReady()) {
      parts.forEach(part -> part.reconcileDevice(device.getId()));
    }
    dispatcher.reconcileDevice(device);
  }

  private void retryLater(long deviceId) {
    postponedDeviceIds.add(deviceId);
    changes.markDeviceAt(deviceId, clock.getNowSeconds() + Scheduler.RETRY_SECONDS);
  }

  /** Marks every contact, group and device, and makes every channel's timers be examined. */
  public void markAll() {
    parts.forEach(Reconcilable::markAll);
    devices.list().forEach(device -> changes.markDevice(device.getId()));
    scheduler.scheduleAll();
  }

  /** Applies what is pending, and returns whether a full pass then changes nothing. */
  public boolean checkReconciled() {
    runDeferredTasks();
    // An item ends by the clock alone, and the scheduler notices that later.
    devices.list().forEach(dispatcher::removeEnded);
    // No event tells that space has become free, so this work is pending until its timer.
    postponedDeviceIds.forEach(changes::markDevice);
    reconcile();
    long changeCount = countChanges();
    markAll();
    sealShared();
    return countChanges() == changeCount;
  }

  private long countChanges() {
    return store.records.getChangeCount() + transmissions.getChangeCount();
  }

  private void handleClockCorrection() {
    maintenance.handleClockCorrection();
    postponedUntilSeconds = 0;
    markAll();
    if (identity.handleClockCorrection(clock.getNowSeconds())) {
      store.commit();
    }
  }

  private void finishRestore() {
    identity.startIncarnation(clock.getNowSeconds(), random);
    maintenance.handleRestore();
    parts.forEach(Reconcilable::handleRestore);
    // Last, so that a crash between the commits above repeats the restore.
    store.commitIfStagingIsFull();
    identity.finishRestore();
    store.commit();
    markAll();
  }

  /** Commits the owner's deletion with what follows from it, and erases it from the disk. */
  public void eraseDeleted() {
    identity.setDeletionPending(true);
    reconcile();
    finishDeletion();
  }

  /** Finishes a deletion that a crash or a full disk has interrupted, if the disk has space. */
  public void resumeDeletion() {
    if (identity.isDeletionPending() && store.records.hasDiskSpaceWithoutCompaction()) {
      finishDeletion();
      store.commitNow();
    }
  }

  private void finishDeletion() {
    if (store.commitAndErase()) {
      identity.setDeletionPending(false);
    }
  }
}
