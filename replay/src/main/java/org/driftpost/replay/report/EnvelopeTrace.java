package org.driftpost.replay.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.replay.scenario.MessageRow;
import org.jspecify.annotations.Nullable;

/**
 * The fate of a sample of envelopes, from the events of every node's listener. The sample is chosen
 * by address, so workers agree on it without communication. Not thread-safe.
 */
public final class EnvelopeTrace {
  /** One envelope in (nodes / this), rounded to a power of two, is traced. */
  private static final int FULLY_TRACED_NODES = 64;

  /** A node stored a copy. */
  private record Copy(int node, Position position, int timeSeconds) {}

  /** What is known about one envelope. */
  private static final class Fate {
    final List<Copy> copies = new ArrayList<>();
    int removedCount;

    /** Twice the time of the latest removal, plus 1 if it was an eviction. */
    int lastRemoval;
  }

  private final Map<Long, Fate> fates = new HashMap<>();
  private final Map<Integer, Long> addressByMessage = new HashMap<>();

  EnvelopeTrace() {}

  /** An envelope is traced if its address has none of these bits. */
  public static long getSampleMask(int nodeCount) {
    return Integer.highestOneBit(Math.max(1, nodeCount / FULLY_TRACED_NODES)) - 1L;
  }

  /** Records the first envelope of row {@code message} of messages.csv. Do not pass re-sends. */
  public void recordCreated(int message, long address) {
    addressByMessage.put(message, address);
  }

  /** Records {@link NodeListener#onEnvelopeStored} of {@code node}, with its true position. */
  public void recordStored(long address, int node, Position position, int timeSeconds) {
    getFate(address).copies.add(new Copy(node, position, timeSeconds));
  }

  /** Records {@link NodeListener#onEnvelopeRemoved}, at a scenario time. */
  public void recordRemoved(long address, RemovalReason reason, int timeSeconds) {
    Fate fate = getFate(address);
    fate.removedCount++;
    fate.lastRemoval =
        Math.max(fate.lastRemoval, 2 * timeSeconds + (reason == RemovalReason.EVICTED ? 1 : 0));
  }

  private Fate getFate(long address) {
    return fates.computeIfAbsent(address, unused -> new Fate());
  }

  /** Returns the cause for an undelivered message, or null if it is outside the sample. */
  @Nullable FailureCause findCause(MessageRow message, int expirySeconds, Whereabouts whereabouts) {
    Long address = addressByMessage.get(message.index());
    if (address == null) {
      return null;
    }
    Fate fate = getFate(address);
    if (fate.removedCount >= fate.copies.size()
        && fate.lastRemoval % 2 == 1
        && fate.lastRemoval / 2 < expirySeconds) {
      return FailureCause.EVICTED;
    }
    List<Copy> carried =
        fate.copies.stream().filter(copy -> copy.node != message.sender()).toList();
    if (carried.isEmpty()) {
      return FailureCause.NEVER_LEFT;
    }
    boolean arrived =
        carried.stream()
            .anyMatch(
                copy ->
                    whereabouts.isInVillage(
                        message.recipient(), copy.position, copy.timeSeconds, expirySeconds));
    return arrived ? FailureCause.NOT_FETCHED : FailureCause.IN_TRANSIT;
  }
}
