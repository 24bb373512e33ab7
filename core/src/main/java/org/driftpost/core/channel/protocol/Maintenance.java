package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Handshaker;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.ResetId;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;

/** The tasks for all channels: restores, clock corrections, and the daily erasure of keys. */
public record Maintenance(
    Receipts receipts,
    Transmissions transmissions,
    ChannelStore store,
    Channels channels,
    Identity identity,
    NodeClock clock,
    Handshaker handshaker,
    Invitations invitations,
    Dispatcher dispatcher) {
  /** A device that is silent this long may have lost keys in a rollback, or use a clone's. */
  private static final int MAX_UNANSWERED_SECONDS = 10 * Epochs.EPOCH_SECONDS;

  /** An invitation that a device with other keys has not answered this long was withdrawn. */
  private static final int RECONNECTION_TIMEOUT_SECONDS = 30 * Epochs.EPOCH_SECONDS;

  /** With more channels, searches right after a restore could leave no space for the resets. */
  private static final int MAX_SEARCHED_CHANNEL_COUNT = 128;

  /** Stages a reset of every session, for the new incarnation. It may commit in between. */
  public void handleRestore() {
    invitations.removeRevived();
    long nowSeconds = clock.getNowSeconds();
    boolean searchesAtOnce = channels.getListening().size() <= MAX_SEARCHED_CHANNEL_COUNT;
    channels.list(Device.class).forEach(dispatcher::withdrawAll);
    List<Channel> restored = new ArrayList<>(channels.list(Device.class));
    // An accepted invitation's reset states the new stream of its device.
    restored.addAll(invitations.list());
    for (Channel channel : restored) {
      Session session = channel.getSession();
      ZoneState zones = channel.getZones();
      store.commitIfStagingIsFull();
      handshaker.handleRestore(channel);
      PendingHandshake initiation = session.findHandshake(ReceiveChain.Kind.INVITATION);
      if (session.hasRootKey()) {
        recoverSession(session);
        if (searchesAtOnce && initiation == null && zones.getPeerSeconds() != 0) {
          // The device may have moved since, and have told only the lost disk.
          zones.markPeerOutdated();
        }
      }
      // A lost disk may have used the next address, but only for the same message 1.
      session.scheduleHandshakes(nowSeconds);
      channels.save(channel);
    }
  }

  /** Makes every timer due that a clock set while it was ahead. */
  public void handleClockCorrection() {
    long nowSeconds = clock.getNowSeconds();
    for (Channel channel : channels.getListening()) {
      channel.resetTimers(nowSeconds, nowSeconds + Timeouts.MAX_TIMER_SECONDS);
      if (channel instanceof Device device) {
        receipts.handleClockCorrection(device);
      }
    }
    // No carrier takes these. The dispatcher and the lists replace those that hold items.
    if (dispatcher.carrier().removeOwnEnvelopesAfter(nowSeconds + Envelope.MAX_REMAINING_SECONDS)) {
      repeatControlPackets();
    }
  }

  /** Makes all unacknowledged items and handshakes due, after an erasure of the own envelopes. */
  public void handleErasure() {
    for (Channel channel : channels.getListening()) {
      if (channel.findDevice() != null) {
        dispatcher.resealAll(channel.findDevice());
      }
    }
    repeatControlPackets();
  }

  private void repeatControlPackets() {
    for (Channel channel : new ArrayList<>(channels.getListening())) {
      Session session = channel.getSession();
      ZoneState zones = channel.getZones();
      session.listCountedChains().forEach(SendChain::forgetMarkers);
      channels.addMarkerCandidate(channel);
      if (!session.getHandshakes().isEmpty() || zones.isUpdatePending()) {
        session.scheduleHandshakes(0);
        zones.setFirstSearchErased(zones.getSearchCount() == 1);
        zones.scheduleUpdate(zones.isUpdatePending() ? 0 : Epochs.NEVER);
        store.commitIfStagingIsFull();
        if (store.reserveSpace(0)) {
          channels.save(channel);
        }
      }
      channels.schedule(channel, 0);
    }
    // The erasure may have taken the only copies of their receipts and vaccines.
    receipts.repeatAcknowledgments();
  }

  /** Removes the old receipts and the orphaned transmissions. */
  void removeOldRecords() {
    receipts.removeOld();
    transmissions.removeOrphans();
  }

  /** Such a record may hold a text or a key. Its state is the time at which it was first seen. */
  public void removeOldUndecodable(int retentionDays) {
    RecordStore records = store.records;
    long confirmedSeconds = clock.getConfirmedSeconds();
    for (int id : records.listIds(RecordType.UNDECODABLE)) {
      if (records.getState(id) == 0) {
        records.setState(id, confirmedSeconds);
      } else if (records.getState(id) + (long) retentionDays * Epochs.EPOCH_SECONDS
          < confirmedSeconds) {
        records.remove(id);
        identity.requestErasure();
      }
    }
  }

  /** Drops the channel's keys before {@code oldestEpoch}, and returns whether there were any. */
  boolean advanceChannel(Channel channel, int oldestEpoch) {
    Session session = channel.getSession();
    long confirmedSeconds = clock.getConfirmedSeconds();
    if (channel instanceof PendingInvitation invitation
        && invitation.findDevice() != null
        && invitation.findDevice().hasKeys()
        && invitation.isUnansweredSince(confirmedSeconds - RECONNECTION_TIMEOUT_SECONDS)) {
      invitations.finish(invitation, PendingInvitation.State.TIMED_OUT);
      return true;
    }
    int today = Epochs.getEpoch(clock.getNowSeconds());
    // During the first handshake, both ends use the chain's first epoch until that day comes.
    boolean isConnecting =
        session.findHandshake(ReceiveChain.Kind.INVITATION) != null
            || session.findHandshake(ReceiveChain.Kind.REPLY) != null;
    if (!isConnecting
        && session.getSendChain() != null
        && session.getSendChain().keys.getFirstEpoch() > today + 1) {
      // A wrong clock was confirmed and later corrected: today's keys are gone.
      session.cancelHandshakes();
      recoverSession(session);
      channels.save(channel);
      return true;
    }
    if (session.getState() == Session.State.ESTABLISHED
        && (session.recoveryKeys.hasUpdated() || !session.recovery.getOwnId().equals(ResetId.NONE))
        && channel.isUnansweredSince(confirmedSeconds - MAX_UNANSWERED_SECONDS)) {
      recoverSession(session);
    }
    int envelopeCount = 0;
    for (ReceiveChain chain : session.getReceiveChains()) {
      // Most envelopes of the day before yesterday have arrived.
      envelopeCount += chain.getMaxKnownCount(today - 2);
    }
    channel.addRateSample(envelopeCount);
    boolean isErased = session.eraseKeysBefore(oldestEpoch);
    channels.save(channel);
    return isErased;
  }

  /** Rekeys a session. Without space for a handshake, the scheduler does so when there is. */
  private void recoverSession(Session session) {
    if (store.reserveSpace(0)) {
      handshaker.startRecovery(session);
    } else {
      session.enter(Session.State.STALE);
      channels.markRekeyed(session.getChannel());
    }
  }
}
