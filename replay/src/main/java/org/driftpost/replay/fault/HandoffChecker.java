package org.driftpost.replay.fault;

import static org.driftpost.replay.fault.Violation.failIf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.model.HandoffStep;

/**
 * P2, across devices: judges each handoff by those of its steps that are on disk, and requires a
 * copy of each envelope somewhere. {@link DiskCountChecker} establishes what is on disk.
 */
final class HandoffChecker {
  /** A change of one node's count. */
  record Step(long handoffId, long address, HandoffStep kind, int givenCount, int change) {}

  private final SimulationContext context;
  private final List<DiskCountChecker> disks = new ArrayList<>();
  private final Map<Long, Map<HandoffStep, Integer>> changesByHandoff = new HashMap<>();

  /** Envelopes that may lose copies for a reason other than a handoff between honest nodes. */
  private final Set<Long> exemptAddresses = new HashSet<>();

  /** Envelopes that lost a copy to an eviction or withdrawal, and have gained none since. */
  private final Set<Long> removedAddresses = new HashSet<>();

  /** Set while the other side of the handoffs is not a checked device. */
  boolean peerUnchecked;

  HandoffChecker(SimulationContext context) {
    this.context = context;
  }

  DiskCountChecker addDevice(Device device) {
    DiskCountChecker disk = new DiskCountChecker(device, this);
    disks.add(disk);
    return disk;
  }

  void exemptAddress(long address) {
    exemptAddresses.add(address);
  }

  void recordRemoval(long address) {
    removedAddresses.add(address);
  }

  void recordNewCopy(long address) {
    removedAddresses.remove(address);
  }

  void checkDurableStep(Step step) {
    if (step.kind == HandoffStep.CAP) {
      return;
    }
    Map<HandoffStep, Integer> changes =
        changesByHandoff.computeIfAbsent(step.handoffId, unused -> new HashMap<>());
    failIf(changes.put(step.kind, step.change) != null, "P2", "%s is applied twice", step);
    HandoffStep previous =
        step.kind == HandoffStep.SUBTRACT ? HandoffStep.PROVISIONAL_ADD : HandoffStep.SUBTRACT;
    if (step.kind != HandoffStep.PROVISIONAL_ADD && !changes.containsKey(previous)) {
      throw new Violation("P2", "%s is on disk, but its %s is not", step, previous);
    }
    int total = changes.values().stream().mapToInt(Integer::intValue).sum();
    failIf(Math.abs(total) > (step.givenCount + 1) / 2, "P2", "%s sums to %s", step, total);
  }

  void checkCopyRemains(long address) {
    if (disks.stream().allMatch(disk -> disk.getDurableCount(address) == 0)
        && !context.countIf(
            exemptAddresses.contains(address),
            Statistic.EXEMPT_LAST_COPY_AFTER_DATA_LOSS_OR_A_LYING_PEER)
        && !context.countIf(
            removedAddresses.contains(address), Statistic.EXEMPT_LAST_COPY_AFTER_AN_EVICTION)) {
      throw new Violation("P2", "a handoff removed the last copy of envelope %s", address);
    }
  }

  void countHandoffs() {
    for (Map<HandoffStep, Integer> changes : changesByHandoff.values()) {
      context.count(Statistic.HANDOFFS);
      context.countIf(
          !changes.containsKey(HandoffStep.FINAL_ADD), Statistic.HANDOFFS_WITHOUT_FINAL_STEP);
    }
  }
}
