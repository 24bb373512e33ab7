package org.driftpost.core.channel.protocol;

import java.util.List;
import org.driftpost.core.channel.mailbox.Timeouts;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.KeyUpdate;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Durations;

/** Runs the timers of each channel: handshakes, re-sends, zone updates and receipts. */
public record Scheduler(
    ChannelContext context, Transmitter transmitter, Handshaker handshaker, ZoneUpdater zoneUpdater)
    implements ChannelService {
  /** The longest time between two scans of the channels. */
  private static final int SCAN_PERIOD_SECONDS = Durations.HOUR_SECONDS;

  /** The pause before a task that lacked space is tried again. */
  public static final int RETRY_SECONDS = 600;

  /** After this many unconfirmed replies, the contact cannot use them, and this node rekeys. */
  private static final int MAX_REPLY_COUNT = 8;

  /** A lost handshake costs days and a repeat little, so the first comes well before a timeout. */
  private static final int HANDSHAKE_REPEATS_PER_TIMEOUT = 4;

  private static final int MAX_HANDSHAKE_DOUBLINGS = 8;
  private static final int MAX_HANDSHAKE_INTERVAL_SECONDS = 2 * Epochs.EPOCH_SECONDS;

  public void runDueTasks() {
    int ownZones = zones().getOwnZones();
    if (!channels().isScanDue(clock().getNowSeconds(), ownZones)) {
      return;
    }
    channels().startScan(ownZones, this::hasWork);
    long nextDueSeconds = clock().getNowSeconds() + SCAN_PERIOD_SECONDS;
    for (Channel channel : channels().getAll()) {
      long dueSeconds =
          channels().callIsolated(channel, Epochs.NEVER, () -> runChannel(channel, ownZones));
      nextDueSeconds = Math.min(nextDueSeconds, dueSeconds);
    }
    channels().setNextDueSeconds(nextDueSeconds);
  }

  /** Runs the due tasks of one channel without a scan of the others. */
  public void runChannelNow(Channel channel) {
    runChannel(channel, zones().getOwnZones());
  }

  /** Makes every timer due that a clock set while it was ahead. */
  void handleClockCorrection() {
    long limitSeconds = clock().getNowSeconds() + Timeouts.MAX_TIMER_SECONDS;
    for (Channel channel : channels().getAll()) {
      channel.resetTimers(clock().getNowSeconds(), limitSeconds, KeyUpdater.PERIOD_SECONDS);
    }
    channels().setNextDueSeconds(0);
  }

  /** Runs the channel's due tasks, and returns when its next one is due. */
  private long runChannel(Channel channel, int ownZones) {
    if (channel.session.rootKey == null || !channel.isOpen()) {
      return Epochs.NEVER;
    }
    long retrySeconds = clock().getNowSeconds() + RETRY_SECONDS;
    if (isDue(getDueSeconds(channel))
        || zoneUpdater.isOutdated(channel, ownZones)
        || channel.session.state == Session.State.STALE) {
      store().commitIfStagingIsFull();
      if (!store().reserveSpace(0)) {
        // Direct delivery needs no new envelope, so it must not wait for the retry.
        activateIfPending(channel);
        return retrySeconds;
      }
      // A zone update or a receipt that rides on a re-send saves an envelope.
      boolean changed = repeatHandshakes(channel.session);
      changed |= zoneUpdater.startUpdate(channel, ownZones);
      boolean resent = isDue(channel.resendDueSeconds) && resendMessages(channel);
      changed |= isDue(channel.zones.updateDueSeconds) && zoneUpdater.sendUpdate(channel, resent);
      changed |= sendReceipts(channel);
      if (isDue(zoneUpdater.search().getDueSeconds(channel))) {
        zoneUpdater.search().runDueTask(channel);
        changed = true;
      }
      if (changed) {
        channels().save(channel);
      }
      activateIfPending(channel);
    }
    long dueSeconds = getDueSeconds(channel);
    return isDue(dueSeconds) ? retrySeconds : dueSeconds;
  }

  private void activateIfPending(Channel channel) {
    if (!channel.active && hasWork(channel)) {
      channels().markActive(channel, Epochs.NEVER);
    }
  }

  private long getDueSeconds(Channel channel) {
    long dueSeconds = Math.min(channel.resendDueSeconds, channel.zones.updateDueSeconds);
    dueSeconds = Math.min(dueSeconds, zoneUpdater.search().getDueSeconds(channel));
    if (needsReceipt(channel)) {
      dueSeconds = Math.min(dueSeconds, channel.receiptDueSeconds);
    }
    for (PendingHandshake handshake : channel.session.handshakes) {
      dueSeconds = Math.min(dueSeconds, handshake.dueSeconds);
    }
    return dueSeconds;
  }

  private boolean repeatHandshakes(Session session) {
    PendingHandshake reply = session.findHandshake(ReceiveChain.Kind.REPLY);
    boolean changed = false;
    if (session.state == Session.State.STALE
        || (reply != null && reply.sendCount >= MAX_REPLY_COUNT && isDue(reply.dueSeconds))) {
      handshaker.startRecovery(session);
      changed = true;
    }
    for (PendingHandshake handshake : session.handshakes) {
      if (isDue(handshake.dueSeconds) && transmitter.sendHandshake(session.channel, handshake)) {
        long intervalSeconds =
            (timeouts().getReplyTimeoutSeconds(session.channel) / HANDSHAKE_REPEATS_PER_TIMEOUT)
                << Math.min(handshake.sendCount, MAX_HANDSHAKE_DOUBLINGS);
        long nowSeconds = clock().getNowSeconds();
        long limitSeconds =
            handshake.isAmbiguousAt(nowSeconds) ? 1 : MAX_HANDSHAKE_INTERVAL_SECONDS;
        handshake.countSend(nowSeconds + Math.min(intervalSeconds, limitSeconds));
        changed = true;
      }
    }
    return changed;
  }

  /** Sets the channel's next scan, and returns whether it sealed anything. */
  private boolean resendMessages(Channel channel) {
    long nowSeconds = clock().getNowSeconds();
    long confirmedSeconds = clock().getConfirmedWallSeconds();
    channel.pendingMessages.removeIf(entry -> !entry.isPending(confirmedSeconds));
    boolean resent = false;
    // Timeouts follow the channel's measured delay, so they are evaluated at least daily.
    long nextDueSeconds = nowSeconds + Epochs.EPOCH_SECONDS;
    for (OutboxEntry entry : channel.pendingMessages) {
      if (!entry.isPending(clock().getWallSeconds()) || entry.isWithheld()) {
        continue;
      }
      Transmission transmission = entry.getTransmission();
      boolean hasOtherKeys = !channel.session.sendsOn(transmission.sessionId);
      boolean moved =
          !hasOtherKeys
              && zones().tracksContacts()
              && !Zones.coversAll(transmission.zones, channel.zones.peer);
      boolean overdue =
          !hasOtherKeys && !moved && timeouts().getOverdueSeconds(entry, channel) <= nowSeconds;
      if (hasOtherKeys || moved || overdue) {
        boolean sealedBefore = !transmission.addresses.isEmpty();
        transmission.addTimeouts(overdue ? 1 : 0);
        if (!transmitter.sendMessage(
            entry, entry.readText(store()), moved ? transmission.zones : Zones.UNKNOWN)) {
          transmission.addTimeouts(overdue ? -1 : 0);
          nextDueSeconds = nowSeconds;
          break;
        }
        context.counters().add(Counter.MESSAGES_RESENT, sealedBefore ? 1 : 0);
        resent = true;
      }
      nextDueSeconds = Math.min(nextDueSeconds, timeouts().getOverdueSeconds(entry, channel));
    }
    channel.scheduleResendScan(
        channel.pendingMessages.isEmpty()
            ? Epochs.NEVER
            : Math.max(nowSeconds + RETRY_SECONDS, nextDueSeconds));
    return resent;
  }

  private boolean sendReceipts(Channel channel) {
    boolean sent = false;
    while (needsReceipt(channel)
        && isDue(channel.receiptDueSeconds)
        && transmitter.sendReceipt(channel)) {
      sent = true;
    }
    return sent;
  }

  private boolean needsReceipt(Channel channel) {
    return channel.replyPending
        || (context.policy().sendsReceipts()
            && channel.hasUnsealedAnswer(clock().getWallSeconds()));
  }

  /** Returns whether a direct exchange with the contact would carry anything. */
  private boolean hasWork(Channel channel) {
    List<OutboxEntry> pending = channel.pendingMessages;
    long confirmedSeconds = clock().getConfirmedWallSeconds();
    while (!pending.isEmpty() && !pending.get(pending.size() - 1).isPending(confirmedSeconds)) {
      pending.remove(pending.size() - 1);
    }
    KeyUpdate update = channel.session.keyUpdate;
    return channel.isOpen()
        && (!pending.isEmpty()
            || !channel.session.handshakes.isEmpty()
            || needsReceipt(channel)
            || channel.zones.isUpdatePending()
            || (update != null && update.nextSendKeys != null));
  }

  private boolean isDue(long dueSeconds) {
    return dueSeconds <= clock().getNowSeconds();
  }
}
