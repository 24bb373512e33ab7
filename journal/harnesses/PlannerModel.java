package org.driftpost.replay.distributed;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.IntStream;
import org.driftpost.core.network.Design;
import org.driftpost.replay.engine.*;
import org.driftpost.replay.scenario.*;

/**
 * A discrete-event model of a distributed replay without nodes, in a closed loop with the real
 * Placement and LoadEstimator (../replay-balance.md). Compile it against driftpost.jar.
 * Arguments: SCENARIO_DIR, then one word for each run, such as seed=2,sigma=0.1. It overrides DEFAULTS.
 */
public final class PlannerModel {
  static final int DAY_SECONDS = 86_400, DAY_COUNT = 7, MAX_TASK_COUNT = 1 << 25, NONE = -1;
  static final byte ENCOUNTER = 0, JOIN = 1, RESTART = 2, SAVE = 3, MOVE = 4;
  static final Map<String, Double> DEFAULTS = Map.of("workers", 12., "threads", 8., "seed", 1., "sigma", 0.08,
      "latency_ms", 150., "checkpoints", 1., "backlog", 0.35, "encounter_ms", 15., "district_sigma", 0.2, "move_ms", 200.);

  static Scenario scenario;
  static RunSettings settings;
  static int nodeCount;
  static final IntArrayList times = new IntArrayList(), firstNodes = new IntArrayList(), secondNodes = new IntArrayList();
  static final byte[] pairFactors = new byte[MAX_TASK_COUNT];
  static final int[] dayStarts = new int[DAY_COUNT + 1];

  // By task. A task has two sides; the second is NONE for a task of one node.
  static final int[][] successors = new int[2][MAX_TASK_COUNT], predecessors = new int[2][MAX_TASK_COUNT], nodes = new int[2][MAX_TASK_COUNT];
  static final byte[][] workers = new byte[2][MAX_TASK_COUNT];
  static final int[] dependents = new int[MAX_TASK_COUNT], micros = new int[MAX_TASK_COUNT];
  static final byte[] kinds = new byte[MAX_TASK_COUNT], days = new byte[MAX_TASK_COUNT], blockerCounts = new byte[MAX_TASK_COUNT], runningCounts = new byte[MAX_TASK_COUNT];

  static final class LongHeap {
    long[] values = new long[1024];
    int size;

    void add(long value) {
      values = size == values.length ? Arrays.copyOf(values, 2 * size) : values;
      int index = size++;
      for (; index > 0 && values[(index - 1) / 2] > value; index = (index - 1) / 2) values[index] = values[(index - 1) / 2];
      values[index] = value;
    }

    long poll() {
      long first = values[0], last = values[--size];
      int index = 0;
      for (int child; (child = 2 * index + 1) < size; index = child) {
        child += child + 1 < size && values[child + 1] < values[child] ? 1 : 0;
        if (values[child] >= last) break;
        values[index] = values[child];
      }
      values[index] = last;
      return first;
    }
  }

  final Map<String, Double> options = new HashMap<>(DEFAULTS);
  final BitSet started = new BitSet(), finished = new BitSet();
  final LongHeap completions = new LongHeap();
  final int[] lastTasks = new int[nodeCount], batchSeconds = new int[nodeCount], lastSeconds = new int[nodeCount];
  final Map<Integer, IntArrayList> batchVisits = new HashMap<>();
  final float[] strangers = new float[nodeCount], storeSizes = new float[nodeCount];
  final LoadEstimator loads = new LoadEstimator(new long[nodeCount]);
  int workerCount, threadCount, taskCount;
  LongHeap[] readyTasks;
  int[] freeThreads, plan;
  double[] speeds, districtFactors;
  long[][] unreportedCosts, unreportedNanos, dayMicros;
  final long[] linkFreeMicros = new long[Byte.MAX_VALUE];
  long nowMicros, finishedCost, sentCost, moveCount, remoteCount;

