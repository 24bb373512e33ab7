package org.driftpost.core.node;

import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.jspecify.annotations.Nullable;

/**
 * Stores positions, also on a full disk, since no alarm leaves or arrives without one. A restart
 * frees the rest of a reserve that is in use, so a position takes the reserve for outgoing alarms
 * only while such an alarm is pending. An instance outlasts the reloads of its node.
 */
public final class PositionUpdater {
  private record Update(Position position, boolean setsStationary) {}

  /** The latest update, if it could not be stored. A device at rest reports no further one. */
  private @Nullable Update failedUpdate;

  public void setPosition(LoadedNode node, Position position, boolean setsStationary) {
    Update update = new Update(position, setsStationary);
    try {
      applyUpdate(node, update);
      failedUpdate = null;
    } catch (RefusedException | StorageException e) {
      failedUpdate = update;
      throw e;
    }
  }

  public void setStationary(LoadedNode node, boolean isStationary) {
    runWithAlarmSpace(node, () -> node.setStationary(isStationary));
    if (failedUpdate != null) {
      failedUpdate = new Update(failedUpdate.position(), isStationary);
    }
  }

  public boolean isRetryDue(LoadedNode node) {
    return failedUpdate != null && hasPendingAlarm(node);
  }

  /** Tries only once, because each storage failure ends the encounters that the alarm needs. */
  public void retryIfAlarmIsPending(LoadedNode node) {
    Update update = failedUpdate;
    if (update == null || !isRetryDue(node)) {
      return;
    }
    failedUpdate = null;
    try {
      applyUpdate(node, update);
    } catch (RefusedException ignored) {
      // The caller of setPosition has had this refusal.
    }
  }

  private static void applyUpdate(LoadedNode node, Update update) {
    runWithAlarmSpace(
        node,
        () -> {
          node.setPosition(update.position());
          if (update.setsStationary()) {
            node.setStationary(true);
          }
        });
  }

  private static void runWithAlarmSpace(LoadedNode node, Runnable task) {
    node.records.callForAlarm(
        hasPendingAlarm(node) ? Access.ALL : Access.INCOMING,
        () -> {
          task.run();
          return true;
        });
  }

  /** An alarm that has left must not spend the reserve that the next one needs. */
  private static boolean hasPendingAlarm(LoadedNode node) {
    return node.endpoint.getMessenger().listSentAlarms().stream()
        .anyMatch(alarm -> alarm.state() == State.QUEUED);
  }
}
