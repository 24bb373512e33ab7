package org.driftpost.core.channel;

import java.util.List;
import org.driftpost.core.model.Counter;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;

/** Runs the timers of each channel: handshakes, re-sends, zone updates and receipts. */
final class Scheduler {
  /** The longest time between two scans of the channels. */
  private static final int SCAN_PERIOD_SECONDS = Epochs.HOUR_SECONDS;

  /** The pause before a task that lacked space is tried again, and between scans for re-sends. */
  private static final int RETRY_SECONDS = 600;

  /** No timer is longer. A later due time was set by a clock that has since been corrected. */
  private static final int MAX_TIMER_SECONDS = 3 * Epochs.EPOCH_SECONDS;

  /** After this many unconfirmed replies, the contact cannot use them, and this node rekeys. */
  private static final int MAX_REPLY_COUNT = 8;

  private static final int MAX_ZONE_UPDATE_COUNT = 3;

  // The one-way delays assumed before the first envelope of a contact arrives.
  private static final int LOCAL_DELAY_SECONDS = 6 * Epochs.HOUR_SECONDS;
  private static final int REMOTE_DELAY_SECONDS = 18 * Epochs.HOUR_SECONDS;

  private final Services services;
  private final Channels channels;
  private final Outbox outbox;
  private final Transmitter transmitter;
  private final Handshaker handshaker;
  private long nowSeconds;
  private int ownZones = Zones.UNKNOWN;

  Scheduler(
      Services services,
      Channels channels,
      Outbox outbox,
      Transmitter transmitter,
      Handshaker handshaker) {
    this.services = services;
    this.channels = channels;
    this.outbox = outbox;
    this.transmitter = transmitter;
    this.handshaker = handshaker;
  }

  void runDueTasks() {
    long previousSeconds = nowSeconds;
    int previousZones = ownZones;
    nowSeconds = services.getNowSeconds();
    ownZones = services.getOwnZones();
    if (nowSeconds < channels.getNextDueSeconds()
        && nowSeconds >= previousSeconds
        && ownZones == previousZones) {
      return;
    }
    channels.active.removeIf(channel -> !(channel.active = hasWork(channel)));
    long nextDueSeconds = nowSeconds + SCAN_PERIOD_SECONDS;
    for (Channel channel : channels.getAll()) {
      if (channel.recoveryKey != null) {
        nextDueSeconds = Math.min(nextDueSeconds, runChannel(channel));
      }
    }
    channels.setNextDueSeconds(nextDueSeconds);
  }

  /** Runs the due tasks of one channel without a scan of the others. */
  void runChannelNow(Channel channel) {
    if (services.getNowSeconds() < nowSeconds || services.getOwnZones() != ownZones) {
      channels.setNextDueSeconds(0);
    }
    nowSeconds = services.getNowSeconds();
    ownZones = services.getOwnZones();
    runChannel(channel);
  }

  /** Runs the channel's due tasks, and returns when its next one is due. */
  private long runChannel(Channel channel) {
    if (isDue(getDueSeconds(channel)) || needsZoneUpdate(channel) || channel.sendChain == null) {
      if (!services.reserveSpace(0)) {
        return nowSeconds + RETRY_SECONDS;
      }
      // A zone update or a receipt that rides on a re-send saves an envelope.
      boolean changed = repeatHandshakes(channel);
      changed |= startZoneUpdate(channel);
      boolean resent = isDue(channel.resendDueSeconds) && resendMessages(channel);
      changed |= sendZoneUpdate(channel, resent);
      changed |= sendReceipts(channel);
      if (changed) {
        channels.save(channel);
      }
      if (!channel.active && hasWork(channel)) {
        channels.markActive(channel, Epochs.NEVER);
      }
    }
    long dueSeconds = getDueSeconds(channel);
    return dueSeconds > nowSeconds ? dueSeconds : nowSeconds + RETRY_SECONDS;
  }

