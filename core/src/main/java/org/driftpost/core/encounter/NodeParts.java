package org.driftpost.core.encounter;

import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.RoutingPolicy;
import org.driftpost.core.release.ReleaseStore;
import org.driftpost.core.routing.MovementTracker;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** The parts of an open node that its encounters use. */
public record NodeParts(
    NetworkFile network,
    Keyring keyring,
    MovementTracker movement,
    RoutingPolicy policy,
    CopyStore copies,
    HandoffLedger ledger,
    Endpoint endpoint,
    CopyReceiver receiver,
    Committer committer,
    NodeClock clock,
    Platform platform,
    Counters counters,
    ReleaseStore releases,
    SearchBuffers searchBuffers) {
  public Role role() {
    return keyring.getRole();
  }

  /** Returns whether the node hides its clock from peers that lack the zone key. */
  boolean hidesClock() {
    return role() == Role.PHONE && !keyring.isCourier() && !network.areKeysDerived();
  }

  public RandomSource random() {
    return platform.random();
  }

  /**
   * Returns the copy as a record of {@code kind} and marks it sent, or null if it is unreadable.
   */
  public byte @Nullable [] createCopyRecord(byte kind, CopyIndex index, int slot) {
    byte[] record = new byte[1 + index.getLength(slot)];
    if (copies.read(index, slot, record, 1) == 0) {
      return null;
    }
    record[0] = kind;
    receiver.markSent(index, slot);
    return record;
  }
}
