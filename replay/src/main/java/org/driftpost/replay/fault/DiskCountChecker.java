package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.carry.CountedRecords;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.HandoffStep;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.replay.fault.HandoffChecker.Step;
import org.jspecify.annotations.Nullable;

/**
 * P2, on one device: the counts in the files must equal what the reported steps add up to. After a
 * crash they must show all of the interrupted commit, or none of it.
 */
final class DiskCountChecker implements Device.Observer {
  private final Device device;
  private final HandoffChecker handoffs;
  private final List<Step> stagedSteps = new ArrayList<>();

  /** The staged steps that have a checked device on the other side. */
  private final List<Step> stagedHonestSteps = new ArrayList<>();

  /** Addresses whose count changes outside a handoff: by creation, expiry or eviction. */
  private final Set<Long> unpredictableAddresses = new HashSet<>();

  private Map<Long, Integer> durableCounts = new HashMap<>();

  /** The address whose count has just changed, until a step or a removal gives the cause. */
  private @Nullable Long unexplainedAddress;

  private boolean diskReplaced;
  private @Nullable Violation recoveryViolation;

  DiskCountChecker(Device device, HandoffChecker handoffs) {
    this.device = device;
    this.handoffs = handoffs;
  }

  int getDurableCount(long address) {
    return durableCounts.getOrDefault(address, 0);
  }

  @Override
  public void onCountChanged(long address, int count) {
    acceptUnexplainedChange();
    unexplainedAddress = address;
  }

  @Override
  public void onEnvelopeRemoved(long address, RemovalReason reason) {
    boolean counted = Objects.equals(unexplainedAddress, address);
    if (reason == RemovalReason.EVICTED) {
      device.context.count(counted ? Statistic.EVICTIONS_OF_COUNTED_COPIES : Statistic.EVICTIONS);
    }
    if (counted
        && (reason == RemovalReason.HANDED_OVER || reason == RemovalReason.ADJUSTED_TO_ZERO)) {
      unexplainedAddress = null;
    } else if (counted) {
      acceptUnexplainedChange();
      handoffs.recordRemoval(address);
    }
  }

  @Override
  public void onHandoffStep(long id, long address, HandoffStep kind, int givenCount, int change) {
    Step step = new Step(id, address, kind, givenCount, change);
    unexplainedAddress = null;
    stagedSteps.add(step);
    if (handoffs.peerUnchecked || device.damaged) {
      handoffs.exemptAddress(address);
    }
    if (!handoffs.peerUnchecked) {
      stagedHonestSteps.add(step);
    }
  }

  @Override
  public void handleDataLoss(Device.DataLoss loss) {
    durableCounts.keySet().forEach(handoffs::exemptAddress);
    diskReplaced = loss != Device.DataLoss.DAMAGE;
  }

  @Override
  public void onCommitted() {
    if (recoveryViolation != null) {
      throw recoveryViolation;
    }
    acceptUnexplainedChange();
    Map<Long, Integer> expected = getCountsWithStagedSteps();
    boolean readsDisk = diskReplaced || !unpredictableAddresses.isEmpty();
    Map<Long, Integer> actual = readsDisk ? readCountsFromDisk() : expected;
    if (!diskReplaced && !device.damaged) {
      checkCounts(expected, actual);
    }
    acceptCounts(actual, !diskReplaced);
  }

  @Override
  public void onStoreOpened() {
    try {
      acceptUnexplainedChange();
      Map<Long, Integer> actual = readCountsFromDisk();
      boolean rolledBack = diskReplaced || device.damaged || durableCounts.equals(actual);
      if (!rolledBack) {
        checkCounts(getCountsWithStagedSteps(), actual);
      }
      acceptCounts(actual, !rolledBack);
    } catch (Violation violation) {
      recoveryViolation = violation;
    }
  }

  /** Reports late, so that a lost message, which says more to a reader, is reported first. */
  @Override
  public void checkRecoveredNode(Node node) {
    if (recoveryViolation != null) {
      throw recoveryViolation;
    }
  }

  private void acceptUnexplainedChange() {
    if (unexplainedAddress != null) {
      unpredictableAddresses.add(unexplainedAddress);
      unexplainedAddress = null;
    }
  }

  private void acceptCounts(Map<Long, Integer> counts, boolean stagedStepsDurable) {
    counts.keySet().stream()
        .filter(address -> !durableCounts.containsKey(address))
        .forEach(handoffs::recordNewCopy);
    durableCounts = counts;
    if (device.damaged) {
      counts.keySet().forEach(handoffs::exemptAddress);
    }
    if (stagedStepsDurable) {
      for (Step step : stagedHonestSteps) {
        handoffs.checkDurableStep(step);
        handoffs.checkCopyRemains(step.address());
      }
    }
    stagedSteps.clear();
    stagedHonestSteps.clear();
    unpredictableAddresses.clear();
    diskReplaced = false;
  }

  private Map<Long, Integer> getCountsWithStagedSteps() {
    Map<Long, Integer> counts = new HashMap<>(durableCounts);
    stagedSteps.forEach(step -> counts.merge(step.address(), step.change(), Integer::sum));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** Reads an image of the files, so the running node's memory plays no part. */
  private Map<Long, Integer> readCountsFromDisk() {
    RecordStore store = device.openDiskImage();
    if (store.getDamagedRegionCount() > 0 && !device.damaged) {
      throw new Violation("store", "%s reports damage on an undamaged disk", device);
    }
    Map<Long, Integer> counts = new HashMap<>();
    store.forEach(
        RecordType.ENVELOPE,
        (id, buffer, offset, length) ->
            counts.merge(
                Envelope.getAddress(buffer, offset),
                CountedRecords.decodeCount(store.getState(id)),
                Integer::sum));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** Compares the counts of the addresses that only handoffs have changed. */
  private void checkCounts(Map<Long, Integer> expected, Map<Long, Integer> actual) {
    if (!Stream.concat(expected.keySet().stream(), actual.keySet().stream())
        .filter(address -> !Objects.equals(expected.get(address), actual.get(address)))
        .allMatch(unpredictableAddresses::contains)) {
      throw new Violation("P2", "%s has counts %s on disk, expected %s", device, actual, expected);
    }
  }
}