  public static void main(String[] arguments) throws Exception {
    scenario = Scenario.load(Path.of(arguments[0]));
    settings = RunSettings.create(scenario, ScenarioNetwork.create(scenario, Design.ZONED, Map.of()), 1);
    nodeCount = scenario.getNodeCount();
    LongIntHashMap pairSeconds = new LongIntHashMap();
    try (EncounterSlicer slices = ScenarioEvents.openEncounters(scenario, settings)) {
      for (Event.EncounterSlice slice; (slice = slices.read()) != null; ) {
        if (slice.link() == LinkType.RADIO) {
          long pair = (long) Math.min(slice.node(), slice.peer()) * nodeCount + Math.max(slice.node(), slice.peer());
          int gapSeconds = slice.timeSeconds() - pairSeconds.getOrDefault(pair, -DAY_SECONDS);
          pairSeconds.put(pair, slice.timeSeconds());
          // In proportion to the CPU time of real encounters, by the time since the two last met.
          pairFactors[times.size()] = (byte) (gapSeconds < 3600 ? 29 : gapSeconds < 6 * 3600 ? 39 : gapSeconds < DAY_SECONDS ? 82 : 95);
          times.add(slice.timeSeconds());
          firstNodes.add(slice.node());
          secondNodes.add(slice.peer());
          dayStarts[slice.timeSeconds() / DAY_SECONDS + 1] = times.size();
        }
      }
    }
    for (String variant : List.of(arguments).subList(1, arguments.length)) new PlannerModel().runVariant(variant);
  }

  void runVariant(String variant) throws Exception {
    for (String option : variant.split(",")) {
      options.put(option.split("=")[0], Double.parseDouble(option.split("=")[1]));
    }
    workerCount = options.get("workers").intValue();
    threadCount = options.get("threads").intValue();
    Random random = new Random(options.get("seed").longValue() * 7919);
    speeds = IntStream.range(0, workerCount).mapToDouble(worker -> Math.exp(options.get("sigma") * random.nextGaussian())).toArray();
    districtFactors = IntStream.range(0, 1000).mapToDouble(area -> Math.exp(options.get("district_sigma") * random.nextGaussian())).toArray();
    readyTasks = IntStream.range(0, workerCount).mapToObj(worker -> new LongHeap()).toArray(LongHeap[]::new);
    freeThreads = IntStream.range(0, workerCount).map(worker -> threadCount).toArray();
    unreportedCosts = new long[workerCount][nodeCount];
    unreportedNanos = new long[workerCount][nodeCount];
    dayMicros = new long[workerCount][DAY_COUNT];
    Arrays.fill(lastTasks, NONE);
    Method addEncounter = Placement.class.getDeclaredMethod("addEncounter", Event.EncounterSlice.class);
    addEncounter.setAccessible(true);
    try (Placement placement = new Placement(scenario, settings, workerCount)) {
      for (int day = 0; day < DAY_COUNT; day++) {
        for (int event = dayStarts[day]; event < dayStarts[day + 1]; event++) addEncounter.invoke(placement, createSlice(event));
        int[] previousPlan = plan;
        plan = placement.createPlan(IntStream.range(0, workerCount).mapToDouble(worker -> threadCount).toArray(), loads);
        long previousCost = sentCost;
        addDay(day, previousPlan);
        runUntil(day + 1 == DAY_COUNT ? Long.MAX_VALUE : sentCost - (long) (options.get("backlog") * (sentCost - previousCost)));
        reportLoads();
      }
    }
    long busyMicros = Arrays.stream(dayMicros).flatMapToLong(Arrays::stream).sum();
    System.out.printf("%s: %.0f s, work %.0f s, busy %.1f%%, %d moves, %.1f%% remote; busiest over mean by day:", variant, nowMicros / 1e6,
        busyMicros / 1e6 / workerCount / threadCount, 100. * busyMicros / workerCount / threadCount / nowMicros, moveCount, 100. * remoteCount / times.size());
    for (int day = 0; day < DAY_COUNT; day++) {
      int index = day;
      LongSummaryStatistics statistics = Arrays.stream(dayMicros).mapToLong(row -> row[index]).summaryStatistics();
      System.out.printf(" %.2f", statistics.getMax() / statistics.getAverage());
    }
    System.out.println();
  }

  static Event.EncounterSlice createSlice(int event) {
    return new Event.EncounterSlice(event, times.get(event), 0, firstNodes.get(event), secondNodes.get(event), LinkType.RADIO, null, false, false);
  }

  /** A side's cost grows over the first days, and with the strangers that the phone met lately. */
  double computeSideCost(int node, int peer, int seconds) {
    if (scenario.isStationary(node)) return 0.7;
    int idleSeconds = seconds - lastSeconds[node];
    strangers[node] *= (float) Math.exp(-idleSeconds / 200_000.);
    strangers[node] += scenario.getNearestRelay(node) != scenario.getNearestRelay(peer) ? 1 : 0;
    lastSeconds[node] = seconds;
    storeSizes[node] = (float) ((0.12 + Math.min(1, seconds / 300_000.)) * (1 + Math.log(1 + strangers[node] / 10) / Math.log(2) / 2)
        * districtFactors[scenario.getNode(node).area()]);
    return storeSizes[node];
  }

