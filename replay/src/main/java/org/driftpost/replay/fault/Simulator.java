package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.driftpost.replay.engine.NativeCrypto;
import org.jspecify.annotations.Nullable;

/**
 * Runs real nodes under random faults and checks the promises. A seed and a commit determine a run.
 * docs/fault-tests.md lists the faults and the checks.
 */
public final class Simulator {
  /** What a run exercises. The last decimal digit of its seed selects it. */
  public enum Kind {
    STORAGE,
    CONVERSATION,
    KEYS
  }

  /** The totals of a set of runs, and why each failed seed failed. */
  public record Result(Map<Statistic, Long> statistics, SortedMap<Long, Throwable> failures) {}

  private final Map<Statistic, Long> statistics = new EnumMap<>(Statistic.class);
  private final SortedMap<Long, Throwable> failures = new TreeMap<>();

  private Simulator() {}

  /** Runs the seeds of {@code kinds} in an inclusive range; {@code log} gets their events. */
  public static Result runSeeds(
      long firstSeed,
      long lastSeed,
      Set<Kind> kinds,
      int threadCount,
      @Nullable Consumer<String> log)
      throws InterruptedException {
    NativeCrypto.install();
    Simulator simulator = new Simulator();
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      Thread thread =
          new Thread(
              () -> {
                for (long seed = nextSeed.getAndIncrement();
                    seed <= lastSeed;
                    seed = nextSeed.getAndIncrement()) {
                  if (kinds.contains(getKind(seed))) {
                    simulator.runSeed(seed, log);
                  }
                }
              });
      thread.start();
      threads.add(thread);
    }
    for (Thread thread : threads) {
      thread.join();
    }
    return new Result(simulator.statistics, simulator.failures);
  }

  /** Returns the cause of a failure, and the command that reproduces it. */
  public static String describeFailure(long seed, Throwable failure) {
    String cause = failure instanceof Violation ? failure.getMessage() : "exception: " + failure;
    return "seed " + seed + ": " + cause + "\n  ./driftpost simulate --trace --seeds " + seed;
  }

  private void runSeed(long seed, @Nullable Consumer<String> log) {
    SimulationContext context = new SimulationContext(seed, log);
    Throwable failure = null;
    try {
      switch (getKind(seed)) {
        case STORAGE -> runStorage(context);
        case CONVERSATION -> new ConversationRun(context).run();
        case KEYS -> new KeyRun(context).run();
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    context.count(Statistic.RUNS);
    addResult(seed, context, failure);
  }

  private static Kind getKind(long seed) {
    return seed % 10 < 5 ? Kind.STORAGE : seed % 10 < 9 ? Kind.CONVERSATION : Kind.KEYS;
  }

  private static void runStorage(SimulationContext context) {
    Population population = new Population(context);
    new FaultPhase(context, population).run();
    new LivenessPhase(context, population).run();
    population.handoffChecker.countHandoffs();
  }

  private synchronized void addResult(
      long seed, SimulationContext context, @Nullable Throwable failure) {
    for (Statistic statistic : Statistic.values()) {
      statistics.merge(statistic, context.statistics[statistic.ordinal()], Long::sum);
    }
    if (failure != null) {
      failures.put(seed, failure);
    }
  }
}
