package org.driftpost.replay.fault;

import static org.driftpost.replay.fault.Violation.failIf;

import java.util.ArrayList;
import java.util.EnumSet;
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

  private static final class Handoff {
    final Set<HandoffStep> steps = EnumSet.noneOf(HandoffStep.class);
    int totalChange;
  }

  private final List<DiskCountChecker> disks = new ArrayList<>();
  private final Map<Long, Handoff> handoffs = new HashMap<>();

  /** Envelopes that may lose copies for a reason other than a handoff between honest nodes. */
  private final Set<Long> exemptAddresses = new HashSet<>();

  /** Set while the other side of the handoffs is not a checked device. */
  boolean peerUnchecked;

  DiskCountChecker addDevice(Device device) {
    DiskCountChecker disk = new DiskCountChecker(device, this);
    disks.add(disk);
    return disk;
  }

  void exemptAddress(long address) {
    exemptAddresses.add(address);
  }

  void checkDurableStep(Step step) {
    if (step.kind == HandoffStep.CAP) {
      return;
    }
    Handoff handoff = handoffs.computeIfAbsent(step.handoffId, unused -> new Handoff());
    failIf(!handoff.steps.add(step.kind), "P2", "%s is applied twice", step);
    HandoffStep previous =
        step.kind == HandoffStep.SUBTRACT ? HandoffStep.PROVISIONAL_ADD : HandoffStep.SUBTRACT;
    if (step.kind != HandoffStep.PROVISIONAL_ADD && !handoff.steps.contains(previous)) {
      throw new Violation("P2", "%s is on disk, but its %s is not", step, previous);
    }
    handoff.totalChange += step.change;
    if (Math.abs(handoff.totalChange) > (step.givenCount + 1) / 2) {
      throw new Violation("P2", "%s brings the total change to %s", step, handoff.totalChange);
    }
  }

  void checkCopyRemains(long address) {
    if (!exemptAddresses.contains(address)
        && disks.stream().allMatch(disk -> disk.getDurableCount(address) == 0)) {
      throw new Violation("P2", "a handoff removed the last copy of envelope %s", address);
    }
  }

  void countHandoffs(SimulationContext context) {
    for (Handoff handoff : handoffs.values()) {
      context.count(Statistic.HANDOFFS);
      context.countIf(
          !handoff.steps.contains(HandoffStep.FINAL_ADD), Statistic.HANDOFFS_WITHOUT_FINAL_STEP);
    }
  }
}
