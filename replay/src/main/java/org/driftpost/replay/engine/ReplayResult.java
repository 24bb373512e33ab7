package org.driftpost.replay.engine;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a replay produced. A message is its row of messages.csv. Not thread-safe. */
public final class ReplayResult {
  public static final int UNDELIVERED = -1;
  public static final int REFUSED = -2;

  private static final int MAX_VIOLATION_TEXTS = 100;

  /**
   * How long the replay took.
   *
   * @param encounterCount without those before the checkpoint from which one process resumed
   * @param preparationNanos the part of {@code wallNanos} before the {@code profiles} began
   */
  public record Timing(
      long encounterCount,
      long cpuNanos,
      long wallNanos,
      long preparationNanos,
      List<ProcessProfile> profiles) {}

  /** By node. */
  public final List<NodeLog> logs;

  private final IntArrayList outcomes = new IntArrayList();
  private final Set<String> violationTexts = new LinkedHashSet<>();
  private long violationCount;
  private Timing timing = new Timing(0, 0, 0, 0, List.of());

  public ReplayResult(List<NodeLog> logs) {
    this.logs = logs.stream().sorted(Comparator.comparingInt(log -> log.node)).toList();
  }

  public void setOutcome(int message, int outcome) {
    while (outcomes.size() <= message) {
      outcomes.add(UNDELIVERED);
    }
    outcomes.set(message, outcome);
  }

  /** Returns the delivery time in scenario seconds, {@link #REFUSED} or {@link #UNDELIVERED}. */
  public int getOutcome(int message) {
    return message < outcomes.size() ? outcomes.get(message) : UNDELIVERED;
  }

  /** Counts a broken promise. The first 100 distinct descriptions are kept. */
  public void recordViolation(String description) {
    violationCount++;
    if (violationTexts.size() < MAX_VIOLATION_TEXTS) {
      violationTexts.add(description);
    }
  }

  public long getViolationCount() {
    return violationCount;
  }

  public List<String> getViolationTexts() {
    return List.copyOf(violationTexts);
  }

  public void setTiming(Timing timing) {
    this.timing = timing;
  }

  public Timing getTiming() {
    return timing;
  }
}
