package org.driftpost.core.channel.contact;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.LossCheck;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.Origin;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Durations;
import org.jspecify.annotations.Nullable;

/**
 * Repeats this node's introductions, replacement reports and loss notices until they are
 * acknowledged. Every method only stages.
 */
public final class ReferralNotices implements ChannelService {
  private static final int SCAN_PERIOD_SECONDS = Durations.HOUR_SECONDS;

  private final ChannelContext context;
  private final Transmitter transmitter;
  private long scanSeconds;

  public ReferralNotices(ChannelContext context, Transmitter transmitter) {
    this.context = context;
    this.transmitter = transmitter;
  }

  @Override
  public ChannelContext context() {
    return context;
  }

  /** Renews each notice that expires before the next scan, or that a wrong clock has dated. */
  public void runDueTasks() {
    long nowSeconds = clock().getWallSeconds();
    if (Math.abs(nowSeconds - scanSeconds) < SCAN_PERIOD_SECONDS) {
      return;
    }
    scanSeconds = nowSeconds;
    List<OutboxEntry> due = outbox().entries.select(OutboxEntry::isReferral);
    due.removeIf(
        entry ->
            entry.isPending(nowSeconds + SCAN_PERIOD_SECONDS)
                && entry.createdSeconds <= nowSeconds + Epochs.MAX_FUTURE_SECONDS);
    if (!due.isEmpty()) {
      DeviceIndex devices = new DeviceIndex(channels());
      due.forEach(
          entry -> channels().runIsolated(entry.channel, () -> renewNotice(entry, devices)));
    }
  }

  /**
   * Cancels the introductions to and of the contact's current device, which is being cut off, and
   * the notices about its losses.
   */
  void withdrawNotices(Channel contact) {
    for (OutboxEntry entry : outbox().entries.select(OutboxEntry::isReferral)) {
      byte[] body = entry.readText(store());
      Invitation invitation = findInvitation(body);
      if (entry.channel.equals(contact)
          ? !isReport(body)
          : invitation != null && contact.hasDevice(invitation.staticKey())) {
        outbox().finish(entry, OutboxEntry.CANCELLED);
      }
    }
  }

  private void renewNotice(OutboxEntry entry, DeviceIndex devices) {
    byte[] body = removeDevicesInUse(entry.readText(store()), devices);
    Invitation invitation = findInvitation(body);
    Channel subject = invitation == null ? null : devices.find(invitation.staticKey());
    store().commitIfStagingIsFull();
    if (invitation == null
        ? !isReport(body) && !isUsefulLossNotice(entry.channel, body)
        : subject == null || !subject.hasDevice(invitation.staticKey())) {
      outbox().remove(entry);
    } else if ((subject == null || !subject.isReplacementPending())
        && store().reserveSpace(store().getRecordBytes(entry.recordId))) {
      // The ID stays, so that a receipt counts however long the round trip takes.
      OutboxEntry renewed = OutboxEntry.createNotice(entry.channel);
      renewed.setMessageId(entry.messageId);
      renewed.setLifetime(scanSeconds, scanSeconds + Envelope.MAX_TTL_SECONDS);
      outbox().remove(entry);
      // The recipient forgets that ID at the first expiry, and may have declined the notice.
      Notice notice = Notice.decode(body);
      long sentSeconds = Math.min(entry.createdSeconds, scanSeconds);
      transmitter.enqueue(
          renewed, notice == null ? body : notice.copyAsRepeat(sentSeconds).encode());
    }
  }

  /** Returns {@code body} without the reported devices that are in use again; empty if all are. */
  private static byte[] removeDevicesInUse(byte[] body, DeviceIndex devices) {
    if (!isReport(body)) {
      return body;
    }
    Notice report = Objects.requireNonNull(Notice.decode(body));
    long[] keyHashes =
        Arrays.stream(report.replacedKeyHashes())
            .filter(hash -> !SentReports.isInUse(hash, devices))
            .toArray();
    return keyHashes.length == 0 ? new byte[0] : report.copyWithKeys(keyHashes).encode();
  }

  /** After that long without an answer, no lost message could be sent again. */
  private boolean isUsefulLossNotice(Channel contact, byte[] body) {
    return LossCheck.isLossNotice(body)
        && !contact.isUnansweredSince(scanSeconds - Origin.MAX_RESEND_AGE_SECONDS);
  }

  private static boolean isReport(byte[] body) {
    Notice notice = Notice.decode(body);
    return notice != null && notice.type() == Notice.Type.REPLACEMENT;
  }

  private static @Nullable Invitation findInvitation(byte[] body) {
    Notice notice = Notice.decode(body);
    return notice == null ? null : notice.invitation();
  }
}
