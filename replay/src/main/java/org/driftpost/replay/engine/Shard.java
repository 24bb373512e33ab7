package org.driftpost.replay.engine;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.model.Role;
import org.driftpost.replay.disk.ChunkPool;
import org.jspecify.annotations.Nullable;

/**
 * Runs the events of the nodes that one process hosts.
 *
 * <p>One thread calls {@link #start}, then {@link #submit} in trace order, then {@link #finish}.
 * Every node restarts at each period boundary, in every mode, so that a node that continues from
 * its snapshot, after a failure or in another process, gives the same result.
 */
public final class Shard implements AutoCloseable {
  /** The interval at which the storage of relays is sampled. */
  static final int SAMPLE_SECONDS = 3600;

  /** A worker with one thread interrupts an encounter after this time, to serve other workers. */
  private static final long TIME_SLICE_NANOS = 300_000;

  private final RunSettings settings;
  private final CodeIssuer issuer;
  private final ChunkPool pool;
  private final EncounterHook hook;
  private final @Nullable ShardHost host;
  private final Set<ReplayDevice> devices = new LinkedHashSet<>();
  private final @Nullable ReplayDevice[] devicesByNode;
  private final TaskScheduler scheduler;
  private final VisitBatches visitBatches;
  private final boolean preemptive;
  private final TaskRunner runner;
  private final @Nullable RemoteEncounters remoteEncounters;
  private final @Nullable SnapshotTasks snapshotTasks;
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
    issuer = new CodeIssuer(settings);
    this.pool = pool;
    this.hook = hook;
    this.host = host;
    devicesByNode = new ReplayDevice[settings.nodeCount()];
    nodes.forEach(this::addDevice);
    scheduler = new TaskScheduler(settings.nodeCount() + VisitBatches.SLOT_COUNT);
    visitBatches = new VisitBatches(settings, scheduler);
    preemptive = host != null && threadCount == 1;
    remoteEncounters = host == null ? null : new RemoteEncounters(settings, scheduler, host);
    snapshotTasks = host == null ? null : new SnapshotTasks(scheduler, host.getSnapshotHost());
    TaskRunner.Listener listener = host == null ? idle -> {} : host::flushTurns;
    runner =
        host != null && threadCount == 1
            ? new EventLoopRunner(scheduler, host.getEventLoop(), listener)
            : new ThreadRunner(scheduler, threadCount, listener);
  }

  /** Creates the nodes if {@code period} is 0, and otherwise restores them from snapshots. */
  public void start(int period) throws InterruptedException {
    progressSeconds = period * settings.periodSeconds();
    nextSampleSeconds = progressSeconds + SAMPLE_SECONDS;
    for (ReplayDevice device : devices) {
      if (period == 0) {
        submitLocal(device, device::create);
      } else {
        getSnapshotTasks().submitRestore(device);
      }
    }
  }

  /** Adds an event whose nodes are all hosted here. Blocks while the window of events is full. */
  public void submit(Event event) throws InterruptedException {
    submitPeriodicTasks(event.timeSeconds(), Map.of());
    ReplayDevice device = getDevice(event.node());
    if (event instanceof Event.EncounterSlice slice) {
      ReplayDevice peer = getDevice(slice.peer());
      visitBatches.endBatch(device);
      int peerIndex = visitBatches.acquireIndex(slice, peer);
      // A hook gets a node's encounters one after the other.
      scheduler.submit(
          new LocalEncounter(
              slice,
              List.of(device, peer),
              slice.node(),
              hook == EncounterHook.NONE ? peerIndex : slice.peer()));
    } else if (event instanceof Event.Send send) {
      submitLocal(device, () -> device.send(send));
    } else if (event instanceof Event.PowerLoss fault) {
      submitLocal(device, () -> device.applyFault(fault));
    }
  }

  /** Like {@link #submit}, for an encounter with one node on {@code peerWorker}. */
  public void submitRemote(Event.EncounterSlice slice, int peerWorker) throws InterruptedException {
    submitPeriodicTasks(slice.timeSeconds(), Map.of());
    ReplayDevice device =
        getDevice(devicesByNode[slice.node()] != null ? slice.node() : slice.peer());
    Objects.requireNonNull(remoteEncounters)
        .submit(slice, device, visitBatches.acquireIndex(slice, device), peerWorker);
  }

  /**
   * Changes the hosted nodes at the start of {@code period}, before any of its events.
   *
   * @param targetByNode the next worker of each node that leaves
   */
  public void changeNodes(int period, Map<Integer, Integer> targetByNode, List<NodeSpec> arrivals)
      throws InterruptedException {
    submitPeriodicTasks(period * settings.periodSeconds(), targetByNode);
    for (NodeSpec arrival : arrivals) {
      getSnapshotTasks().submitArrival(addDevice(arrival));
    }
  }

  /** Lets every submitted event run. The caller calls this before it waits for more. */
  public void flushEvents() throws InterruptedException {
    scheduler.addHeldTasks();
  }

  /** Runs to the end of the scenario, and stops the nodes. */
  public void finish() throws InterruptedException {
    submitPeriodicTasks(settings.durationSeconds(), Map.of());
    for (ReplayDevice device : devices) {
      submitLocal(device, () -> device.shutDown(settings.durationSeconds()));
    }
    scheduler.waitUntilDrained();
    progressSeconds = settings.durationSeconds();
  }

  /** Passes a turn from another process to its encounter. Thread-safe. */
  public void deliverTurn(long encounterId, Turn turn) {
    Objects.requireNonNull(remoteEncounters).deliverTurn(encounterId, turn);
  }

  /** Returns what stopped a thread of this shard, or null. Thread-safe. */
  public @Nullable Throwable getFailure() {
    return scheduler.getFailure();
  }

  /** Returns the start of a recently finished event. Thread-safe. */
  public int getProgressSeconds() {
    return progressSeconds;
  }

  /** Returns the time that was spent with a task, as a mean over the threads. Thread-safe. */
  public long getBusyNanos() {
    return runner.getBusyNanos();
  }

  /** Returns the size of each hosted node's files. Any thread may call it, and get stale values. */
  public Map<Integer, Long> estimateStoredBytes() {
    return Arrays.stream(devicesByNode)
        .filter(Objects::nonNull)
        .collect(Collectors.toMap(ReplayDevice::getIndex, ReplayDevice::getStoredBytes));
  }

  /** Returns the logs of the hosted nodes, which are complete after {@link #finish}. */
  public List<NodeLog> getLogs() {
    return devices.stream().map(ReplayDevice::getLog).toList();
  }

  /** Drops the remaining events, and returns when none is running. */
  @Override
  public void close() {
    scheduler.close();
    runner.waitUntilStopped();
  }

  private ReplayDevice addDevice(NodeSpec spec) {
    ReplayDevice device = new ReplayDevice(spec, settings, issuer, pool);
    devices.add(device);
    devicesByNode[spec.index()] = device;
    return device;
  }

  private void removeDevice(ReplayDevice device, int targetWorker) throws InterruptedException {
    getSnapshotTasks().submitDeparture(device, targetWorker);
    devices.remove(device);
    devicesByNode[device.getIndex()] = null;
  }

  private void submitPeriodicTasks(int untilSeconds, Map<Integer, Integer> targetByNode)
      throws InterruptedException {
    for (; nextSampleSeconds <= untilSeconds; nextSampleSeconds += SAMPLE_SECONDS) {
      for (ReplayDevice device : devices) {
        if (device.getRole() == Role.RELAY) {
          submitLocal(device, device::sampleStorage);
        }
      }
      if (nextSampleSeconds % settings.periodSeconds() == 0
          && nextSampleSeconds < settings.durationSeconds()) {
        submitPeriodStart(nextSampleSeconds, targetByNode);
      }
    }
  }

  private void submitPeriodStart(int seconds, Map<Integer, Integer> targetByNode)
      throws InterruptedException {
    int period = seconds / settings.periodSeconds();
    boolean saves = host != null && host.getSnapshotHost().beginCheckpoint(period, devices.size());
    for (ReplayDevice device : List.copyOf(devices)) {
      submitLocal(device, () -> device.shutDown(seconds));
      if (saves) {
        getSnapshotTasks().submitSave(device, period);
      }
      Integer targetWorker = targetByNode.get(device.getIndex());
      if (targetWorker == null) {
        submitLocal(device, device::boot);
      } else {
        removeDevice(device, targetWorker);
      }
    }
  }

  private void submitLocal(ReplayDevice device, Runnable action) throws InterruptedException {
    visitBatches.endBatch(device);
    scheduler.submit(action, device.getIndex());
  }

  private SnapshotTasks getSnapshotTasks() {
    return Objects.requireNonNull(snapshotTasks, "a shard without a host has no snapshots");
  }

  private ReplayDevice getDevice(int node) {
    return Objects.requireNonNull(devicesByNode[node], "the event's node is not in this shard");
  }

  private final class LocalEncounter extends TaskScheduler.NodeTask {
    private final Event.EncounterSlice slice;
    private final List<ReplayDevice> ends;
    private List<EncounterSide> sides = List.of();
    private @Nullable Turn turn;
    private int turnCount;

    LocalEncounter(Event.EncounterSlice slice, List<ReplayDevice> ends, int... indexes) {
      super(false, indexes);
      this.slice = slice;
      this.ends = ends;
    }

    @Override
    boolean run() {
      long startNanos = System.nanoTime();
      if (turnCount == 0) {
        sides = ends.stream().map(end -> new EncounterSide(slice, end, settings, hook)).toList();
        turn = new Turn();
      }
      while (turn != null) {
        turn = sides.get(turnCount++ % 2).takeTurn(turn);
        if (preemptive && System.nanoTime() - startNanos > TIME_SLICE_NANOS) {
          scheduler.resume(this);
          return false;
        }
      }
      sides.forEach(EncounterSide::end);
      // The task may be in the old generation by now, and would get the sides promoted.
      sides = List.of();
      if (slice.timeSeconds() > progressSeconds) {
        progressSeconds = slice.timeSeconds();
      }
      if (host != null) {
        ends.forEach(end -> host.recordSide(slice, end.getIndex(), false));
      }
      return true;
    }
  }
}
