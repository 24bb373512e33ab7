package org.driftpost.replay.report;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.driftpost.core.model.Counter;

/**
 * What a replay produced. A message is its row of messages.csv; one that is never recorded is
 * undelivered. Times are scenario seconds. Not thread-safe.
 */
public final class ReplayResult {
  static final int UNDELIVERED = -1;
  static final int REFUSED = -2;

  private static final int MAX_VIOLATION_TEXTS = 100;

  /** {@code busyMillis} is the mean time for which a thread had a task. */
  public record Timing(long cpuMillis, long wallMillis, long busyMillis) {}

  private final IntArrayList outcomes = new IntArrayList();
  private final BitSet urgentMessages = new BitSet();
  private final long[][] countersByNode;
  private final long[][] hourlyBytesByNode;
  private final long[][] usages;
  private final List<String> violationTexts = new ArrayList<>();
  private final EnvelopeTrace envelopeTrace = new EnvelopeTrace();
  private long violationCount;
  private Timing timing = new Timing(0, 0, 0);

  public ReplayResult(int nodeCount) {
    countersByNode = new long[nodeCount][Counter.values().length];
    hourlyBytesByNode = new long[nodeCount][0];
    usages = new long[Usage.values().length][nodeCount];
  }

  public void recordDelivered(int message, int deliveredSeconds) {
    while (outcomes.size() <= message) {
      outcomes.add(UNDELIVERED);
    }
    outcomes.set(message, deliveredSeconds);
  }

  public void recordRefused(int message) {
    recordDelivered(message, REFUSED);
  }

  public void recordUrgent(int message) {
    urgentMessages.set(message);
  }

  /** {@code totals} has each {@link Counter} by ordinal. */
  public void recordCounters(int node, long[] totals) {
    countersByNode[node] = totals;
  }

  /** Records a relay's bytes on disk at the end of each hour. */
  public void recordRelayStorage(int node, long[] hourlyBytes) {
    hourlyBytesByNode[node] = hourlyBytes;
  }

  /** Counts a broken promise. The first 100 descriptions are kept. */
  public void recordViolation(String description) {
    if (violationCount++ < MAX_VIOLATION_TEXTS && !violationTexts.contains(description)) {
      violationTexts.add(description);
    }
  }

  public void addUsage(int node, Usage usage, long amount) {
    usages[usage.ordinal()][node] += amount;
  }

  public void recordTiming(Timing measured) {
    timing = measured;
  }

  public EnvelopeTrace getEnvelopeTrace() {
    return envelopeTrace;
  }

  public long getViolationCount() {
    return violationCount;
  }

  public List<String> getViolationTexts() {
    return List.copyOf(violationTexts);
  }

  /**
   * Returns, by message, the delivery time, {@link #REFUSED} or {@link #UNDELIVERED}. Trailing
   * undelivered messages are absent.
   */
  public int[] getOutcomes() {
    return outcomes.toArray();
  }

  boolean isUrgent(int message) {
    return urgentMessages.get(message);
  }

  long sumCounter(int[] nodes, Counter counter) {
    return Arrays.stream(nodes).mapToLong(node -> countersByNode[node][counter.ordinal()]).sum();
  }

  long[] getHourlyBytes(int relay) {
    return hourlyBytesByNode[relay];
  }

  long getEncounterCount() {
    return Arrays.stream(usages[Usage.INITIATED_ENCOUNTERS.ordinal()]).sum();
  }

  long getUsage(int node, Usage usage) {
    return usages[usage.ordinal()][node];
  }

  Timing getTiming() {
    return timing;
  }
}
