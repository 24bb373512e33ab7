package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.protocol.Bundle.Reason;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Finds and bundles the transmissions that need an envelope: new ones, and again after new keys, a
 * move, a timeout, or the end of an envelope whose item is still due. Every method only stages.
 */
public final class ItemSender {
  /** The store's share for notices and list copies, and what one counts toward it. */
  private static final int SHARE_DIVISOR = 8;

  private static final int SHARED_ITEM_BYTES = 256;

  /** One part in this many of the share is for the devices that have none of it. */
  private static final int RESERVE_DIVISOR = 8;

  private static final double EXCLUSION_SHARE_FACTOR = 2.5;

  private final Channels channels;
  private final NodeClock clock;
  private final ChannelStore store;
  private final ZoneResolver zones;
  private final BundleSealer sealer;
  private final Transmissions transmissions;
  private final Traffics traffics;
  private final Timeouts timeouts;
  private final Changes changes;
  private final WorkBudget budget;

  /**
   * The devices with notices or list copies that the share or the throttle holds back, in turn.
   * Those have no transmission, so the share also bounds the memory.
   */
  private final Set<Device> postponed = new LinkedHashSet<>(0);

  public ItemSender(
      Channels channels,
      NodeClock clock,
      ChannelStore store,
      ZoneResolver zones,
      BundleSealer sealer,
      Transmissions transmissions,
      Traffics traffics,
      Timeouts timeouts,
      Changes changes,
      WorkBudget budget) {
    this.budget = budget;
    this.channels = channels;
    this.clock = clock;
    this.store = store;
    this.zones = zones;
    this.sealer = sealer;
    this.transmissions = transmissions;
    this.traffics = traffics;
    this.timeouts = timeouts;
    this.changes = changes;
  }

  /** Seals a notice that is neither repeated nor withdrawn. The caller then erases the keys. */
  public void sendLastNotice(Device device, byte[] notice) {
    sealer.sealOnce(device, notice);
  }

  /** Makes the scheduler examine all of the device's transmissions at its next run. */
  void requestScan(Device device) {
    Transmissions.Queue queue = transmissions.findQueue(device);
    if (queue != null) {
      queue.scanSeconds = 0;
      channels.setActive(device.getSendingChannel(), true);
    }
    channels.schedule(device.getSendingChannel(), 0);
  }

  void handleFreedShare(Device device) {
    if (!postponed.isEmpty()) {
      Device next = postponed.iterator().next();
      for (Device waiting : Arrays.asList(device, next)) {
        if (postponed.remove(waiting)) {
          postponed.add(waiting);
          requestScan(waiting);
        }
      }
    }
  }

  /** Returns whether items are due to the device that have no transmission. */
  boolean isPostponed(Device device) {
    return postponed.contains(device);
  }

  boolean hasPostponedItem(Channel channel) {
    return findQueue(channel) != null && postponed.contains(channel.findDevice());
  }

  void setPostponed(Device device, boolean isPostponed) {
    if (isPostponed ? postponed.add(device) : postponed.remove(device)) {
      transmissions.setQueueRetained(device, isPostponed);
    }
  }

  /** Returns whether a due item gets no transmission until a scan finds space in the share. */
  boolean mustPostpone(Device device, Item item) {
    return item.kind().isPostponable()
        && (isPostponed(device) || transmissions.getPostponableCount() >= getShareCount());
  }

  /** A direct delivery may have ended the last of the device's postponed items. */
  void handleUntrackedAnswer(Device device) {
    if (isPostponed(device)) {
      changes.markDevice(device.getId());
    }
  }

  private long getShareCount() {
    return store.records.getLiveLimitBytes() / SHARE_DIVISOR / SHARED_ITEM_BYTES;
  }

  /** A device that has {@code deviceCount} items in the share gets more below this total. */
  private long getShareLimit(int deviceCount) {
    return getShareCount() - (deviceCount == 0 ? 0 : getShareCount() / RESERVE_DIVISOR);
  }

