package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** What the parts of one run share: true time, the source of every decision, and the log. */
final class SimulationContext {
  /** 2027-01-15T08:00:00Z. */
  static final long START_MILLIS = 1_800_000_000_000L;

  static final long MINUTE_MILLIS = 60_000;
  static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
  static final long DAY_MILLIS = 24 * HOUR_MILLIS;

  final SplittableRandom random;
  final long[] statistics = new long[Statistic.values().length];
  long nowMillis = START_MILLIS;

  /** What must be checked after each frame, since a receipt may follow a delivery at once. */
  final List<Runnable> frameChecks = new ArrayList<>();

  /**
   * False in a quarter of the runs. The check commits, seals and examines all timers earlier than a
   * host does, which could hide another bug.
   */
  final boolean checksReconciliation;

  private final @Nullable Consumer<String> log;

  SimulationContext(long seed, @Nullable Consumer<String> log) {
    random = new SplittableRandom(seed);
    checksReconciliation = drawChance(0.75);
    this.log = log;
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  <T> T drawOther(List<T> elements, T excluded) {
    return drawElement(elements.stream().filter(element -> !element.equals(excluded)).toList());
  }

  /** Returns a value in [0, {@code bound}) whose logarithm is uniform. */
  int drawSkewed(int bound) {
    return (int) Math.pow(bound + 1.0, random.nextDouble()) - 1;
  }

  RandomSource createRandomSource() {
    return random.split()::nextLong;
  }

  void runFrameChecks() {
    frameChecks.forEach(Runnable::run);
  }

  void count(Statistic statistic) {
    statistics[statistic.ordinal()]++;
  }

  /** Counts {@code statistic} if {@code condition} holds, and returns {@code condition}. */
  boolean countIf(boolean condition, Statistic statistic) {
    statistics[statistic.ordinal()] += condition ? 1 : 0;
    return condition;
  }

  /** Counts {@code statistic}, and logs the event. */
  void recordEvent(Statistic statistic, String format, @Nullable Object... arguments) {
    count(statistic);
    log(format, arguments);
  }

  @SuppressWarnings("AnnotateFormatMethod") // Callers pass their own format parameters on.
  void log(String format, @Nullable Object... arguments) {
    if (log != null) {
      log.accept((nowMillis - START_MILLIS) + " ms: " + format.formatted(arguments));
    }
  }
}
