package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.ResetId;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/** The node-wide tasks: clock corrections, restores, retention, and the daily erasure of keys. */
public final class Maintenance implements ChannelService {
  /** A contact that is silent this long may have lost keys in a rollback, or use a clone's. */
  private static final int MAX_UNANSWERED_SECONDS = 10 * Epochs.EPOCH_SECONDS;

  /** With more channels, searches right after a restore could leave no space for the resets. */
  private static final int MAX_SEARCHED_CHANNEL_COUNT = 128;

  private final ChannelContext context;
  private final Handshaker handshaker;
  private final Scheduler scheduler;
  private int checkedEpoch = -1;
  private int handledCorrectionCount;
  private Runnable mergeResumer = () -> {};

  public Maintenance(ChannelContext context, Handshaker handshaker, Scheduler scheduler) {
    this.context = context;
    this.handshaker = handshaker;
    this.scheduler = scheduler;
  }

  @Override
  public ChannelContext context() {
    return context;
  }

  /** Sets the task that finishes interrupted merges of contacts, before they send or receive. */
  public void setMergeResumer(Runnable mergeResumer) {
    this.mergeResumer = mergeResumer;
  }

  /** Returns whether the node may send and deliver. */
  public boolean isReady() {
    return clock().isTrusted() && !identity().restorePending;
  }

  /** Stages only state words on a full disk, where the restore then waits for free space. */
  public void handleRestore() {
    inbox().markAllHandedOut();
    outbox().markAllSent();
    identity().requestRestore();
    runDeferredTasks();
  }

  /** Applies and commits what has waited for the clock or for free space. Cheap if nothing has. */
  public void runDeferredTasks() {
    if (!clock().isTrusted()) {
      return;
    }
    if (handledCorrectionCount != clock().getCorrectionCount()) {
      handledCorrectionCount = clock().getCorrectionCount();
      scheduler.handleClockCorrection();
      if (identity().handleClockCorrection(clock().getNowSeconds())) {
        store().commit();
      }
    }
    if (identity().restorePending) {
      if (!store().records.hasDiskSpace()) {
        return;
      }
      finishRestore();
    }
    if (!channels().mergeCandidates.isEmpty()) {
      mergeResumer.run();
    }
    List<InboxEntry> released = inbox().releaseHeld();
    if (!released.isEmpty()) {
      released.stream()
          .filter(entry -> !entry.channel.removed)
          .forEach(receipts()::requestAcknowledgment);
      // No cursor may pass a list number that a crash could give to another message.
      store().commitNow();
    }
  }

  private void finishRestore() {
    inbox().markAllHandedOut();
    inbox().markDueHandedOut();
    long nowSeconds = clock().getNowSeconds();
    identity().startRestore(nowSeconds);
    channels().reports.removeDeclined();
    boolean searchesAtOnce = channels().getAll().size() <= MAX_SEARCHED_CHANNEL_COUNT;
    for (Channel channel : channels().getAll()) {
      Session session = channel.session;
      store().commitIfStagingIsFull();
      handshaker.startGeneration(session);
      cancelGroupNotices(channel);
      if (channel.group != null) {
        channel.group.handleRestore(nowSeconds);
        outbox().withdrawEnvelopes(channel);
        channel.group.save(store(), channel);
        channels().markRekeyed(channel);
      }
      if (session.rootKey != null && session.state != Session.State.REJECTED) {
        recoverSession(session);
        if (searchesAtOnce
            && session.findHandshake(ReceiveChain.Kind.INVITATION) == null
            && channel.zones.peerSeconds != 0
            && channel.zones.peerSeconds + Epochs.EPOCH_SECONDS < nowSeconds) {
          // The contact may have moved since, and have told only the lost disk.
          channel.zones.markPeerOutdated();
        }
      }

      for (PendingHandshake handshake : session.handshakes) {
        if (handshake.kind == ReceiveChain.Kind.INVITATION) {
          // This epoch's next addresses may have been used before the restore.
          handshake.schedule((Epochs.getEpoch(nowSeconds) + 1L) * Epochs.EPOCH_SECONDS);
        }
      }
      channels().save(channel);
    }
    for (Channel removed : channels().getRemoved()) {
      if (removed.group != null) {
        store().commitIfStagingIsFull();
        // A leave in the backup must not end a membership that the lost disk had accepted.
        removed.group.members.forEach(member -> member.decided = false);
        removed.group.save(store(), removed);
      }
    }
    // Last, so that a crash between the commits above repeats the restore.
    store().commitIfStagingIsFull();
    identity().finishRestore();
    // A restore that a crash repeats later would refuse the messages created in between.
    store().commit();
  }

