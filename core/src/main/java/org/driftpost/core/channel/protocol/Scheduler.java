package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Handshaker;
import org.driftpost.core.channel.device.KeyUpdate;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.time.NodeClock;

/** Runs the timers of each channel: handshakes, items, zone updates, receipts and searches. */
public record Scheduler(
    ChannelStore store,
    HolderKeys holderKeys,
    Channels channels,
    NodeClock clock,
    ZoneResolver zones,
    ItemSender sender,
    ContactSearch search,
    Transmitter transmitter,
    Handshaker handshaker,
    AddressingPolicy policy,
    Receipts receipts,
    Dispatcher dispatcher,
    Connections connections,
    ZoneUpdater zoneUpdater,
    Timeouts timeouts,
    WorkBudget budget) {
  /** The pause before a task that lacked space is tried again. */
  public static final int RETRY_SECONDS = 600;

  /** A deadline that has passed, but for which a command need not wait, unlike 0. */
  static final int NEXT_ROUND_SECONDS = 1;

  /** After this many unconfirmed replies, the peer cannot use them, and this node rekeys. */
  private static final int MAX_REPLY_COUNT = 8;

  /** A lost handshake costs days and a repeat little, so the first comes well before a timeout. */
  private static final int HANDSHAKE_REPEATS_PER_TIMEOUT = 4;

  private static final int MAX_HANDSHAKE_DOUBLINGS = 8;
  private static final int MAX_HANDSHAKE_INTERVAL_SECONDS = 2 * Epochs.EPOCH_SECONDS;

  public void scheduleAll() {
    channels.getListening().stream()
        .filter(channel -> channel.getSession().hasRootKey())
        .forEach(channel -> channels.schedule(channel, NEXT_ROUND_SECONDS));
  }

  /**
   * Runs the channels whose timers are due by {@code limitSeconds}; with 0, only those that have
   * new keys or new items. Cheap if there is none. What exceeds the budget stays due.
   */
  public void runChannels(long limitSeconds) {
    // A channel that its own run makes due again waits for the next call.
    for (Channel channel : channels.pollScheduled(limitSeconds, budget.getMaxChannelCount())) {
      if (budget.isExhausted()) {
        channels.schedule(channel, 0);
        continue;
      }
      long dueSeconds = channels.callIsolated(channel, Epochs.NEVER, () -> runChannel(channel));
      budget.chargeChannel();
      channels.schedule(channel, budget.isExhausted() ? NEXT_ROUND_SECONDS : dueSeconds);
    }
  }

  /** Runs the channel's due tasks, and returns when its next one is due. */
  private long runChannel(Channel channel) {
    if (!channel.getSession().hasRootKey() || !channels.isOpen(channel)) {
      channels.setActive(channel, false);
      return Epochs.NEVER;
    }
    int ownZones = zones.getOwnZones();
    boolean isChanged = false;
    if (isDue(getHandshakeSeconds(channel)) || zoneUpdater.isOutdated(channel, ownZones)) {
      store.commitIfStagingIsFull();
      if (store.reserveSpace(0)) {
        isChanged = repeatHandshakes(channel);
        isChanged |= zoneUpdater.startUpdate(channel, ownZones);
      }
    }
    // A zone update or a receipt that rides on an item saves an envelope.
    boolean hasSentItem = isDue(sender.getDueSeconds(channel)) && sender.sendDue(channel);
    if (isChanged || isDue(getControlSeconds(channel))) {
      store.commitIfStagingIsFull();
      if (store.reserveSpace(0) && (sendControlPackets(channel, hasSentItem) || isChanged)) {
        channels.save(channel);
      }
    }
    // Direct delivery needs no new envelope, so it must not wait for a retry.
    channels.setActive(channel, hasWork(channel));
    long dueSeconds =
        Math.min(
            sender.getDueSeconds(channel),
            Math.min(getHandshakeSeconds(channel), getControlSeconds(channel)));
    return isDue(dueSeconds) || zoneUpdater.isOutdated(channel, ownZones)
        ? clock.getNowSeconds() + RETRY_SECONDS
        : dueSeconds;
  }

  private long getHandshakeSeconds(Channel channel) {
    Session session = channel.getSession();
    long dueSeconds =
        session.getState() == Session.State.STALE ? 0 : connections.getProbeSeconds(channel);
    for (PendingHandshake handshake : session.getHandshakes()) {
      dueSeconds = Math.min(dueSeconds, handshake.getDueSeconds());
    }
    return dueSeconds;
  }

  private long getControlSeconds(Channel channel) {
    return Math.min(
        Math.min(channel.getZones().getUpdateDueSeconds(), getReceiptSeconds(channel)),
        Math.min(search.getDueSeconds(channel), holderKeys.getDueSeconds(channel)));
  }

  /** Returns whether the channel changed. */
  private boolean sendControlPackets(Channel channel, boolean hasSentItem) {
    boolean isChanged =
        isDue(channel.getZones().getUpdateDueSeconds())
            && zoneUpdater.sendUpdate(channel, hasSentItem);
    while (isDue(getReceiptSeconds(channel))
        && transmitter.sendReceipt(channel, Priority.CONTROL)) {
      isChanged = true;
    }
    if (isDue(search.getDueSeconds(channel))) {
      search.runDueTask(channel);
      isChanged = true;
    }
    if (isDue(holderKeys.getDueSeconds(channel))) {
      holderKeys.sendStatements(channel);
      isChanged = true;
    }
    return isChanged;
  }

  private boolean repeatHandshakes(Channel channel) {
    Session session = channel.getSession();
    PendingHandshake reply = session.findHandshake(ReceiveChain.Kind.REPLY);
    boolean isChanged = false;
    if (session.getState() == Session.State.STALE
        || (reply != null
            && reply.getSendCount() >= MAX_REPLY_COUNT
            && isDue(reply.getDueSeconds()))) {
      handshaker.startRecovery(session);
      isChanged = true;
    }
    if (isDue(connections.getProbeSeconds(channel))) {
      handshaker.queueProbe(session);
      // A contact that has moved, and has other keys by now, can read only the probe.
      channel.getZones().setFirstSearchErased(channel.getZones().getSearchCount() == 1);
      isChanged = true;
    }
    for (PendingHandshake handshake : session.getHandshakes()) {
      if (isDue(handshake.getDueSeconds()) && transmitter.sendHandshake(channel, handshake)) {
        long intervalSeconds =
            (timeouts.getReplyTimeoutSeconds(channel) / HANDSHAKE_REPEATS_PER_TIMEOUT)
                << Math.min(handshake.getSendCount(), MAX_HANDSHAKE_DOUBLINGS);
        long nowSeconds = clock.getNowSeconds();
        long limitSeconds =
            handshake.isAmbiguousAt(nowSeconds) ? 1 : MAX_HANDSHAKE_INTERVAL_SECONDS;
        handshake.countSend(nowSeconds + Math.min(intervalSeconds, limitSeconds));
        isChanged = true;
      }
    }
    return isChanged;
  }

  private long getReceiptSeconds(Channel channel) {
    return channel instanceof Device device && needsReceipt(device)
        ? device.getReplies().getDueSeconds()
        : Epochs.NEVER;
  }

  private boolean needsReceipt(Device device) {
    return device.getReplies().isReplyPending()
        || (policy.sendsReceipts() && receipts.hasUnsealedAnswer(device));
  }

  /** Returns whether a direct exchange with the peer would carry anything. */
  private boolean hasWork(Channel channel) {
    Session session = channel.getSession();
    KeyUpdate update = session.getKeyUpdate();
    return dispatcher.hasItem(channel)
        || !session.getHandshakes().isEmpty()
        || (channel instanceof Device device && needsReceipt(device))
        || channel.getZones().isUpdatePending()
        || (update != null && update.getNextSendKeys() != null);
  }

  private boolean isDue(long dueSeconds) {
    return dueSeconds <= clock.getNowSeconds();
  }
}
