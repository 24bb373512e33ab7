package org.driftpost.replay.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.driftpost.core.model.Role;
import org.driftpost.replay.disk.ChunkPool;
import org.jspecify.annotations.Nullable;

/**
 * Runs the events of the nodes that one process hosts.
 *
 * <p>One thread calls {@link #start}, then {@link #submit} in trace order, then {@link #finish}.
 * Every node restarts at each period boundary, in every mode, so that a run that resumes from the
 * nodes' snapshots gives the same result as one that was never interrupted.
 */
public final class Shard implements AutoCloseable {
  /** The interval at which the storage of relay boxes is sampled. */
  static final int SAMPLE_SECONDS = 3600;

  private final RunSettings settings;
  private final EncounterHook hook;
  private final @Nullable ShardHost host;
  private final List<Device> devices;
  private final @Nullable Device[] devicesByNode;
  private final Scheduler scheduler;
  private final LongAdder finishedMeetingCount = new LongAdder();

  /** Guards itself and {@link #waitingTasks}. Both are keyed by meeting ID. */
  private final Map<Long, Turn> arrivedTurns = new HashMap<>();

  private final Map<Long, Scheduler.Task> waitingTasks = new HashMap<>();
  private int nextSampleSeconds;
  private volatile int progressSeconds;

  /** {@code host} is null if this shard has all nodes. */
  public Shard(
      RunSettings settings,
      List<NodeSpec> nodes,
      ChunkPool pool,
      int threadCount,
      EncounterHook hook,
      @Nullable ShardHost host) {
    this.settings = settings;
    this.hook = hook;
    this.host = host;
    devices = nodes.stream().map(spec -> new Device(spec, settings, pool)).toList();
    devicesByNode = new Device[settings.nodeCount()];
    devices.forEach(device -> devicesByNode[device.getIndex()] = device);
    scheduler = new Scheduler(settings.nodeCount(), threadCount, () -> flushTurns(true));
    if (host == null) {
      scheduler.enableBatching();
    }
  }

  /** Creates the nodes if {@code period} is 0, and otherwise restores them from snapshots. */
  public void start(int period) throws InterruptedException {
    progressSeconds = period * settings.periodSeconds();
    nextSampleSeconds = progressSeconds + SAMPLE_SECONDS;
    for (Device device : devices) {
      submitLocal(
          device,
          period == 0
              ? device::create
              : () ->
                  device.restore(
                      Objects.requireNonNull(host).loadSnapshot(period, device.getIndex())));
    }
  }

  /** Adds an event of at least one hosted node. Blocks while the window of events is full. */
  public void submit(Event event) throws InterruptedException {
    submitPeriodicTasks(event.timeSeconds());
    if (event instanceof Event.Meeting meeting) {
      Device initiator = devicesByNode[meeting.node()];
      Device responder = devicesByNode[meeting.peer()];
      scheduler.submit(
          initiator != null && responder != null
              ? new LocalMeeting(meeting, initiator, responder)
              : new RemoteMeeting(
                  meeting, initiator != null ? initiator : getDevice(meeting.peer())));
    } else if (event instanceof Event.Send send) {
      Device device = getDevice(send.node());
      submitLocal(device, () -> device.send(send));
    } else if (event instanceof Event.Fault fault) {
      Device device = getDevice(fault.node());
      submitLocal(device, () -> device.applyFault(fault));
    }
  }

  /** Runs to the end of the scenario, and stops the nodes. */
  public void finish() throws InterruptedException {
    submitPeriodicTasks(settings.durationSeconds());
    for (Device device : devices) {
      submitLocal(device, device::finish);
    }
    scheduler.waitUntilDrained();
    progressSeconds = settings.durationSeconds();
  }

  /** Passes a turn from another process to its encounter. Thread-safe. */
  public void deliverTurn(long meetingId, Turn turn) {
    Scheduler.Task task;
    synchronized (arrivedTurns) {
      arrivedTurns.put(meetingId, turn);
      task = waitingTasks.remove(meetingId);
    }
    if (task != null) {
      scheduler.resume(task);
    }
  }

  public boolean hasNode(int node) {
    return devicesByNode[node] != null;
  }

  /** Returns what stopped a thread of this shard, or null. Thread-safe. */
  public @Nullable Throwable getFailure() {
    return scheduler.getFailure();
  }

  /** Returns the start of a recently finished encounter. Thread-safe. */
  public int getProgressSeconds() {
    return progressSeconds;
  }

