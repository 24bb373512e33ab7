package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;

/** Schedules and collects what this node owes a contact: acknowledgments, refusals and replies. */
public record Receipts(ChannelStore store, Channels channels, Timeouts timeouts) {
  /** The mean delay of a receipt that travels alone, in privacy delays. Longer ones batch more. */
  static final double DELAY_FACTOR = 2;

  private static final int MAX_RECENT_COUNT = 16;
  private static final int MAX_SEALED_LIST_RECEIPT_COUNT = 63;

  /** Bounds the channel record. */
  private static final int MAX_PENDING_REFUSALS = 126;

  /** Stages that an acknowledgment of {@code entry} is pending. */
  public void requestAcknowledgment(InboxEntry entry) {
    schedule(entry.channel);
    if (!entry.hasAnyFlag(InboxEntry.RECEIPT_PENDING)) {
      entry.changeFlags(store, InboxEntry.RECEIPT_PENDING, 0);
      entry.channel.pendingReceipts.add(entry);
    }
  }

  /** Stages the acknowledgments and the refusals of the last 3 days as pending again. */
  public void repeatAcknowledgments(Channel channel, Inbox inbox) {
    long limitSeconds = timeouts.clock().getNowSeconds() - Envelope.MAX_TTL_SECONDS;
    List<InboxEntry> recent =
        inbox.entries.select(
            entry -> entry.channel.equals(channel) && entry.getStoredSeconds() > limitSeconds);
    recent.stream()
        .filter(entry -> !entry.hasAnyFlag(InboxEntry.HELD))
        .forEach(this::requestAcknowledgment);
    for (int shortId : getSentRefusals(channel)) {
      // A later copy may have proved the message new.
      if (recent.stream().noneMatch(entry -> (int) entry.messageId == shortId)) {
        requestRefusal(channel, shortId);
      }
    }
  }

  /** Returns the latest refusals, unless none is of the last 3 days. */
  private int[] getSentRefusals(Channel channel) {
    return channel.refusalSentSeconds + Envelope.MAX_TTL_SECONDS > timeouts.clock().getNowSeconds()
        ? channel.sentRefusals
        : Packet.NO_IDS;
  }

  /** Makes the sent acknowledgment of a loaded {@code entry} available for repetition. */
  static void addSent(InboxEntry entry) {
    addRecent(entry.channel, Collections.singletonList(entry));
    addSealedListReceipt(entry);
  }

  /**
   * Queues the sealed list receipts again. Direct delivery withdraws the envelope that holds them,
   * and a list's owner does not offer its message directly, which would request them again.
   */
  public static void requeueListReceipts(Channel channel) {
    channel.pendingReceipts.addAll(channel.sealedListReceipts);
    channel.sealedListReceipts.clear();
  }

  private static void addSealedListReceipt(InboxEntry entry) {
    List<InboxEntry> sealed = entry.channel.sealedListReceipts;
    if (entry.group != null && !entry.group.isTeam()) {
      sealed.add(entry);
      if (sealed.size() > MAX_SEALED_LIST_RECEIPT_COUNT) {
        sealed.remove(0);
      }
    }
  }

  public static boolean hasMaxRefusals(Channel channel) {
    return channel.pendingRefusals.length >= MAX_PENDING_REFUSALS;
  }

  /** Returns false if too many refusals are pending. */
  public boolean requestRefusal(Channel channel, long messageId) {
    if (hasMaxRefusals(channel)) {
      return false;
    }
    schedule(channel);
    if (!org.bouncycastle.util.Arrays.contains(channel.pendingRefusals, (int) messageId)) {
      channel.setPendingRefusals(
          org.bouncycastle.util.Arrays.append(channel.pendingRefusals, (int) messageId));
    }
    return true;
  }

  public void requestReply(Channel channel) {
    schedule(channel);
    channel.setReplyPending(true);
  }

