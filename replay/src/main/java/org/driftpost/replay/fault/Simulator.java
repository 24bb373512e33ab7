package org.driftpost.replay.fault;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.driftpost.replay.engine.NativeCrypto;
import org.jspecify.annotations.Nullable;

/**
 * Runs real nodes under random faults and checks the promises. A seed and a commit determine a run.
 * docs/fault-tests.md lists the faults and the checks.
 */
public final class Simulator {
  /**
   * What a run exercises. Below {@link #FIRST_RESTORES_SEED}, the last decimal digit of its seed
   * selects it.
   */
  public enum Kind {
    STORAGE,
    CONVERSATION,
    KEYS,
    /** A long conversation whose only action is a restore, so that resets meet earlier ones. */
    RESTORES,
    /**
     * A conversation with second invitations, short blocks, trips, power-offs and idle channels.
     */
    EXTENDED,
    /**
     * A conversation with more restores and other actions or, for a last digit of 0 or 1, a storage
     * run with more clock faults and data losses.
     */
    DENSE,
    /** A conversation in which most messages are alarms, and their readers acknowledge some. */
    ALARMS,
    /** A storage run with data losses, in which damage always takes two sectors. */
    DAMAGE,
    /**
     * As the previous, but damage also destroys both parities, so that records are lost. Some of
     * these runs fail: journal/bugs/ST71.md.
     */
    LOSS
  }

  public static final long FIRST_RESTORES_SEED = 1_000_000_000_000L;
  public static final long FIRST_EXTENDED_SEED = 2 * FIRST_RESTORES_SEED;
  public static final long FIRST_DENSE_SEED = 3 * FIRST_RESTORES_SEED;
  public static final long FIRST_ALARMS_SEED = 4 * FIRST_RESTORES_SEED;
  public static final long FIRST_DAMAGE_SEED = 5 * FIRST_RESTORES_SEED;
  public static final long FIRST_LOSS_SEED = 9 * FIRST_RESTORES_SEED;

  /** The totals of a set of runs, and why each failed seed failed. */
  public record Result(Map<Statistic, Long> statistics, SortedMap<Long, Throwable> failures) {}

  private Simulator() {}

  /**
   * Runs the seeds of {@code kinds} in an inclusive range. {@code log} gets their events, and
   * {@code failureListener} each failure as it occurs, on the thread of its run.
   */
  public static Result runSeeds(
      long firstSeed,
      long lastSeed,
      Set<Kind> kinds,
      int threadCount,
      @Nullable Consumer<String> log,
      BiConsumer<Long, Throwable> failureListener)
      throws InterruptedException {
    NativeCrypto.install();
    Result result = new Result(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    Runnable worker =
        () ->
            LongStream.generate(nextSeed::getAndIncrement)
                .takeWhile(seed -> seed <= lastSeed)
                .filter(seed -> kinds.contains(getKind(seed)))
                .filter(seed -> !runSeed(seed, log, result))
                .forEach(seed -> failureListener.accept(seed, result.failures.get(seed)));
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    threads.invokeAll(Collections.nCopies(threadCount, Executors.callable(worker)));
    threads.shutdown();
    return result;
  }

  /** Returns the cause of a failure, and the command that reproduces it. */
  public static String describeFailure(long seed, Throwable failure) {
    String cause = failure instanceof Violation ? failure.getMessage() : "exception: " + failure;
    return "seed " + seed + ": " + cause + "\n  ./driftpost simulate --trace --seeds " + seed;
  }

  /** Returns whether the run has no violation. */
  private static boolean runSeed(long seed, @Nullable Consumer<String> log, Result result) {
    SimulationContext context = new SimulationContext(seed, log);
    try {
      Kind kind = getKind(seed);
      if (kind == Kind.STORAGE
          || kind == Kind.DAMAGE
          || kind == Kind.LOSS
          || (kind == Kind.DENSE && seed % 10 < 2)) {
        runStorage(context, kind);
      } else if (kind == Kind.KEYS) {
        new KeyRun(context).run();
      } else {
        new ConversationRun(context, kind).run();
      }
    } catch (RuntimeException | Error e) {
      result.failures.put(seed, e);
    }
    context.count(Statistic.RUNS);
    for (Statistic statistic : Statistic.values()) {
      result.statistics.merge(statistic, context.statistics[statistic.ordinal()], Long::sum);
    }
    return !result.failures.containsKey(seed);
  }

  private static Kind getKind(long seed) {
    if (seed >= FIRST_DAMAGE_SEED) {
      return seed < FIRST_LOSS_SEED ? Kind.DAMAGE : Kind.LOSS;
    }
    if (seed >= FIRST_DENSE_SEED) {
      return seed < FIRST_ALARMS_SEED ? Kind.DENSE : Kind.ALARMS;
    }
    if (seed >= FIRST_RESTORES_SEED) {
      return seed < FIRST_EXTENDED_SEED ? Kind.RESTORES : Kind.EXTENDED;
    }
    return seed % 10 < 5 ? Kind.STORAGE : seed % 10 < 9 ? Kind.CONVERSATION : Kind.KEYS;
  }

  private static void runStorage(SimulationContext context, Kind kind) {
    Population population = new Population(context);
    new FaultPhase(context, population, kind).run();
    new LivenessPhase(context, population).run();
    population.handoffChecker.countHandoffs();
  }
}