  void addDay(int day, int[] previousPlan) {
    for (int node = 0; day > 0 && node < nodeCount; node++) {
      int worker = previousPlan[node];
      endBatch(node, worker, day);
      double size = scenario.isStationary(node) ? 1 : storeSizes[node];
      loads.storedBytes[node] = (long) (size * 2e6) + 1;
      if (options.get("checkpoints") == 1) lastTasks[node] = addTask(SAVE, day, node, NONE, worker, worker, 8000 * size, lastTasks[node], NONE);
      boolean moves = plan[node] != worker;
      moveCount += moves ? 1 : 0;
      lastTasks[node] = addTask(moves ? MOVE : RESTART, day, node, moves ? node : NONE, worker, plan[node], (moves ? 60_000 : 12_000) * size, lastTasks[node], NONE);
    }
    double sideMicros = options.get("encounter_ms") * 1000 / 2;
    for (int event = dayStarts[day]; event < dayStarts[day + 1]; event++) {
      boolean swaps = scenario.isStationary(firstNodes.get(event));
      int seconds = times.get(event), node = (swaps ? secondNodes : firstNodes).get(event), peer = (swaps ? firstNodes : secondNodes).get(event);
      double cost = sideMicros * pairFactors[event] / 100 * (computeSideCost(node, peer, seconds) + computeSideCost(peer, node, seconds));
      boolean isVisit = scenario.isStationary(peer);
      if (isVisit) {
        if (seconds - batchSeconds[peer] >= 240 || batchVisits.computeIfAbsent(peer, key -> new IntArrayList()).size() == 16) {
          endBatch(peer, plan[peer], day);
          batchSeconds[peer] = seconds;
        }
        lastTasks[peer] = addTask(JOIN, day, peer, NONE, plan[peer], plan[peer], 0, lastTasks[peer], NONE);
      }
      int task = addTask(ENCOUNTER, day, node, peer, plan[node], plan[peer], isVisit ? 2.5 * cost : cost, lastTasks[node], lastTasks[peer]);
      lastTasks[node] = task;
      if (isVisit) {
        batchVisits.computeIfAbsent(peer, key -> new IntArrayList()).add(task);
      } else {
        lastTasks[peer] = task;
      }
      remoteCount += isRemote(task) ? 1 : 0;
      for (int side = 0; side < 2; side++) {
        loads.addPendingCost(nodes[side][task], getSideCost(task, side, false));
        sentCost += getSideCost(task, side, isRemote(task));
      }
    }
  }

  static int getSideCost(int task, int side, boolean remote) {
    EventCost cost = scenario.isStationary(nodes[1][task]) ? EventCost.RELAY_RADIO : EventCost.PHONE_RADIO;
    return cost.getSideCost(scenario.isStationary(nodes[side][task]), remote);
  }

  void endBatch(int relay, int worker, int day) {
    for (int visit : Objects.requireNonNullElse(batchVisits.remove(relay), new IntArrayList(0)).toArray()) {
      lastTasks[relay] = addTask(JOIN, day, relay, NONE, worker, worker, 0, lastTasks[relay], visit);
    }
  }

  static boolean isRemote(int task) {
    return workers[0][task] != workers[1][task];
  }

  int addTask(byte kind, int day, int node, int peer, int worker, int peerWorker, double cost, int... blockers) {
    int task = taskCount++;
    kinds[task] = kind;
    days[task] = (byte) day;
    nodes[0][task] = node;
    nodes[1][task] = peer;
    workers[0][task] = (byte) worker;
    workers[1][task] = (byte) peerWorker;
    micros[task] = (int) cost;
    dependents[task] = MAX_TASK_COUNT - 1;
    successors[0][task] = successors[1][task] = NONE;
    blockerCounts[task] = 0;
    for (int side = 0; side < 2; side++) {
      int blocker = predecessors[side][task] = blockers[side];
      if (blocker != NONE && !finished.get(blocker)) {
        successors[successors[0][blocker] == NONE ? 0 : 1][blocker] = task;
        blockerCounts[task]++;
      }
    }
    if (isRemote(task) || kind == SAVE) markDependencies(task);
    if (blockerCounts[task] == 0) enqueueTask(task);
    return task;
  }

