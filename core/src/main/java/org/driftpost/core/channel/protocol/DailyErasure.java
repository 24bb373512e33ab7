package org.driftpost.core.channel.protocol;

import java.util.ArrayDeque;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.store.Erasure;
import org.jspecify.annotations.Nullable;

/**
 * Drops the old keys of every channel, and then erases them from the disk. Under a work limit it
 * takes several steps. The epoch is stored last, so a crash between two steps repeats all of them.
 * A disk that is too full to save the remaining channels postpones it.
 */
public final class DailyErasure {
  private enum State {
    FINISHED,
    RUNNING,
    POSTPONED
  }

  private static final int CHANNELS_PER_STEP = 1024;

  /** A large store's segment has up to this size, so a step rewrites one or two. */
  private static final long BYTES_PER_STEP = 2 << 20;

  private final Maintenance maintenance;
  private final ChannelStore store;
  private final Channels channels;
  private final Identity identity;
  private final WorkBudget budget;
  private ArrayDeque<Channel> remainingChannels = new ArrayDeque<>(0);
  private State state = State.FINISHED;
  private int oldestEpoch;

  /** Null until all channels are saved. */
  private @Nullable Erasure diskErasure;

  /** {@link Identity#getErasureRequestCount} at its first part. */
  private int coveredRequestCount;

  public DailyErasure(Maintenance maintenance, WorkBudget budget) {
    this.maintenance = maintenance;
    this.budget = budget;
    store = maintenance.store();
    channels = maintenance.channels();
    identity = maintenance.identity();
  }

  /** Starts to erase the keys before {@code epoch}, which commits, unless that has been done. */
  public void startErasure(int epoch) {
    maintenance.removeOldRecords();
    oldestEpoch = epoch;
    diskErasure = null;
    state = State.FINISHED;
    if (epoch != identity.getErasedEpoch()) {
      remainingChannels = new ArrayDeque<>(channels.getListening());
      runStep();
    }
  }

  public boolean isRunning() {
    return state == State.RUNNING;
  }

  /** Returns whether the last step lacked disk space. No event reports free space. */
  public boolean isPostponed() {
    return state == State.POSTPONED;
  }

  /**
   * Call it only while {@link #isRunning} or {@link #isPostponed}, and while the epoch of the start
   * is the oldest one.
   */
  public void runStep() {
    boolean hasSpace = dropOldKeys(budget.isLimited() ? CHANNELS_PER_STEP : Integer.MAX_VALUE);
    state = hasSpace ? State.RUNNING : State.POSTPONED;
    if (!remainingChannels.isEmpty()) {
      return;
    }
    remainingChannels = new ArrayDeque<>(0);
    Erasure.Result result = identity.isErasurePending() ? erasePart() : Erasure.Result.FINISHED;
    if (result == Erasure.Result.UNFINISHED) {
      return;
    }
    if (result == Erasure.Result.NO_DISK_SPACE) {
      // That flag resumes the erasure once the disk has space.
      identity.setDeletionPending(true);
    }
    state = State.FINISHED;
    identity.finishErasure(oldestEpoch);
    if (diskErasure != null && coveredRequestCount != identity.getErasureRequestCount()) {
      // That erasure may not have covered the body, which so waits for the next day.
      identity.requestErasure();
    }
  }

  /** Returns false if it has stopped for lack of disk space. */
  private boolean dropOldKeys(int maxChannelCount) {
    boolean doAllRemainingFit = false;
    for (int count = 0; count < maxChannelCount && !remainingChannels.isEmpty(); count++) {
      store.commitIfStagingIsFull();
      if (!doAllRemainingFit && !store.records.hasDiskSpace()) {
        // The space of the deleted reserve file is enough for a node with few channels.
        doAllRemainingFit =
            store.records.hasDiskSpaceForRewrite(channels.sumRecordBytes(remainingChannels));
        if (!doAllRemainingFit) {
          return false;
        }
      }
      Channel channel = remainingChannels.remove();
      // Saving a channel that was removed since the start would store it again.
      if (channels.getListening().contains(channel)
          && channels.callIsolated(
              channel, false, () -> maintenance.advanceChannel(channel, oldestEpoch))) {
        // A crash before the erasure ends must not cancel it.
        identity.requestErasure();
      }
    }
    return true;
  }

  private Erasure.Result erasePart() {
    Erasure erasure = diskErasure == null ? store.records.createErasure() : diskErasure;
    Erasure.Result result = erasure.runPart(budget.isLimited() ? BYTES_PER_STEP : Long.MAX_VALUE);
    if (diskErasure == null) {
      diskErasure = erasure;
      coveredRequestCount = identity.getErasureRequestCount();
    }
    return result;
  }
}
