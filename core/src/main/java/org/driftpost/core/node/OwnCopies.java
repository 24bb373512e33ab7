package org.driftpost.core.node;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.carry.Label;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.model.Role;
import org.driftpost.core.policy.CopyRules;
import org.driftpost.core.policy.CountedEviction;
import org.driftpost.core.policy.Policies;
import org.driftpost.core.policy.RoutingPolicy;

/** Carries the envelopes and vaccines that the node's channels create. */
final class OwnCopies implements Carrier {
  private final LoadedNode node;
  private final CopyStore copies;
  private final HandoffLedger ledger;
  private final RoutingPolicy policy;
  private final CountedEviction eviction;

  /** Withdrawn envelopes that an open handoff has kept from being removed. */
  private final LongArrayList lockedWithdrawals = new LongArrayList();

  /** Vaccines whose delivery is durable, and that wait for a point at which slots may move. */
  private final List<PendingVaccine> committedVaccines = new ArrayList<>();

  private final List<DelayedVaccine> delayedVaccines = new ArrayList<>();
  private int changeCount;

  private record PendingVaccine(byte[] vaccine, int expiryHour) {}

  private record DelayedVaccine(long address, long releaseMonotonicSeconds) {}

  /** {@code node} must have its copies and its policy. */
  OwnCopies(LoadedNode node, HandoffLedger ledger) {
    this.node = node;
    this.ledger = ledger;
    copies = node.copies;
    policy = node.policy;
    eviction = new CountedEviction(node.records, copies);
    if (node.records.isEntryLost()) {
      // The loss may have revived a withdrawn envelope, or an earlier version at the same address,
      // whose vaccine would acknowledge items that it lacks. The channels seal their items again.
      CopyIndex index = copies.getCopies(Label.PRIVATE);
      copies.removeIf(
          index, slot -> index.hasFlag(slot, CopyIndex.AUTHORED), RemovalReason.WITHDRAWN);
    }
    CopyIndex vaccines = copies.getVaccines(Label.PRIVATE);
    for (int slot = 0; slot < vaccines.getSize(); slot++) {
      if (vaccines.hasFlag(slot, CopyIndex.DELAYED)) {
        delayVaccine(vaccines.getAddress(slot));
      }
    }
  }

  /** Returns a number that changes with each new envelope. */
  int getChangeCount() {
    return changeCount;
  }

  @Override
  public int getVillageHolder() {
    return node.keyring.getVillageHolder();
  }

  @Override
  public boolean applyKeyGrant(byte[] sealed, byte[] staticPrivateKey) {
    return node.grantHandler.test(sealed, staticPrivateKey);
  }

  @Override
  public boolean reserveSpace(int recordBytes) {
    return node.records.hasDiskSpace()
        && eviction.reserveForOwner(recordBytes)
        && node.records.canStage(recordBytes);
  }

  @Override
  public long getHeapBytes() {
    return node.platform.heapBytes();
  }

  @Override
  public void addOwnEnvelope(byte[] envelope, Priority priority) {
    boolean control = priority == Priority.CONTROL;
    CopyRules rules = policy.getCopyRules();
    CopyRules.NewCopy copy = control ? rules.control() : rules.message();
    int count = copy.count() + (copy.adjusted() ? ledger.sampleAdjustment(copy.count() / 2) : 0);
    int slot = copies.addAuthored(envelope, count);
    if (slot != CopyIndex.ABSENT) {
      CopyIndex index = copies.getCopies(Label.PRIVATE);
      index.setWeight(slot, copy.getWeight(index.getZone(slot)));
      index.setFlag(slot, CopyIndex.CONTROL, control);
      index.setFlag(slot, CopyIndex.URGENT, priority == Priority.URGENT);
    }
    node.committer.requestCommit();
    changeCount++;
  }