  private long getDueSeconds(Channel channel) {
    long dueSeconds = Math.min(channel.resendDueSeconds, channel.zoneUpdateDueSeconds);
    if (needsReceipt(channel)) {
      dueSeconds = Math.min(dueSeconds, channel.receiptDueSeconds);
    }
    for (PendingHandshake handshake : channel.handshakes) {
      dueSeconds = Math.min(dueSeconds, handshake.dueSeconds);
    }
    return dueSeconds;
  }

  private boolean repeatHandshakes(Channel channel) {
    PendingHandshake reply = channel.findHandshake(ReceiveChain.Kind.REPLY);
    boolean changed = false;
    if (channel.sendChain == null
        || (reply != null && reply.sendCount >= MAX_REPLY_COUNT && isDue(reply.dueSeconds))) {
      handshaker.startRecovery(channel);
      changed = true;
    }
    for (PendingHandshake handshake : channel.handshakes) {
      if (isDue(handshake.dueSeconds) && transmitter.sendHandshake(channel, handshake)) {
        // A repeat is cheap beside the days that a lost handshake costs, so it precedes the reply.
        long timeoutSeconds = getTimeoutSeconds(channel) / 4 << Math.min(handshake.sendCount++, 8);
        handshake.dueSeconds = nowSeconds + Math.min(timeoutSeconds, 2L * Epochs.EPOCH_SECONDS);
        changed = true;
      }
    }
    return changed;
  }

  /** Seals again what the contact cannot get or has not acknowledged; returns whether it did. */
  private boolean resendMessages(Channel channel) {
    long confirmedSeconds = services.clock().getConfirmedSeconds();
    channel.pendingMessages.removeIf(entry -> !entry.isPending(confirmedSeconds));
    boolean resent = false;
    long nextDueSeconds = Epochs.NEVER;
    for (Outbox.Entry entry : channel.pendingMessages) {
      if (!entry.isPending(nowSeconds)) {
        continue;
      }
      boolean hasOtherKeys = entry.chainId >>> 1 != channel.sendChainId >>> 1;
      boolean moved = !hasOtherKeys && needsOtherZone(channel, entry);
      boolean overdue = !hasOtherKeys && !moved && getOverdueSeconds(channel, entry) <= nowSeconds;
      if (hasOtherKeys || moved || overdue) {
        boolean sealedBefore = entry.chainId != 0;
        entry.timeoutCount += overdue ? 1 : 0;
        int coveredZones = moved ? entry.zones : Zones.UNKNOWN;
        if (!transmitter.sendMessage(channel, entry, outbox.readPacket(entry), coveredZones)) {
          entry.timeoutCount -= overdue ? 1 : 0;
          nextDueSeconds = nowSeconds;
          break;
        }
        services.counters().add(Counter.MESSAGES_RESENT, sealedBefore ? 1 : 0);
        resent = true;
      }
      nextDueSeconds = Math.min(nextDueSeconds, getOverdueSeconds(channel, entry));
    }
    // A timeout beyond the longest timer is re-evaluated daily.
    channel.resendDueSeconds =
        channel.pendingMessages.isEmpty()
            ? Epochs.NEVER
            : Math.max(
                nowSeconds + RETRY_SECONDS,
                Math.min(nextDueSeconds, nowSeconds + Epochs.EPOCH_SECONDS));
    return resent;
  }

  private boolean needsOtherZone(Channel channel, Outbox.Entry entry) {
    return services.hasReceipts()
        && services.hasZones()
        && !(Zones.covers(entry.zones, Zones.getHome(channel.peerZones))
            && Zones.covers(entry.zones, Zones.getTrip(channel.peerZones)));
  }

