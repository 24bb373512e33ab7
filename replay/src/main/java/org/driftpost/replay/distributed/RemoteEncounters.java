package org.driftpost.replay.distributed;

import java.util.HashMap;
import java.util.Map;
import org.driftpost.replay.engine.Activity;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.EncounterSide;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.ReplayDevice;
import org.driftpost.replay.engine.TaskScheduler;
import org.driftpost.replay.engine.Turn;
import org.jspecify.annotations.Nullable;

/** The hosted sides of the encounters whose other side runs in another process. Thread-safe. */
final class RemoteEncounters {
  private final TaskScheduler scheduler;
  private final WorkerAttempt host;

  /** Guards itself and {@link #waitingTasks}. Both are keyed by encounter ID. */
  private final Map<Long, Turn> arrivedTurns = new HashMap<>();

  private final Map<Long, TaskScheduler.NodeTask> waitingTasks = new HashMap<>();

  RemoteEncounters(TaskScheduler scheduler, WorkerAttempt host) {
    this.scheduler = scheduler;
    this.host = host;
  }

  /** {@code index} is the one that {@code VisitBatches.acquireIndex} returned. */
  void submit(Event.EncounterSlice slice, ReplayDevice device, int index, int peerWorker)
      throws InterruptedException {
    scheduler.submit(new SideTask(slice, device, index, peerWorker));
  }

  void deliverTurn(long encounterId, Turn turn) {
    TaskScheduler.NodeTask task;
    synchronized (arrivedTurns) {
      arrivedTurns.put(encounterId, turn);
      task = waitingTasks.remove(encounterId);
    }
    if (task != null) {
      scheduler.resume(task);
    }
  }

  /** Gives up its thread while the turn is the peer's. */
  private final class SideTask extends TaskScheduler.NodeTask {
    private final Event.EncounterSlice slice;
    private final ReplayDevice device;
    private final int peerWorker;
    private @Nullable EncounterSide side;

    SideTask(Event.EncounterSlice slice, ReplayDevice device, int index, int peerWorker) {
      super(Activity.REMOTE_ENCOUNTER, true, index);
      this.slice = slice;
      this.device = device;
      this.peerWorker = peerWorker;
    }

    @Override
    protected boolean run() {
      boolean initiator = slice.node() == device.index;
      Turn incoming = initiator && side == null ? new Turn() : pollTurn();
      while (incoming != null) {
        joinPeer(incoming.startPathNanos, incoming.cpuNanos);
        if (side != null && initiator) {
          markAnswered();
        }
        if (side == null) {
          side = new EncounterSide(slice, device, EncounterHook.NONE);
        }
        Turn outgoing = side.takeTurn(incoming);
        if (outgoing != null) {
          outgoing.startPathNanos = getStartPathNanos();
          outgoing.cpuNanos = getCpuNanos();
          host.sendTurn(peerWorker, slice, outgoing);
        }
        if (outgoing == null || outgoing.last) {
          side.end(/* continued= */ false);
          // The task may be in the old generation by now, and would get the side promoted.
          side = null;
          host.recordSide(slice, device.index, true);
          return true;
        }
        incoming = pollTurn();
      }
      return false;
    }

    /** After a null result another thread may already be running this task. */
    private @Nullable Turn pollTurn() {
      synchronized (arrivedTurns) {
        Turn turn = arrivedTurns.remove(slice.id());
        if (turn == null) {
          waitingTasks.put(slice.id(), this);
        }
        return turn;
      }
    }
  }
}