  @Override
  public boolean reloadOwnEnvelope(long address, Priority priority) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    int slot = index.find(address);
    if (slot == CopyIndex.ABSENT || !index.hasFlag(slot, CopyIndex.AUTHORED)) {
      return false;
    }
    index.setFlag(slot, CopyIndex.URGENT, priority == Priority.URGENT);
    if (copies.isUnsent(index, slot)) {
      index.setWeight(
          slot,
          Math.max(
              index.getWeight(slot),
              policy.getCopyRules().message().getWeight(index.getZone(slot))));
    }
    return true;
  }

  @Override
  public boolean holdsUnsentEnvelope(long address) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    int slot = index.find(address);
    return slot != CopyIndex.ABSENT && copies.isUnsent(index, slot);
  }

  @Override
  public long computeOwnEnvelopeBytes() {
    return copies.getCopies(Label.PRIVATE).getAuthoredBytes();
  }

  @Override
  public void removeOwnEnvelope(long address) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    int slot = index.find(address);
    if (slot != CopyIndex.ABSENT && copies.isLocked(index, slot)) {
      lockedWithdrawals.add(address);
    } else if (slot != CopyIndex.ABSENT) {
      copies.remove(index, slot, RemovalReason.WITHDRAWN);
    }
  }

  @Override
  public boolean removeOwnEnvelopesAfter(long seconds) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    LongArrayList addresses = new LongArrayList(0);
    index.forEachAuthored(
        slot -> {
          if (index.getExpiryHour(slot) * 3600L > seconds) {
            addresses.add(index.getAddress(slot));
          }
        });
    node.records.removeInParts(
        Arrays.stream(addresses.toArray()).boxed().collect(Collectors.toList()),
        this::removeOwnEnvelope);
    return !addresses.isEmpty();
  }

  @Override
  public void addOwnVaccine(byte[] vaccine, long expirySeconds) {
    if (policy.getCopyRules().caching()) {
      PendingVaccine pending = new PendingVaccine(vaccine, (int) (expirySeconds / 3600));
      node.committer.runAfterCommit(() -> committedVaccines.add(pending));
    }
  }

  @Override
  public boolean needsPosition() {
    return node.movement.needsPosition();
  }

  @Override
  public boolean isRelay() {
    return node.role == Role.RELAY;
  }

  @Override
  public boolean receivesEnvelopes() {
    return !Policies.isBlindRelay(node.network, node.role);
  }

  @Override
  public int getOwnOfficeZone() {
    int zone = node.network.getOfficeZone();
    return zone >= 0 && zone == node.keyring.getEnrolledZone() ? zone : -1;
  }

  @Override
  public int getReportZone() {
    return receivesEnvelopes() ? -1 : node.network.getOfficeZone();
  }

  @Override
  public int getHomeZone() {
    return node.movement.getHomeZone();
  }

  @Override
  public int getTripZone() {
    return node.movement.getTripZone();
  }

  /** Stores and releases the vaccines that are due, and finishes withdrawals. */
  void runDueTasks() {
    if (!lockedWithdrawals.isEmpty()) {
      long[] addresses = lockedWithdrawals.toArray();
      lockedWithdrawals.clear();
      for (long address : addresses) {
        removeOwnEnvelope(address);
      }
    }
    for (PendingVaccine pending : committedVaccines) {
      long address = Vaccine.computeAddress(pending.vaccine, 0);
      if (!copies.getVaccines(Label.PRIVATE).contains(address)) {
        copies.addVaccine(
            Label.PRIVATE,
            pending.vaccine,
            0,
            pending.expiryHour,
            CopyIndex.AUTHORED | CopyIndex.DELAYED);
        delayVaccine(address);
      }
    }
    committedVaccines.clear();
    long nowSeconds = getMonotonicSeconds();
    delayedVaccines.removeIf(
        delayed -> {
          boolean due = delayed.releaseMonotonicSeconds <= nowSeconds;
          if (due) {
            releaseVaccine(delayed.address);
          }
          return due;
        });
  }

  private void delayVaccine(long address) {
    long delaySeconds =
        (long)
            (2
                * node.platform.random().nextDouble()
                * policy.getCopyRules().meanVaccineDelaySeconds());
    delayedVaccines.add(new DelayedVaccine(address, getMonotonicSeconds() + delaySeconds));
  }

  private long getMonotonicSeconds() {
    return node.platform.clock().getMonotonicMillis() / 1000;
  }

  private void releaseVaccine(long address) {
    CopyIndex vaccines = copies.getVaccines(Label.PRIVATE);
    int slot = vaccines.find(address);
    byte[] item = new byte[CacheItem.VACCINE_BYTES];
    if (slot != CopyIndex.ABSENT && copies.read(vaccines, slot, item, 0) > 0) {
      vaccines.setFlag(slot, CopyIndex.DELAYED, false);
      Label.VALUES.forEach(label -> copies.applyVaccine(label, address, item, 1));
    }
  }
}