  /** Returns when to re-send for a missing receipt: never, if the copy would arrive too late. */
  private long getOverdueSeconds(Channel channel, Outbox.Entry entry) {
    if (!services.hasReceipts()
        || entry.timeoutCount >= services.network().getInt(Setting.MAX_RESENDS)) {
      return Epochs.NEVER;
    }
    long dueSeconds = entry.sealedSeconds + (getTimeoutSeconds(channel) << entry.timeoutCount);
    boolean inTime =
        Math.max(dueSeconds, nowSeconds) + getDelaySeconds(channel) < entry.expirySeconds;
    return inTime ? dueSeconds : Epochs.NEVER;
  }

  private boolean needsZoneUpdate(Channel channel) {
    return channel.announcedZones != ownZones
        && Zones.getHome(ownZones) != Zones.NONE
        && services.hasZones()
        && services.hasReceipts();
  }

  private boolean startZoneUpdate(Channel channel) {
    if (!needsZoneUpdate(channel)) {
      return false;
    }
    channel.announcedZones = ownZones;
    channel.zoneUpdateCount = 0;
    channel.zoneUpdateDueSeconds = services.drawDelayedSeconds(0, 0.25);
    return true;
  }

  private boolean sendZoneUpdate(Channel channel, boolean alreadySent) {
    if (!isDue(channel.zoneUpdateDueSeconds)) {
      return false;
    }
    if (channel.zoneUpdateCount >= MAX_ZONE_UPDATE_COUNT) {
      channel.zoneUpdateDueSeconds = Epochs.NEVER;
      return true;
    }
    if (!alreadySent && !transmitter.sendReceipt(channel, transmitter.getDestinations(channel))) {
      return false;
    }
    channel.zoneUpdateCount++;
    channel.zoneUpdateDueSeconds =
        nowSeconds + Math.min(getTimeoutSeconds(channel), MAX_TIMER_SECONDS);
    return true;
  }

  private boolean sendReceipts(Channel channel) {
    boolean sent = false;
    while (needsReceipt(channel)
        && isDue(channel.receiptDueSeconds)
        && transmitter.sendReceipt(channel, transmitter.getDestinations(channel))) {
      sent = true;
    }
    return sent;
  }

  private boolean needsReceipt(Channel channel) {
    return services.hasReceipts() ? channel.owesReceipt() : channel.replyOwed;
  }

  /** Returns whether a direct exchange with the contact would carry anything. */
  private boolean hasWork(Channel channel) {
    List<Outbox.Entry> pending = channel.pendingMessages;
    long confirmedSeconds = services.clock().getConfirmedSeconds();
    while (!pending.isEmpty() && !pending.get(pending.size() - 1).isPending(confirmedSeconds)) {
      pending.remove(pending.size() - 1);
    }
    return !pending.isEmpty()
        || !channel.handshakes.isEmpty()
        || needsReceipt(channel)
        || channel.zoneUpdateDueSeconds != Epochs.NEVER;
  }

  private long getDelaySeconds(Channel channel) {
    if (channel.delaySeconds != 0) {
      return channel.delaySeconds;
    }
    boolean local = Zones.getHome(channel.peerZones) == Zones.getHome(ownZones);
    return local ? LOCAL_DELAY_SECONDS : REMOTE_DELAY_SECONDS;
  }

  /** Returns how long a reply may take before it is overdue. */
  private long getTimeoutSeconds(Channel channel) {
    NetworkFile network = services.network();
    double receiptDelaySeconds =
        network.get(Setting.RECEIPT_DELAY_FACTOR) * network.get(Setting.PRIVACY_DELAY_SECONDS);
    double roundTripSeconds = 2 * getDelaySeconds(channel) + receiptDelaySeconds;
    return (long) (roundTripSeconds * network.get(Setting.RESEND_TIMEOUT_FACTOR))
        + Epochs.HOUR_SECONDS;
  }

  private boolean isDue(long dueSeconds) {
    return dueSeconds <= nowSeconds
        || (dueSeconds != Epochs.NEVER && dueSeconds > nowSeconds + MAX_TIMER_SECONDS);
  }
}
