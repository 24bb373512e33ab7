package org.driftpost.core.routing;

import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.time.NodeClock;

/** One phone's router, with its own store and a clock that starts at midnight UTC. */
final class RouterFixture {
  private final NetworkFile network;
  private final MemoryStorage storage = new MemoryStorage();
  private final SettableClock hostClock = new SettableClock();
  private RecordStore store = RecordStore.create(storage, 1_000_000, 1, NodeListener.NONE);
  private NodeClock clock = new NodeClock(hostClock, store);
  Router router;

  RouterFixture(NetworkFile network) {
    this.network = network;
    clock.update();
    router = new Router(network, Role.PHONE, store, clock, new SeededRandom(1));
  }

  static long toSeconds(int day, double hour) {
    return SettableClock.START_MILLIS / 1000 + Math.round((day * 24 + hour) * 3600);
  }

  /** Reports a position fix in {@code zone} at the given time. */
  RouterFixture visitZone(int zone, int day, double hour) {
    long wallMillis = toSeconds(day, hour) * 1000;
    hostClock.advanceMillis(Math.max(0, wallMillis - hostClock.getWallMillis()));
    hostClock.setWallMillis(wallMillis);
    clock.update();
    router.setCurrentZone(zone);
    return this;
  }

  void reopenStore() {
    store.commit();
    store = RecordStore.open(storage, NodeListener.NONE);
    clock = new NodeClock(hostClock, store);
    clock.update();
    router = new Router(network, Role.PHONE, store, clock, new SeededRandom(1));
  }

  Claim getClaim() {
    return Claim.decode(router.createClaim(Role.PHONE), network.getZoneMap().getZoneCount());
  }

  HandoffPolicy createPolicy(Claim peerClaim) {
    return router.createPolicy(router.createClaim(Role.PHONE), Role.PHONE, peerClaim.encode());
  }
}