  /** A new session numbers its pending messages anew, so each must come again to leave no gap. */
  public void dropPending(Channel channel) {
    markSent(channel, selectLatest(channel.pendingReceipts, Integer.MAX_VALUE));
    channel.setRecentReceipts(Packet.NO_IDS);
  }

  /** Returns the packet bytes that all pending acknowledgments and refusals need. */
  public static int getPendingBytes(Channel channel) {
    return Packet.getIdListBytes(channel.pendingReceipts.size())
        + Packet.getIdListBytes(channel.pendingRefusals.length);
  }

  /**
   * Fills {@code packet} up to {@code maxBytes}. Space that remains repeats recent acknowledgments,
   * in case their packet was lost. Returns the pending acknowledgments that it holds, which stay
   * pending until {@link #markSent}.
   */
  public List<InboxEntry> fillPacket(Channel channel, Packet packet, int maxBytes) {
    int[] refusals = channel.pendingRefusals;
    if (refusals.length > 0) {
      packet.refusals =
          truncate(refusals, Packet.getIdCapacity(maxBytes - packet.getEncodedBytes()));
    }
    // A message's envelope may be withdrawn before it leaves, and only a move repeats a refusal.
    if (refusals.length > 0 && packet.kind == Packet.Kind.RECEIPT) {
      channel.setSentRefusals(
          IntStream.concat(Arrays.stream(packet.refusals), Arrays.stream(getSentRefusals(channel)))
              .distinct()
              .limit(MAX_PENDING_REFUSALS)
              .toArray(),
          timeouts.clock().getNowSeconds());
      channel.setPendingRefusals(
          Arrays.copyOfRange(refusals, packet.refusals.length, refusals.length));
    }
    int capacity = Packet.getIdCapacity(maxBytes - packet.getEncodedBytes());
    List<InboxEntry> selected = selectLatest(channel.pendingReceipts, capacity);
    packet.acknowledgments = truncate(prependIds(selected, channel.recentReceipts), capacity);
    return selected;
  }

  /** Stages the acknowledgments of {@code entries} as sent, as far as they are still pending. */
  public void markSent(Channel channel, List<InboxEntry> entries) {
    List<InboxEntry> sent = new ArrayList<>(entries.size());
    for (InboxEntry entry : entries) {
      int index = channel.pendingReceipts.lastIndexOf(entry);
      if (index < 0) {
        continue;
      }
      sent.add(channel.pendingReceipts.remove(index));
      if (entry.recordId >= 0) {
        entry.changeFlags(store, 0, InboxEntry.RECEIPT_PENDING);
        addSealedListReceipt(entry);
      }
    }
    addRecent(channel, sent);
  }

  /** Returns the last {@code maxCount} entries, the latest first. */
  private static List<InboxEntry> selectLatest(List<InboxEntry> pending, int maxCount) {
    List<InboxEntry> latest =
        new ArrayList<>(pending.subList(Math.max(0, pending.size() - maxCount), pending.size()));
    Collections.reverse(latest);
    return latest;
  }

  private static void addRecent(Channel channel, List<InboxEntry> sent) {
    channel.setRecentReceipts(truncate(prependIds(sent, channel.recentReceipts), MAX_RECENT_COUNT));
  }

  private static int[] prependIds(List<InboxEntry> entries, int[] ids) {
    return org.bouncycastle.util.Arrays.concatenate(
        entries.stream().mapToInt(entry -> (int) entry.messageId).toArray(), ids);
  }

  /** Starts the delay after which a receipt goes out alone, unless one is running. */
  private void schedule(Channel channel) {
    if (!channel.replyPending && !channel.hasUnsealedAnswer(timeouts.clock().getWallSeconds())) {
      channel.scheduleReceipt(timeouts.drawDelayedSeconds(DELAY_FACTOR / 2, DELAY_FACTOR * 3 / 2));
    }
    channels.markActive(channel, channel.receiptDueSeconds);
  }

  private static int[] truncate(int[] values, int maxLength) {
    return values.length <= maxLength ? values : Arrays.copyOf(values, maxLength);
  }
}
