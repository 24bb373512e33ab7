package org.driftpost.replay.report;

import com.carrotsearch.hppc.IntArrayList;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.MalformedDataException;

/**
 * What a replay, or one worker's share of it, produced. It holds only what was recorded, so a share
 * is small. Thread-safe, and independent of the order of calls. A message is its row of
 * messages.csv; one that is never recorded is undelivered. Times are scenario seconds.
 */
public final class ReplayResult {
  static final int UNDELIVERED = -1;
  static final int REFUSED = -2;
  static final int STORAGE_INTERVAL_SECONDS = 3600;

  private static final int VERSION = 1;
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
  private long encounterCount;
  private long cpuMillis;
  private long wallMillis;

  /** {@code nodeCount} is the whole scenario's, also for a share. */
  public ReplayResult(int nodeCount) {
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

  /** Adds encounters and CPU time, and keeps the longest wall time. */
  public synchronized void recordTiming(long encounterCount, long cpuMillis, long wallMillis) {
    this.encounterCount += encounterCount;
    this.cpuMillis += cpuMillis;
    this.wallMillis = Math.max(this.wallMillis, wallMillis);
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

  /** Serializes the result, for {@link #mergeFrom} of the same build. */
  public synchronized void writeTo(DataOutput output) throws IOException {
    output.writeInt(VERSION);
    output.writeInt(COUNTERS.length);
    writeInts(output, outcomes);
    output.writeInt(counters.size());
    for (Map.Entry<Integer, Counters> entry : counters.entrySet()) {
      output.writeInt(entry.getKey());
      for (Counter counter : COUNTERS) {
        output.writeLong(entry.getValue().get(counter));
      }
    }
    output.writeInt(storagePeaks.size());
    for (Map.Entry<Long, Long> entry : storagePeaks.entrySet()) {
      output.writeLong(entry.getKey());
      output.writeLong(entry.getValue());
    }
    output.writeLong(violationCount);
    output.writeInt(violationTexts.size());
    for (String text : violationTexts) {
      output.writeUTF(text);
    }
    output.writeLong(encounterCount);
    output.writeLong(cpuMillis);
    output.writeLong(wallMillis);
    envelopeTrace.writeTo(output);
  }

  /** Adds a serialized result to this one. */
  public synchronized void mergeFrom(DataInput input) throws IOException {
    int version = input.readInt();
    int counterCount = input.readInt();
    if (version != VERSION || counterCount != COUNTERS.length) {
      throw new MalformedDataException(
          "the replay result is from another build: version "
              + version
              + ", "
              + counterCount
              + " counters");
    }
    readInts(input, outcomes);
    for (int count = input.readInt(); count > 0; count--) {
      Counters totals = getCounters(input.readInt());
      for (Counter counter : COUNTERS) {
        totals.add(counter, input.readLong());
      }
    }
    for (int count = input.readInt(); count > 0; count--) {
      storagePeaks.merge(input.readLong(), input.readLong(), Math::max);
    }
    violationCount += input.readLong();
    for (int count = input.readInt(); count > 0; count--) {
      addViolationText(input.readUTF());
    }
    recordTiming(input.readLong(), input.readLong(), input.readLong());
    envelopeTrace.mergeFrom(input);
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
  synchronized int[] getOutcomes() {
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
    return encounterCount;
  }

  synchronized long getCpuMillis() {
    return cpuMillis;
  }

  synchronized long getWallMillis() {
    return wallMillis;
  }

  static void writeInts(DataOutput output, IntArrayList values) throws IOException {
    output.writeInt(values.size());
    for (int i = 0; i < values.size(); i++) {
      output.writeInt(values.get(i));
    }
  }

  static void readInts(DataInput input, IntArrayList values) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      values.add(input.readInt());
    }
  }
}
