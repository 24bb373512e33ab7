package org.driftpost.replay.report;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;

/**
 * What a replay produced. Thread-safe, and independent of the order of calls. A message is its row
 * of messages.csv; one that is never recorded is undelivered. Times are scenario seconds.
 */
public final class ReplayResult {
  static final int UNDELIVERED = -1;
  static final int REFUSED = -2;
  static final int STORAGE_INTERVAL_SECONDS = 3600;

  private static final int MAX_VIOLATION_TEXTS = 100;
  private static final Counter[] COUNTERS = Counter.values();

  /** Pairs of a message and its delivery time or {@link #REFUSED}. */
  private final IntArrayList outcomes = new IntArrayList();

  private final Map<Integer, Counters> counters = new HashMap<>();

  /** The most bytes that a relay used in an interval, by (node, interval index). */
  private final TreeMap<Long, Long> storagePeaks = new TreeMap<>();

  private final TreeSet<String> violationTexts = new TreeSet<>();
  private final EnvelopeTrace envelopeTrace;
  private long violationCount;
  private final long[][] usages;
  private long cpuMillis;
  private long wallMillis;
  private long busyMillis;

  public ReplayResult(int nodeCount) {
    usages = new long[Usage.values().length][nodeCount];
    envelopeTrace = new EnvelopeTrace(EnvelopeTrace.getSampleMask(nodeCount));
  }

  public synchronized void recordDelivered(int message, int deliveredSeconds) {
    outcomes.add(message, deliveredSeconds);
  }

  public synchronized void recordRefused(int message) {
    outcomes.add(message, REFUSED);
  }

  /**
   * Adds to the node's totals. Call it for each opening of the node: before a crash, and at the
   * end.
   */
  public synchronized void addCounters(int node, Counters added) {
    Counters totals = getCounters(node);
    for (Counter counter : COUNTERS) {
      totals.add(counter, added.get(counter));
    }
  }

  /** Records a relay's bytes on disk, at any rate: the peak of each hour is kept. */
  public synchronized void recordRelayStorage(int node, int timeSeconds, long diskBytes) {
    storagePeaks.merge(
        ((long) node << 32) | (timeSeconds / STORAGE_INTERVAL_SECONDS), diskBytes, Math::max);
  }

  /** Counts a broken promise. The first 100 descriptions, in sorted order, are kept. */
  public synchronized void recordViolation(String description) {
    violationCount++;
    addViolationText(description);
  }

  public synchronized void addUsage(int node, Usage usage, long amount) {
    usages[usage.ordinal()][node] += amount;
  }

  /** {@code busyMillis} is the mean time for which a thread had a task. */
  public synchronized void recordTiming(long cpuMillis, long wallMillis, long busyMillis) {
    this.busyMillis = busyMillis;
    this.cpuMillis = cpuMillis;
    this.wallMillis = wallMillis;
  }

  public EnvelopeTrace getEnvelopeTrace() {
    return envelopeTrace;
  }

  public synchronized long getViolationCount() {
    return violationCount;
  }

  public synchronized List<String> getViolationTexts() {
    return List.copyOf(violationTexts);
  }

  private void addViolationText(String description) {
    violationTexts.add(description);
    if (violationTexts.size() > MAX_VIOLATION_TEXTS) {
      violationTexts.pollLast();
    }
  }

  /**
   * Returns, by message, the first delivery time, {@link #REFUSED} or {@link #UNDELIVERED}.
   * Trailing undelivered messages are absent.
   */
  public synchronized int[] getOutcomes() {
    int messageCount = 0;
    for (int i = 0; i < outcomes.size(); i += 2) {
      messageCount = Math.max(messageCount, outcomes.get(i) + 1);
    }
    int[] byMessage = new int[messageCount];
    Arrays.fill(byMessage, UNDELIVERED);
    for (int i = 0; i < outcomes.size(); i += 2) {
      int message = outcomes.get(i);
      // In unsigned order, every time precedes REFUSED, which precedes UNDELIVERED.
      if (Integer.compareUnsigned(outcomes.get(i + 1), byMessage[message]) < 0) {
        byMessage[message] = outcomes.get(i + 1);
      }
    }
    return byMessage;
  }

  synchronized Counters getCounters(int node) {
    return counters.computeIfAbsent(node, unused -> new Counters());
  }

  /**
   * Returns the relay's peak in each interval. An interval without a sample repeats the one before.
   */
  synchronized long[] getStoragePeaks(int node, int intervalCount) {
    long[] peaks = new long[intervalCount];
    for (int interval = 0; interval < intervalCount; interval++) {
      peaks[interval] =
          storagePeaks.getOrDefault(
              ((long) node << 32) | interval, interval == 0 ? 0 : peaks[interval - 1]);
    }
    return peaks;
  }

  synchronized long getEncounterCount() {
    return Arrays.stream(usages[Usage.INITIATED_ENCOUNTERS.ordinal()]).sum();
  }

  synchronized long getUsage(int node, Usage usage) {
    return usages[usage.ordinal()][node];
  }

  synchronized long getCpuMillis() {
    return cpuMillis;
  }

  synchronized long getBusyMillis() {
    return busyMillis;
  }

  synchronized long getWallMillis() {
    return wallMillis;
  }
}
