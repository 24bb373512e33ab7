package org.driftpost.core.channel.protocol;

import com.carrotsearch.hppc.IntHashSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Replies;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Schedules and collects what this node owes a device: acknowledgments, refusals and replies. */
public final class Receipts {
  private static final int MAX_RECENT_COUNT = 16;

  /** The longest delay of a receipt that travels alone, in privacy delays. */
  private static final double MAX_DELAY_FACTOR = Timeouts.RECEIPT_DELAY_FACTOR * 3 / 2;

  /** A packet with answers, and the pending acknowledgments among them. */
  public record Filled(Packet packet, int[] acknowledgedIds) {}

  /** One device's acknowledgments. */
  private static final class Ledger {
    final PendingAcknowledgments pending;

    /** Those last sent, newest first. They are repeated in spare padding. */
    int[] recentIds = Packet.NO_IDS;

    /** The envelopes that were made large enough for the pending ones. */
    @Nullable Transmission carrier;

    Ledger(PendingAcknowledgments pending) {
      this.pending = pending;
    }
  }

  private final ChannelStore store;
  private final Channels channels;
  private final NodeClock clock;
  private final Timeouts timeouts;
  private final Traffics traffics;
  private final Map<Long, Ledger> ledgers = new LinkedHashMap<>(0);

  public Receipts(
      NodeClock clock,
      ChannelStore store,
      Channels channels,
      Timeouts timeouts,
      Traffics traffics) {
    this.clock = clock;
    this.store = store;
    this.channels = channels;
    this.timeouts = timeouts;
    this.traffics = traffics;
    PendingAcknowledgments.load(store, deviceId -> getLedger(deviceId).pending);
  }

  /** Makes the acknowledgments from before the start available for repetition. */
  public void loadRecent() {
    forEachRecentDelivery(
        (device, shortId) -> addRecent(getLedger(device.getId()), new int[] {shortId}));
  }

  private void forEachRecentDelivery(ObjIntConsumer<Device> visitor) {
    long sinceSeconds = clock.getNowSeconds() - Envelope.MAX_TTL_SECONDS;
    for (Device device : channels.list(Device.class)) {
      traffics.forEachDelivery(device, sinceSeconds, shortId -> visitor.accept(device, shortId));
    }
  }

  private Ledger getLedger(long deviceId) {
    return ledgers.computeIfAbsent(
        deviceId, id -> new Ledger(new PendingAcknowledgments(store.records, id)));
  }

  /**
   * Stages the answer that {@code outcome} calls for, and returns it, unless too many refusals are
   * pending. The caller saves the device.
   */
  public Outcome answerItem(Device device, Packet packet, Outcome outcome) {
    if (outcome == Outcome.APPLIED) {
      requestAcknowledgment(device, (int) packet.getId());
    }
    return outcome != Outcome.REFUSED || requestRefusal(device, (int) packet.getId())
        ? outcome
        : Outcome.DEFERRED;
  }

  /** Stages that an acknowledgment is pending. */
  public void requestAcknowledgment(Device device, int shortId) {
    schedule(device);
    getLedger(device.getId()).pending.add(shortId, clock.getNowSeconds());
  }

  /** The backup that the device has restored may show a resent message as cancelled. */
  void repeatResentAcknowledgments(Device device) {
    traffics.forEachResentDelivery(device, shortId -> requestAcknowledgment(device, shortId));
  }

  /** Stages the acknowledgments and the refusals of the last 3 days as pending again. */
  void repeatAnswers(Device device) {
    long nowSeconds = clock.getNowSeconds();
    IntHashSet deliveredIds = new IntHashSet();
    traffics.forEachDelivery(
        device,
        nowSeconds - Envelope.MAX_TTL_SECONDS,
        shortId -> {
          deliveredIds.add(shortId);
          requestAcknowledgment(device, shortId);
        });
    for (int shortId : device.getReplies().getSentRefusals(nowSeconds)) {
      if (!deliveredIds.contains(shortId)) {
        requestRefusal(device, shortId);
      }
    }
  }

  /** Stages every acknowledgment of the last 3 days as pending again. */
  public void repeatAcknowledgments() {
    forEachRecentDelivery(this::requestAcknowledgment);
  }

  /** Stages the removal of the acknowledgments that have outlived every message. */
  void removeOld() {
    long limitSeconds = clock.getConfirmedSeconds() - Messenger.MAX_TTL_SECONDS;
    ledgers.values().forEach(ledger -> ledger.pending.removeBefore(limitSeconds));
  }

  /** Returns false if too many refusals are pending. The caller saves the device. */
  public boolean requestRefusal(Device device, int shortId) {
    if (device.getReplies().hasMaxRefusals()) {
      return false;
    }
    schedule(device);
    device.getReplies().addRefusal(shortId);
    return true;
  }

  /** Makes the pending answers leave in the next round. The caller saves the device. */
  public void sendSoon(Device device) {
    device.getReplies().schedule(clock.getNowSeconds());
    channels.markActive(device, 0);
  }