  void markDependencies(int urgentTask) {
    dependents[urgentTask] = 0;
    for (IntArrayList marked = IntArrayList.from(urgentTask); !marked.isEmpty(); ) {
      int next = marked.removeLast();
      for (int[] side : predecessors) {
        int task = side[next];
        if (task != NONE && !finished.get(task) && dependents[task] == MAX_TASK_COUNT - 1) {
          dependents[task] = urgentTask;
          marked.add(task);
          if (blockerCounts[task] == 0 && !started.get(task)) enqueueTask(task);
        }
      }
    }
  }

  void enqueueTask(int task) {
    runningCounts[task] = (byte) (isRemote(task) ? 2 : 1);
    for (int side = 0; side < runningCounts[task]; side++) readyTasks[workers[side][task]].add((long) dependents[task] << 25 | task);
  }

  void startTasks(int worker) {
    while (freeThreads[worker] > 0 && readyTasks[worker].size > 0) {
      int task = (int) readyTasks[worker].poll() & (MAX_TASK_COUNT - 1), side = workers[0][task] == worker ? 0 : 1;
      if (started.get(task) && !isRemote(task)) continue;
      started.set(task);
      freeThreads[worker]--;
      long duration = (long) ((isRemote(task) ? micros[task] / 2 + 3000 : micros[task]) / speeds[worker]);
      dayMicros[worker][days[task]] += duration;
      // As TaskProfiler: a visitor is charged for both sides of a local visit.
      boolean isShared = !isRemote(task) && nodes[1][task] != NONE && !scenario.isStationary(nodes[1][task]);
      long[] nanos = unreportedNanos[worker];
      nanos[nodes[side][task]] += duration * (isShared ? 500 : 1000);
      if (isShared) nanos[nodes[1][task]] += duration * 500;
      completions.add((nowMicros + duration) << 27 | (long) side << 25 | task);
    }
  }

  void runUntil(long cost) {
    long latencyMicros = (long) (options.get("latency_ms") * 1000);
    IntStream.range(0, workerCount).forEach(this::startTasks);
    while (completions.size > 0 && finishedCost < cost) {
      long completion = completions.poll();
      nowMicros = completion >>> 27;
      int task = (int) completion & (MAX_TASK_COUNT - 1), side = (int) (completion >>> 25) & 3;
      if (side < 2) freeThreads[workers[side][task]]++;
      if (side == 2 || !isRemote(task)) {
        finishTask(task);
      } else if (--runningCounts[task] == 0) {
        long endMicros = nowMicros + latencyMicros;
        if (kinds[task] == MOVE) {
          // A worker sends its snapshots one after the other, in a time that follows their size.
          int source = workers[0][task];
          endMicros = linkFreeMicros[source] = Math.max(nowMicros, linkFreeMicros[source]) + (long) (options.get("move_ms") * micros[task] / 60);
        }
        completions.add(endMicros << 27 | 2L << 25 | task);
      }
      for (int worker = 0; worker < workerCount; worker++) startTasks(worker);
    }
  }

  void finishTask(int task) {
    finished.set(task);
    for (int side = 0; side < 2; side++) {
      if (kinds[task] == ENCOUNTER) {
        finishedCost += getSideCost(task, side, isRemote(task));
        unreportedCosts[workers[side][task]][nodes[side][task]] += getSideCost(task, side, false);
      }
      int successor = successors[side][task];
      if (successor != NONE && --blockerCounts[successor] == 0) enqueueTask(successor);
    }
  }

  void reportLoads() {
    for (int worker = 0; worker < workerCount; worker++) {
      List<Messages.NodeLoad> nodeLoads = new ArrayList<>();
      long busyNanos = 0;
      for (int node = 0; node < nodeCount; node++) {
        long nanos = unreportedNanos[worker][node];
        busyNanos += nanos;
        if (plan[node] == worker || unreportedCosts[worker][node] > 0) {
          nodeLoads.add(new Messages.NodeLoad(node, unreportedCosts[worker][node], nanos, 0));
        }
      }
      loads.update(new Messages.LoadReport(busyNanos, nodeLoads));
      Arrays.fill(unreportedCosts[worker], 0);
      Arrays.fill(unreportedNanos[worker], 0);
    }
  }
}
