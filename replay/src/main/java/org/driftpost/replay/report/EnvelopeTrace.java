package org.driftpost.replay.report;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.replay.scenario.MessageRange;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * The fate of a sample of envelopes, from the events of every node's listener. The sample is chosen
 * by address, so workers agree on it without communication, and the result does not depend on the
 * order of calls. Thread-safe; an envelope outside the sample takes no lock.
 */
public final class EnvelopeTrace {
  /** One envelope in (nodes / this), rounded to a power of two, is traced. */
  private static final int FULLY_TRACED_NODES = 64;

  /** What is known about one envelope. */
  private static final class Fate {
    final IntArrayList holders = new IntArrayList();
    int removedCount;

    /** Twice the time of the latest removal, plus 1 if it was an eviction. */
    int lastRemoval;
  }

  private record Origin(long address, int timeSeconds) {
    static Origin getEarlier(Origin a, Origin b) {
      return a.timeSeconds < b.timeSeconds
              || (a.timeSeconds == b.timeSeconds && a.address < b.address)
          ? a
          : b;
    }
  }

  private final long sampleMask;
  private final Map<Long, Fate> fates = new HashMap<>();
  private final Map<Integer, Origin> origins = new HashMap<>();

  EnvelopeTrace(long sampleMask) {
    this.sampleMask = sampleMask;
  }

  /** An envelope is traced if its address has none of these bits. */
  public static long getSampleMask(int nodeCount) {
    return Integer.highestOneBit(Math.max(1, nodeCount / FULLY_TRACED_NODES)) - 1L;
  }

  /** Records the first envelope of row {@code message} of messages.csv. Do not pass re-sends. */
  public void recordCreated(int message, long address, int timeSeconds) {
    if (isSampled(address)) {
      synchronized (this) {
        origins.merge(message, new Origin(address, timeSeconds), Origin::getEarlier);
      }
    }
  }

  /** Records {@link NodeListener#onEnvelopeStored} of {@code node}. */
  public void recordStored(int node, long address) {
    if (isSampled(address)) {
      synchronized (this) {
        getFate(address).holders.add(node);
      }
    }
  }

  /** Records {@link NodeListener#onEnvelopeRemoved}, at a scenario time. */
  public void recordRemoved(long address, RemovalReason reason, int timeSeconds) {
    if (isSampled(address)) {
      synchronized (this) {
        Fate fate = getFate(address);
        fate.removedCount++;
        fate.lastRemoval =
            Math.max(fate.lastRemoval, 2 * timeSeconds + (reason == RemovalReason.EVICTED ? 1 : 0));
      }
    }
  }

  private boolean isSampled(long address) {
    return (address & sampleMask) == 0;
  }

  private Fate getFate(long address) {
    return fates.computeIfAbsent(address, unused -> new Fate());
  }

  /** Returns the cause for an undelivered message, or null if it is outside the sample. */
  synchronized @Nullable FailureCause findCause(Scenario scenario, MessageRow message) {
    Origin origin = origins.get(message.index());
    if (origin == null) {
      return null;
    }
    Fate fate = getFate(origin.address);
    int expirySeconds = message.timeSeconds() + scenario.getSettings().messageTtlSeconds();
    if (fate.removedCount >= fate.holders.size()
        && fate.lastRemoval % 2 == 1
        && fate.lastRemoval / 2 < expirySeconds) {
      return FailureCause.EVICTED;
    }
    int[] carriers = fate.holders.stream().filter(node -> node != message.sender()).toArray();
    if (carriers.length == 0) {
      return FailureCause.NEVER_LEFT;
    }
    boolean arrived =
        Arrays.stream(carriers)
            .anyMatch(
                node -> scenario.getRange(node, message.recipient()) == MessageRange.SAME_VILLAGE);
    return arrived ? FailureCause.NOT_FETCHED : FailureCause.IN_TRANSIT;
  }
}