  /** Gives the device's postponed items transmissions, and returns false if none could fit. */
  private boolean tryAddPostponed(Device device, Transmissions.Queue queue) {
    if (!isPostponed(device)
        || transmissions.getSharedCount() >= getShareLimit(queue.sharedCount)) {
      return false;
    }
    traffics.forEachDue(
        device,
        (traffic, item) -> {
          if (item.kind().isPostponable() && !transmissions.contains(device, item.id())) {
            transmissions.add(new Transmission(device, item, device.getPeerIncarnation()));
          }
        });
    return true;
  }

  private void postponeUnsealed(Device device, List<Transmission> examined) {
    for (Transmission transmission : examined) {
      if (transmission.recordId < 0
          && transmission.item.kind().isPostponable()
          && transmission.equals(transmissions.find(device, transmission.item.id()))) {
        setPostponed(device, true);
        transmissions.remove(transmission);
      }
    }
  }

  /** Returns when {@link #sendDue} next has something to do on the channel. */
  long getDueSeconds(Channel channel) {
    Transmissions.Queue queue = findQueue(channel);
    return queue == null ? Epochs.NEVER : queue.added.isEmpty() ? queue.scanSeconds : 0;
  }

  private Transmissions.@Nullable Queue findQueue(Channel channel) {
    Device device = channel.findDevice();
    return device == null || !channel.equals(device.getSendingChannel())
        ? null
        : transmissions.findQueue(device);
  }

  /** Returns whether it sealed anything. */
  boolean sendDue(Channel channel) {
    Transmissions.Queue queue = findQueue(channel);
    if (queue == null) {
      return false;
    }
    long nowSeconds = clock.getNowSeconds();
    Device device = Objects.requireNonNull(channel.findDevice());
    boolean isScan = queue.scanSeconds <= nowSeconds;
    boolean hasAddedPostponed = isScan && tryAddPostponed(device, queue);
    List<Transmission> examined = new ArrayList<>(isScan ? queue.getAll() : queue.added);
    queue.added.clear();
    queue.added.trimToSize();
    examined.sort(Transmission.URGENT_FIRST);
    Run run = new Run(channel, queue);
    List<Transmission> running = new ArrayList<>();
    int examinedCount = 0;
    for (Transmission transmission : examined) {
      if (budget.isExhausted() && !transmission.isUrgent()) {
        break;
      }
      examinedCount++;
      if (run.examine(transmission)) {
        running.add(transmission);
      }
    }
    run.flush();
    queue.added.addAll(examined.subList(examinedCount, examined.size()));
    if (run.hasFailed || run.lacksShare) {
      postponeUnsealed(device, examined);
    }
    if (run.lacksShare) {
      setPostponed(device, true);
    } else if (hasAddedPostponed && !run.hasFailed) {
      setPostponed(device, false);
    }
    // Timeouts follow the channel's measured delay, so they are evaluated at least daily.
    long scanSeconds = run.hasFailed ? nowSeconds : nowSeconds + Epochs.EPOCH_SECONDS;
    for (Transmission transmission : running) {
      scanSeconds = Math.min(scanSeconds, getOverdueSeconds(channel, transmission));
      scanSeconds = Math.min(scanSeconds, transmission.getRenewalSeconds());
      scanSeconds = Math.min(scanSeconds, transmission.getEndSeconds());
    }
    long earliestSeconds = nowSeconds + Scheduler.RETRY_SECONDS;
    queue.scanSeconds =
        Math.min(isScan ? Epochs.NEVER : queue.scanSeconds, Math.max(earliestSeconds, scanSeconds));
    return run.hasSealed;
  }

  /** One pass over a device's transmissions, which seals neighbors together. */
  private final class Run {
    private final Channel channel;
    private final Transmissions.Queue queue;
    private final boolean isThrottled;
    private @Nullable Bundle bundle;
    boolean hasSealed;
    boolean hasFailed;
    boolean lacksShare;

    Run(Channel channel, Transmissions.Queue queue) {
      this.channel = channel;
      this.queue = queue;
      isThrottled = isThrottled(channel, queue);
    }

