package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.mailbox.Timeouts;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.state.ZoneResolver;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.time.NodeClock;

/** Seals again the messages that the contact cannot get, or has not acknowledged. */
public record Resender(
    ChannelStore store,
    NodeClock clock,
    Counters counters,
    AddressingPolicy policy,
    ZoneResolver zones,
    Timeouts timeouts,
    Transmitter transmitter) {

  /** Sets the channel's next scan, and returns whether it sealed anything. */
  boolean resendMessages(Channel channel) {
    long nowSeconds = clock.getNowSeconds();
    long confirmedSeconds = clock.getConfirmedWallSeconds();
    channel.pendingMessages.removeIf(entry -> !entry.isPending(confirmedSeconds));
    boolean resent = false;
    // Timeouts follow the channel's measured delay, so they are evaluated at least daily.
    long nextDueSeconds = nowSeconds + Epochs.EPOCH_SECONDS;
    for (OutboxEntry entry : channel.pendingMessages) {
      if (!entry.isPending(clock.getWallSeconds()) || entry.isWithheld()) {
        continue;
      }
      Transmission transmission = entry.getTransmission();
      boolean hasOtherKeys = !channel.session.sendsOn(transmission.sessionId);
      boolean moved =
          !hasOtherKeys
              && zones.tracksContacts()
              && !Zones.coversAll(transmission.zones, channel.zones.peer);
      boolean overdue = !hasOtherKeys && !moved && getOverdueSeconds(entry, channel) <= nowSeconds;
      if (hasOtherKeys || moved || overdue) {
        boolean sealedBefore = !transmission.addresses.isEmpty();
        transmission.addTimeouts(overdue ? 1 : 0);
        if (!transmitter.sendMessage(
            entry, entry.readText(store), moved ? transmission.zones : Zones.UNKNOWN)) {
          transmission.addTimeouts(overdue ? -1 : 0);
          nextDueSeconds = nowSeconds;
          break;
        }
        counters.add(Counter.MESSAGES_RESENT, sealedBefore ? 1 : 0);
        resent = true;
      }
      nextDueSeconds = Math.min(nextDueSeconds, getOverdueSeconds(entry, channel));
    }
    channel.scheduleResendScan(
        channel.pendingMessages.isEmpty()
            ? Epochs.NEVER
            : Math.max(nowSeconds + Scheduler.RETRY_SECONDS, nextDueSeconds));
    return resent;
  }

  /** Returns when to re-send for a missing receipt: never, if the copy would arrive too late. */
  public long getOverdueSeconds(OutboxEntry entry, Channel recipient) {
    Transmission transmission = entry.getTransmission();
    if (!policy.sendsReceipts() || transmission.timeoutCount >= policy.maxResendCount()) {
      return Epochs.NEVER;
    }
    long dueSeconds =
        transmission.sealedSeconds
            + (timeouts.getReceiptTimeoutSeconds(recipient) << transmission.timeoutCount);
    long arrivalSeconds =
        Math.max(dueSeconds, clock.getNowSeconds()) + timeouts.getDelaySeconds(recipient);
    return arrivalSeconds < entry.expirySeconds ? dueSeconds : Epochs.NEVER;
  }
}