  /**
   * The contact may have answered such a notice already, and would now only acknowledge it. Its
   * group sends it again under a new ID.
   */
  private void cancelGroupNotices(Channel channel) {
    for (OutboxEntry entry : channel.pendingMessages) {
      Transmission.GroupLink link =
          entry.transmission == null ? null : entry.transmission.groupLink;
      if (link != null && !link.isCopy()) {
        outbox().finish(entry, OutboxEntry.CANCELLED);
      }
    }
  }

  /** Commits the owner's deletion, and erases it from the disk. */
  public void eraseDeleted() {
    identity().setDeletionPending(true);
    store().commitAndErase();
    identity().setDeletionPending(false);
  }

  /** Finishes a deletion that a crash or a full disk has interrupted, if the disk has space. */
  public void resumeDeletion() {
    if (identity().deletionPending && store().records.hasDiskSpaceWithoutCompaction()) {
      eraseDeleted();
      store().commitNow();
    }
  }

  /** Does nothing until the confirmed time enters another epoch. */
  public void runDailyTasks() {
    int oldestEpoch = Epochs.getOldestLiveEpoch(clock().getConfirmedSeconds());
    if (oldestEpoch == checkedEpoch) {
      return;
    }
    checkedEpoch = oldestEpoch;
    outbox().withdrawObsoleteEnvelopes();
    removeOldMessages();
    if (oldestEpoch == identity().erasedEpoch) {
      return;
    }
    for (Channel channel : channels().getAll()) {
      store().commitIfStagingIsFull();
      if (channels().callIsolated(channel, false, () -> advanceChannel(channel, oldestEpoch))) {
        // A crash before the erasure ends must not cancel it.
        identity().requestErasure();
      }
    }
    if (identity().erasurePending) {
      store().commitAndErase();
    }
    identity().finishErasure(oldestEpoch);
  }

  /** Stages the removal of the messages past the retention, and of what only labelled them. */
  public void removeOldMessages() {
    long limitSeconds =
        clock().getConfirmedSeconds() - (long) identity().retentionDays * Epochs.EPOCH_SECONDS;
    inbox().removeOld(limitSeconds);
    outbox().removeOld(limitSeconds);
    forgetUnusedChannels();
    removeOldUndecodable(limitSeconds);
  }

  /** Such a record may hold a text or a key. Its state is the time at which it was first seen. */
  private void removeOldUndecodable(long limitSeconds) {
    RecordStore records = store().records;
    for (int id : records.listIds(RecordType.UNDECODABLE)) {
      if (records.getState(id) == 0) {
        records.setState(id, clock().getConfirmedSeconds());
      } else if (records.getState(id) < limitSeconds) {
        records.remove(id);
        identity().requestErasure();
      }
    }
  }

  /** Stages the removal of the removed contacts that have no history. */
  public void forgetUnusedChannels() {
    if (channels().getRemoved().isEmpty()) {
      return;
    }
    Set<Channel> used = new HashSet<>();
    for (InboxEntry entry : inbox().selectMessages(candidate -> true)) {
      used.add(entry.channel);
      used.add(entry.getConversation());
    }
    outbox().entries.select(OutboxEntry::isListed).forEach(entry -> used.add(entry.channel));
    for (Channel channel : new ArrayList<>(channels().getRemoved())) {
      if (!used.contains(channel)) {
        channels().forget(channel);
      }
    }
  }

  /** Returns whether it dropped a key. */
  private boolean advanceChannel(Channel channel, int oldestEpoch) {
    Session session = channel.session;
    int today = Epochs.getEpoch(clock().getNowSeconds());
    // During the first handshake, both ends use the chain's first epoch until that day comes.
    boolean isConnecting =
        session.findHandshake(ReceiveChain.Kind.INVITATION) != null
            || session.findHandshake(ReceiveChain.Kind.REPLY) != null;
    if (!isConnecting
        && session.sendChain != null
        && session.sendChain.keys.getFirstEpoch() > today + 1) {
      // A wrong clock was confirmed and later corrected: today's keys are gone.
      session.handshakes.clear();

      recoverSession(session);
      channels().save(channel);
      return true;
    }
    if (session.state == Session.State.ESTABLISHED
        && (session.recoveryKeys.hasUpdated() || !session.recovery.ownId.equals(ResetId.NONE))
        && channel.isUnansweredSince(clock().getConfirmedSeconds() - MAX_UNANSWERED_SECONDS)) {
      recoverSession(session);
    }
    int envelopeCount = 0;
    for (ReceiveChain chain : session.receiveChains) {
      // Most envelopes of the day before yesterday have arrived.
      envelopeCount += chain.getMaxKnownCount(today - 2);
    }
    channel.addRateSample(envelopeCount);
    boolean erased = session.eraseKeysBefore(oldestEpoch);
    channels().save(channel);
    return erased;
  }

  /** Rekeys a session. Without space for a handshake, the scheduler does so when there is. */
  private void recoverSession(Session session) {
    if (store().reserveSpace(0)) {
      handshaker.startRecovery(session);
    } else {
      session.enter(Session.State.STALE);
    }
  }
}