    /** Returns whether the transmission's timers run after the next {@link #flush}. */
    boolean examine(Transmission transmission) {
      Device device = transmission.device;
      long itemId = transmission.item.id();
      if (hasFailed || !transmission.equals(transmissions.find(device, itemId))) {
        return false;
      }
      if (transmission.getEndSeconds() <= clock.getWallSeconds()) {
        changes.markItem(device.getId(), itemId);
        return false;
      }
      if (transmission.recordId < 0 && !fitsShare(transmission)) {
        lacksShare = true;
        return false;
      }
      Reason reason = findReason(channel, transmission);
      if (reason == null) {
        return true;
      }
      budget.chargeItem();
      // Time, or an earlier step of this run, may have ended it.
      DueItem due = traffics.findDue(device, itemId);
      if (due == null || !due.item().equals(transmission.item)) {
        changes.markItem(device.getId(), itemId);
        return false;
      }
      hasFailed =
          channel.getSession().getSendChain() == null
              || !traffics.callIsolated(due, () -> tryAdd(transmission, due, reason));
      return !hasFailed;
    }

    private boolean tryAdd(Transmission transmission, DueItem due, Reason reason) {
      int coveredZones = reason == Reason.MOVE ? transmission.zones : Zones.UNKNOWN;
      int[] uncovered =
          Arrays.stream(zones.getDestinations(channel))
              .filter(zone -> !Zones.covers(coveredZones, zone))
              .toArray();
      Bundle.Entry entry = sealer.createEntry(channel, transmission, due, reason);
      if (bundle == null || !sealer.fits(channel, bundle, entry, uncovered)) {
        flush();
        if (hasFailed) {
          return false;
        }
        bundle = sealer.startBundle(channel, entry, uncovered);
      }
      bundle.entries.add(entry);
      return true;
    }

    void flush() {
      Bundle sealed = bundle;
      if (sealed != null) {
        bundle = null;
        boolean isSealed =
            traffics.callIsolated(sealed.getLast().due(), () -> sealer.seal(channel, sealed));
        hasSealed |= isSealed;
        hasFailed |= !isSealed;
      }
    }

    private boolean fitsShare(Transmission transmission) {

      int newCount = bundle == null ? 0 : bundle.countNewSharedItems();
      int usedCount = transmissions.getSharedCount() + newCount;
      return switch (transmission.item.kind()) {
        case MESSAGE, URGENT_MESSAGE -> true;
        case EXCLUSION, ALARM_ACKNOWLEDGMENT ->
            usedCount < getShareCount() * EXCLUSION_SHARE_FACTOR;
        case LIST_COPY, NOTICE ->
            usedCount < getShareLimit(queue.sharedCount + newCount)
                && (queue.sharedCount + newCount == 0 || !isThrottled);
      };
    }
  }

  private boolean isThrottled(Channel channel, Transmissions.Queue queue) {
    return channel.isUnansweredSince(clock.getNowSeconds() - Device.SILENCE_SECONDS)
        && queue.getAll().stream().noneMatch(transmission -> transmission.item.kind().isMessage())
        && !traffics.hasCoveredItem(Objects.requireNonNull(channel.findDevice()));
  }

  private @Nullable Reason findReason(Channel channel, Transmission transmission) {
    long nowSeconds = clock.getNowSeconds();
    if (!channel.getSession().sendsOn(transmission.sessionId)) {
      return Reason.NO_ENVELOPE;
    }
    if (transmission.getRenewalSeconds()
        <= Math.min(nowSeconds, transmission.getEndSeconds() - 1)) {
      return Reason.ENVELOPE_ENDED;
    }
    if (zones.tracksContacts()
        && !Zones.coversAll(transmission.zones, channel.getZones().getPeer())) {
      return Reason.MOVE;
    }
    return getOverdueSeconds(channel, transmission) <= nowSeconds ? Reason.TIMEOUT : null;
  }

  private long getOverdueSeconds(Channel channel, Transmission transmission) {
    return timeouts.getOverdueSeconds(
        channel,
        transmission.sealedSeconds,
        transmission.timeoutCount,
        transmission.getEndSeconds());
  }
}
