package org.driftpost.core.policy;

import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.routing.MovementTracker;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;

/** Selects the policy of a network's design. */
public final class Policies {
  private Policies() {}

  /** Returns the policy that {@code network} names. */
  public static RoutingPolicy create(
      NetworkFile network,
      Keyring keyring,
      RecordStore records,
      NodeClock clock,
      CopyStore copies,
      MovementTracker movement,
      UsageMeter usage,
      Platform platform) {
    CountedEviction eviction = new CountedEviction(records, copies);
    if (network.getDesign() == Design.BASELINE) {
      return new SprayPolicy(copies, eviction, network.getInt(Setting.INITIAL_COPIES));
    }
    PeerHistory history = new PeerHistory(records, clock, network);
    return new ZonedPolicy(network, keyring, copies, movement, eviction, usage, history, platform);
  }

  /** Returns whether a node of {@code role} holds only opaque blocks. */
  public static boolean isBlindRelay(NetworkFile network, Role role) {
    return role == Role.RELAY && !network.areKeysDerived();
  }
}