  /** Returns the finished encounters that a hosted node initiated. Thread-safe. */
  public long getFinishedMeetingCount() {
    return finishedMeetingCount.sum();
  }

  /** Returns the logs of the hosted nodes, which are complete after {@link #finish}. */
  public List<NodeLog> getLogs() {
    return devices.stream().map(Device::getLog).toList();
  }

  @Override
  public void close() {
    scheduler.close();
  }

  private void submitPeriodicTasks(int untilSeconds) throws InterruptedException {
    for (; nextSampleSeconds <= untilSeconds; nextSampleSeconds += SAMPLE_SECONDS) {
      int seconds = nextSampleSeconds;
      boolean periodStarts =
          seconds % settings.periodSeconds() == 0 && seconds < settings.durationSeconds();
      for (Device device : devices) {
        if (device.getRole() == Role.RELAY) {
          submitLocal(device, device::sampleStorage);
        }
        if (periodStarts) {
          submitLocal(device, () -> startPeriod(device, seconds));
        }
      }
    }
  }

  private void startPeriod(Device device, int seconds) {
    device.shutDown(seconds);
    if (host != null) {
      host.saveSnapshot(
          seconds / settings.periodSeconds(), device.getIndex(), device::createSnapshot);
    }
    device.boot();
  }

  private void submitLocal(Device device, Runnable action) throws InterruptedException {
    scheduler.submit(
        new Scheduler.Task(device.getIndex()) {
          @Override
          boolean run() {
            action.run();
            flushTurns(false);
            return true;
          }
        });
  }

  private void flushTurns(boolean idle) {
    if (host != null) {
      host.flushTurns(idle);
    }
  }

  private Device getDevice(int node) {
    return Objects.requireNonNull(devicesByNode[node], "the event's node is not in this shard");
  }

  private void recordProgress(Event.Meeting meeting) {
    finishedMeetingCount.increment();
    if (meeting.timeSeconds() > progressSeconds) {
      progressSeconds = meeting.timeSeconds();
    }
  }

  private final class LocalMeeting extends Scheduler.Task {
    private final Event.Meeting meeting;
    private final Device initiator;
    private final Device responder;

    LocalMeeting(Event.Meeting meeting, Device initiator, Device responder) {
      super(meeting.node(), meeting.peer());
      this.meeting = meeting;
      this.initiator = initiator;
      this.responder = responder;
    }

    @Override
    boolean run() {
      MeetingSide first = new MeetingSide(meeting, initiator, settings, hook);
      MeetingSide second = new MeetingSide(meeting, responder, settings, hook);
      Turn turn = Turn.FIRST;
      for (int index = 0; turn != null; index++) {
        turn = (index % 2 == 0 ? first : second).takeTurn(turn);
      }
      first.end();
      second.end();
      recordProgress(meeting);
      flushTurns(false);
      return true;
    }
  }

  /** The hosted side of an encounter. It gives up its thread while the turn is the peer's. */
  private final class RemoteMeeting extends Scheduler.Task {
    private final Event.Meeting meeting;
    private final Device device;
    private @Nullable MeetingSide side;

    RemoteMeeting(Event.Meeting meeting, Device device) {
      super(device.getIndex());
      this.meeting = meeting;
      this.device = device;
    }

    @Override
    boolean run() {
      boolean initiator = meeting.node() == device.getIndex();
      Turn incoming = initiator && side == null ? Turn.FIRST : pollTurn();
      while (incoming != null) {
        if (side == null) {
          side = new MeetingSide(meeting, device, settings, hook);
        }
        Turn outgoing = side.takeTurn(incoming);
        if (outgoing != null) {
          Objects.requireNonNull(host)
              .sendTurn(initiator ? meeting.peer() : meeting.node(), meeting.id(), outgoing);
        }
        flushTurns(false);
        if (outgoing == null || outgoing.last()) {
          side.end();
          if (initiator) {
            recordProgress(meeting);
          }
          return true;
        }
        incoming = pollTurn();
      }
      return false;
    }

    /** After a null result another thread may already be running this task. */
    private @Nullable Turn pollTurn() {
      synchronized (arrivedTurns) {
        Turn turn = arrivedTurns.remove(meeting.id());
        if (turn == null) {
          waitingTasks.put(meeting.id(), this);
        }
        return turn;
      }
    }
  }
}