  /** The caller saves the channel's device, or passes the channel's keys to it. */
  void requestReply(Channel channel) {
    Device device = channel.findDevice();
    if (device != null) {
      schedule(device);
      device.getReplies().setReplyPending(true);
    }
  }

  /** Returns the packet bytes that all pending acknowledgments and refusals need. */
  public int getPendingBytes(Device device) {
    Ledger ledger = ledgers.get(device.getId());
    return Packet.getIdListBytes(ledger == null ? 0 : ledger.pending.getCount())
        + Packet.getIdListBytes(device.getReplies().getPendingRefusals().length);
  }

  /** Returns whether an acknowledgment or a refusal is pending that no queued envelope holds. */
  boolean hasUnsealedAnswer(Device device) {
    Ledger ledger = ledgers.get(device.getId());
    return device.getReplies().getPendingRefusals().length > 0
        || (ledger != null && !isCarried(device, ledger, ledger.pending.getCount()));
  }

  /** Returns whether a queued envelope holds the latest pending acknowledgment. */
  boolean isLatestCarried(Device device) {
    Ledger ledger = ledgers.get(device.getId());
    return ledger != null && ledger.pending.getCount() > 0 && isCarried(device, ledger, 1);
  }

  private boolean isCarried(Device device, Ledger ledger, int latestCount) {
    Transmission carrier = ledger.carrier;
    int[] carriedIds =
        carrier != null
                && carrier.getEndSeconds() > clock.getWallSeconds()
                && device.getSession().sendsOn(carrier.sessionId)
            ? carrier.carriedIds
            : Packet.NO_IDS;
    return latestCount <= carriedIds.length
        && Arrays.stream(ledger.pending.listLatest(latestCount))
            .allMatch(shortId -> org.bouncycastle.util.Arrays.contains(carriedIds, shortId));
  }

  void setCarrier(Transmission transmission) {
    getLedger(transmission.device.getId()).carrier = transmission;
  }

  /**
   * Adds answers to {@code packet} in {@code spareBytes}. Space that remains repeats recent
   * acknowledgments, in case their packet was lost. They stay pending until {@link #markSent}.
   */
  public Filled fillPacket(Device device, Packet packet, int spareBytes) {
    Replies replies = device.getReplies();
    int[] refusals = truncate(replies.getPendingRefusals(), Packet.getIdCapacity(spareBytes));
    // A message's envelope may be withdrawn before it leaves, and only a move repeats a refusal.
    if (refusals.length > 0 && packet.kind() == Packet.Kind.RECEIPT) {
      replies.markRefusalsSent(refusals.length, clock.getNowSeconds());
    }
    Ledger ledger = ledgers.get(device.getId());
    if (ledger == null) {
      return new Filled(packet.withAnswers(Packet.NO_IDS, refusals), Packet.NO_IDS);
    }
    int capacity = Packet.getIdCapacity(spareBytes - Packet.getIdListBytes(refusals.length));
    int[] selected = ledger.pending.listLatest(capacity);
    return new Filled(
        packet.withAnswers(concatenate(selected, ledger.recentIds, capacity), refusals), selected);
  }

  /** Stages the acknowledgments of {@code shortIds} as sent, as far as they are still pending. */
  public void markSent(Device device, int[] shortIds) {
    if (shortIds.length > 0) {
      Ledger ledger = getLedger(device.getId());
      addRecent(ledger, ledger.pending.remove(shortIds));
    }
  }

  private static void addRecent(Ledger ledger, int[] shortIds) {
    ledger.recentIds = concatenate(shortIds, ledger.recentIds, MAX_RECENT_COUNT);
  }

  /** Starts the delay again if a clock that was ahead has set its end. */
  void handleClockCorrection(Device device) {
    long dueSeconds = device.getReplies().getDueSeconds();
    if (dueSeconds != Epochs.NEVER && dueSeconds > timeouts.getDelayedSeconds(MAX_DELAY_FACTOR)) {
      device.getReplies().schedule(drawDueSeconds());
    }
  }

  private long drawDueSeconds() {
    return timeouts.drawDelayedSeconds(Timeouts.RECEIPT_DELAY_FACTOR / 2, MAX_DELAY_FACTOR);
  }

  /** Starts the delay after which a receipt goes out alone, unless one is running. */
  private void schedule(Device device) {
    Replies replies = device.getReplies();
    if (!replies.isReplyPending() && !hasUnsealedAnswer(device)) {
      replies.schedule(drawDueSeconds());
    }
    channels.markActive(device, replies.getDueSeconds());
  }

  private static int[] concatenate(int[] first, int[] second, int maxLength) {
    return IntStream.concat(Arrays.stream(first), Arrays.stream(second))
        .distinct()
        .limit(maxLength)
        .toArray();
  }

  private static int[] truncate(int[] values, int maxLength) {
    return values.length <= maxLength ? values : Arrays.copyOf(values, maxLength);
  }
}
